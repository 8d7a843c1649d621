#include "core/base/rate_limit.h"
#include "core/keeper/wire/channel.h"
#include "keeper/three_servers.h"

// One of three servers that fails in any way does no more harm than a dead one.
namespace lanternhall::keeper::testing {
namespace {

enum class Ailment : uint8_t {
  kDead,
  kFailingDisk,
  kHungDisk,
  kShortOfRoom,
  kCutFromPartners,
  kCutFromNext,
  kCutFromPrevious,
  kCutFromMembers,
  kDeaf,
  kDumb,
  kCount
};

class SickServer : public ThreeServers,
                   public ::testing::WithParamInterface<std::tuple<int, size_t>> {
 protected:
  void SetUp() override {
    ThreeServers::SetUp();
    // A server that is short of room takes no chat of so large a call.
    for (int line = 0; line < 1200; ++line) ada.append(std::string(900, '.'));
    ASSERT_TRUE(ada.say("large"));
    if (ailment == Ailment::kDead) bed.server(sick).stop();
    if (ailment == Ailment::kFailingDisk) bed.server(sick).set_disk_failing(true);
    if (ailment == Ailment::kHungDisk) bed.server(sick).set_disk_hung(true);
    if (ailment == Ailment::kShortOfRoom) bed.server(sick).server()->set_short_of_room(true);
    bed.tap = [this](const Address& from, const Address& to, Bytes& /*datagram*/) {
      if (to == Bed::address_of(sick)) return ailment != Ailment::kDeaf && reaches(from);
      return from != Bed::address_of(sick) || (ailment != Ailment::kDumb && reaches(to));
    };
    ASSERT_TRUE(ada.say("one"));
    bed.run_for(3s);
  }

  bool reaches(const Address& other) const {
    const bool is_next = other == Bed::address_of(next);
    if (!is_next && other != Bed::address_of(previous)) return ailment != Ailment::kCutFromMembers;
    return ailment != Ailment::kCutFromPartners &&
           ailment != (is_next ? Ailment::kCutFromNext : Ailment::kCutFromPrevious);
  }

  const Ailment ailment = static_cast<Ailment>(std::get<0>(GetParam()));
  const size_t sick = std::get<1>(GetParam());
  const size_t next = (sick + 1) % 3;
  const size_t previous = (sick + 2) % 3;
};

INSTANTIATE_TEST_SUITE_P(EachAilmentAndPlace, SickServer,
                         ::testing::Combine(::testing::Range(0, static_cast<int>(Ailment::kCount)),
                                            ::testing::Range(size_t{0}, kMaxServers)));

TEST_P(SickServer, NeitherSlowsNorRefusesChat) {
  for (int line = 0; line < 20; ++line) {
    const Time began = bed.now;
    ASSERT_TRUE(ada.say("more"));
    EXPECT_LE(bed.now - began, 60ms);
    ASSERT_FALSE(bed.run_until([&] { return ada.client.view().full; }, 500ms));
  }
}

TEST_P(SickServer, LetsAnotherRestart) {
  bed.restart(next);
  const Time began = bed.now;
  ASSERT_TRUE(comes_to_serve(next));
  EXPECT_TRUE(ada.say("two"));
  EXPECT_LE(bed.now - began, 3500ms);
}

TEST_P(SickServer, LetsAnotherReboot) {
  for (const bool is_orderly : {true, false}) {
    if (!is_orderly) await_pledges();
    is_orderly ? stop_in_good_order(next) : bed.server(next).lose_power();
    bed.run_for(10s);
    bed.restart(next);
    EXPECT_TRUE(comes_to_serve(next, 3s));
    ASSERT_TRUE(ada.say("two"));
    bed.run_for(3s);
  }
}

TEST_P(SickServer, RecoversAsAnotherDies) {
  bed.server(next).lose_power();
  bed.tap = nullptr;
  ModelServer& server = bed.server(sick);
  if (!server.is_up()) bed.restart(sick);
  server.set_disk_failing(false);
  server.set_disk_hung(false);
  server.server()->set_short_of_room(false);
  const Time began = bed.now;
  EXPECT_TRUE(ada.say("two"));
  EXPECT_LE(bed.now - began, 3500ms);
}

// It alone has the host's last line, and its vote is among the first two.
TEST_P(SickServer, LetsAnotherMemberHost) {
  Member& bo = bed.add(2);
  bo.log = ada.log;
  bo.commit = bo.last();
  cut(ada, next);
  cut(ada, previous);
  ada.append("last words");
  bed.run_for(100ms);
  ada.is_up = false;
  ASSERT_TRUE(bo.look());
  const Time began = bed.now;
  cut(bo, previous);
  bo.stand(Purpose::kElect);
  bed.run_for(100ms);
  bed.heal();
  ASSERT_TRUE(bed.run_until([&] { return bo.client.office() == Office::kElected; }));
  bo.lead();
  EXPECT_TRUE(bo.say("two"));
  EXPECT_LE(bed.now - began, 1s);
}

TEST_F(ThreeServers, AFullOneBesideADeadOneRefusesChat) {
  for (int line = 0; line < 1200; ++line) ada.append(std::string(900, '.'));
  ASSERT_TRUE(ada.say("large"));
  bed.server(0).stop();
  bed.server(2).server()->set_short_of_room(true);
  EXPECT_TRUE(bed.run_until([&] { return ada.client.view().full; }));
}

TEST_F(ThreeServers, OneThatHasForgottenDoesNotUnseatTheHostByItself) {
  bed.server(1).stop();
  bed.server(2).stop();
  bed.server(0).config().restore = true;
  bed.restart(0);
  bed.run_for(10s);
  EXPECT_EQ(ada.client.office(), Office::kHosting);
  bed.restart(1, kLongAgo);
  EXPECT_TRUE(bed.run_until([&] { return ada.client.office() == Office::kDeposed; }));
}

TEST_F(ThreeServers, AReadDoesNotEndAtANearOneThatLags) {
  cut_off(0);
  cut(ada, 0);
  ASSERT_TRUE(ada.say("one"));
  Member& bo = bed.add(2);
  const Time others_answer = bed.now + 300ms;
  bed.tap = [&](const Address& from, const Address& to, Bytes& /*datagram*/) {
    return from != bo.address || to == Bed::address_of(0) || bed.now >= others_answer;
  };
  ASSERT_TRUE(bo.read());
  EXPECT_EQ(bo.texts(), ada.texts());
}

class TwoServersApart : public ThreeServers {
 protected:
  void SetUp() override {
    ThreeServers::SetUp();
    cut(ada, 2);
    cut_off(2);
    for (int line = 0; line < 100; ++line) ada.append(std::string(400, '.'));
    ASSERT_TRUE(ada.say("the third lacks these"));
    bed.server(0).stop();
    bed.set_cut(ada.address, Bed::address_of(2), false);
  }
};

TEST_F(TwoServersApart, CopyThroughTheHost) { EXPECT_TRUE(ada.say("more")); }

TEST_F(TwoServersApart, CopyThroughANewHost) {
  ada.is_up = false;
  bed.run_for(3s);
  Member& bo = bed.add(2);
  ASSERT_TRUE(bo.host());
  EXPECT_EQ(bo.texts(), ada.texts());
  EXPECT_TRUE(bo.say("more"));
}

// The hosts share a link that has twice the room that their heartbeats take.
TEST_F(ThreeServers, ADeathDoesNotMakeHostsCrowdOutTheirOwnWrites) {
  std::vector<Member*> hosts;
  for (uint8_t call = 1; call <= 100; ++call) {
    hosts.push_back(&bed.add(bed.config_of(1, call)));
    ASSERT_TRUE(hosts.back()->create());
  }
  RateLimit link;
  bed.tap = [&](const Address& /*from*/, const Address& /*to*/, ByteView datagram) {
    const Type type = header_of(datagram).value_or(Header{}).type;
    if (type != Type::kRequest && type != Type::kHello && type != Type::kEnter) return true;
    return link.take(bed.now, 1666us, 50ms);
  };
  bed.run_for(15s);
  bed.server(0).stop();
  Duration longest{};
  const Time died = bed.now;
  for (size_t turn = 0; bed.now < died + 12s; ++turn) {
    const Time began = bed.now;
    ASSERT_TRUE(hosts[turn % hosts.size()]->say("more"));
    longest = std::max(longest, bed.now - began);
    bed.run_for(50ms);
  }
  EXPECT_LT(longest, 250ms);
}

// Sixty calls, each with a host and two deputies.
class Fleet : public ::testing::Test {
 protected:
  void SetUp() override {
    for (uint8_t call = 1; call <= 60; ++call) {
      hosts.push_back(&bed.add(bed.config_of(1, call)));
      ASSERT_TRUE(hosts.back()->create());
      for (const uint8_t deputy : {2, 3})
        bed.add(bed.config_of(deputy, call)).client.stay_connected(true);
    }
    bed.tap = [this](const Address& /*from*/, const Address& /*to*/, ByteView datagram) {
      const Type type = header_of(datagram).value_or(Header{}).type;
      if (type != Type::kRequest && type != Type::kHello && type != Type::kEnter) return true;
      ++sent;
      return gap == Duration{} || link.take(bed.now, gap, 100ms);
    };
    sent_in(12s);
    calm = sent_in(12s);
  }

  // Datagrams a second, while the calls write.
  double sent_in(Duration time) {
    sent = 0;
    for (const Time end = bed.now + time; bed.now < end; bed.run_for(200ms))
      hosts[bed.random.below(hosts.size())]->append("more");
    return sent / to_seconds(time);
  }
  void limit_to(double share) { gap = scaled(1s, 1 / (share * calm)); }
  bool all_is_stored_within(Duration time) {
    const auto is_stored = [](const Member* host) { return host->client.stored() == host->last(); };
    return bed.run_until([&] { return std::ranges::all_of(hosts, is_stored); }, time);
  }

  Bed bed{3};
  std::vector<Member*> hosts;
  RateLimit link;
  Duration gap{};
  double sent = 0;
  double calm = 0;
};

TEST_F(Fleet, SendsLittleMoreWhenAServerDies) {
  limit_to(1.4);
  bed.server(0).stop();
  for (int turn = 0; turn < 8; ++turn) {
    EXPECT_LT(sent_in(2s), 1.4 * calm);
    EXPECT_TRUE(all_is_stored_within(250ms));
  }
}

TEST_F(Fleet, SendsLittleMoreToServersThatAreBehind) {
  limit_to(0.9);
  for (const size_t server : {0, 1, 2}) bed.server(server).set_pace(Pace::kBehind);
  EXPECT_LT(sent_in(24s), 1.4 * calm);
  EXPECT_TRUE(all_is_stored_within(500ms));
}

TEST_F(Fleet, SendsLittleMoreOverALinkThatIsFull) {
  limit_to(0.9);
  EXPECT_LT(sent_in(24s), 1.4 * calm);
  EXPECT_TRUE(all_is_stored_within(500ms));
}

class OverStreams : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(ada.create());
    ASSERT_TRUE(ada.say("one"));
    bed.run_for(100ms);
    bed.tap = [this](const Address& from, const Address& /*to*/, ByteView /*datagram*/) {
      sent += from == ada.address ? 1 : 0;
      return from != ada.address || !is_broken;
    };
  }
  ClientConfig config() {
    ClientConfig made = bed.config_of(1);
    made.has_streams = true;
    return made;
  }

  Bed bed{3};
  Member& ada = bed.add(config());
  size_t sent = 0;
  bool is_broken = false;
};

TEST_F(OverStreams, AWriteIsNotRepeatedToServersThatAreOnlySlow) {
  for (const size_t server : {0, 1, 2}) bed.freeze(server, 400ms);
  ada.append("two");
  bed.run_for(400ms);
  EXPECT_EQ(sent, 3U);
  EXPECT_TRUE(bed.run_until([&] { return ada.client.stored() == ada.last(); }, 60ms));
}

TEST_F(OverStreams, AWriteThatTheServersDroppedIsRepeated) {
  is_broken = true;
  ada.append("two");
  bed.run_for(10ms);
  is_broken = false;
  EXPECT_TRUE(bed.run_until([&] { return ada.client.stored() == ada.last(); }, 600ms));
}

TEST_F(OverStreams, AWriteIsRepeatedAsSoonAsTheyAreOpenAgain) {
  is_broken = true;
  ada.append("two");
  bed.run_for(200ms);
  is_broken = false;
  for (const size_t server : {0, 1, 2}) ada.client.on_reconnected(Bed::address_of(server));
  EXPECT_TRUE(bed.run_until([&] { return ada.client.stored() == ada.last(); }, 60ms));
}

}  // namespace
}  // namespace lanternhall::keeper::testing
