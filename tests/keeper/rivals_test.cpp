#include "keeper/three_servers.h"

namespace lanternhall::keeper::testing {
namespace {

class Rivals : public ThreeServers {
 protected:
  void SetUp() override {
    ThreeServers::SetUp();
    ada.is_up = false;
    for (uint8_t person = 2; person < 5; ++person) {
      rivals.push_back(&bed.add(person));
      rivals.back()->client.stay_connected(true);
      ASSERT_TRUE(rivals.back()->look());
    }
  }
  size_t in_office(Office office) const {
    return std::ranges::count(rivals, office, [](Member* one) { return one->client.office(); });
  }
  // Each one's ballot is the first at another server.
  void stand_together() {
    for (size_t index = 0; index < rivals.size(); ++index) {
      cut(*rivals[index], (index + 1) % 3);
      cut(*rivals[index], (index + 2) % 3);
      rivals[index]->stand(Purpose::kElect);
    }
    bed.run_for(5ms);
    bed.heal();
    ASSERT_TRUE(bed.run_until([&] { return in_office(Office::kStanding) == 0; }));
  }

  std::vector<Member*> rivals;
};

TEST_F(Rivals, SplitTheVoteOnlyOnce) {
  stand_together();
  ASSERT_EQ(in_office(Office::kElected), 0U);
  stand_together();
  EXPECT_EQ(in_office(Office::kElected), 1U);
}

// One votes before the better rival has asked, and the other after that.
TEST_F(Rivals, AreNotSplitByTwoServersThatAreOutOfStep) {
  bed.server(2).stop();
  std::ranges::sort(rivals, {}, &Member::id);
  Member& better = *rivals[0];
  Member& quicker = *rivals[1];
  cut(*rivals[2], 1);
  rivals[2]->stand(Purpose::kElect);
  bed.run_for(300ms);
  bed.heal();
  ASSERT_TRUE(bed.run_until([&] { return in_office(Office::kElected) == 1; }));
  rivals[2]->is_up = false;
  const Client::Candidacy next{Purpose::kElect, {0, rivals[2]->reign.term + 1}};
  quicker.client.stand(next);
  bed.run_for(250ms);
  better.client.stand(next);
  ASSERT_TRUE(bed.run_until([&] { return in_office(Office::kStanding) == 0; }));
  EXPECT_EQ(quicker.client.office(), Office::kElected);
}

TEST_F(Rivals, DoNotOutbidAWinnerBeforeItCanShowItsVotes) {
  Member& winner = *rivals[0];
  Member& loser = *rivals[1];
  ASSERT_TRUE(winner.win());
  loser.client.stand({Purpose::kElect, {winner.reign.history, winner.reign.term + 1}});
  bed.run_for(250ms);
  winner.lead();
  EXPECT_TRUE(winner.say("one"));
  bed.run_for(1s);
  EXPECT_EQ(loser.client.office(), Office::kRefused);
}

}  // namespace
}  // namespace lanternhall::keeper::testing
