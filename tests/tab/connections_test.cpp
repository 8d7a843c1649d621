#include "browser/carrier/connections.h"

#include <gmock/gmock.h>

#include "tab/fake_web_rtc.h"

namespace lanternhall::browser {
namespace {

using testing::HasSubstr;

// A page whose links probe the other every 100 ms while it `probes`.
struct Side final : Connections::Listener {
  Side(FakeInternet& between, uint32_t ip) : internet(between), address(Address::v4(ip, 1)) {
    tick();
    watch_deadline();
  }

  void send_ticket(const Address& /*to*/, ByteView ticket) override {
    ++tickets_sent;
    if (internet.random.chance(ticket_loss)) return;
    internet.time.after(internet.random.between(least_ticket_delay, longest_ticket_delay),
                        [this, bytes = Bytes(ticket.begin(), ticket.end())] {
                          other->connections.on_ticket(now(), address, bytes);
                        });
  }
  void on_up(const Address& /*page*/) override { ++ups; }
  void on_down(const Address& /*page*/) override { ++downs; }

  Time now() const { return internet.time.now(); }
  bool hears() const { return now() - heard_at < 300ms; }
  void watch_deadline() {
    if (connections.deadline() <= now()) connections.on_timer(now());
    internet.time.after(std::clamp(connections.deadline(), now() + 1ms, now() + 50ms) - now(),
                        [this] { watch_deadline(); });
  }
  void tick() {
    internet.time.after(100ms, [this] { tick(); });
    if (other == nullptr || !probes) return;
    if (!hears()) connections.want(now(), other->address, urgent);
    connections.send(now(), other->address, Bytes{1});
  }

  FakeInternet& internet;
  Address address;
  Side* other = nullptr;
  bool probes = true;
  bool urgent = true;
  double ticket_loss = 0;
  Duration least_ticket_delay = 10ms;
  Duration longest_ticket_delay = 10ms;
  size_t tickets_sent = 0;
  size_t received = 0;
  size_t ups = 0;
  size_t downs = 0;
  ConnectionId last_up = 0;
  Time heard_at = kLongAgo;
  FakeWebRtc web_rtc{
      internet,
      {[this](ConnectionId id, const std::string& sdp) { connections.on_offer(now(), id, sdp); },
       [this](ConnectionId id) { connections.on_connected(now(), last_up = id); },
       [this](ConnectionId id, size_t track) { connections.on_blank(id, track); },
       [this](ConnectionId id, const Bytes& /*frame*/) {
         if (connections.on_received(id) == other->address) heard_at = now();
         ++received;
       }}};
  IceServers servers{"stun:example.org:7100"};
  Connections connections{web_rtc, *this, address, servers};
};

struct Pair {
  Pair() {
    ada.other = &bo;
    bo.other = &ada;
  }
  bool both_hear(Duration within) {
    return internet.time.run_until([&] { return ada.hears() && bo.hears(); }, within);
  }

  // The share of them that arrives.
  double stream(Side& from, size_t each_second, Duration length) {
    const size_t before = from.other->received;
    const size_t count = each_second * (length / 1s);
    for (size_t sent = 0; sent < count; ++sent) {
      from.connections.send(from.now(), from.other->address, Bytes{1});
      internet.time.run_for(length / count);
    }
    return static_cast<double>(from.other->received - before) / static_cast<double>(count);
  }

  FakeInternet internet;
  Side ada{internet, 1};
  Side bo{internet, 2};
};

class TwoPages : public testing::Test, protected Pair {};

TEST_F(TwoPages, LearnTheirPublicAddressesFromTheirOwnOffers) {
  ASSERT_TRUE(both_hear(500ms));
  EXPECT_EQ(ada.connections.seen_at().ip, Address::v4(0xc0000201, 0).ip);
  EXPECT_EQ(bo.connections.seen_at().ip, Address::v4(0xc0000202, 0).ip);
}

TEST_F(TwoPages, ThatStartTogetherTakeOneConnectionEach) {
  EXPECT_TRUE(both_hear(500ms));
  const size_t tickets = ada.tickets_sent;
  internet.time.run_for(2min);
  EXPECT_EQ(ada.web_rtc.opened + bo.web_rtc.opened, 2);
  EXPECT_EQ(ada.tickets_sent, tickets);
}

TEST_F(TwoPages, LoseNothingOfAFeedThatBeginsWithoutWarningAndRestAfterIt) {
  internet.time.run_for(10s);
  EXPECT_GE(stream(ada, 600, 10s), 1);
  internet.time.run_for(10s);
  const size_t blanks = ada.web_rtc.blanks_made;
  internet.time.run_for(30s);
  EXPECT_LT(ada.web_rtc.blanks_made - blanks, 1000);
  EXPECT_EQ(ada.web_rtc.opened, 1);
}

TEST_F(TwoPages, AddTracksThoughTicketsAreLostAndOvertaken) {
  internet.time.run_for(10s);
  for (Side* side : {&ada, &bo}) {
    side->ticket_loss = 0.5;
    side->longest_ticket_delay = 600ms;
  }
  stream(ada, 300, 2s);
  stream(bo, 1400, 30s);
  EXPECT_GE(stream(bo, 1400, 10s), 1);
}

TEST_F(TwoPages, ConnectThoughOnlyOneAsks) {
  bo.probes = false;
  EXPECT_TRUE(internet.time.run_until([&] { return bo.hears(); }, 600ms));
}

TEST_F(TwoPages, ReplaceAConnectionThatGoesQuietAndCloseItOnlyThen) {
  ASSERT_TRUE(both_hear(500ms));
  ada.web_rtc.sever();
  ASSERT_TRUE(internet.time.run_until([&] { return ada.web_rtc.opened == 2; }, 2s));
  EXPECT_EQ(ada.web_rtc.open_now(), 2);
  EXPECT_TRUE(both_hear(500ms));
  EXPECT_EQ(ada.web_rtc.open_now() + bo.web_rtc.open_now(), 2);
  EXPECT_EQ(ada.downs, 0);
}

TEST_F(TwoPages, ReplaceAConnectionThatOneBrowserCallsFailed) {
  ASSERT_TRUE(both_hear(500ms));
  ada.connections.on_failed(ada.last_up);
  EXPECT_EQ(ada.downs, 1);
  internet.time.run_for(300ms);
  EXPECT_TRUE(both_hear(600ms));
}

TEST_F(TwoPages, CloseAConnectionThatNothingUses) {
  ASSERT_TRUE(both_hear(500ms));
  ada.probes = bo.probes = false;
  internet.time.run_for(41s);
  EXPECT_EQ(ada.web_rtc.open_now() + bo.web_rtc.open_now(), 0);
  EXPECT_EQ(ada.connections.deadline(), kNever);
}

TEST_F(TwoPages, ThatCannotMeetSaySoAndTryAfreshUntilTheyCan) {
  internet.blocked.emplace(&ada.web_rtc, &bo.web_rtc);
  internet.time.run_for(4s);
  EXPECT_EQ(ada.connections.trouble().text, "");
  internet.time.run_for(1min);
  EXPECT_THAT(ada.connections.trouble().text, HasSubstr("no direct connection"));
  internet.blocked.clear();
  EXPECT_TRUE(both_hear(21s));
  EXPECT_EQ(ada.connections.trouble().text, "");
}

TEST_F(TwoPages, StartTheirChecksAtOneInstantWhenTheyTryAgain) {
  internet.blocked.emplace(&ada.web_rtc, &bo.web_rtc);
  bo.probes = false;
  for (Side* side : {&ada, &bo}) side->least_ticket_delay = side->longest_ticket_delay = 80ms;
  const auto apart = [&] { return abs(ada.web_rtc.checks_began_at - bo.web_rtc.checks_began_at); };
  internet.time.run_for(4s);
  EXPECT_GE(apart(), 40ms);
  const Time first_try = ada.web_rtc.checks_began_at;
  internet.time.run_for(3s);
  EXPECT_GT(ada.web_rtc.checks_began_at, first_try);
  EXPECT_LE(apart(), 1ms);
}

TEST_F(TwoPages, ThatHaveARelayTryLessAndLessOften) {
  internet.blocked.emplace(&ada.web_rtc, &bo.web_rtc);
  ada.urgent = bo.urgent = false;
  internet.time.run_for(10min);
  EXPECT_LE(ada.web_rtc.opened, 12);
}

TEST_F(TwoPages, SendFewTicketsToOneThatNeverAnswers) {
  ada.ticket_loss = 1;
  bo.probes = false;
  internet.time.run_for(1min);
  EXPECT_LE(ada.tickets_sent, 45);
  ada.ticket_loss = 0;
  bo.probes = true;
  EXPECT_TRUE(both_hear(3s));
}

TEST_F(TwoPages, OneWhoseAudioNeverStartsKnowsItAndIsNotDialledOverAndOver) {
  bo.web_rtc.has_audio = false;
  internet.time.run_for(4s);
  EXPECT_TRUE(bo.connections.lacks_blanks(bo.now()));
  EXPECT_FALSE(ada.connections.lacks_blanks(ada.now()));
  internet.time.run_for(1min);
  EXPECT_LE(ada.web_rtc.opened, 6);
  bo.web_rtc.has_audio = true;
  EXPECT_TRUE(both_hear(500ms));
}

TEST_F(TwoPages, OneWithoutANetworkSaysSo) {
  ada.web_rtc.has_network = false;
  internet.time.run_for(6s);
  EXPECT_THAT(ada.connections.trouble().text, HasSubstr("no network"));
}

TEST_F(TwoPages, OpenNoMoreConnectionsThanABrowserAllows) {
  for (uint32_t ip = 10; ip < 400; ++ip) ada.connections.want(ada.now(), Address::v4(ip, 1), true);
  EXPECT_EQ(ada.web_rtc.open_now(), Connections::kMostPages);
}

TEST_F(TwoPages, HaveRoomAgainAsSoonAsAConnectionIsClosed) {
  for (uint32_t ip = 10; ip < 400; ++ip) ada.connections.want(ada.now(), Address::v4(ip, 1), true);
  ada.connections.close(Address::v4(10, 1));
  ada.connections.want(ada.now(), Address::v4(400, 1), true);
  EXPECT_EQ(ada.web_rtc.open_now(), Connections::kMostPages);
}

// Bo has used Ada's ticket for an attempt that he has since given up. Ada has heard nothing, so her
// answer to his next attempt has the same number.
TEST_F(TwoPages, ConnectAtOnceThoughOneHasGivenUpAnAttemptThatTheOtherNeverSaw) {
  bo.ticket_loss = 1;
  ASSERT_TRUE(internet.time.run_until([&] { return bo.tickets_sent > 0; }, 1s));
  internet.time.run_for(8500ms);
  bo.ticket_loss = 0;
  EXPECT_TRUE(both_hear(3s));
}

TEST(Tickets, ThatAreLostLateOrOvertakenStillPairUpAndSettle) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    SCOPED_TRACE(seed);
    Pair pair;
    pair.internet.random = Random(seed);
    Timeline& time = pair.internet.time;
    for (Side* side : {&pair.ada, &pair.bo}) {
      side->ticket_loss = 0.3;
      side->longest_ticket_delay = 600ms;
    }
    for (int fault = 0; fault < 4; ++fault) {
      time.run_for(pair.internet.random.between({}, 6s));
      Side& side = pair.internet.random.chance(0.5) ? pair.ada : pair.bo;
      side.web_rtc.sever();
      if (pair.internet.random.chance(0.5)) side.connections.on_failed(side.last_up);
    }
    time.run_for(1s);
    ASSERT_TRUE(pair.both_hear(40s));
    time.run_for(40s);
    const size_t opened = pair.ada.web_rtc.opened;
    time.run_for(30s);
    ASSERT_EQ(pair.ada.web_rtc.opened, opened);
    ASSERT_EQ(pair.ada.web_rtc.open_now() + pair.bo.web_rtc.open_now(), 2);
  }
}

}  // namespace
}  // namespace lanternhall::browser
