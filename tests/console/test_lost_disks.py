"""What the operator of servers is told after a mishap, and that doing it works."""

import re
import shlex
import shutil
import sqlite3
import subprocess
from contextlib import closing

import pytest

from harness import PROGRAM, Call, wait_until
from harness.keeper import Hosts, Server
from harness.preload import preload

KEY = "lanternhall-keeper-1 " + "7" * 64
# The disk is full from the moment at which the store would lose its mark as a backup.
FULL_AT_ADOPTION = """
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite64(int fd, const void* bytes, size_t size, off_t at) {
  if (memmem(bytes, size, "born ", 5) || memmem(bytes, size, "inode ", 6)) {
    const int once = open(getenv("WAS_FULL"), O_CREAT | O_EXCL | O_WRONLY, 0600);
    if (once >= 0) return close(once), errno = ENOSPC, -1;
  }
  return syscall(SYS_pwrite64, fd, bytes, size, at);
}
ssize_t pwrite(int fd, const void* bytes, size_t size, off_t at) {
  return pwrite64(fd, bytes, size, at);
}
"""


def empty(server: Server, key: str | None = KEY) -> None:
    shutil.rmtree(server.folder, ignore_errors=True)
    server.folder.mkdir()
    if key:
        (server.folder / "keeper.key").write_text(key)
    server.log.write_text("")


def stop(server: Server) -> None:
    server.process.terminate()
    assert server.process.wait(60) == 0


@pytest.fixture
def three(call: Call) -> list[Server]:
    servers = [Server(call, name) for name in "abc"]
    for server in servers:
        empty(server)
        server.options = ["--threads", 2, "--servers", ",".join(one.address for one in servers)]
        server.start()
    for server in servers:
        server.wait_until_it_says("has caught up")
    return servers


def test_two_replacements_wait_until_the_survivor_is_restored(
    call: Call, three: list[Server]
) -> None:
    survivor, *lost = three
    hosts = Hosts(call, *three)
    hosts.store_more()
    for server in lost:
        server.kill()
    for server in lost:
        empty(server)
        server.start()
    for server in three:
        server.wait_until_it_says("cannot prove")
    assert not any("has caught up" in server.log.read_text() for server in lost)

    stop(survivor)
    advice = re.findall("run: lanternhall (rendezvous .+)", survivor.log.read_text())[-1]
    subprocess.run([PROGRAM, *shlex.split(advice)], check=True)
    survivor.start()
    for server in lost:
        server.wait_until_it_says("has caught up")


def test_a_replacement_that_started_without_the_key_takes_it_later(
    call: Call, three: list[Server]
) -> None:
    hosts = Hosts(call, *three)
    hosts.store_more()
    late = three[2]
    late.kill()
    empty(late, key=None)
    late.start()
    late.wait_until_it_says("the same key")
    stop(late)
    (late.folder / "keeper.key").write_text(KEY)
    late.start()
    late.wait_until_it_says("has caught up")
    hosts.store_more()
    assert hosts.lost() == 0
    assert not any("reopened" in server.log.read_text() for server in three)


def test_a_refused_start_leaves_a_lone_server_able_to_go_on(call: Call) -> None:
    server, *others = (Server(call, name) for name in "abc")
    server.start()
    hosts = Hosts(call, server)
    hosts.store_more()
    stop(server)
    names = ",".join(one.address for one in (server, *others))
    server.options = ["--servers", names]
    server.start()
    server.wait_until_it_says("is waiting to catch up")
    stop(server)
    assert server.run("--metrics", "no port")[0] != 0
    server.options = []
    server.start()
    hosts.store_more()
    assert hosts.lost() == 0


def test_a_folder_that_was_rolled_back_in_place_counts_as_a_backup(call: Call) -> None:
    server = Server(call)
    server.start()
    hosts = Hosts(call, server)
    hosts.store_more()
    server.kill()
    earlier = {path: path.read_bytes() for path in server.folder.glob("keeper.db*")}
    server.start()
    hosts.store_more()
    hosts.process.kill()
    server.kill()
    for path, content in earlier.items():
        path.write_bytes(content)
    server.start()
    server.wait_until_it_says("must be reopened")


def test_a_copy_that_runs_on_the_same_machine_does_not_make_the_store_look_old(call: Call) -> None:
    server, drill = Server(call), Server(call, "drill")
    server.start()
    hosts = Hosts(call, server)
    hosts.store_more()
    stop(server)
    shutil.copytree(server.folder, drill.folder, ignore=shutil.ignore_patterns("*.socket"))
    assert drill.run("--restore")[0] == 0
    drill.start()
    stop(drill)
    server.start()
    hosts.store_more()
    assert hosts.lost() == 0 and "reopened" not in server.log.read_text()


def test_a_backup_loses_its_mark_though_the_first_attempt_fails(
    call: Call, monkeypatch: pytest.MonkeyPatch
) -> None:
    server = Server(call)
    server.start()
    stop(server)
    with closing(sqlite3.connect(server.folder / "keeper.db")) as store, store:
        store.execute("UPDATE facts SET body = ? WHERE fact = -2", [b"backup"])
    was_full = call.folder / "was full"
    preload(monkeypatch, call.folder, FULL_AT_ADOPTION, WAS_FULL=was_full)
    server.start()
    wait_until(was_full.exists, "the write to fail")
    Hosts(call, server).store_more()
    stop(server)
    with closing(sqlite3.connect(server.folder / "keeper.db")) as store:
        assert store.execute("SELECT body FROM facts WHERE fact = -2").fetchone() != (b"backup",)
