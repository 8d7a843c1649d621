"""Drives, sandboxes and mounts that lack something which a desktop has."""

from pathlib import Path

import pytest

from harness import Call
from harness.preload import preload

FAILS = """
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
#define FAIL(cause) { errno = cause; return -1; }
"""
BARE_RENAMES = """
int link(const char* from, const char* to) FAIL(%s)
int renameat2(int a, const char* from, int b, const char* to, unsigned flags) FAIL(EINVAL)
"""
FIXED_MODES = """
int chmod(const char* file, mode_t mode) FAIL(%s)
int fchmod(int fd, mode_t mode) { return chmod("", mode); }
"""
NO_SYNC_OF_FOLDERS = """
int fsync(int fd) {
  struct stat status;
  if (fstat(fd, &status) == 0 && S_ISDIR(status.st_mode)) FAIL(EINVAL)
  return syscall(SYS_fsync, fd);
}
"""
NO_NETLINK = """
int getifaddrs(void** first) FAIL(EAFNOSUPPORT)
int socket(int family, int type, int protocol) {
  if (family == 16) FAIL(EAFNOSUPPORT)
  return syscall(SYS_socket, family, type, protocol);
}
"""
DRIVES = {
    "fat": BARE_RENAMES % "EPERM",
    "cloud": BARE_RENAMES % "ENOSYS" + FIXED_MODES % "ENOSYS",
    "share": BARE_RENAMES % "EOPNOTSUPP" + FIXED_MODES % "EPERM" + NO_SYNC_OF_FOLDERS,
}


@pytest.mark.parametrize("drive", DRIVES)
def test_a_call_outlasts_a_crash_on_a_mounted_drive(
    call: Call, monkeypatch: pytest.MonkeyPatch, tmp_path: Path, drive: str
) -> None:
    preload(monkeypatch, tmp_path, FAILS + DRIVES[drive])
    (ada,) = call.gather(1)
    ada.request("chat", text="before").acked()
    ada.kill()
    call.restart(ada)
    ada.wait_for("applied", ada.run.started_at, text="before")
    assert [file.name for file in tmp_path.glob("ada.key*")] == ["ada.key"]


@pytest.mark.parametrize("mode, warnings", [(0o440, 0), (0o444, 1)])
def test_an_identity_that_is_mounted_read_only_is_used(
    call: Call, monkeypatch: pytest.MonkeyPatch, tmp_path: Path, mode: int, warnings: int
) -> None:
    (ada,) = call.gather(1)
    ada.kill()
    ada.identity.chmod(mode)
    preload(monkeypatch, tmp_path, FAILS + FIXED_MODES % "EROFS")
    call.restart(ada)
    ada.chat().acked()
    assert sum("other users" in event["why"] for event in ada.events("warning")) == warnings


@pytest.mark.parametrize("listen", ["{ip}:0", "0.0.0.0:0"])
def test_a_service_that_may_not_use_netlink_joins(
    call: Call, monkeypatch: pytest.MonkeyPatch, tmp_path: Path, listen: str
) -> None:
    _, bo = call.gather(2)
    bo.stop()
    bo.run.process.wait()
    preload(monkeypatch, tmp_path, FAILS + NO_NETLINK)
    bo.launch([call.program, "join", call.invite, "--json", "--state-dir", bo.state_dir,
               "--identity", bo.identity, "--listen", listen.format(ip=bo.machine.ip)])
    bo.chat().acked()
