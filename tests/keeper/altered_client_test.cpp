#include <gmock/gmock.h>

#include <utility>

#include "core/keeper/client/connection.h"
#include "keeper/bed.h"

// A guest with altered software, who says whatever it likes over true connections.
namespace lanternhall::keeper::testing {
namespace {

using enum Progress::State;

class Pest final : Client::Listener {
 public:
  Pest(Bed& bed, const ClientConfig& config) : bed_(bed), context_(config, *this) {
    for (const Address& server : config.servers) connections_.emplace_back(context_, server);
  }

  Report ask(size_t server, const decltype(Request::body)& body) {
    Connection& connection = connections_[server];
    std::optional<Report> answer;
    bed_.tap = [&](const Address& /*from*/, const Address& to, Bytes& datagram) {
      if (to == kAddress) inbox_.push_back(datagram);
      return true;
    };
    for (bool has_asked = false; !answer; bed_.run_for(50ms)) {
      context_.now = bed_.now;
      for (; !inbox_.empty(); inbox_.pop_front()) {
        const auto reply =
            connection.on_datagram(header_of(inbox_[0]).value_or(Header{}), inbox_[0]);
        if (reply && has_asked && std::holds_alternative<Report>(*reply))
          answer = std::get<Report>(*reply);
      }
      Alarm ignored;
      connection.poll(false, ignored);
      if (connection.report() && !std::exchange(has_asked, true)) connection.send(body);
    }
    bed_.tap = nullptr;
    return *answer;
  }
  Vote vote_of(size_t server, const Reign& reign) {
    const Verdict verdict = std::get<Verdict>(ask(server, Ballot{Purpose::kElect, reign}).answer);
    EXPECT_TRUE(verdict.vote);
    return verdict.vote.value_or(Vote{});
  }
  Progress::State state_after(size_t server, const Append& append) {
    return std::get<Progress>(ask(server, append).answer).state;
  }

 private:
  static constexpr Address kAddress = Address::v4(0x0c000001, 1);

  void send(const Address& to, ByteView datagram) override { bed_.send(kAddress, to, datagram); }
  void on_snapshot(const Snapshot& /*snapshot*/) override {}
  void on_entry(Position /*position*/, Term /*term*/, ByteView /*body*/) override {}
  Duration date() const override { return {}; }
  bool objects_to(const Holder& /*candidate*/, uint32_t /*hears*/) override { return false; }

  Bed& bed_;
  ClientContext context_;
  std::deque<Connection> connections_;
  std::deque<Bytes> inbox_;
};

constexpr Reign kReign{0, 2};

class AlteredClient : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(ada.create());
    early = pest.ask(0, Ping{}).tip;
    ASSERT_TRUE(ada.say("acknowledged"));
    ada.is_up = false;
    bed.run_for(1min);
    for (size_t server = 0; server < 2; ++server) {
      certificate.votes.push_back(later.vote_of(server, kReign));
    }
  }
  static Stamped entry(Position position, const Change& change = Change::meeting()) {
    return {kReign, encode(Item{.end = {2, position}, .changes = {change}})};
  }
  void expect_no_change(const Append& append) {
    for (size_t server = 0; server < 3; ++server) {
      EXPECT_EQ(later.ask(server, append).tip, certificate.base());
    }
  }

  Bed bed{3, 1, {}, real_suite()};
  Member& ada = bed.add(1);
  Pest pest{bed, bed.config_of(2)};
  Pest later{bed, bed.config_of(2)};
  Tip early;
  Certificate certificate{Purpose::kElect, kReign};
};

TEST_F(AlteredClient, ATrueCertificateAndItsBaseAreTaken) {
  EXPECT_EQ(
      later.ask(2, Append{kReign, certificate, certificate.base().link, {entry(3)}}).end.position,
      3);
}

TEST_F(AlteredClient, AStrangerCannotListItselfInAMeetingThatIsOver) {
  const Stamped join = entry(3, Change::admit(bed.add(2).id()));
  expect_no_change({kReign, certificate, certificate.base().link, {join}});
  for (Vote& vote : certificate.votes) vote.is_stranger = false;
  expect_no_change({kReign, certificate, certificate.base().link, {join}});
}

TEST_F(AlteredClient, NothingIsWrittenWithoutTwoTrueVotes) {
  const Link base = certificate.base().link;
  expect_no_change({kReign, {}, base, {entry(3)}});
  Certificate forged{Purpose::kElect, kReign};
  forged.votes.push_back(certificate.votes[0]);
  expect_no_change({kReign, forged, base, {entry(3)}});
  forged.votes.push_back(certificate.votes[0]);
  expect_no_change({kReign, forged, base, {entry(3)}});
  forged = certificate;
  forged.purpose = Purpose::kReopen;
  EXPECT_EQ(later.state_after(0, {kReign, forged}), kOutbid);
  forged = certificate;
  for (Vote& vote : forged.votes) vote.tip = early;
  expect_no_change({kReign, forged, early.link, {entry(2)}});
}

TEST_F(AlteredClient, ACertificateIsOfNoUseToAnotherKey) {
  EXPECT_EQ(Pest(bed, bed.config_of(3)).state_after(0, {kReign, certificate}), kOutbid);
}

TEST_F(AlteredClient, AHostCannotEraseWhatWasAcknowledged) {
  const Link base = certificate.base().link;
  expect_no_change({kReign, certificate, early.link, {entry(2)}});
  expect_no_change({kReign, certificate, base, {entry(2)}});
  const Founding founding = certificate.founding(bed.suite.member_id_of_identity(secret_of(2)));
  const Stamped opened{kReign, encode(Item{Item::Kind::kOpened})};
  for (const auto& [link, end] : {std::pair(Link{}, LogEnd{}), std::pair(base, LogEnd{1, 2})}) {
    const Item begin{.kind = Item::Kind::kBegin, .end = end, .founding = founding};
    expect_no_change({kReign, certificate, link, {{kReign, encode(begin)}, opened}});
  }
  const Item listing{.kind = Item::Kind::kListing, .changes = {Change::ban(ada.id())}};
  expect_no_change({kReign, certificate, base, {{kReign, encode(listing)}}});
  expect_no_change({kReign, certificate, base, {{{0, 9}, entry(3).item}}});
}

// Whatever a member has sent, someone who repeats it from a victim's address gains nothing.
TEST(Reflection, NoDatagramEarnsALongerAnswerAtAnotherAddress) {
  Bed bed(1, 1, {}, real_suite());
  const Address victim = Address::v4(0x0d000001, 9);
  std::vector<Bytes> recorded;
  size_t reflected = 0;
  bed.tap = [&](const Address& /*from*/, const Address& to, Bytes& datagram) {
    if (to == Bed::address_of(0)) recorded.push_back(datagram);
    if (to == victim) reflected += datagram.size();
    return true;
  };
  Member& ada = bed.add(1);
  ASSERT_TRUE(ada.create());
  ASSERT_TRUE(ada.say(std::string(900, 'x')));
  Member& bo = bed.add(2);
  ASSERT_TRUE(bo.read());
  ada.is_up = false;
  for (const Bytes& datagram : std::vector(recorded)) {
    reflected = 0;
    bed.server().handle_datagram(bed.now, victim, datagram);
    bed.run_for(100ms);
    EXPECT_THAT(reflected, ::testing::AllOf(::testing::Gt(0), ::testing::Le(datagram.size())));
  }
  EXPECT_EQ(bed.counters().handshakes, 2);
}

}  // namespace
}  // namespace lanternhall::keeper::testing
