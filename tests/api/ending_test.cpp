#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "lanternhall/call.h"
#include "runtime/fixtures.h"
#include "runtime/local_rendezvous.h"

namespace lanternhall {
namespace {

using Type = CallEvent::Type;

void await_connection(Call& call) {
  while (call.next_event(30s).value_or(CallEvent{.state = CallState::kConnected}).state !=
         CallState::kConnected) {
  }
}

// A member in a process of its own, which freezes once it has joined. Make it before any thread.
class FrozenMember {
 public:
  explicit FrozenMember(const std::string& folder) {
    EXPECT_EQ(pipe(pipe_.data()), 0);
    child_ = fork();
    if (child_ != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    std::string invite(1024, '\0');
    invite.resize(std::max<ssize_t>(read(pipe_[0], invite.data(), invite.size()), 0));
    Call call({.invite = invite,
               .name = "cy",
               .listen = "127.0.0.1:0",
               .state_dir = folder,
               .max_children = 0});
    await_connection(call);
    std::ignore = raise(SIGSTOP);
    _exit(0);
  }
  FrozenMember(const FrozenMember&) = delete;
  ~FrozenMember() {
    if (child_ > 0 && kill(child_, SIGKILL) == 0) waitpid(child_, nullptr, 0);
    for (const int end : pipe_) close(end);
  }

  bool join(const std::string& invite) const {
    int status = 0;
    return write(pipe_[1], invite.data(), invite.size()) > 0 &&
           waitpid(child_, &status, WUNTRACED) == child_ && WIFSTOPPED(status);
  }

 private:
  std::array<int, 2> pipe_{};
  pid_t child_ = -1;
};

TEST(Ending, AnOpenRequestIsAnsweredFirstWhenTheIdentityJoinsElsewhere) {
  const ScratchFolder scratch;
  const FrozenMember cy(scratch / "cy");
  const LocalRendezvous rendezvous;
  Call ada({.rendezvous = rendezvous.address(),
            .name = "ada",
            .listen = "127.0.0.1:0",
            .state_dir = scratch / "ada"});
  await_connection(ada);
  ASSERT_TRUE(cy.join(ada.invite()));
  CallOptions options{.invite = ada.invite(),
                      .name = "bo",
                      .listen = "127.0.0.1:0",
                      .state_dir = scratch / "bo",
                      .identity = scratch / "bo.key"};
  Call bo(options);
  await_connection(bo);
  const uint64_t request = bo.send_message("psst", {"cy"}, 30s);

  options.state_dir = scratch / "elsewhere";
  const Call elsewhere(options);

  int answers = 0;
  CallEvent last;
  while (const auto event = bo.next_event(60s)) {
    last = *event;
    answers += last.type == Type::kUnknown && last.request == request;
  }
  EXPECT_EQ(answers, 1);
  EXPECT_EQ(last.type, Type::kEnded);
  EXPECT_EQ(last.cause, CallCause::kJoinedElsewhere);
}

}  // namespace
}  // namespace lanternhall
