"""Hangs or fills one member's disk, through a library that is preloaded into its process."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

SHIM = """
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int exists(const char* variable) { return access(getenv(variable), F_OK) == 0; }
int fsync(int fd) {
  while (exists("DISK_HUNG")) usleep(10000);
  return syscall(SYS_fsync, fd);
}
int fdatasync(int fd) { return fsync(fd); }
ssize_t pwrite64(int fd, const void* bytes, size_t size, off_t at) {
  if (!exists("DISK_FULL")) return syscall(SYS_pwrite64, fd, bytes, size, at);
  errno = ENOSPC;
  return -1;
}
"""


class Disks:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._shim = folder / "disk.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", self._shim], input=SHIM,
                       text=True, check=True)

    def environment(self, name: str) -> dict[str, str]:
        return {**os.environ, "LD_PRELOAD": str(self._shim), "XDG_STATE_HOME": str(self._folder),
                "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0",
                "DISK_HUNG": str(self._flag(name, "hung")),
                "DISK_FULL": str(self._flag(name, "full"))}

    @contextmanager
    def failing(self, how: str, *names: str) -> Iterator[None]:
        """Their disks are `hung` or `full` meanwhile."""
        for name in names:
            self._flag(name, how).touch()
        yield
        for name in names:
            self._flag(name, how).unlink()

    def _flag(self, name: str, how: str) -> Path:
        return self._folder / f"{name}.{how}"
