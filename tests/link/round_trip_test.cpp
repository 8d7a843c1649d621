#include "link/mesh.h"

namespace lanternhall::mesh {
namespace {

class RoundTrip : public testing::Test {
 protected:
  // A peer that hears nobody probes, so a third member keeps talking.
  RoundTrip() {
    for (int beat = 0; beat < 50; ++beat) {
      mesh.run_for(100ms);
      chatter();
    }
  }

  void chatter() {
    cy.say(ada, "hello");
    cy.say(bo, "hello");
  }

  void hold_packets(const std::function<Duration()>& extra) {
    mesh.tap = [this, extra](const Packet& packet) {
      mesh.inject(packet, kOneWay + extra());
      return false;
    };
  }

  // Gives the longest round trip that was believed meanwhile.
  Duration converse(Duration length) {
    Duration longest{};
    for (const Time end = mesh.now() + length; mesh.now() < end; mesh.run_for(30ms)) {
      chatter();
      ada.say(bo, "hello");
      bo.say(ada, "hello");
      longest = std::max(longest, ada.contact(bo)->round_trip);
    }
    return longest;
  }

  Mesh mesh;
  Node& ada = mesh.join();
  Node& bo = mesh.join();
  Node& cy = mesh.join();
};

TEST_F(RoundTrip, FollowsAPathThatGrewWhileTheLinkWasQuiet) {
  hold_packets([] { return 300ms; });
  converse(900ms);

  EXPECT_GT(ada.contact(bo)->round_trip, 600ms);
}

TEST_F(RoundTrip, FollowsAPathThatGrowsShorterAgain) {
  hold_packets([] { return 300ms; });
  converse(3s);
  mesh.tap = nullptr;
  converse(5s);

  EXPECT_LT(ada.contact(bo)->round_trip, 100ms);
}

TEST_F(RoundTrip, ALongOneDoesNotPutOffFindingThatAMemberIsLost) {
  hold_packets([] { return 300ms; });
  converse(3s);
  bo.kill();

  const auto lost = [&] {
    ada.say(bo, "hello");
    chatter();
    return ada.path_to(bo) == Path::kNone;
  };
  const Time limit = mesh.now() + 5500ms;
  while (!lost() && mesh.now() < limit) mesh.run_for(30ms);
  EXPECT_EQ(ada.path_to(bo), Path::kNone);
}

TEST_F(RoundTrip, AShortExchangeCostsNoProbe) {
  const uint64_t before = ada.counters().datagrams_sent;
  ada.say(bo, "hello");

  EXPECT_EQ(ada.counters().datagrams_sent, before + 1);
}

TEST_F(RoundTrip, DoesNotTakeAStallForALongerPath) {
  const Time stall_ends = mesh.now() + 600ms;
  hold_packets([&] { return std::max(stall_ends - mesh.now(), Duration{}); });

  EXPECT_LT(converse(2s), 350ms);
}

TEST_F(RoundTrip, IsHardlyMovedByTheAnswersThatALongPauseHeld) {
  const Time wakes = mesh.now() + 2500ms;
  hold_packets([&] { return std::max(wakes - mesh.now(), Duration{}); });

  EXPECT_LT(converse(3s), 200ms);
}

// A feedback report rides on the first of Bo's two datagrams, which takes `lag` longer than the
// second.
int frames_held_back(Duration lag) {
  Mesh mesh;
  Node& ada = mesh.join();
  Node& bo = mesh.join();
  Duration extra{};
  mesh.tap = [&](const Packet& packet) {
    mesh.inject(packet, kOneWay + extra);
    return false;
  };
  Message video(Channel::kMedia, Priority::kVideo);
  video.raw(Bytes(100));
  int held = 0;
  for (int frame = 0; frame < 300; ++frame) {
    if (ada.links().clear_at(bo.id(), Priority::kVideo) > mesh.now()) {
      ++held;
    } else {
      ada.links().send(bo.id(), video);
    }
    extra = lag;
    bo.say(ada, "first");
    extra = 0ms;
    bo.say(ada, "second");
    mesh.run_for(30ms);
  }
  return held;
}

TEST(FeedbackReports, HoldNoVideoBackThoughEveryOneIsOvertaken) {
  EXPECT_EQ(frames_held_back(0ms), 0);
  EXPECT_EQ(frames_held_back(1ms), 0);
}

}  // namespace
}  // namespace lanternhall::mesh
