#include <gmock/gmock.h>

#include <map>

#include "core/rendezvous/protocol.h"
#include "core/rendezvous/server.h"

namespace lanternhall::rendezvous {
namespace {

using testing::Key;
using testing::UnorderedElementsAre;

constexpr size_t kMaxCalls = 4;

Address person(uint32_t number) { return Address::v4(number, 1); }

class Rendezvous : public testing::Test, private RendezvousServer::Output {
 protected:
  // Returns the reply, whose views hold until the next request.
  Reply ask(uint32_t who, Request request, size_t note_bytes = kMaxNoteBytes) {
    const Bytes note(note_bytes, who);
    request.note = note;
    request.token = who;
    if (request.warrant && signer)
      request.warrant->signature = real_suite().sign(*signer, signed_part(request));
    std::array<uint8_t, kMaxBytes> buffer;
    Writer out(buffer);
    write(out, request);
    asked_bytes = out.size();
    sent.clear();
    server.handle_datagram(now, person(who), out.written(), *this, pace);
    if (pace == Pace::kBehind && sent.empty()) return {};
    return read_reply(sent.at(person(who))).value_or(Reply{});
  }

  Reply enrol(uint32_t who, Request request) {
    request.cookie = ask(who, request).cookie;
    return ask(who, request);
  }

  // Later requests are signed with that key.
  Warrant holding(uint8_t key) {
    static constexpr std::array<uint8_t, InviteKey::kOverheadBytes> kSealedIdentity{0xee};
    return {signer.emplace(real_suite().signing_key({key})).key, {}, kSealedIdentity};
  }

  std::optional<SigningKey> signer;
  Time now{1h};
  RendezvousServer server{real_suite(), {1}, *this, kMaxCalls, kShards};
  Pace pace = Pace::kKeepingUp;
  std::map<Address, Bytes> sent;
  size_t asked_bytes = 0;

 private:
  void send(const Address& to, ByteView datagram) override {
    EXPECT_TRUE(sent.emplace(to, Bytes(datagram.begin(), datagram.end())).second);
  }
};

TEST_F(Rendezvous, ListsAndIntroducesMembersOfTheSameCallOnly) {
  enrol(1, {.call = {1}, .anchor = true});
  enrol(2, {.call = {2}, .anchor = true});
  const Reply reply = ask(3, {.call = {1}, .seeking = true});
  EXPECT_EQ(reply.seen_at, person(3));
  ASSERT_EQ(reply.count, 1);
  EXPECT_EQ(reply.entries[0].address, person(1));
  EXPECT_EQ(read_introduction(sent.at(person(1))).value_or(Introduction{}).entry.address,
            person(3));
  EXPECT_FALSE(sent.contains(person(2)));
}

TEST_F(Rendezvous, SendsAnUnprovenAddressNoMoreThanItGotAndStoresNothingOfIt) {
  for (uint32_t who = 1; who <= kEntriesPerCall; ++who) enrol(who, {.anchor = who % 2 == 1});
  const uint64_t cookie_of_another = ask(1, {}).cookie;
  for (size_t bytes = InviteKey::kOverheadBytes; bytes <= kMaxNoteBytes; ++bytes) {
    for (const bool seeking : {false, true}) {
      EXPECT_FALSE(ask(9, {.cookie = cookie_of_another, .seeking = seeking}, bytes).proven);
      ASSERT_LE(sent.at(person(9)).size(), asked_bytes);
    }
  }
  ask(9, {.call = {7}, .anchor = true});
  EXPECT_EQ(ask(8, {.call = {7}, .seeking = true}).count, 0);
}

TEST_F(Rendezvous, CookiesAndEntriesExpire) {
  const uint64_t cookie = enrol(1, {.anchor = true}).cookie;
  now += kAnchorLifetime;
  EXPECT_EQ(ask(2, {.seeking = true}).count, 0);
  EXPECT_EQ(server.counters().calls, 0);
  EXPECT_TRUE(ask(1, {.cookie = cookie}).proven);
  now += 20min;
  EXPECT_FALSE(ask(1, {.cookie = cookie}).proven);
}

TEST_F(Rendezvous, SeekersNeverPushOutAnchorsAndNewAnchorsAlwaysGetIn) {
  for (uint32_t who = 1; who <= 20; ++who) {
    now += 100ms;
    enrol(who, {.anchor = who <= 10});
  }
  const Reply reply = ask(99, {.seeking = true});
  ASSERT_GE(reply.count, kAnchorsPerCall);
  for (size_t i = 0; i < kAnchorsPerCall; ++i) {
    EXPECT_THAT(reply.entries[i].address, testing::AnyOf(person(8), person(9), person(10)));
  }
}

TEST_F(Rendezvous, StrangersWhoKnowACallsIdDoNotCrowdItsMembersOut) {
  const Warrant seen = holding(1);
  // They may be there first, with no key, with their own, or with the one that they have seen.
  const auto crowd = [&] {
    for (uint32_t stranger = 10; stranger < 2000; ++stranger) {
      now += 1ms;
      const Warrant own = holding(2 + stranger % 3);
      const Warrant passing{seen.key, {}, seen.sealed_identity, Warrant::Wish::kIntroductionOnly};
      const std::array<std::optional<Warrant>, 4> ways{std::nullopt, own, seen, passing};
      enrol(stranger, {.anchor = true, .seeking = true, .warrant = ways[stranger / 3 % 4]});
    }
  };
  crowd();
  enrol(1, {.anchor = true, .warrant = holding(1)});
  crowd();
  const Reply reply = enrol(2, {.seeking = true, .warrant = holding(1)});
  EXPECT_EQ(reply.entries[0].address, person(1));
  EXPECT_FALSE(is_known(reply.entries[1].address));
  EXPECT_EQ(read_introduction(sent.at(person(1))).value_or(Introduction{}).entry.address,
            person(2));
}

// It has used up its time for checking signatures.
class BusyRendezvous : public Rendezvous {
 protected:
  BusyRendezvous() {
    Request forged{.call = {9}, .seeking = true, .warrant = holding(1)};
    signer.reset();
    forged.warrant->signature.emplace();
    forged.cookie = ask(999, forged).cookie;
    for (int count = 0; count < 5000; ++count) ask(999, forged);
  }

  Reply enrol_stranger(uint32_t who) {
    const Warrant seen = holding(1);
    holding(2);
    return enrol(who, {.anchor = true, .warrant = seen});
  }

  std::vector<Address> listed_for(uint32_t seeker) {
    const Reply reply = enrol(seeker, {.seeking = true, .warrant = holding(1)});
    std::vector<Address> listed(reply.count);
    for (size_t i = 0; i < reply.count; ++i) listed[i] = reply.entries[i].address;
    return listed;
  }
};

TEST_F(BusyRendezvous, NeitherListsAStrangerNorTellsItOfAnyone) {
  enrol_stranger(10);
  enrol(1, {.anchor = true, .warrant = holding(1)});
  EXPECT_FALSE(sent.contains(person(10)));
  enrol_stranger(11);
  const Reply first = ask(2, {.seeking = true, .warrant = holding(1)});
  ASSERT_EQ(first.count, 1);
  EXPECT_EQ(first.entries[0].address, person(1));
  Request passing{.cookie = first.cookie, .seeking = true, .warrant = holding(1)};
  passing.warrant->wish = Warrant::Wish::kIntroductionOnly;
  ask(2, passing);
  EXPECT_THAT(sent, UnorderedElementsAre(Key(person(1)), Key(person(2))));
  enrol_stranger(12);
  EXPECT_FALSE(sent.contains(person(1)));
  EXPECT_THAT(listed_for(2), UnorderedElementsAre(person(1)));
  EXPECT_THAT(sent, UnorderedElementsAre(Key(person(1)), Key(person(2))));
}

TEST_F(BusyRendezvous, LetsNoStrangerCostAMemberItsPlace) {
  uint32_t stranger = 10;
  for (uint32_t member = 1; member <= kAnchorsPerCall; ++member) {
    for (uint32_t count = 0; count < 5 + member; ++count) enrol_stranger(++stranger);
    enrol(member, {.anchor = true, .warrant = holding(1)});
  }
  for (int count = 0; count < 20; ++count) enrol_stranger(++stranger);
  EXPECT_THAT(listed_for(4), UnorderedElementsAre(person(1), person(2), person(3)));
}

TEST_F(BusyRendezvous, IntroducesANewAnchorOnceWhenItHasTime) {
  enrol(1, {.anchor = true, .warrant = holding(1)});
  const uint64_t cookie = enrol(2, {.anchor = true, .warrant = holding(1)}).cookie;
  now += kQuickRefresh;
  for (const bool introduced : {true, false}) {
    EXPECT_EQ(ask(2, {.cookie = cookie, .anchor = true, .warrant = holding(1)}).count, 1);
    EXPECT_EQ(sent.contains(person(1)), introduced);
  }
}

TEST_F(Rendezvous, ThatIsBehindKeepsItsAnchorsAndLeavesANewcomerUnanswered) {
  pace = Pace::kBehind;
  EXPECT_TRUE(enrol(1, {.anchor = true, .warrant = holding(1)}).proven);
  // An empty list would tell it that the call has ended.
  enrol(2, {.seeking = true, .warrant = holding(1)});
  EXPECT_TRUE(sent.empty());
  pace = Pace::kKeepingUp;
  EXPECT_EQ(enrol(2, {.seeking = true, .warrant = holding(1)}).count, 1);
}

TEST_F(Rendezvous, ShowsAnotherRoomOnlySealedIdentitiesAndPassesLettersOn) {
  const CallId call{1, 2, 3, 4, 5, 6};  // not of the first shard
  enrol(1, {.call = call, .anchor = true, .warrant = holding(1)});
  const Reply reply = enrol(2, {.call = call, .seeking = true, .warrant = holding(2)});
  ASSERT_EQ(reply.count, 1);
  EXPECT_FALSE(is_known(reply.entries[0].address));
  EXPECT_EQ(reply.entries[0].note[0], 0xee);
  EXPECT_FALSE(is_known(read_delivery(sent.at(person(1))).value_or(Delivery{}).address));

  const auto post = [&](const Letter& letter) {
    std::array<uint8_t, kMaxBytes> buffer;
    Writer out(buffer);
    write(out, letter);
    sent.clear();
    server.handle_datagram(now, person(2), out.written());
    return sent.contains(person(1)) ? read_delivery(sent.at(person(1))) : std::nullopt;
  };
  const Ticket& ticket = reply.entries[0].origin.ticket;
  EXPECT_EQ(post({2, reply.cookie, ticket, true}).value_or(Delivery{}).address, person(2));
  EXPECT_EQ(post({2, reply.cookie, ticket}).value_or(Delivery{.address = person(9)}).address,
            Address{});
  EXPECT_FALSE(post({2, reply.cookie + 1, ticket, true}));
  EXPECT_FALSE(post({2, reply.cookie, {}, true}));
  now += kSeekerLifetime;
  EXPECT_FALSE(post({2, reply.cookie, ticket, true}));
}

// That is how each learns that the other runs another version.
TEST_F(Rendezvous, ShowsEarlierReleasesAndThisOneToEachOtherWithNoAddress) {
  enrol(1, {.anchor = true, .warrant = holding(1)});
  const Reply to_earlier = enrol(2, {.anchor = true});
  ASSERT_EQ(to_earlier.count, 1);
  EXPECT_EQ(to_earlier.entries[0].address, person(2));
  EXPECT_EQ(to_earlier.entries[0].note[0], 0xee);
  const Reply to_this = enrol(1, {.seeking = true, .warrant = holding(1)});
  ASSERT_EQ(to_this.count, 1);
  EXPECT_EQ(to_this.entries[0].note[0], 2);
  EXPECT_EQ(read_introduction(sent.at(person(2))).value_or(Introduction{}).entry.address,
            person(2));
}

TEST_F(Rendezvous, CountsARefusedCallOnceAndAnEndedOneNoLonger) {
  for (uint8_t call = 0; call < kMaxCalls; ++call) enrol(1, {.call = {call}, .anchor = true});
  for (int again = 0; again < 5; ++again) enrol(2, {.call = {kMaxCalls}, .anchor = true});
  EXPECT_EQ(server.counters().refused_full, 1);
  server.forget_ended_calls(now + kAnchorLifetime);
  EXPECT_EQ(server.counters().calls, 0);
}

TEST_F(BusyRendezvous, LetsNoStrangerGiveACallsRoomAway) {
  Warrant seen = holding(1);
  for (uint8_t call = 0; call < kMaxCalls; ++call)
    enrol(1, {.call = {call}, .anchor = true, .warrant = seen});
  // One has a false claim in the room, one a room of its own, and one nothing.
  const Warrant own = holding(2);
  enrol(7, {.anchor = true, .warrant = seen});
  enrol(8, {.anchor = true, .warrant = own});
  for (const uint32_t who : {7, 8, 9}) {
    const Bytes note(kMaxNoteBytes);
    const Warrant moving{.key = who == 8 ? own.key : seen.key,
                         .wish = Warrant::Wish::kWithdrawal,
                         .destination = Destination{{static_cast<uint8_t>(who)}}};
    std::array<uint8_t, kMaxBytes> buffer;
    Writer out(buffer);
    write(out, Request{.token = who, .note = note, .warrant = moving});
    server.handle_datagram(now, person(who), out.written());
  }
  const Reply reply = enrol(2, {.seeking = true, .warrant = holding(1)});
  EXPECT_EQ(reply.entries[0].address, person(1));
}

TEST_F(Rendezvous, AFullServerRefusesNewCallsAndKeepsThoseItHas) {
  for (uint8_t call = 0; call < 2 * kMaxCalls; ++call) enrol(1, {.call = {call}, .anchor = true});
  EXPECT_EQ(server.counters().calls, kMaxCalls);
  EXPECT_EQ(server.counters().refused_full, kMaxCalls);
  EXPECT_EQ(ask(2, {.call = {0}, .seeking = true}).count, 1);
  EXPECT_FALSE(ask(2, {.call = {0}, .seeking = true}).full);
  EXPECT_TRUE(ask(2, {.call = {kMaxCalls}, .seeking = true}).full);
}

TEST_F(Rendezvous, GivesAPlaceForAWishThatOnlyAnEarlierReleaseHas) {
  Warrant warrant = holding(1);
  warrant.wish = Warrant::Wish{3};
  enrol(1, {.seeking = true, .warrant = warrant});
  EXPECT_EQ(ask(2, {.seeking = true, .warrant = holding(2)}).count, 1);
}

TEST_F(Rendezvous, ServesTheLongerRequestsOfTheFirstRelease) {
  enrol(1, {.anchor = true});
  const Bytes note(kMaxNoteBytes, 2);
  std::array<uint8_t, 1200> padded{};
  Writer out(padded);
  write(out, Request{.seeking = true, .note = note});
  sent.clear();
  server.handle_datagram(now, person(2), padded);
  EXPECT_EQ(read_reply(sent.at(person(2))).value_or(Reply{}).count, 1);
}

TEST_F(Rendezvous, AFloodOfLookupsDoesNotBecomeAFloodOfIntroductions) {
  enrol(1, {.anchor = true});
  for (int ms = 0; ms < 10'000; ++ms) {
    now += 1ms;
    ask(2, {.seeking = true});
  }
  EXPECT_LT(server.counters().introductions, 1300);
}

TEST_F(Rendezvous, AnswersNothingThatIsMalformed) {
  for (const Bytes& junk : {Bytes{}, Bytes(1, 0x12), Bytes(100, 0x12), Bytes(2000, 0x12)}) {
    server.handle_datagram(now, person(1), junk);
  }
  EXPECT_TRUE(sent.empty());
  EXPECT_EQ(server.counters().malformed_dropped, 4);
}

}  // namespace
}  // namespace lanternhall::rendezvous
