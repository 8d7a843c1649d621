#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "core/keeper/server/access_list.h"
#include "core/log/replica/access_list.h"
#include "core/log/replica/keeper_link.h"
#include "core/membership/targets.h"
#include "support/seeds.h"

// Plays entries straight into a ledger and into the keeper's list, as a host would.
namespace lanternhall::control {
namespace {

struct Signatures final : Verifier {
  MemberId id_of(const PublicKey& key) const override { return cheap_suite().member_id(key); }
  bool verify(const PublicKey& key, ByteView bytes, const Signature& signature) const override {
    return cheap_suite().verify(key, bytes, signature);
  }
};

// Identity 0 owns the call.
class Listed : public testing::TestWithParam<Rules> {
 protected:
  Listed() { begin(); }

  void begin() {
    ledger = Ledger(signatures_);
    list = {};
    Entry first{.kind = EntryKind::kCouncil,
                .seating = {.council = with({}, kKeepersSeat)},
                .rules = GetParam()};
    first.deed = {key_of(0).key, id_of(0)};
    first.call = record();
    ledger.apply(first);
    list.apply_unchecked(keeper::Change::promote(id_of(0)));
    join(0);
  }

  static PeerConfig config_of(size_t who) {
    return {.suite = &cheap_suite(),
            .identity = {1, static_cast<uint8_t>(who), static_cast<uint8_t>(who >> 8)}};
  }
  static SigningKey key_of(size_t who) {
    return cheap_suite().signing_key(config_of(who).identity);
  }
  static MemberId id_of(size_t who) { return cheap_suite().member_id(key_of(who).key); }
  static keeper::RecordId record() { return record_of(config_of(0)); }

  Verdict apply(Entry entry) {
    entry.time_ms = 1000 * (ledger.applied() + 1);
    const Verdict verdict = Ledger(ledger).apply(entry).verdict;
    const std::vector<keeper::Change> changes = apply_for_keeper(entry, ledger, cheap_suite());
    EXPECT_LT(changes.size(), keeper::kMaxChangesPerEntry);
    for (const keeper::Change& change : changes)
      list.apply(change, ledger.applied(), cheap_suite(), record());
    for (const keeper::Change& change : recalls_after(changes, ledger, config_of(0)))
      list.recall(change, cheap_suite(), record());
    return verdict;
  }
  Verdict join(size_t who, const std::string& account = {}, bool moderates = false) {
    const Device* known = ledger.device(id_of(who));
    const std::string name = "m" + std::to_string(who);
    const Grant grant{record(), key_of(who).key, account, name, moderates, 1h, 1s};
    const std::string token = account.empty() ? "" : sign_grant(cheap_suite(), key_of(0), grant);
    Entry join{.kind = EntryKind::kJoin,
               .author = {id_of(who), BootId{ledger.applied()}},
               .number = known ? known->incarnation : 0,
               .name = name,
               .key = key_of(who).key};
    join.grant = token;
    return apply(join);
  }
  void depart(size_t who, EntryKind how) {
    const Device* known = ledger.device(id_of(who));
    if (!known) return;
    apply({.kind = how,
           .author = {id_of(who), known->boot},
           .number = how == EntryKind::kLeave ? known->last_request + 1 : known->incarnation});
  }
  // The owner gives it.
  Verdict order(EntryKind kind, size_t who) {
    const Device* known = ledger.device(id_of(who));
    const std::string account = known ? known->member.account : "";
    const std::string name = account.empty() ? "m" + std::to_string(who) : account;
    Entry given{.kind = kind, .author = {id_of(0), ledger.device(id_of(0))->boot}, .name = name};
    given.secret = {static_cast<uint8_t>(ledger.applied())};
    given.seen = ledger.applied();
    given.names_account = !account.empty();
    if (has_target(kind))
      given.targets.push_back(account.empty() ? id_of(who) : ledger.device_of(account)->member.id);
    Verdict verdict = Verdict::kAccepted;
    for (Entry each : orders_for_person(given, ledger)) {
      each.number = ++orders_;
      endorse_order(each, config_of(0));
      each.signature = cheap_suite().sign(key_of(0), signed_part(each));
      if (each.kind == EntryKind::kKick && ledger.judge(each) == Verdict::kAccepted) {
        for (const Entry& refusal : refusals_before(each, ledger)) apply(refusal);
      }
      verdict = apply(each);
    }
    return verdict;
  }

  static Listing listed_in(const keeper::AccessList& list, MemberId member) {
    switch (list.role_of(member)) {
      case keeper::Role::kBanned:
        return Listing::kBanned;
      case keeper::Role::kModerator:
        return Listing::kModerator;
      case keeper::Role::kGuest:
        return Listing::kGuest;
      case keeper::Role::kFormerGuest:
        return Listing::kFormerGuest;
      default:
        return list.reads_after(member) ? Listing::kLapsed : Listing::kNone;
    }
  }

  Signatures signatures_;
  uint64_t orders_ = 0;
  Ledger ledger{signatures_};
  keeper::AccessList list;
};

TEST_P(Listed, AlikeInTheLedgerItsSnapshotAndBothListsOfTheKeeperAfterEveryEntry) {
  using enum EntryKind;
  constexpr size_t kDevices = 24;
  constexpr std::array kOrders{kKick, kUnban, kUnban, kPromote, kDemote, kMute, kReplaceInvite};
  for_each_seed(10, [&](uint64_t seed) {
    Random random(seed);
    begin();
    for (int step = 0; step < 300; ++step) {
      const size_t who = 1 + random.below(kDevices);
      const std::string account = who < 4 ? "" : who < 6 ? "u1" : "u2";
      const uint64_t choice = random.below(10);
      if (choice < 4) join(who, account, random.chance(0.3));
      for (size_t each = 1; choice >= 4 && choice < 8 && each <= kDevices; ++each) {
        if (const Device* known = ledger.device(id_of(each)); known && random.chance(0.2))
          apply({.kind = kGoodbye, .author = {id_of(each), known->boot}});
        if (random.chance(0.7)) depart(each, choice < 6 ? kLeave : kExpire);
      }
      if (choice >= 8) order(kOrders[random.below(kOrders.size())], who);

      Ledger restored(signatures_);
      ASSERT_TRUE(restored.restore(ledger.snapshot(1)));
      keeper::AccessList rebuilt;
      for (const keeper::Change& change : access_list(ledger, config_of(0)))
        rebuilt.apply_unchecked(change);
      for (size_t each = 0; each <= kDevices; ++each) {
        const MemberId id = id_of(each);
        const Listing listing = listing_of(id, ledger);
        ASSERT_EQ(listed_in(list, id), listing) << step << " " << each;
        ASSERT_EQ(listed_in(rebuilt, id), listing) << step << " " << each;
        ASSERT_EQ(listing_of(id, restored), listing) << step << " " << each;
        const Device* device = ledger.device(id);
        if (device && ledger.person_of(*device).banned()) {
          ASSERT_TRUE(listing == Listing::kBanned || listing == Listing::kNone);
          ASSERT_FALSE(ledger.may_read(id));
        }
      }
    }
  });
}

TEST_P(Listed, AsLapsedIsAGuestWhoClosedItsTabBeforeANewInvite) {
  ASSERT_EQ(join(1), Verdict::kAccepted);
  apply({.kind = EntryKind::kGoodbye, .author = {id_of(1), ledger.device(id_of(1))->boot}});
  depart(1, EntryKind::kExpire);
  Ledger restored(signatures_);
  ASSERT_TRUE(restored.restore(ledger.snapshot(1)));
  ledger = restored;
  ASSERT_EQ(order(EntryKind::kReplaceInvite, 0), Verdict::kAccepted);
  EXPECT_TRUE(ledger.has_lapsed(id_of(1)));
  EXPECT_EQ(listed_in(list, id_of(1)), Listing::kLapsed);
}

TEST_P(Listed, AsOnlySilentIsAServiceThatWasDropped) {
  Entry service{
      .kind = EntryKind::kJoin, .author = {id_of(1)}, .name = "bot", .key = key_of(1).key};
  service.is_service = true;
  ASSERT_EQ(apply(service), Verdict::kAccepted);
  depart(1, EntryKind::kExpire);
  Ledger restored(signatures_);
  ASSERT_TRUE(restored.restore(ledger.snapshot(1)));
  EXPECT_TRUE(restored.is_only_silent(*restored.device(id_of(1))));
}

TEST_P(Listed, ModeratorsKeepTheirWarrantsThroughAnyNumberOfOthersChangesOfRole) {
  ASSERT_EQ(join(1), Verdict::kAccepted);
  ASSERT_EQ(join(2), Verdict::kAccepted);
  ASSERT_EQ(order(EntryKind::kPromote, 1), Verdict::kAccepted);
  for (int round = 0; round < 520; ++round) {
    ASSERT_EQ(order(EntryKind::kPromote, 2), Verdict::kAccepted);
    ASSERT_EQ(order(EntryKind::kDemote, 2), Verdict::kAccepted);
  }
  EXPECT_EQ(promotions_of(id_of(1), ledger, cheap_suite()).size(), 1);
}

// Under the rules of release 0.6.0 this is expected to fail, since their verdicts cannot change.
TEST_P(Listed, InAFullLedgerIsWhoeverLeftLast) {
  constexpr size_t kPest = 1;
  ASSERT_EQ(join(kPest), Verdict::kAccepted);
  for (size_t visitor = 2; visitor < 1030; ++visitor) {
    ASSERT_EQ(join(visitor), Verdict::kAccepted);
    depart(visitor, EntryKind::kExpire);
  }
  depart(kPest, EntryKind::kLeave);
  ASSERT_EQ(join(2000), Verdict::kAccepted);
  const Verdict kick = order(EntryKind::kKick, kPest);
  if (GetParam() == Rules::kThird) {
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(kick, Verdict::kAccepted), "kick");
  } else {
    EXPECT_EQ(kick, Verdict::kAccepted);
  }
  EXPECT_EQ(ledger.device(id_of(2)), nullptr);
}

INSTANTIATE_TEST_SUITE_P(Rules, Listed, testing::Values(Rules::kThird, Rules::kFourth));

}  // namespace
}  // namespace lanternhall::control
