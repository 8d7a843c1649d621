#include <gmock/gmock.h>

#include "log/call.h"

// Waits that hardly show on a short path, and add up to seconds on a long one.
namespace lanternhall::log_test {
namespace {

using control::Append;
using control::Ballot;
using control::Knock;
using control::Suspicion;

constexpr Duration kRoundTrip = 600ms;

class LongPaths : public testing::Test {
 protected:
  LongPaths() { call.gather(4); }

  // As if it had been on its way for a long time.
  static void deliver(const Node& from, Node& to, const auto& body) {
    Message message(Channel::kLog);
    Encoder{message}(body.kType, body, control::HistoryId{0});
    to.receive(from.run(), to.run().boot, {message.written().begin(), message.written().end()});
  }

  // Returns once the other voter suspects the host.
  void lose_host_and(Node& heir, Node& other) {
    call.host()->kill();
    call.isolate(heir);
    await<Suspicion>(other);
  }

  Node& second() const { return call.node(call.host()->log().view().succession[1]); }

  // The host dies with an entry that the heir lacks.
  void leave_behind(const Node& heir) {
    Node& host = *call.host();
    call.lose([&](const Datagram& sent) {
      const auto append = sent.as<Append>();
      return &sent.to == &heir && append && !append->entries.empty();
    });
    host.chat("last words");
    call.run_for(10ms);
    host.kill();
    call.heal();
  }

  // Runs until the first such message is sent, and gives the time.
  template <class Body>
  Time await(const Node& from, const std::function<bool(const Body&, const Node&)>& test = {}) {
    bool seen = false;
    auto before = call.hold;
    call.hold = [&](const Datagram& sent) {
      const auto body = sent.as<Body>();
      seen |= &sent.from == &from && body && (!test || test(*body, sent.to));
      return before ? before(sent) : Duration{};
    };
    EXPECT_TRUE(call.run_until([&] { return seen; }, 20s));
    call.hold = before;
    return call.now();
  }

  // The heir stands on a suspicion from before the second voter got its last entry.
  void mislead(Node& heir, const Node& other) {
    await<Suspicion>(heir);
    deliver(other, heir, Suspicion{.term = heir.log().term(), .log = heir.stored().end()});
  }

  bool new_host_within(Duration limit) {
    const size_t hosts = call.judge.hosts();
    return call.run_until([&] { return call.judge.hosts() > hosts; }, limit);
  }

  Call call{1, {.round_trip = kRoundTrip}};
};

TEST_F(LongPaths, AnHeirWithAnOlderLogLeavesTheTermToItsRival) {
  Node& other = second();
  const Term before = other.log().term();
  leave_behind(call.heir());

  EXPECT_TRUE(new_host_within(control::kPatience + 4 * kRoundTrip));
  EXPECT_EQ(call.host(), &other);
  EXPECT_EQ(other.log().term(), before + 1);
}

TEST_F(LongPaths, ARefusedCandidateHoldsUpNoElection) {
  Node& heir = call.heir();
  Node& other = second();
  leave_behind(heir);
  mislead(heir, other);
  await<Ballot>(heir);

  EXPECT_TRUE(new_host_within(control::kPatience + 8 * kRoundTrip));
  EXPECT_EQ(call.host(), &other);
}

TEST_F(LongPaths, AVoterWaitsOneRoundTripForACandidateThatHasDied) {
  Node& heir = call.heir();
  Node& other = second();
  lose_host_and(heir, other);
  deliver(heir, other, Ballot{heir.log().term() + 1, heir.stored().end()});
  const Time voted = call.now();

  EXPECT_LT(await<Suspicion>(other) - voted, kRoundTrip + control::kPatience);
}

TEST(Elections, EndSoonThoughEveryVoterTakesItselfForTheRoot) {
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    Call call(seed, {.round_trip = seed % 2 == 0 ? kRoundTrip : 40ms});
    call.gather(3);
    call.host()->kill();
    for (const auto& node : call.nodes()) {
      node->input(
          [&](ControlLog& log) { log.host_role().follow_root(node->id(), control::kPatience); });
    }

    EXPECT_TRUE(call.run_until([&] { return call.host(); }, 3s + 25 * call.network.round_trip))
        << "seed " << seed;
  }
}

TEST(Elections, GoToTheActingRoot) {
  Call call;
  call.gather(5);
  Node& root = call.node(call.host()->log().view().succession[3]);
  call.host()->kill();
  for (const auto& node : call.nodes()) {
    node->input(
        [&](ControlLog& log) { log.host_role().follow_root(root.id(), control::kPatience); });
  }

  EXPECT_TRUE(call.run_until([&] { return call.host() == &root; }, 1200ms));
}

TEST(Elections, TakeOneTermHoweverSlowTheDisks) {
  Call call;
  call.gather(5);
  call.quickest_write = call.slowest_write = 3s;
  const Term before = call.host()->log().term();
  call.host()->kill();

  ASSERT_TRUE(call.run_until([&] { return call.host(); }, 8s));
  EXPECT_EQ(call.host()->log().term(), before + 1);
}

TEST_F(LongPaths, ASuspicionOfTheLastHostDoesNotCountAgainstTheNext) {
  Node& old_host = *call.host();
  Node& heir = call.heir();
  Node& other = second();
  const Suspicion late{.term = old_host.log().term(), .log = old_host.stored().end()};
  call.isolate(old_host);
  ASSERT_TRUE(new_host_within(5s));
  call.heal();
  ASSERT_TRUE(call.run_until([&] { return old_host.log().host() == heir.id(); }, 1s));
  call.lose([&](const Datagram& sent) { return &sent.from == &heir && &sent.to == &old_host; });
  await<Suspicion>(old_host);
  deliver(other, old_host, late);

  EXPECT_FALSE(new_host_within(5s));
}

TEST_F(LongPaths, AVoterThatMissedATermRepeatsItInItsSuspicion) {
  Node& heir = call.heir();
  Node& other = second();
  const Term term = heir.log().term();
  lose_host_and(heir, other);
  deliver(heir, other, Suspicion{.term = term + 1, .log = {term + 1, 100}});

  await<Suspicion>(other,
                   [&](const Suspicion& said, const Node&) { return said.term == term + 1; });
}

TEST_F(LongPaths, AWinnerCommitsInOneRoundTripThoughItsVoterIsBehind) {
  Node& heir = call.heir();
  leave_behind(second());
  ASSERT_TRUE(call.run_until([&] { return !heir.terms_led.empty(); }, 5s));

  EXPECT_TRUE(call.run_until([&] { return !heir.chats().empty(); }, kRoundTrip + 100ms));
}

class WaitingThroughAnElection : public LongPaths {
 protected:
  // Half a trip to the new host, one to commit, half back, and the wait for the next knock.
  void expect_in_with_first_commit(const Node& knocker) {
    const Node& heir = call.heir();
    call.host()->kill();
    // Until the election is over, only the other members tell it anything.
    bool elected = false;
    call.lose([&](const Datagram& sent) {
      return !elected && &sent.from == &heir && &sent.to == &knocker;
    });
    ASSERT_TRUE(call.run_until([&] { return elected = heir.terms_led.size() == 1; }, 5s));

    EXPECT_TRUE(
        call.run_until([&] { return knocker.log().view().incarnation != 0; }, kRoundTrip * 9 / 4));
  }
};

TEST_F(WaitingThroughAnElection, ANewcomerGetsInWithTheFirstCommit) {
  expect_in_with_first_commit(call.add());
}

TEST_F(WaitingThroughAnElection, ARestartedMemberGetsInWithTheFirstCommit) {
  Node& member = call.non_voter();
  member.start();
  expect_in_with_first_commit(member);
}

TEST_F(LongPaths, AVoterSendsANewcomerToItsCandidate) {
  Node& heir = call.heir();
  Node& other = second();
  call.host()->kill();
  await<control::Vote>(other);
  const Node& newcomer = call.add();
  deliver(newcomer, other, Knock{newcomer.name()});
  std::map<const Node*, int> knocks;
  call.lose([&](const Datagram& sent) {
    if (&sent.from == &newcomer && sent.as<Knock>()) ++knocks[&sent.to];
    return &sent.from == &newcomer;
  });
  call.run_for(5s);

  // Each round has a knock for the likely leader and one for anyone else. By chance alone, the
  // heir would get a third as many as the rest.
  int elsewhere = 0;
  for (const auto& [node, count] : knocks) elsewhere += node == &heir ? 0 : count;
  EXPECT_GT(knocks[&heir], elsewhere * 2 / 3);
}

TEST(LongWait, AVoterKnocksAsSoonAsItHearsOfALeader) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Call call(seed);
    call.gather(5);
    for (const auto& node : call.nodes()) node->kill();
    for (size_t back = 0; back < 3; ++back) call[back].start();
    call.run_for(30s);
    call[3].start();
    ASSERT_TRUE(call.run_until([&] { return call.judge.hosts() == 2; }, 6s));
    call.run_for(200ms);

    for (size_t back = 0; back < 4; ++back) {
      EXPECT_NE(call[back].log().view().incarnation, 0U) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace lanternhall::log_test
