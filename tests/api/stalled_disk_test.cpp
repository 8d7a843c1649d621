#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <future>

#include "lanternhall/call.h"
#include "runtime/fixtures.h"
#include "runtime/local_rendezvous.h"
#include "runtime/state/store.h"

namespace {

std::atomic<bool> disk_stalls = false;
std::atomic<int> syncs_stalled = 0;

}  // namespace

// In place of the C library's, for the whole test program.
extern "C" [[gnu::visibility("default")]] int fsync(int fd) {
  if (disk_stalls) ++syncs_stalled;
  disk_stalls.wait(true);
  return static_cast<int>(syscall(SYS_fsync, fd));
}
extern "C" [[gnu::visibility("default")]] int fdatasync(int fildes) { return fsync(fildes); }

namespace lanternhall {
namespace {

TEST(StalledDisk, IsNotWaitedForAndItsFolderIsFreeOnceItAnswers) {
  const ScratchFolder scratch;
  const LocalRendezvous rendezvous;
  auto call = std::make_unique<Call>(CallOptions{.rendezvous = rendezvous.address(),
                                                 .name = "ada",
                                                 .listen = "127.0.0.1:0",
                                                 .state_dir = scratch / "ada"});
  while (call->next_event(30s).value_or(CallEvent{}).state != CallState::kConnected) {
  }

  disk_stalls = true;
  const auto closing = std::async(std::launch::async, [&] { call.reset(); });
  EXPECT_EQ(closing.wait_for(10s), std::future_status::ready);
  EXPECT_GT(syncs_stalled, 0);
  disk_stalls = false;
  disk_stalls.notify_all();

  const Time deadline = boot_time() + 30s;
  const auto open = [&] { return failure_of([&] { StateFolder(scratch / "ada").load(); }); };
  while (!open().empty() && boot_time() < deadline) std::this_thread::sleep_for(10ms);
  EXPECT_EQ(open(), "");
}

}  // namespace
}  // namespace lanternhall
