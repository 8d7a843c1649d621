#include <gmock/gmock.h>

#include "browser/carrier/sdp.h"
#include "tab/offers.h"

namespace lanternhall::browser {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;
using Kind = Candidate::Kind;

Offer offer_in(std::string_view sdp) {
  Offer offer = read_offer(sdp).value_or(Offer{});
  offer.ticket.number = 1;
  return offer;
}

TEST(AnOffer, OfChromiumGivesItsTicket) {
  const Offer offer = offer_in(kChromiumOffer);
  EXPECT_THAT(offer.mids, ElementsAre("0", "1"));
  EXPECT_EQ(offer.ticket.ice_user, "xf1i");
  EXPECT_EQ(offer.ticket.fingerprint.back(), 0x77);
  EXPECT_THAT(offer.ticket.ssrcs, ElementsAre(1583642381, 2246927058));
  EXPECT_THAT(offer.ticket.candidates,
              ElementsAre(Candidate{Kind::kHost, 2122260223, "192.0.2.1", 58798}));
  EXPECT_EQ(gateway::decode_ticket(encode(offer.ticket)), offer.ticket);
}

TEST(AnOffer, OfFirefoxGivesItsMdnsNameAndNeitherTcpNorRtcp) {
  const Ticket ticket = offer_in(kFirefoxOffer).ticket;
  EXPECT_THAT(ticket.ssrcs, ElementsAre(228227602, 3770014845));
  ASSERT_EQ(ticket.candidates.size(), 1);
  EXPECT_THAT(candidate_line(ticket.candidates[0]),
              HasSubstr(" 50292148-d972-4d00-9a66-aee16ee6e73c.local 47912 typ host"));
  EXPECT_EQ(gateway::decode_ticket(encode(ticket)), ticket);
}

TEST(AnOffer, WithManyAddressesKeepsItsPublicOne) {
  std::string lines;
  for (int host = 1; host < 30; ++host) {
    lines += "a=candidate:1 1 udp 9 172.17.0." + std::to_string(host) + " 4000 typ host\n";
  }
  lines += "a=candidate:2 1 udp 5 2001:db8::7 4001 typ srflx raddr :: rport 0\n";
  std::string sdp(kChromiumOffer);
  const Ticket ticket = offer_in(sdp.insert(sdp.find("a=ice-ufrag"), lines)).ticket;
  ASSERT_EQ(ticket.candidates.size(), Ticket::most_of(Kind::kHost) + 1);
  EXPECT_EQ(ticket.candidates.back(), (Candidate{Kind::kReflexive, 5, "2001:db8::7", 4001}));
}

TEST(AnOffer, BesideManyContainerBridgesKeepsItsCablesAddressWhereverThatComes) {
  for (const int bridges : {6, 40}) {
    std::string lines;
    for (int bridge = 0; bridge < bridges; ++bridge)
      lines += "a=candidate:1 1 udp 9 10." + std::to_string(bridge) + ".0.1 4000 typ host\n";
    lines += "a=candidate:2 1 udp 5 192.168.7.11 4001 typ host\n";
    std::string sdp(kChromiumOffer);
    const Ticket ticket = offer_in(sdp.insert(sdp.find("a=ice-ufrag"), lines)).ticket;
    EXPECT_THAT(ticket.candidates,
                testing::Contains(Candidate{Kind::kHost, 5, "192.168.7.11", 4001}));
    EXPECT_EQ(gateway::decode_ticket(encode(ticket)), ticket);
  }
}

TEST(AnOffer, ThatLacksAnythingIsRefused) {
  for (const std::string_view name :
       {"a=ice-ufrag", "a=ice-pwd", "a=fingerprint", "a=mid", "a=ssrc:2"}) {
    std::string sdp(kFirefoxOffer);
    sdp[sdp.find(name)] = 'x';
    EXPECT_FALSE(read_offer(sdp)) << name;
  }
}

TEST(AnOffer, NamesARelayBehindANatByItsPublicAddress) {
  std::string sdp(kChromiumOffer);
  sdp.insert(
      sdp.find("a=ice-ufrag"),
      "a=candidate:1 1 udp 9 10.0.0.2 500 typ host\na=candidate:2 1 udp 8 10.0.0.2 600 typ relay\n"
      "a=candidate:3 1 udp 7 44.0.0.2 700 typ relay\n");
  const std::array relays{RelayMapping{"10.0.0.2", "44.0.0.1"}, RelayMapping{}};
  std::vector<std::string> hosts;
  const Offer offer = read_offer(sdp, relays).value_or(Offer{});
  std::ranges::transform(offer.ticket.candidates, std::back_inserter(hosts), &Candidate::host);
  EXPECT_THAT(hosts, ElementsAre("192.0.2.1", "10.0.0.2", "44.0.0.1", "44.0.0.2"));
}

TEST(AnOffer, ShowsASymmetricNatOnlyByTwoPortsOfOneSocket) {
  const auto with_second = [](std::string_view rest) {
    std::string sdp(kChromiumOffer);
    sdp.insert(sdp.find("a=ice-ufrag"),
               "a=candidate:1 1 udp 9 44.0.0.1 500 typ srflx raddr 10.0.0.2 rport 7\na=candidate:2 "
               "1 udp 8 44.0.0.1 " +
                   std::string(rest) + '\n');
    return offer_in(sdp).is_behind_symmetric_nat;
  };
  EXPECT_TRUE(with_second("600 typ srflx raddr 10.0.0.2 rport 7"));
  EXPECT_FALSE(with_second("500 typ srflx raddr 10.0.0.2 rport 7"));
  EXPECT_FALSE(with_second("600 typ srflx raddr 10.0.0.3 rport 7"));
}

TEST(AnAnswer, HasALineForEachOwnTrackAndAsksForNoFeedback) {
  Ticket theirs = offer_in(kFirefoxOffer).ticket;
  theirs.ssrcs.pop_back();
  const std::string sdp = answer_to(offer_in(kChromiumOffer), theirs, true);
  for (const char* line :
       {"a=group:BUNDLE 0 1\r\n", "a=ice-ufrag:b0681ae5\r\n", "a=setup:passive\r\n",
        "sha-256 58:1A:17:8E:", "a=ssrc:228227602 ", "a=recvonly\r\n"}) {
    EXPECT_THAT(sdp, HasSubstr(line));
  }
  EXPECT_THAT(sdp, Not(HasSubstr("rtcp-fb")));
}

TEST(ATicket, CannotCarryLinesOfSdpOrANameForTheDns) {
  const Ticket good = offer_in(kChromiumOffer).ticket;
  for (const char* host :
       {"", "example.org", "a.b.local", ".local", "1.2.3.4 5 typ host\r\na=x", "1"}) {
    Ticket bad = good;
    bad.candidates[0].host = host;
    EXPECT_FALSE(gateway::decode_ticket(encode(bad))) << host;
  }
  Ticket bad = good;
  bad.ice_user = "user\r\na=ice-lite";
  EXPECT_FALSE(gateway::decode_ticket(encode(bad)));
}

TEST(ATicket, OfTheLargestSizeFitsAndIsRefusedIfCutShort) {
  Ticket ticket{.number = 1,
                .ice_user = std::string(64, 'u'),
                .ice_password = std::string(64, 'p'),
                .ssrcs = std::vector<uint32_t>(Ticket::kMaxTracks, 1)};
  for (const Kind kind : {Kind::kHost, Kind::kReflexive, Kind::kRelay}) {
    ticket.candidates.insert(ticket.candidates.end(), Ticket::most_of(Kind::kRelay),
                             {kind, 1, std::string(39, 'h') + ".local", 1});
  }
  const Bytes bytes = encode(ticket);
  EXPECT_EQ(gateway::decode_ticket(bytes), ticket);
  for (size_t size = 0; size < bytes.size(); ++size) {
    ASSERT_FALSE(gateway::decode_ticket(ByteView(bytes).first(size))) << size;
  }
}

}  // namespace
}  // namespace lanternhall::browser
