#include "core/media/gallery/allotment.h"

#include <gmock/gmock.h>

#include "media_core/fixtures.h"

namespace lanternhall::media {
namespace {

using testing::ElementsAre;

Source camera(uint64_t member, bool talking) {
  Source source{.id = {MemberId{member}}, .traits = Source::kLayered, .offered = kAllLanes};
  source.set(Source::kTalking, talking);
  std::ranges::transform(std::array{75, 50, 300, 200, 900, 600}, source.rates.begin(),
                         step_of_rate);
  return source;
}

Source plain(uint64_t member, bool talking, VideoTrack track = VideoTrack::kCamera) {
  Source source{.id = {MemberId{member}, track}, .offered = 1, .rates = {step_of_rate(1000)}};
  source.set(Source::kTalking, talking);
  return source;
}

class Allotment : public testing::Test {
 protected:
  // What each of that many children gets of each source. All want talkers at their best.
  std::vector<std::vector<int>> levels(uint32_t uplink_kbps, size_t children = 1) {
    claims.resize(children);
    std::vector<Claim*> order;
    for (Claim& claim : claims) {
      claim.shares.resize(sources.size());
      for (size_t index = 0; index < sources.size(); ++index) {
        const bool talking = sources[index].is(Source::kTalking);
        claim.shares[index].want.lanes = lanes_at(talking ? kBest : kSmallest);
      }
      order.push_back(&claim);
    }
    allot(sources, order, headroom.update(now, uplink_kbps, 0));
    std::vector<std::vector<int>> all;
    for (const Claim& claim : claims) {
      std::vector<int>& own = all.emplace_back();
      for (size_t index = 0; index < sources.size(); ++index) {
        const Share& share = claim.shares[index];
        own.push_back(level_of(fit(share.want.lanes, share.cap, sources[index].offered)));
      }
    }
    return all;
  }

  std::vector<Source> sources{camera(1, true), camera(2, false), camera(3, false)};
  std::vector<Claim> claims;
  Headroom headroom;
  Time now = kStart;
};

TEST_F(Allotment, TakesFromQualityFirstAndFromTheTalkersPictureLast) {
  EXPECT_THAT(levels(3000)[0], ElementsAre(6, 2, 2));
  EXPECT_THAT(levels(720)[0], ElementsAre(4, 1, 1));
  EXPECT_THAT(levels(260)[0], ElementsAre(1, 1, 1));
  EXPECT_THAT(levels(170)[0], ElementsAre(1, 1, 0));
  EXPECT_THAT(levels(80)[0], ElementsAre(1, 0, 0));
  EXPECT_THAT(levels(50)[0], ElementsAre(0, 0, 0));
}

TEST_F(Allotment, EveryChildGetsThePlainTalkerBeforeAnyGetsASecondPicture) {
  sources = {plain(1, true), plain(2, false), plain(3, false)};
  EXPECT_THAT(levels(4800, 3),
              ElementsAre(ElementsAre(1, 1, 0), ElementsAre(1, 0, 0), ElementsAre(1, 0, 0)));
}

TEST_F(Allotment, AScreenOutranksEveryCamera) {
  sources = {plain(1, true), plain(2, false), plain(3, false, VideoTrack::kScreen)};
  EXPECT_THAT(levels(1100)[0], ElementsAre(0, 0, 1));
  EXPECT_THAT(levels(2100)[0], ElementsAre(1, 0, 1));
}

TEST_F(Allotment, ARateThatWaversChangesNothing) {
  const auto settled = levels(1100);
  for (int review = 0; review < 100; ++review, now += 250ms) {
    ASSERT_EQ(levels(review % 3 == 0 ? 1100 : 1400), settled) << review;
  }
  for (int review = 0; review < 13; ++review, now += 250ms) levels(1400);
  EXPECT_GT(levels(1400), settled);
}

TEST_F(Allotment, AChildsOwnLimitLeavesTheRestToItsSiblings) {
  levels(3000, 2);
  claims[0].own = Allowance::capped(260, 0);
  const auto both = levels(3000, 2);
  EXPECT_THAT(both[0], ElementsAre(1, 1, 1));
  EXPECT_THAT(both[1], ElementsAre(6, 2, 2));
  EXPECT_TRUE(claims[0].narrow);
  EXPECT_FALSE(claims[1].narrow);
}

TEST(Fit, ServesEachWishWithWhatIsOffered) {
  const Lanes small_and_large = lanes_at(kSmallest) | lanes_at(kBest);
  EXPECT_EQ(fit(small_and_large, kBest, kAllLanes), small_and_large);
  EXPECT_EQ(fit(small_and_large, 3, kAllLanes), lanes_at(kSmallest) | lanes_at(3));
  EXPECT_EQ(fit(lanes_at(kBest), kBest, 0b000101), lanes_at(3)) << "two sizes, no droppable frames";
  EXPECT_EQ(fit(lanes_at(kSmallest), kBest, 0b111100), lanes_at(3)) << "the smallest has died";
}

}  // namespace
}  // namespace lanternhall::media
