#include <gmock/gmock.h>

#include <numeric>
#include <set>

#include "core/base/random.h"
#include "core/link/identity.h"

namespace lanternhall {
namespace {

Bytes sealed_by(Session& session) {
  Bytes datagram(Session::kOverheadBytes + 3);
  Writer out(datagram);
  session.seal(1, Bytes{7, 8, 9}, out);
  return datagram;
}

Session::Verdict verdict(Session& session, Bytes datagram) {
  return session.open(datagram).verdict;
}

// Test case 14 of the GCM specification: key, nonce and one block of text, all zero.
TEST(RealSuite, IsAes256Gcm) {
  TrafficKey key;
  Bytes out(32);
  real_suite().seal(key, 0, {}, Bytes(16), out);
  EXPECT_EQ(out, (Bytes{0xce, 0xa7, 0x40, 0x3d, 0x4d, 0x60, 0x6b, 0x6e, 0x07, 0x4e, 0xc5,
                        0xd3, 0xba, 0xf3, 0x9d, 0x18, 0xd0, 0xd1, 0xc8, 0xa7, 0x99, 0x99,
                        0x6b, 0xf0, 0x26, 0x5b, 0x98, 0xb5, 0xd4, 0x8a, 0xb9, 0x19}));
}

// Pages and programs use different libraries, and both run this. The tag is from Node.js.
TEST(RealSuite, SealsAHeaderAndARaggedTextAsOtherLibrariesDo) {
  TrafficKey key;
  std::iota(key.secret.begin(), key.secret.end(), 0);
  Bytes out(1101 + kTagBytes);
  real_suite().seal(key, 0x0102030405060708, Bytes(9, 1), Bytes(1101, 2), out);
  EXPECT_EQ(Bytes(out.end() - kTagBytes, out.end()),
            (Bytes{0xa1, 0x23, 0x4d, 0xe7, 0xf6, 0xcc, 0x21, 0x24, 0xf4, 0xe1, 0xfb, 0x0f, 0x03,
                   0xa3, 0xe3, 0x37}));
  EXPECT_FALSE(real_suite().open(key, 0x0102030405060708, Bytes(9, 0), out));
}

// This tag is from Node.js too.
TEST(RealSuite, HasChaCha20Poly1305) {
  TrafficKey key{.cipher = Cipher::kChaChaPoly};
  std::iota(key.secret.begin(), key.secret.end(), 0);
  Bytes out(1101 + kTagBytes);
  real_suite().seal(key, 0x0102030405060708, Bytes(9, 1), Bytes(1101, 2), out);
  EXPECT_EQ(Bytes(out.end() - kTagBytes, out.end()),
            (Bytes{0x84, 0x9d, 0x78, 0xf6, 0xd9, 0x7e, 0x62, 0xd6, 0x3b, 0x4b, 0xd0, 0xf2, 0xbf,
                   0x31, 0x9c, 0xff}));
  EXPECT_FALSE(real_suite().open(key, 0x0102030405060708, Bytes(9, 0), out));
}

TEST(ReplayWindow, AgreesWithASetOfAllNumbersSeen) {
  Random random(1);
  ReplayWindow window;
  std::set<uint64_t> seen;
  for (int step = 0; step < 100'000; ++step) {
    const uint64_t ahead = random.chance(0.001) ? 3000 : 40;
    const uint64_t number =
        std::max<uint64_t>(window.next() + random.below(1100 + ahead), 1100) - 1100;
    const bool fresh = !seen.contains(number) && number + ReplayWindow::kReach >= window.next();
    ASSERT_EQ(window.is_fresh(number), fresh) << number;
    if (!fresh) continue;
    window.record(number);
    seen.insert(number);
  }
}

TEST(ReplayWindow, ClosingThePastLeavesTheFutureOpen) {
  for (uint64_t newest = 0; newest < 200; ++newest) {
    ReplayWindow window;
    window.record(newest);
    window.close_past();
    window.record(newest + 100);
    for (uint64_t number = 0; number < newest + 100; ++number) {
      ASSERT_EQ(window.is_fresh(number), number > newest);
    }
  }
}

TEST(Session, ChangesKeyBeforeTheLimitAndStillReadsStragglers) {
  Session sender(real_suite(), {1}, {2}, 5, Session::kNumbersPerKey - 2);
  Session receiver(real_suite(), {2}, {1}, 6, 0);
  const std::array sent{sealed_by(sender), sealed_by(sender), sealed_by(sender), sealed_by(sender)};
  for (const int i : {0, 2, 1, 3}) EXPECT_EQ(verdict(receiver, sent[i]), Session::Verdict::kFresh);
  for (const Bytes& again : sent) EXPECT_EQ(verdict(receiver, again), Session::Verdict::kReplayed);

  const Cipher cipher = real_suite().quickest_cipher();
  const Bytes label{0, 0, 0, 0, 0, 0, 0, static_cast<uint8_t>(static_cast<int>(cipher) << 7)};
  TrafficKey first_key{real_suite().hash({1}, label), {}, cipher};
  const auto opens = [&](Bytes datagram, uint64_t number) {
    return real_suite().open(first_key, number, ByteView(datagram).first(Session::kHeaderBytes),
                             std::span(datagram).subspan(Session::kHeaderBytes));
  };
  EXPECT_TRUE(opens(sent[1], Session::kNumbersPerKey - 1));
  EXPECT_FALSE(opens(sent[2], Session::kNumbersPerKey));
}

TEST(Session, WithAPageTakesUpItsCipherAndTakesNoDatagramTwice) {
  constexpr size_t kTopByte = Session::kHeaderBytes - 1;
  Session other(real_suite(), {1}, {2}, 5, 0);
  Session page(pages_suite(), {2}, {1}, 6, 0);
  const std::array early{sealed_by(other), sealed_by(other)};
  Bytes forged = early[0];
  forged[kTopByte] ^= 0x80;
  EXPECT_EQ(verdict(page, forged), Session::Verdict::kForeign);
  EXPECT_EQ(verdict(other, forged), Session::Verdict::kForeign);
  EXPECT_EQ(sealed_by(other)[kTopByte], early[0][kTopByte]);

  EXPECT_EQ(verdict(page, early[0]), Session::Verdict::kFresh);
  EXPECT_EQ(verdict(other, sealed_by(page)), Session::Verdict::kFresh);
  const Bytes late = sealed_by(other);
  EXPECT_EQ(late[kTopByte], 0x80);
  for (const auto expected : {Session::Verdict::kFresh, Session::Verdict::kReplayed}) {
    for (const Bytes& one : {late, early[1]}) EXPECT_EQ(verdict(page, one), expected);
  }
  EXPECT_EQ(sealed_by(page)[kTopByte], 0x80);
}

link::Identity identity_of(uint8_t member, uint8_t run, uint8_t invite = 1) {
  return link::Identity(
      {.suite = &real_suite(), .call_secret = {invite}, .identity = {member}, .entropy = {run}});
}

std::optional<link::Card> shown(link::Identity& by, const link::Identity& to) {
  std::array<uint8_t, link::Identity::kMaxNoteBytes> storage;
  Writer note(storage);
  by.write_note(note);
  const auto read = to.read_note(note.written());
  return read ? std::optional(read->card) : std::nullopt;
}

TEST(Identity, ANoteNeedsTheInviteAndASessionNeedsTheMembersSignature) {
  link::Identity ada = identity_of(1, 1);
  link::Identity bo = identity_of(2, 2);
  EXPECT_FALSE(shown(ada, identity_of(2, 2, 9)));
  const link::Credentials genuine = shown(ada, bo).value_or(link::Card{}).credentials;
  EXPECT_TRUE(bo.session_with(genuine, 0));

  link::Credentials forged = genuine;
  forged.exchange = real_suite().exchange_key({3});
  EXPECT_FALSE(bo.session_with(forged, 0));
  forged = genuine;
  forged.boot = BootId{1};
  EXPECT_FALSE(bo.session_with(forged, 0));
  const PublicKey weak{};
  EXPECT_FALSE(bo.session_with(
      link::make_credentials(real_suite(), real_suite().signing_key({1}), BootId{1}, weak), 0));
}

TEST(Session, ItsOwnDatagramReflectedIsForeign) {
  Session session(real_suite(), {1}, {2}, 5, 0);
  EXPECT_EQ(verdict(session, sealed_by(session)), Session::Verdict::kForeign);
}

}  // namespace
}  // namespace lanternhall
