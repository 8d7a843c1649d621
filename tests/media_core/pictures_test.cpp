#include "core/media/pictures.h"

#include <gtest/gtest.h>

#include <numeric>

#include "media_core/fixtures.h"

namespace lanternhall::media {
namespace {

// A host whose speaker sends a one-packet frame every 40 ms, and a child that comes 3 s in.
class Newcomer : public testing::Test, private FeedGate {
 protected:
  static constexpr Number kJoinsAt = 75;

  Newcomer() {
    host.others = {{.id = kAda}};
    frame(true);
    while (next < kJoinsAt) frame();
    Hop& hop = outlet.open(kBo, Direction::kFeed);
    hop.gate.open(host.context.now, kVideo, 0);
    pictures.start(hop, stream);
  }

  void frame(bool keyframe = false) {
    host.context.now += 40ms;
    const Stream::Slot& slot =
        put(stream, host.context.now, next++, {0, keyframe, true, true}, 1100);
    outlet.send_to_all(Direction::kFeed, stream, slot);
    requests.on_released(stream, slot);
    pictures.review(true);
  }
  std::vector<Number> fed() const {
    std::vector<Number> numbers;
    for (const Recorder::Sent& sent : host.sent) {
      Reader in(sent.body);
      in.fixed<HopHeader>();
      if (sent.to == kBo && in.remaining() > 0) numbers.push_back(read_entry(in, {}).packet.number);
    }
    return numbers;
  }
  std::vector<Number> all_from(Number first) const {
    std::vector<Number> numbers(next - first);
    std::iota(numbers.begin(), numbers.end(), first);
    return numbers;
  }

  bool stamp(MemberId, bool, Message&) override { return true; }
  bool beats_slowly() const override { return false; }

  Number next = 0;
  Recorder host{kCy};
  CallRate rate;
  Streams streams;
  Stream& stream = *streams.open(kVideo);
  Outlet outlet{host.context, host, *this, rate};
  KeyframeRequests requests{host.context, host, streams};
  Pictures pictures{host.context, streams, outlet, requests};
};

TEST_F(Newcomer, IsSparedTheStoredFramesIfTheEncoderAnswers) {
  frame();
  frame(true);
  frame();
  EXPECT_EQ(fed(), all_from(kJoinsAt));
}

TEST_F(Newcomer, IsPlayedTheStoredFramesInOrderIfItDoesNot) {
  while (next < kJoinsAt + 4) frame();
  ASSERT_FALSE(fed().empty()) << "the picture starts within 160 ms";
  while (next < kJoinsAt + 30) frame();
  EXPECT_EQ(fed(), all_from(0));
}

}  // namespace
}  // namespace lanternhall::media
