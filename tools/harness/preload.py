"""Faults of a machine, made by replacing calls of its C library."""

import subprocess
from pathlib import Path

import pytest

HANGING_SYNC = """
#include <stdlib.h>
#include <unistd.h>
int fsync(int fd) {
  while (access(getenv("HANG_WHILE"), F_OK) == 0) usleep(10000);
  return fd < 0;
}
int fdatasync(int fd) { return fsync(fd); }
"""
YEAR_BEHIND = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* now) {
  const int result = syscall(SYS_clock_gettime, clock, now);
  if (clock == CLOCK_REALTIME && access(getenv("WRONG_WHILE"), F_OK) == 0)
    now->tv_sec -= 365 * 86400;
  return result;
}
"""
# Takes the seconds by which the date is ahead.
DATE_AHEAD = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* now) {
  const int result = syscall(SYS_clock_gettime, clock, now);
  if (clock == CLOCK_REALTIME) now->tv_sec += %d;
  return result;
}
"""
STOCK_RMEM_MAX = """
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>
int setsockopt(int fd, int level, int option, const void* value, socklen_t size) {
  static const int most = 212992;
  if (level == SOL_SOCKET && option == SO_RCVBUF && *(const int*)value > most) value = &most;
  return syscall(SYS_setsockopt, fd, level, option, value, size);
}
"""
NO_PROC = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
void* fopen64(const char* path, const char* mode) {
  void* (*real)(const char*, const char*) = dlsym(RTLD_NEXT, "fopen64");
  return real(strncmp(path, "/proc/", 6) == 0 ? "" : path, mode);
}
"""
# UBSan checks an object's type through a pipe, and reports a false error if it gets none. Whoever
# changes the limit holds the directory LIMIT_LOCK, which takes no descriptor.
PIPES_BEYOND_THE_LIMIT = """
#include <errno.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int pipe(int ends[2]) {
  int result = syscall(SYS_pipe2, ends, 0);
  if (result == 0 || errno != EMFILE) return result;
  while (mkdir(getenv("LIMIT_LOCK"), 0700) != 0) usleep(100);
  struct rlimit limit;
  getrlimit(RLIMIT_NOFILE, &limit);
  setrlimit(RLIMIT_NOFILE, &(struct rlimit){limit.rlim_max, limit.rlim_max});
  result = syscall(SYS_pipe2, ends, 0);
  setrlimit(RLIMIT_NOFILE, &limit);
  rmdir(getenv("LIMIT_LOCK"));
  return result;
}
"""


def preload(monkeypatch: pytest.MonkeyPatch, folder: Path, source: str, **settings: Path) -> None:
    """Processes that the test starts from now on have this C source, and these variables."""
    shim = folder / "shim.so"
    compile_shim = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", str(shim)]
    subprocess.run(compile_shim, input=source, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(shim))
    monkeypatch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0")
    for name, value in settings.items():
        monkeypatch.setenv(name, str(value))
