#include <gmock/gmock.h>

#include "webrtc/fake_page.h"

namespace lanternhall::webrtc {
namespace {

using gateway::Candidate;
using testing::ElementsAre;
using testing::IsEmpty;

// RFC 5769, section 2.1.
TEST(ACheck, OfTheStandardsOwnIsTrueOnlyAsItStands) {
  const std::string hex =
      "000100582112a442b7e7a701bc34d686fa87dfae802200105354554e207465737420636c69656e74002400046e00"
      "01ff80290008932ff9b151263b36000600096576746a3a68367659202020000800149aeaa70cbfd8cb56781ef2b5"
      "b2d3f249c1b571a280280004e57a3bcf";
  Bytes sample;
  for (size_t at = 0; at < hex.size(); at += 2)
    sample.push_back(std::stoi(hex.substr(at, 2), nullptr, 16));
  const Check check = read_check(sample).value_or(Check{});
  ASSERT_EQ(check.receiver, "evtj");
  EXPECT_TRUE(is_signed_with(check, "VOkJxbRl1RmTxUk/WvJxBt"));
  EXPECT_FALSE(is_signed_with(check, "VOkJxbRl1RmTxUk/WvJxBu"));
  for (uint8_t& byte : sample) {
    byte ^= 1;
    EXPECT_FALSE(read_check(sample));
    byte ^= 1;
  }
}

TEST(AnRtpPayload, LiesBetweenAnyExtensionAndPadding) {
  Bytes packet{0xb1, 0, 0,    1,    0, 0, 0, 0, 0, 0, 0, 1, 9, 9,
               9,    9, 0xbe, 0xde, 0, 1, 9, 9, 9, 9, 7, 0, 2};
  EXPECT_TRUE(std::ranges::equal(payload_of(packet), Bytes{7}));
  packet.back() = 4;
  EXPECT_TRUE(payload_of(packet).empty());
}

class ANativeMember : public testing::Test {
 protected:
  // Whom it takes that packet to be from.
  Address sender_of(const Address& source, const Bytes& packet) {
    Srtp::Buffer buffer;
    return native.pages.unwrap(source, packet, buffer).value_or(PageConnections::Unwrapped{}).page;
  }
  Native::Sent send_to(const FakePage& one) {
    EXPECT_TRUE(native.pages.send(native.now, one.name, datagram, Cargo::kMedia));
    return native.sent.empty() ? Native::Sent{} : native.sent.back();
  }

  Native native;
  FakePage page{native, 1};
  Bytes datagram = Bytes(1152, 7);
};

TEST_F(ANativeMember, KeepsManyPagesApartOnOneSocket) {
  std::deque<FakePage> all;
  for (uint16_t number = 2; number < 22; ++number) all.emplace_back(native, number).connect();
  for (FakePage& one : all) {
    EXPECT_EQ(sender_of(one.source, one.wrap(datagram)), one.name);
    const Native::Sent sent = send_to(one);
    EXPECT_EQ(sent.to, one.source);
    EXPECT_EQ(one.unwrap(sent.bytes), datagram);
  }
  EXPECT_EQ(sender_of(all[0].source, all[1].wrap(datagram)), Address{});
}

TEST_F(ANativeMember, AnswersNeitherAForgedCheckNorTheHandshakeThatFollows) {
  page.send_ticket();
  native.tickets[page.name].ice_password[0] ^= 1;
  page.check();
  page.dtls.poll();
  EXPECT_FALSE(native.pages.receive(native.now, page.source, page.outgoing.at(0)));
  EXPECT_TRUE(native.sent.empty());
}

TEST_F(ANativeMember, RefusesACertificateThatTheTicketDoesNotName) {
  page.ticket.fingerprint[0] ^= 1;
  page.connect();
  native.wait(1s);
  EXPECT_THAT(native.up, IsEmpty());
}

TEST_F(ANativeMember, ConnectsThoughThePagesTicketComesLast) {
  native.pages.want(native.now, page.name, true);
  page.check();
  page.shake_hands();
  EXPECT_THAT(native.up, IsEmpty());
  page.send_ticket();
  native.wait(100ms);
  EXPECT_THAT(native.up, ElementsAre(page.name));
}

TEST_F(ANativeMember, OpensItsNatBeforeItNamesItAndOnlyLaterCallsAllTheWay) {
  page.send_ticket();
  EXPECT_FALSE(has_public_address(native.tickets[page.name]));
  page.ticket.candidates = {{Candidate::Kind::kReflexive, 1, "45.0.0.1", 1}};
  page.send_ticket();
  EXPECT_TRUE(has_public_address(native.tickets[page.name]));
  native.wait(500ms);
  EXPECT_EQ(native.sent.at(0).to, page.source);
  EXPECT_EQ(std::ranges::count(native.sent, 0, &Native::Sent::hops), 0);
  native.wait(500ms);
  EXPECT_EQ(native.sent.back().hops, 0);
}

TEST_F(ANativeMember, FollowsAPageToANewAddressButNotAReplay) {
  page.connect();
  const Address first = page.source;
  const Bytes packet = page.wrap(datagram);
  sender_of(first, packet);
  ++page.source.port;
  page.check();
  sender_of(page.source, packet);
  EXPECT_EQ(send_to(page).to, first);
  sender_of(page.source, page.wrap(datagram));
  EXPECT_EQ(send_to(page).to, page.source);
}

TEST_F(ANativeMember, LearnsAtOnceThatAPageHasClosed) {
  page.connect();
  ASSERT_THAT(native.up, ElementsAre(page.name));
  page.dtls.close();
  native.pages.receive(native.now, page.source, page.outgoing.at(0));
  EXPECT_THAT(native.up, IsEmpty());
}

}  // namespace
}  // namespace lanternhall::webrtc
