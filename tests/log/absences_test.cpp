#include <gtest/gtest.h>

#include "log/call.h"

// Members who go silent while the host's role changes hands.
namespace lanternhall::log_test {
namespace {

bool listed(const Call& call, const Node& member) {
  return call.host()->log().roster().find(member.id()) != nullptr;
}

// Passes the role round the first three members.
void rotate_hosts(Call& call, Duration term, Duration in_all) {
  for (size_t turn = 1; turn * term <= in_all; ++turn) {
    Node& successor = call[turn % 3];
    call.host()->hand_over_to(successor);
    call.run_for(term);
    ASSERT_EQ(call.host(), &successor);
  }
}

TEST(Absences, AddUpOverChangesOfHost) {
  for (const size_t size : {4, 7, 20}) {
    for (const Duration term : {4s, 10s, 20s}) {
      SCOPED_TRACE(testing::Message() << size << " members, terms of " << term / 1s);
      Call call;
      call.gather(size);
      Node& dead = call[size - 1];
      dead.kill();
      rotate_hosts(call, term, 40s);
      EXPECT_FALSE(listed(call, dead));
    }
  }
}

TEST(Absences, AddUpWhenOneHostIsElectedAgainAndAgain) {
  Call call;
  call.gather(7);
  const Node& host = *call.host();
  Node& dead = call.non_voter();
  dead.kill();
  for (int outage = 0; outage < 4; ++outage) {
    call.lose([](const Datagram&) { return true; });
    call.run_for(2500ms);
    ASSERT_EQ(call.host(), nullptr);
    call.lose(
        [&](const Datagram& sent) { return &sent.from != &host && sent.as<control::Ballot>(); });
    call.run_for(12s);
    ASSERT_EQ(call.host(), &host);
  }
  EXPECT_FALSE(listed(call, dead));
}

TEST(Absences, AreForgottenWhenTheMemberAnswers) {
  Call call;
  call.gather(7);
  Node& sleeper = call[6];
  const uint64_t incarnation = sleeper.log().view().incarnation;
  for (int nap = 0; nap < 3; ++nap) {
    sleeper.pause_for(22s);
    rotate_hosts(call, 4s, 24s);
  }
  EXPECT_TRUE(listed(call, sleeper));
  EXPECT_EQ(sleeper.log().view().incarnation, incarnation);
}

}  // namespace
}  // namespace lanternhall::log_test
