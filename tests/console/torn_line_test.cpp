#include <fcntl.h>
#include <sys/syscall.h>

#include <atomic>
#include <fstream>
#include <future>

#include "console/output.h"
#include "runtime/fixtures.h"

namespace {

std::atomic<int> small_file = -1;
std::atomic<off_t> room_bytes = 0;

}  // namespace

// A disk with that much room under one descriptor.
extern "C" ssize_t write(int fd, const void* buf, size_t n) {
  if (fd == small_file) {
    n = std::min<size_t>(n, room_bytes - lseek(fd, 0, SEEK_CUR));
    errno = ENOSPC;
    if (n == 0) return -1;
  }
  return syscall(SYS_write, fd, buf, n);
}

namespace lanternhall {
namespace {

TEST(Output, AFileOnAFullDiskEndsWithAWholeLine) {
  const ScratchFolder scratch;
  const Descriptor file(open((scratch / "events").c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  const auto stored = [&] {
    std::ifstream stream(scratch / "events");
    return std::string(std::istreambuf_iterator(stream), {});
  };
  room_bytes = 9;
  small_file = file.get();
  std::promise<std::string> when_full;
  std::future<std::string> at_first = when_full.get_future();
  Output output(file.get(), 1000, [&](int, bool) { when_full.set_value(stored()); });
  output.write("first\nsecond\n");

  EXPECT_EQ(at_first.get(), "first\n");
  room_bytes = 100;
  EXPECT_TRUE(output.drain(30s));
  EXPECT_EQ(stored(), "first\nsecond\n");
  small_file = -1;
}

}  // namespace
}  // namespace lanternhall
