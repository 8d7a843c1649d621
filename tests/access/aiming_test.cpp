#include "access/devices.h"

namespace lanternhall::access {
namespace {

using testing::HasSubstr;

const std::string kComposed = "Jos\u00e9";
const std::string kDecomposed = "Jose\u0301";

void come_back_as(Device& device, const std::string& name) {
  if (device.running()) device.leave();
  device.name = name;
  device.start();
  ASSERT_TRUE(device.connects()) << device.turned_away;
}

bool is_muted(const Device& device) {
  const PeerStats stats = device.stats();
  return std::ranges::any_of(
      stats.members, [&](const auto& each) { return each.name == device.name && each.muted; });
}

// A muted guest tries a phone and goes back to the laptop, while an unmute is on its way.
bool phone_stays_muted(const std::string& on_laptop, const std::string& on_phone) {
  World call;
  call.gather(3);
  Device& moderator = call[2];
  EXPECT_TRUE(call[0].is_acked(call[0].request(RequestKind::kPromote, "m2")));
  Device& laptop = call.join(on_laptop);
  EXPECT_TRUE(call[0].is_acked(call[0].request(RequestKind::kMute, on_laptop)));
  call.run_for(1s);
  moderator.offline = true;
  const RequestId unmute = moderator.request(RequestKind::kUnmute, on_laptop);
  laptop.leave();
  Device& phone = call.join(on_phone);
  phone.leave();
  come_back_as(laptop, on_laptop);
  moderator.offline = false;
  EXPECT_TRUE(moderator.is_acked(unmute));
  laptop.leave();
  come_back_as(phone, on_phone);
  return is_muted(phone);
}

// The moderator is not the host, so it can fall behind.
class Aiming : public testing::Test {
 protected:
  Aiming() {
    call.gather(3);
    EXPECT_TRUE(call[0].is_acked(call[0].request(RequestKind::kPromote, "m2")));
  }

  Device& moderator() { return call[2]; }
  bool obeys(RequestKind kind, const std::string& name) {
    call.run_for(1s);
    return moderator().is_acked(moderator().request(kind, name));
  }
  void cut_moderator_off() {
    call.run_for(1s);
    moderator().offline = true;
  }
  void expect_kick_to_be_refused(const std::string& name) {
    const RequestId kick = moderator().request(RequestKind::kKick, name);
    moderator().offline = false;
    EXPECT_THAT(moderator().refusal(kick), HasSubstr("someone else has taken the name"));
    EXPECT_THAT(moderator().applied(EventKind::kKick), testing::IsEmpty());
  }

  World call;
};

TEST_F(Aiming, SparesAFormerHolderIfTheNameHasANewOneUnseen) {
  come_back_as(call.join("sam"), "max");
  cut_moderator_off();
  Device& sam = call.join("sam");
  expect_kick_to_be_refused("sam");
  EXPECT_TRUE(obeys(RequestKind::kKick, "sam"));
  EXPECT_TRUE(sam.stops() && sam.kicked());
}

TEST_F(Aiming, SparesAFormerHolderIfALookAlikeCameAndWentUnseen) {
  come_back_as(call.join(kComposed), "max");
  cut_moderator_off();
  call.join(kDecomposed).leave();
  expect_kick_to_be_refused(kComposed);
}

TEST_F(Aiming, SparesAHolderWhoWasRenamedAndSucceededUnseen) {
  Device& first = call.join(kComposed);
  cut_moderator_off();
  come_back_as(first, "max");
  call.join(kDecomposed);
  expect_kick_to_be_refused(kComposed);
}

TEST_F(Aiming, SparesAFormerHolderFromAnOrderThatWaitedBehindAnother) {
  come_back_as(call.join("sam"), "max");
  cut_moderator_off();
  call.join("sam").leave();
  moderator().request(RequestKind::kMute, "nobody");
  expect_kick_to_be_refused("sam");
}

TEST_F(Aiming, ReachesARenamedGuestWhoseNewNameHasPassedOn) {
  Device& pest = call.join("sam");
  come_back_as(pest, "max");
  pest.leave();
  Device& max = call.join("max");
  EXPECT_TRUE(obeys(RequestKind::kMute, "sam"));
  ASSERT_TRUE(obeys(RequestKind::kKick, "sam"));
  EXPECT_EQ(moderator().applied(EventKind::kKick).at(0).target, "sam");
  EXPECT_TRUE(max.is_acked(max.chat("still here")));
  EXPECT_FALSE(is_muted(max));
  pest.name = "sam";
  pest.start();
  EXPECT_FALSE(pest.connects());
}

TEST_F(Aiming, AMuteOfAFormerNameHoldsForItsNextHolder) {
  come_back_as(call.join(kComposed), "max");
  ASSERT_TRUE(obeys(RequestKind::kMute, kDecomposed));
  EXPECT_TRUE(is_muted(call.join(kComposed)));
}

class NamesakeInTheLobby : public testing::Test {
 protected:
  void SetUp() override {
    call.gather(1);
    call.join("sam").leave();
    ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kDoor, "lobby")));
    call.add("sam").invite.code.reset();
    pest().start();
    ASSERT_TRUE(pest().waits());
    call.run_for(1s);
  }
  void TearDown() override {
    if (pest().running()) pest().leave();
    call[1].start();
    EXPECT_TRUE(call[1].connects()) << "the earlier holder of the name";
  }
  Device& pest() { return call[2]; }

  World call;
};

TEST_F(NamesakeInTheLobby, AKickSparesTheEarlierHolder) {
  EXPECT_THAT(call[0].refusal(call[0].request(RequestKind::kKick, "sam")), HasSubstr("not joined"));
}

TEST_F(NamesakeInTheLobby, AKickBetweenTheAdmissionAndTheJoinSparesTheEarlierHolder) {
  pest().offline = true;
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kAdmit, "sam")));
  EXPECT_THAT(call[0].refusal(call[0].request(RequestKind::kKick, "sam")), HasSubstr("not joined"));
}

TEST_F(NamesakeInTheLobby, AnAdmissionCanBeTakenBackUntilTheJoin) {
  pest().offline = true;
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kAdmit, "sam")));
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kTurnAway, "sam")));
  pest().offline = false;
  EXPECT_TRUE(pest().stops());
  EXPECT_THAT(pest().turned_away, HasSubstr("did not let you in"));
}

// It reaches the host while the leave of the name's new holder, who makes it void, is uncommitted.
TEST(DelayedKick, ThatALeaveMakesValidChangesTheInvite) {
  World call{CouncilPolicy::kMembers};
  call.gather(4);
  Device& moderator = call[3];
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kPromote, "m3")));
  come_back_as(call.join("sam"), "max");
  call.run_for(1s);
  const RequestId kick = moderator.request(RequestKind::kKick, "sam");
  call.run_for(100ms);  // until it has made sure that the name has no new holder
  moderator.offline = true;
  Device& sam = call.join("sam");
  for (const size_t member : {1, 2}) call[member].disk_full = true;
  sam.begin_to_leave();
  call.run_for(100ms);
  moderator.offline = false;
  call.run_for(1500ms);
  for (const size_t member : {1, 2}) call[member].disk_full = false;

  ASSERT_TRUE(moderator.is_acked(kick));
  call.run_for(2s);
  EXPECT_TRUE(call[0].invite.code);
}

TEST(DelayedUnmute, FreesADeviceThatItsAuthorHasNotSeen) {
  EXPECT_FALSE(phone_stays_muted("bo", "bo"));
}

TEST(DelayedUnmute, FreesAnUnseenDeviceWithALookAlikeName) {
  EXPECT_FALSE(phone_stays_muted(kComposed, kDecomposed));
}

}  // namespace
}  // namespace lanternhall::access
