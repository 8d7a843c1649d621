#include <gmock/gmock.h>

#include "keeper/bed.h"

// What a server that has lost everything, even its key, makes of a call that has an owner.
namespace lanternhall::keeper::testing {
namespace {

enum Person : uint8_t { kOwner = 1, kFounder, kSenior, kJunior, kGuest, kPuppet };

class AnEmptyServer : public ::testing::Test {
 protected:
  SigningKey key_of(Person person) const { return bed.suite.signing_key(secret_of(person)); }
  MemberId id_of(Person person) const { return bed.suite.member_id(key_of(person).key); }
  Endorsement promotion(Person by, Person of, Position at) const {
    return endorse(bed.suite, key_of(by), record, Change::promote(id_of(of)),
                   promotion_nonce(at, 0));
  }
  Member& come(Person person, const std::vector<Endorsement>& promotions = {},
               std::optional<Person> has_kicked = {}) {
    ClientConfig config = bed.config_of(person);
    config.record = record;
    Member& member = bed.add(config);
    Authority& authority = member.authority.emplace(Authority{salt, deed});
    for (const Endorsement& one : promotions) authority.promotions.push_back(one);
    if (has_kicked) authority.kicked.push_back(id_of(*has_kicked));
    return member;
  }
  Member& senior(std::optional<Person> has_kicked = {}) {
    return come(kSenior, {promotion(kFounder, kSenior, 10)}, has_kicked);
  }
  Member& junior(std::optional<Person> has_kicked = {}) {
    return come(kJunior, {promotion(kOwner, kJunior, 20)}, has_kicked);
  }
  bool reopens_and_kicks(Member& member, Person rival) {
    return member.reopen({Change::promote(member.id()), Change::promote(id_of(rival))}) &&
           member.say("kick", {member.endorsed(Change::ban(id_of(rival)))});
  }
  // A member that is banned learns of the present reign only from the answer to its first ballot.
  static bool takes_back(Member& member) {
    return member.win(Purpose::kReopen) || member.win(Purpose::kReopen);
  }
  static void expect_refusal(Member& member) {
    for (const Purpose purpose : {Purpose::kCreate, Purpose::kReopen}) {
      EXPECT_FALSE(member.win(purpose));
      EXPECT_EQ(member.client.refusal(), Refusal::kMayNotReopen);
    }
  }

  Bed bed{1};
  const RecordId salt{7, 1};
  const Deed deed{key_of(kOwner).key, id_of(kFounder)};
  const RecordId record = owned_record(bed.suite, keeper::id_of(bed.suite, deed), salt);
};

TEST_F(AnEmptyServer, LetsTheFounderCreateTheCall) { EXPECT_TRUE(come(kFounder).create()); }

TEST_F(AnEmptyServer, FollowsAChainOfPromotionsFromTheOwner) {
  Member& member = come(kPuppet, {promotion(kJunior, kPuppet, 30), promotion(kOwner, kJunior, 20)});
  EXPECT_TRUE(member.reopen({Change::promote(member.id())}));
}

TEST_F(AnEmptyServer, RefusesAGuestWhoShowsNoPromotion) { expect_refusal(come(kGuest)); }

TEST_F(AnEmptyServer, RefusesAGuestWhoPassesTheCallOffAsOneWithNoOwner) {
  Member& guest = come(kGuest);
  guest.authority.reset();
  expect_refusal(guest);
}

TEST_F(AnEmptyServer, RefusesAGuestWithADeedOfItsOwn) {
  Member& guest = come(kGuest);
  guest.authority->deed.founder = guest.id();
  expect_refusal(guest);
}

TEST_F(AnEmptyServer, RefusesAGuestWithAnothersPromotion) {
  expect_refusal(come(kGuest, {promotion(kOwner, kJunior, 20)}));
}

TEST_F(AnEmptyServer, RefusesAGuestWhomAnotherGuestPromoted) {
  expect_refusal(come(kGuest, {promotion(kPuppet, kGuest, 30), promotion(kGuest, kPuppet, 20)}));
}

TEST_F(AnEmptyServer, ListsTheOwnerAsAModeratorWhateverTheReopenerSays) {
  Member& rogue = junior();
  ASSERT_TRUE(rogue.reopen({Change::promote(rogue.id()), Change::ban(id_of(kOwner))}));
  ASSERT_TRUE(rogue.say("kick", {rogue.endorsed(Change::ban(id_of(kOwner)))}));
  Member& owner = come(kOwner);
  ASSERT_TRUE(owner.look());
  EXPECT_EQ(owner.client.view().status, AccessStatus::kAdmitted);
  EXPECT_TRUE(owner.win(Purpose::kReopen));
}

TEST_F(AnEmptyServer, GivesTheCallToTheEarlierAppointedOfTwoWhoKickedEachOther) {
  ASSERT_TRUE(reopens_and_kicks(junior(kSenior), kSenior));
  EXPECT_TRUE(takes_back(senior(kJunior)));
}

TEST_F(AnEmptyServer, DoesNotGiveTheCallToTheLaterAppointedOfTwoWhoKickedEachOther) {
  ASSERT_TRUE(reopens_and_kicks(senior(kJunior), kJunior));
  EXPECT_FALSE(takes_back(junior(kSenior)));
}

TEST_F(AnEmptyServer, DoesNotGiveTheCallToAnEarlierModeratorWhoKnowsOfNoKick) {
  ASSERT_TRUE(reopens_and_kicks(junior(), kSenior));
  EXPECT_FALSE(takes_back(senior()));
}

TEST_F(AnEmptyServer, RanksABackdatedPromotionBelowItsSigners) {
  ASSERT_TRUE(reopens_and_kicks(senior(kPuppet), kPuppet));
  EXPECT_FALSE(takes_back(
      come(kPuppet, {promotion(kJunior, kPuppet, 1), promotion(kOwner, kJunior, 20)}, kSenior)));
}

// The backup has a promotion of the junior, and then that member's demotion.
class ARestoredServer : public AnEmptyServer {
 protected:
  void SetUp() override {
    Member& owner = come(kOwner);
    Change promote = Change::promote(id_of(kJunior));
    promote.endorsement = promotion(kOwner, kJunior, 20);
    Change demote = Change::demote(id_of(kJunior));
    demote.endorsement = endorse(bed.suite, key_of(kOwner), record, demote, 1);
    ASSERT_TRUE(owner.create());
    ASSERT_TRUE(owner.say("up", {Change::admit(id_of(kJunior)), promote}));
    ASSERT_TRUE(owner.say("down", {demote}));
    owner.is_up = false;
    bed.server().config().restore = true;
    bed.restart();
  }
};

TEST_F(ARestoredServer, BelievesNoPromotionThatItKnowsToHaveEnded) {
  Member& former = junior();
  EXPECT_FALSE(former.win(Purpose::kReopen));
  EXPECT_EQ(former.client.refusal(), Refusal::kMayNotReopen);
}

TEST_F(ARestoredServer, BelievesAPromotionThatCameAfterItsBackup) {
  EXPECT_TRUE(come(kJunior, {promotion(kOwner, kJunior, 30)}).win(Purpose::kReopen));
}

TEST_F(AnEmptyServer, TakesTheLongestProofInOneDatagram) {
  std::vector<Endorsement> chain;
  for (uint8_t link = 18; link > 10; --link) {
    chain.push_back(
        promotion(link == 11 ? kOwner : Person(link - 1), Person(link), uint64_t{1} << 31 | link));
  }
  Member& last = come(Person(18), chain);
  while (!last.authority->kicked.full()) last.authority->kicked.push_back(id_of(kGuest));
  EXPECT_TRUE(last.win(Purpose::kReopen));
}

}  // namespace
}  // namespace lanternhall::keeper::testing
