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
  std::vector<std::vector<int>> levels(uint32_t kbps, size_t children = 1) {
    return levels({kbps, kbps, kbps}, children);
  }
  std::vector<std::vector<int>> levels(Allowance shared, size_t children = 1) {
    claims.resize(children);
    std::vector<Claim*> order;
    for (Claim& claim : claims) {
      claim.shares.resize(sources.size());
      for (size_t index = 0; index < sources.size(); ++index) {
        const bool talking = sources[index].is(Source::kTalking);
        Want& want = claim.shares[index].want;
        want.lanes = lanes_at(talking || want.pinned ? kBest : kSmallest);
      }
      order.push_back(&claim);
    }
    allot(now, sources, order, shared);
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
  Time now = kStart;
};

TEST_F(Allotment, TakesFromQualityFirstAndFromTheTalkersPictureLast) {
  EXPECT_THAT(levels(3000)[0], ElementsAre(6, 2, 2));
  EXPECT_THAT(levels(680)[0], ElementsAre(4, 1, 1));
  EXPECT_THAT(levels(290)[0], ElementsAre(2, 1, 1));
  EXPECT_THAT(levels(220)[0], ElementsAre(2, 1, 0));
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
  Headroom headroom;
  const auto on_link = [&](uint32_t kbps) {
    return levels(headroom.update(now += 250ms, kbps, 0));
  };
  const auto settled = on_link(2000);
  for (int review = 0; review < 100; ++review) {
    ASSERT_EQ(on_link(review % 3 == 0 ? 2000 : 2800), settled) << review;
  }
  for (int review = 0; review < 13; ++review) on_link(2800);
  EXPECT_GT(on_link(2800), settled);
}

TEST_F(Allotment, APinThatGaveWayToATalkerIsSlowToGrowAgain) {
  levels(3300);
  claims[0].shares[2].want.pinned = true;
  EXPECT_THAT(levels(3300)[0], ElementsAre(6, 2, 6));
  sources[1].set(Source::kTalking, true);
  EXPECT_THAT(levels(3200)[0], ElementsAre(6, 6, 2));
  sources[0].set(Source::kTalking, false);
  now += 2s;
  EXPECT_THAT(levels(3300)[0], ElementsAre(2, 6, 2));
  now += 20s;
  EXPECT_THAT(levels(3300)[0], ElementsAre(2, 6, 6));
}

TEST_F(Allotment, AChildsOwnLimitLeavesTheRestToItsSiblings) {
  levels(3000, 2);
  claims[0].own = Allowance::capped(300, 0);
  const auto both = levels(3000, 2);
  EXPECT_THAT(both[0], ElementsAre(2, 1, 1));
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
