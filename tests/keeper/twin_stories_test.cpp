#include <gmock/gmock.h>

#include "keeper/bed.h"

// What no design can give the servers. In each pair of stories, those who are there have the same
// disks and get the same datagrams, byte for byte. What they must do in one is wrong in the other.
namespace lanternhall::keeper::testing {
namespace {

using ::testing::ElementsAre;

// Person 1 founds the call, unless another is named, and Bo and Cy are guests.
struct Twin {
  explicit Twin(uint8_t first = 1) : founder(bed.add(first)) {
    bed.server().set_sync_time(4ms);
    EXPECT_TRUE(founder.create());
    EXPECT_TRUE(founder.say("joins", {Change::admit(bo.id()), Change::admit(cy.id())}));
    bed.run_for(1s);
    monday = bed.now;
  }

  // Everyone has gone by then, and the machine has rebooted. It records every datagram from here
  // on.
  void start_on_friday(Time disk_of) {
    founder.is_up = bo.is_up = cy.is_up = false;
    bed.run_for(monday + 20s - bed.now);
    bed.random = Random(2);
    bed.server().lose_power();
    bed.restart(0, disk_of);
    bed.tap = [this](const Address& /*from*/, const Address& /*to*/, const Bytes& datagram) {
      heard.emplace_back(bed.now, datagram);
      return true;
    };
  }

  Bed bed{1};
  Member& founder;
  Member& bo = bed.add(2);
  Member& cy = bed.add(3);
  Time monday;
  std::vector<std::pair<Time, Bytes>> heard;
};

void expect_alike(const Twin& one, const Twin& other) {
  EXPECT_GT(one.heard.size(), 10);
  EXPECT_TRUE(one.heard == other.heard);
}

// So a reopening that is forced to go on without Bo may lose his line.
TEST(TwinStories, AReopenerCannotTellWhetherAnAbsentHostWroteOneMoreLine) {
  Twin silent;
  Twin wrote;
  for (Twin* story : {&silent, &wrote}) {
    story->founder.is_up = false;
    ASSERT_TRUE(story->bo.host());
    ASSERT_TRUE(story == &silent || story->bo.say("acknowledged"));
    story->start_on_friday(kLongAgo);
    Member& back = story->bed.add(1);
    back.log = story->founder.log;
    ASSERT_TRUE(back.reopen({Change::promote(back.id())}) && back.say("we go on"));
    EXPECT_THAT(back.texts(), ElementsAre("first", "joins", "reopened", "we go on"));
  }
  EXPECT_THAT(wrote.bo.texts(), ElementsAre("first", "joins", "acknowledged"));
  expect_alike(silent, wrote);
}

// A server that has only rested must let Cy in, and give it the next position.
TEST(TwinStories, AServerCannotTellARestFromADiskThatWasRolledBackOverAKick) {
  Twin rested;
  Twin rolled_back;
  ASSERT_TRUE(rolled_back.founder.say("kick", {Change::ban(rolled_back.cy.id())}));
  for (Twin* story : {&rested, &rolled_back}) {
    story->start_on_friday(story->monday);
    Member& back = story->bed.add(3);
    ASSERT_TRUE(back.host() && back.say("hello"));
    EXPECT_EQ(back.last(), rolled_back.founder.last());
  }
  expect_alike(rested, rolled_back);
}

// The id of a call from before release 0.6 names no owner, and its invites are promised to last.
TEST(TwinStories, AnEmptyServerCannotCheckTheListOfACallWithNoOwner) {
  Twin honest(8);
  Twin made_up;
  for (Twin* story : {&honest, &made_up}) {
    story->start_on_friday(kLongAgo);
    Member& guest = story->bed.add(2);
    guest.log = honest.founder.log;
    const MemberId claimed = honest.founder.id();
    ASSERT_TRUE(guest.reopen({Change::promote(claimed), Change::admit(guest.id())}));
    EXPECT_EQ(claimed == story->founder.id(), story == &honest);
  }
  expect_alike(honest, made_up);
}

// The opening is as release 0.5.0 wrote it. A newcomer must get no text of earlier meetings.
TEST(TwinStories, AServerCannotTellAGuestWhomAnOpeningLeftOutFromANewcomer) {
  Twin lapsed;
  Twin newcomer;
  for (Twin* story : {&lapsed, &newcomer}) {
    const MemberId guest = story->bed.add(story == &lapsed ? 4 : 5).id();
    ASSERT_TRUE(story->founder.say("visit", {Change::admit(guest), Change::leave(guest)}));
    story->start_on_friday(kLongAgo);
    Member& back = story->bed.add(1);
    back.log = story->founder.log;
    back.log.back().text_bytes = 4;
    ASSERT_TRUE(back.reopen({Change::promote(back.id()), Change::meeting(back.last())}));
    Member& reader = story->bed.add(4);
    ASSERT_TRUE(reader.read());
    EXPECT_THAT(reader.texts(), ElementsAre("first", "joins", "v", "reopened"));
  }
  expect_alike(lapsed, newcomer);
}

}  // namespace
}  // namespace lanternhall::keeper::testing
