#include <gmock/gmock.h>

#include "keeper/bed.h"

// Who may read, host and fill a record.
namespace lanternhall::keeper::testing {
namespace {

constexpr uint8_t kBo = 2;
constexpr uint8_t kPest = 3;
constexpr uint8_t kStranger = 4;
const Secret kCode = secret_of(201);
const Secret kSecondSecret = secret_of(202);

class Access : public ::testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(ada.create());
    ASSERT_TRUE(ada.say("joins", {Change::admit(id_of(kBo)), Change::admit(id_of(kPest))}));
  }
  MemberId id_of(uint8_t person) const {
    return bed.suite.member_id_of_identity(secret_of(person));
  }
  Member& with_invite(uint8_t person, const Secret& secret, std::optional<Secret> code = {}) {
    ClientConfig config = bed.config_of(person);
    config.secret = secret;
    config.code = code;
    return bed.add(config);
  }
  static AccessStatus status_of(Member& member) {
    EXPECT_TRUE(member.look());
    return member.client.view().status;
  }
  AccessStatus status_of(uint8_t person) { return status_of(bed.add(person)); }
  void expect_kept_out(Member& member, AccessStatus status) {
    EXPECT_EQ(status_of(member), status);
    EXPECT_EQ(member.client.view().end, LogEnd{});
    EXPECT_EQ(member.client.view().host, Holder{});
    EXPECT_TRUE(member.read());
    EXPECT_THAT(member.log, ::testing::IsEmpty());
    const size_t rows = bed.server().rows().size();
    for (const Purpose purpose :
         {Purpose::kElect, Purpose::kOverrule, Purpose::kCreate, Purpose::kReopen}) {
      member.client.stand({purpose, {opens(purpose) ? 1U : 0U, 50}});
      EXPECT_TRUE(bed.run_until([&] { return member.client.office() == Office::kRefused; }));
    }
    EXPECT_EQ(bed.server().rows().size(), rows);
  }
  Member& let_pest_host() {
    ada.client.resign();
    Member& pest = bed.add(kPest);
    EXPECT_TRUE(pest.host());
    return pest;
  }

  Bed bed{GetParam(), 1, {}, real_suite()};
  Member& ada = bed.add(1);
};
INSTANTIATE_TEST_SUITE_P(Servers, Access, ::testing::Values(1, 3),
                         ::testing::PrintToStringParamName());

TEST_P(Access, AStrangerWithoutTheInviteGetsNothing) {
  ada.client.resign();
  expect_kept_out(with_invite(kStranger, kSecondSecret), AccessStatus::kShutOut);
}

TEST_P(Access, AKickedGuestGetsNothingMoreEvenOverAnOpenConnection) {
  Member& pest = bed.add(kPest);
  ASSERT_EQ(status_of(pest), AccessStatus::kAdmitted);
  ASSERT_TRUE(ada.say("kick", {Change::ban(pest.id())}));
  ada.client.resign();
  expect_kept_out(pest, AccessStatus::kBanned);
}

TEST_P(Access, AfterAKickStrangersNeedTheNewCodeAndMembersDoNot) {
  ASSERT_TRUE(ada.say("kick", {Change::ban(id_of(kPest))}));
  EXPECT_EQ(status_of(kStranger), AccessStatus::kMustWait);
  ASSERT_TRUE(ada.say("code", {Change::code(bed.suite, kCode)}));
  ada.client.resign();
  expect_kept_out(bed.add(kStranger), AccessStatus::kMustWait);
  expect_kept_out(with_invite(kPest, kFirstSecret, kCode), AccessStatus::kBanned);
  EXPECT_EQ(status_of(kBo), AccessStatus::kAdmitted);
  EXPECT_TRUE(with_invite(kStranger, kFirstSecret, kCode).host());
}

TEST_P(Access, ANewInviteLetsInAClientThatWasShutOut) {
  ASSERT_TRUE(ada.say("code", {Change::code(bed.suite, kCode)}));
  Member& stranger = bed.add(kStranger);
  ASSERT_EQ(status_of(stranger), AccessStatus::kMustWait);
  stranger.client.set_invite(kFirstSecret, kCode);
  EXPECT_EQ(status_of(stranger), AccessStatus::kAdmitted);
}

TEST_P(Access, ANewSecretShutsOutStrangersAndThoseWhoHadLeft) {
  ASSERT_TRUE(ada.say("bye", {Change::leave(id_of(kPest))}));
  ASSERT_TRUE(ada.say("new", {ada.endorsed(Change::link(bed.suite, kSecondSecret))}));
  ada.client.resign();
  expect_kept_out(bed.add(kStranger), AccessStatus::kShutOut);
  expect_kept_out(bed.add(kPest), AccessStatus::kShutOut);
  for (Member* member : {&bed.add(kBo), &with_invite(kStranger, kSecondSecret)}) {
    ASSERT_TRUE(member->read());
    EXPECT_EQ(member->texts(), ada.texts());
  }
}

TEST_P(Access, OnlyAnOpenDoorLetsStrangersInAndOnlyAModeratorOpensIt) {
  Member& pest = let_pest_host();
  ASSERT_TRUE(pest.say("lobby", {Change::set_door(Door::kLobby)}));
  EXPECT_EQ(status_of(kStranger), AccessStatus::kMustWait);
  ASSERT_TRUE(pest.say("open", {pest.endorsed(Change::set_door(Door::kOpen))}));
  EXPECT_EQ(status_of(kStranger), AccessStatus::kMustWait);
  const Change order = ada.endorsed(Change::set_door(Door::kOpen));
  ASSERT_TRUE(pest.say("open", {order}));
  EXPECT_EQ(status_of(kStranger), AccessStatus::kAdmitted);
  ASSERT_TRUE(pest.say("lock", {Change::set_door(Door::kLocked)}));
  ASSERT_TRUE(pest.say("the same order again", {order}));
  EXPECT_EQ(status_of(kStranger), AccessStatus::kLockedOut);
}

TEST_P(Access, OnlyAModeratorOpensTheDoorAfterAKick) {
  ASSERT_TRUE(ada.say("kick", {Change::ban(id_of(kBo)), Change::code(bed.suite, kCode)}));
  Member& pest = let_pest_host();
  ASSERT_TRUE(pest.say("open", {Change::set_door(Door::kOpen)}));
  EXPECT_EQ(status_of(kStranger), AccessStatus::kMustWait);
  ASSERT_TRUE(pest.say("open", {ada.endorsed(Change::set_door(Door::kOpen))}));
  EXPECT_EQ(status_of(kStranger), AccessStatus::kAdmitted);
}

TEST_P(Access, AHostThatIsAGuestCannotTakeTheCallOver) {
  ASSERT_TRUE(ada.say("kick", {Change::ban(id_of(kBo))}));
  Member& pest = let_pest_host();
  Change forged = Change::promote(pest.id());
  forged.endorsement = ada.endorsed(Change::promote(id_of(kStranger))).endorsement;
  ASSERT_TRUE(pest.say("coup", {forged, Change::promote(pest.id()), Change::unban(id_of(kBo))}));
  ASSERT_TRUE(pest.say("coup", {pest.endorsed(Change::ban(ada.id())), Change::leave(ada.id()),
                                pest.endorsed(Change::link(bed.suite, kSecondSecret))}));
  EXPECT_EQ(status_of(kBo), AccessStatus::kBanned);
  EXPECT_FALSE(pest.win(Purpose::kReopen));
  EXPECT_EQ(pest.client.refusal(), Refusal::kMayNotReopen);

  ASSERT_TRUE(ada.host(Purpose::kOverrule));
  ASSERT_TRUE(ada.say("kick", {Change::ban(pest.id())}));
  EXPECT_EQ(status_of(kPest), AccessStatus::kBanned);
}

TEST_P(Access, OnlyWhileAModeratorDemandsGrantsDoesAHostsWordOpenTheDoorAndLiftABan) {
  const std::vector shut{Change::ban(id_of(kBo)), Change::set_door(Door::kLocked)};
  const std::vector open{Change::unban(id_of(kBo)), Change::set_door(Door::kOpen)};
  const Change demand{Change::Kind::kDemandGrants};
  const auto is_opened_by_a_host = [&] {
    EXPECT_TRUE(ada.say("shut", shut) && ada.say("open", open));
    const AccessStatus stranger = status_of(kStranger);
    EXPECT_EQ(status_of(kBo) == AccessStatus::kBanned, stranger == AccessStatus::kLockedOut);
    return stranger == AccessStatus::kAdmitted;
  };
  ASSERT_TRUE(ada.say("forged", {demand, bed.add(kPest).endorsed(demand)}));
  EXPECT_FALSE(is_opened_by_a_host());

  ASSERT_TRUE(ada.say("demanded", {ada.endorsed(demand)}));
  bed.run_for(3min);  // so that a restart reads the saved head
  for (size_t server = 0; server < GetParam(); ++server) bed.restart(server);
  bed.run_for(10s);
  EXPECT_TRUE(is_opened_by_a_host());

  ASSERT_TRUE(ada.say("waived", {ada.endorsed({Change::Kind::kWaiveGrants})}));
  EXPECT_FALSE(is_opened_by_a_host());
}

TEST_P(Access, ABanOutlastsTheLongestList) {
  ASSERT_TRUE(ada.say("kick", {Change::ban(id_of(kPest)), Change::code(bed.suite, kCode)}));
  for (uint64_t n = 1; n <= 2100; ++n) ada.append("join", {Change::admit(MemberId{n})});
  ASSERT_TRUE(ada.say("last"));
  bed.run_for(61s);
  bed.restart();
  EXPECT_EQ(status_of(with_invite(kPest, kFirstSecret, kCode)), AccessStatus::kBanned);
  EXPECT_EQ(status_of(1), AccessStatus::kAdmitted);
}

TEST(Room, AFullServerRefusesNewCallsAndServesTheOldOnes) {
  Bed bed(1, 1, {.records = 1});
  Member& ada = bed.add(1);
  ASSERT_TRUE(ada.create());
  Member& bo = bed.add(bed.config_of(kBo, 1));
  EXPECT_FALSE(bo.create());
  EXPECT_EQ(bo.client.refusal(), Refusal::kServerFull);
  EXPECT_TRUE(ada.say("one"));
}

TEST(Room, AServerThatIsShortOfRoomTakesNewCallsAgainOnceItHasSome) {
  Bed bed(1);
  bed.server().server()->set_short_of_room(true);
  Member& ada = bed.add(1);
  EXPECT_FALSE(ada.create());
  EXPECT_EQ(ada.client.refusal(), Refusal::kServerFull);
  bed.server().server()->set_short_of_room(false);
  bed.run_for(1s);
  EXPECT_TRUE(ada.create());
}

TEST(Room, NewCallsAreRationedByAddress) {
  Bed bed(1, 1, {.new_calls_per_hour = 3});
  auto creates = [&, call = uint8_t{0}](uint32_t ip) mutable {
    Member& member = bed.add(bed.config_of(1, ++call));
    member.address = Address::v4(ip, 6000 + call);
    return member.create() ? Refusal::kNone : member.client.refusal();
  };
  for (int n = 0; n < 3; ++n) EXPECT_EQ(creates(77), Refusal::kNone);
  EXPECT_EQ(creates(77), Refusal::kTooManyNewCalls);
  EXPECT_EQ(creates(78), Refusal::kNone);
}

TEST(Room, AGuestWhoFillsARecordLeavesAModeratorRoomToKickIt) {
  Bed bed(1, 1, {.record_bytes = 50'000, .reserve_bytes = 20'000});
  Member& ada = bed.add(1);
  ASSERT_TRUE(ada.create());
  ada.client.resign();
  Member& pest = bed.add(kPest);
  ASSERT_TRUE(pest.host());
  const std::string line(900, 'x');
  while (!pest.client.view().full) ASSERT_TRUE(pest.say(line));
  EXPECT_TRUE(pest.say("an order"));
  while (pest.say(line)) ASSERT_LT(bed.counters().journal_bytes, 72'000);

  ASSERT_TRUE(ada.host(Purpose::kOverrule));
  EXPECT_EQ(ada.last(), pest.client.stored());
  EXPECT_TRUE(ada.say("kick", {Change::ban(pest.id())}));
}

TEST(Room, AModeratorMakesRoomHoweverFullTheRecordIs) {
  Bed bed(1);
  Member& ada = bed.add(1);
  ASSERT_TRUE(ada.create());
  for (int n = 0; n < 20; ++n) ASSERT_TRUE(ada.say(std::string(900, 'x')));
  ada.is_up = false;
  bed.server().config().limits = {.record_bytes = 5000, .reserve_bytes = 2000};
  bed.restart();
  Member& back = bed.add(1);
  ASSERT_TRUE(back.host());
  ASSERT_TRUE(back.say("delete", {back.endorsed(Change::deletion())}));
  EXPECT_FALSE(back.client.view().full);
}

TEST(Room, AGuestWithNoRoomGivesWayOnceAModeratorComes) {
  Bed bed(3, 1, {.record_bytes = 5000, .reserve_bytes = 2000});
  Member& ada = bed.add(1);
  ASSERT_TRUE(ada.create());
  ada.is_up = false;
  Member& guest = bed.add(2);
  ASSERT_TRUE(guest.host());
  while (guest.say(std::string(900, 'x'))) ASSERT_LT(guest.last(), 20);
  bed.run_for(1min);
  ASSERT_FALSE(guest.client.is_outbid());

  ASSERT_TRUE(bed.add(1).look());
  EXPECT_TRUE(bed.run_until([&] { return guest.client.is_outbid(); }, 4s));
}

TEST(Room, OneAddressWritesNoFasterThanItsRation) {
  Bed bed(1, 1, {.bytes_per_second = 2000});
  Member& ada = bed.add(1);
  ASSERT_TRUE(ada.create());
  for (int n = 0; n < 200; ++n) ada.append(std::string(900, 'x'));
  bed.run_for(10s);
  EXPECT_LT(bed.counters().journal_bytes, 90'000);
  EXPECT_TRUE(bed.run_until([&] { return ada.client.stored() == ada.last(); }, 5min));
}

}  // namespace
}  // namespace lanternhall::keeper::testing
