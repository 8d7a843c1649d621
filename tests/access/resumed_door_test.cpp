// A host that resumes a call has applied only its snapshot, and must admit nobody by that.

#include "access/devices.h"

namespace lanternhall::access {
namespace {

void chat_past_a_snapshot(World& call) {
  for (int line = 0; line < 400; ++line) call[0].chat(std::to_string(line) + std::string(800, 'x'));
  ASSERT_TRUE(call[0].is_acked(call[0].chat("enough for a snapshot"), 2min));
  call.run_for(3s);
}

class ResumedHost : public testing::TestWithParam<int> {};

TEST_P(ResumedHost, KeepsOutAGuestWhoLeftBeforeAReplacementThatItHasYetToApply) {
  World call{CouncilPolicy::kMembers};
  call.gather(5);
  Device& guest = call.join("guest");
  const Invite first = call[0].invite;
  chat_past_a_snapshot(call);
  call.one_way = 100ms;
  guest.leave();
  call.run_for(2s);
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kReplaceInvite)));

  // The power fails before any profile has the new invite.
  for (size_t voter = 0; voter < 5; ++voter) call[voter].kill();
  for (size_t each = 5; each > 0; --each) {
    call[each].invite = first;
    call[each].other_secrets.clear();
    call[each].start();
    if (&call[each] == &guest) call.run_for(GetParam() * 1ms);
  }

  ASSERT_TRUE(call[1].is_acked(call[1].chat("without the guest"), 40s));
  EXPECT_FALSE(guest.connects(10s));
}

TEST_P(ResumedHost, GivesNoFormerGuestANameThatIsKeptForAnotherSinceItsSnapshot) {
  World call{CouncilPolicy::kMembers};
  call.gather(5);
  Device& first = call.join("sam");
  first.leave();
  call.run_for(2s);
  chat_past_a_snapshot(call);
  Device& second = call.join("sam");
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kPromote, "sam")));
  second.asleep = true;
  call.run_for(40s);
  call.one_way = 100ms;

  for (size_t voter = 0; voter < 5; ++voter) call[voter].kill();
  first.start();
  call.run_for(GetParam() * 1ms);
  for (size_t voter = 0; voter < 5; ++voter) call[voter].start();

  ASSERT_TRUE(call[1].is_acked(call[1].chat("back"), 40s));
  EXPECT_FALSE(first.connects(10s));
  second.asleep = false;
  EXPECT_TRUE(second.is_acked(second.chat("my lid is open"), 20s));
}

// How long before the voters the guest starts.
INSTANTIATE_TEST_SUITE_P(Milliseconds, ResumedHost, testing::Range(0, 1000, 100));

}  // namespace
}  // namespace lanternhall::access
