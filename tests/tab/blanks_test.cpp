#include "browser/carrier/blanks.h"

#include <gmock/gmock.h>

namespace lanternhall::browser {
namespace {

class TwoTracks : public testing::Test, private WebRtc {
 protected:
  TwoTracks() { blanks.use_tracks(2); }

  void supply(size_t each) {
    for (size_t count = 0; count < 2 * each; ++count) blanks.on_blank(count % 2);
  }

  Bytes sent;
  size_t discarded = 0;
  bool resting = false;
  Blanks blanks{*this, 1};

 private:
  void send(ConnectionId /*id*/, size_t /*track*/, ByteView bytes) override {
    sent.push_back(bytes[0]);
  }
  void discard(ConnectionId /*id*/, size_t /*track*/) override { ++discarded; }
  void set_resting(ConnectionId /*id*/, bool rests) override { resting = rests; }
  void open(ConnectionId /*id*/, size_t /*tracks*/, std::string_view /*ice_servers*/) override {}
  void grow(ConnectionId /*id*/, size_t /*tracks*/) override {}
  void set_answer(ConnectionId /*id*/, std::string_view /*sdp*/) override {}
  void add_candidate(ConnectionId /*id*/, std::string_view /*line*/) override {}
  void close(ConnectionId /*id*/) override {}
};

TEST_F(TwoTracks, RestForGoodOnceThereIsAModelAndSendAnyAmountInOrder) {
  blanks.send(Bytes{1});
  blanks.on_model();
  for (size_t count = 0; count < 1000; ++count) ASSERT_TRUE(blanks.send(Bytes{2}));
  blanks.use_tracks(8);
  supply(20);
  EXPECT_EQ(sent.size(), 1001);
  EXPECT_EQ(sent.front(), 1);
  EXPECT_EQ(discarded, 40);
  EXPECT_TRUE(resting && blanks.spare(1000));
  EXPECT_FALSE(blanks.are_too_few());
}

TEST_F(TwoTracks, LetAFewDatagramsWaitForBlanksInOrder) {
  Bytes taken;
  for (uint8_t number = 0; number < 100; ++number) {
    if (blanks.send(Bytes{number})) taken.push_back(number);
  }
  EXPECT_EQ(taken.size(), Blanks::kMostWaiting);
  EXPECT_THAT(sent, testing::IsEmpty());
  supply(100);
  EXPECT_EQ(sent, taken);
}

TEST_F(TwoTracks, RestWhenFullAndRunAgainWellBeforeTheyAreEmpty) {
  supply(Blanks::kMostOfATrack - 1);
  EXPECT_FALSE(resting);
  supply(3);
  EXPECT_TRUE(resting);
  EXPECT_EQ(discarded, 4);
  while (resting) ASSERT_TRUE(blanks.send(Bytes{0}));
  EXPECT_THAT(sent.size(), testing::AllOf(testing::Gt(50), testing::Lt(100)));
}

TEST_F(TwoTracks, KeepAReserveFromPaddingAndAreNotTooFewForIt) {
  supply(Blanks::kMostOfATrack);
  ASSERT_TRUE(blanks.spare(255));
  for (int car = 0; car < 255; ++car) blanks.send(Bytes{0});
  EXPECT_FALSE(blanks.spare(48));
  EXPECT_FALSE(blanks.are_too_few());
  for (size_t packet = 0; packet < Blanks::kReserve; ++packet) blanks.send(Bytes{1});
  EXPECT_EQ(std::ranges::count(sent, 1), Blanks::kReserve);
  EXPECT_TRUE(blanks.are_too_few());
}

TEST_F(TwoTracks, ThatHaveBecomeEightAreNotTooFewForWhatGoesWhileTheyRest) {
  blanks.use_tracks(8);
  for (size_t count = 0; !resting; ++count) blanks.on_blank(count % 8);
  while (resting) blanks.send(Bytes{0});
  EXPECT_FALSE(blanks.are_too_few());
}

TEST_F(TwoTracks, UseNoTrackThatTheOtherEndLacks) {
  blanks.on_blank(2);
  blanks.send(Bytes{0});
  EXPECT_EQ(discarded, 1);
  EXPECT_THAT(sent, testing::IsEmpty());
}

}  // namespace
}  // namespace lanternhall::browser
