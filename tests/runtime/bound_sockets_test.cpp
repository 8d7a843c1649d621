#include "runtime/ports/bound_sockets.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/wait.h>

#include "runtime/net/addresses.h"
#include "runtime/os/descriptor.h"

namespace lanternhall {
namespace {

enum Outcome : uint8_t { kSeen, kUnseen, kNoSandbox };

Outcome outcome_of(pid_t child) {
  int status = 0;
  waitpid(child, &status, 0);
  return WIFEXITED(status) ? static_cast<Outcome>(WEXITSTATUS(status)) : kUnseen;
}

// As systemd's ProcSubset=pid does. Whoever mounts it must own the network, as root would.
[[noreturn]] void look_from_a_sandbox() {
  if (unshare(CLONE_NEWUSER | CLONE_NEWNS | CLONE_NEWPID | CLONE_NEWNET) != 0) _exit(kNoSandbox);
  if (const pid_t child = fork(); child != 0) _exit(outcome_of(child));
  if (mount("proc", "/proc", "proc", MS_NOSUID | MS_NODEV | MS_NOEXEC, "subset=pid") != 0)
    _exit(kNoSandbox);
  constexpr uint16_t kPort = 5004;
  const Descriptor fd(socket(AF_INET, SOCK_DGRAM, 0));
  SocketAddress name{};
  const socklen_t size = to_socket_address(Address::v4(0, kPort), AF_INET, name);
  _exit(bind(fd.get(), &name.any, size) == 0 && read_bound_sockets().contains(kPort) ? kSeen
                                                                                     : kUnseen);
}

TEST(BoundSockets, AreSeenWhereProcShowsOnlyProcesses) {
  const pid_t child = fork();
  if (child == 0) look_from_a_sandbox();
  const Outcome outcome = outcome_of(child);
  if (outcome == kNoSandbox) GTEST_SKIP() << "this machine lets no user mount a /proc";
  EXPECT_EQ(outcome, kSeen);
}

}  // namespace
}  // namespace lanternhall
