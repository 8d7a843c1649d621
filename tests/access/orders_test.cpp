#include "access/devices.h"
#include "core/membership/ledger.h"
#include "core/membership/names.h"

namespace lanternhall::access {
namespace {

using testing::HasSubstr;

const std::string kComposed = "Jos\u00e9";
const std::string kDecomposed = "Jose\u0301";

bool is_muted(const Device& as_seen_by, const std::string& name) {
  const PeerStats stats = as_seen_by.stats();
  return std::ranges::any_of(
      stats.members, [&](const auto& member) { return member.name == name && member.muted; });
}

void come_back_as(Device& device, const std::string& name) {
  device.name = name;
  device.start();
  ASSERT_TRUE(device.connects()) << device.turned_away;
}

// Makes every folder's snapshot, and any newcomer's, cover all that went before.
void chat_past_the_snapshots(Device& author) {
  for (int line = 0; line < 400; ++line) {
    ASSERT_TRUE(author.is_acked(author.chat(std::to_string(line) + std::string(800, '.'))));
  }
}

class Orders : public testing::Test {
 protected:
  Orders() { call.gather(3); }

  World call;
};

TEST_F(Orders, FollowTheLastHolderOfANameThroughARenameAndASnapshot) {
  Device& first = call.join("sam");
  first.leave();
  Device& second = call.join("sam");
  second.leave();
  come_back_as(second, "max");
  chat_past_the_snapshots(call[1]);
  call[0].start();
  ASSERT_TRUE(call[0].connects());

  EXPECT_TRUE(call[0].is_acked(call[0].request(RequestKind::kKick, "sam")));
  EXPECT_TRUE(second.stops() && second.kicked());
  EXPECT_EQ(call[0].applied(EventKind::kKick).at(0).target, "max");
  come_back_as(first, "sam");
}

// Events give only names, so an order for the one who left would be read as one for the newcomer.
TEST_F(Orders, AreRefusedIfTheNameChangesHandsOnTheirWay) {
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kPromote, "m2")));
  for (const auto& [name, next] :
       {std::pair<std::string, std::string>("sam", "sam"), {kComposed, kDecomposed}}) {
    Device& first = call.join(name);
    call.run_for(1s);
    call[2].offline = true;
    const RequestId mute = call[2].request(RequestKind::kMute, name);
    const RequestId kick = call[2].request(RequestKind::kKick, name);
    first.leave();
    Device& second = call.join(next);
    call[2].offline = false;

    EXPECT_THAT(call[2].refusal(mute), HasSubstr("someone else has taken the name"));
    EXPECT_THAT(call[2].refusal(kick), HasSubstr("someone else has taken the name"));
    EXPECT_TRUE(second.is_acked(second.chat(next + " is still here")));
    second.leave();
    come_back_as(first, name);
    first.leave();
    call.run_for(1s);
    EXPECT_TRUE(call[2].is_acked(call[2].request(RequestKind::kMute, name)));
  }
}

TEST_F(Orders, HaveOneVerdictForThoseWhoStartFromASnapshot) {
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kPromote, "m2")));
  Device& first = call.join("sam");
  call.run_for(1s);
  call[2].offline = true;
  const RequestId mute = call[2].request(RequestKind::kMute, "sam");
  first.leave();
  call.join("sam");
  for (int line = 0; line < 60; ++line) {
    ASSERT_TRUE(call[0].is_acked(call[0].chat(std::to_string(line) + std::string(800, '.'))));
  }
  Device& newcomer = call.join("newcomer");
  call[2].offline = false;
  EXPECT_THAT(call[2].refusal(mute), HasSubstr("someone else has taken the name"));
  EXPECT_TRUE(newcomer.is_acked(newcomer.chat("hello")));
  EXPECT_THAT(newcomer.applied(EventKind::kMute), testing::IsEmpty());
}

TEST_F(Orders, ThatAreGivenRightAfterAStartWaitForThePresentRoster) {
  Device& first = call.join(kComposed);
  first.leave();
  Device& present = call.join(kDecomposed);
  call[0].start();

  EXPECT_TRUE(call[0].is_acked(call[0].request(RequestKind::kKick, kComposed)));
  EXPECT_TRUE(present.stops() && present.kicked());
  come_back_as(first, kComposed);
}

TEST_F(Orders, FindANewcomerWhomTheirAuthorHasNotSeenAndKeepTheirOrder) {
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kPromote, "m2")));
  call[2].offline = true;
  call.join(kDecomposed);
  const RequestId unknown = call[2].request(RequestKind::kMute, "nobody");
  const RequestId unmute = call[2].request(RequestKind::kUnmute, kComposed);
  const RequestId mute = call[2].request(RequestKind::kMute, kComposed);
  call[2].offline = false;

  EXPECT_THAT(call[2].refusal(unknown), HasSubstr("no such member"));
  EXPECT_TRUE(call[2].is_acked(unmute));
  EXPECT_TRUE(call[2].is_acked(mute));
  EXPECT_TRUE(is_muted(call[2], kDecomposed));
}

TEST_F(Orders, LookAgainForALookAlikeWhoJoinedUnseen) {
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kPromote, "m2")));
  call[2].offline = true;
  call.join(kDecomposed);
  const RequestId mute = call[2].request(RequestKind::kMute, kComposed);
  call[2].offline = false;
  EXPECT_TRUE(call[2].is_acked(mute));
}

TEST_F(Orders, AMutePassesToTheNextHolderOfANameThatItsTargetHasGivenUp) {
  call.join("sam").leave();
  Device& second = call.join("sam");
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kMute, "sam")));
  second.leave();
  come_back_as(second, "max");
  EXPECT_TRUE(is_muted(call.join("sam"), "sam"));
}

TEST_F(Orders, AMuteDoesNotPassToANameThatItsTargetHadBeforeIt) {
  Device& guest = call.join("sam");
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kMute, "sam")));
  guest.leave();
  come_back_as(guest, "samuel");
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kUnmute, "samuel")));
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kMute, "samuel")));
  EXPECT_FALSE(is_muted(call.join("sam"), "sam"));
}

TEST_F(Orders, AnUnmuteHoldsOnEveryDeviceThatHadTheName) {
  Device& laptop = call.join(kComposed);
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kMute, kComposed)));
  laptop.leave();
  Device& phone = call.join(kDecomposed);
  ASSERT_TRUE(is_muted(phone, kDecomposed));
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kUnmute, kDecomposed)));
  phone.leave();
  come_back_as(laptop, kComposed);
  EXPECT_FALSE(is_muted(laptop, kComposed));
}

TEST_F(Orders, PromotingAStandInIsAnnounced) {
  call[0].set_away();
  const auto stand_in = [&] {
    const PeerStats stats = call[2].stats();
    const auto found =
        std::ranges::find_if(stats.members, [](const auto& each) { return each.stand_in; });
    return found == stats.members.end() ? "" : found->name;
  };
  ASSERT_TRUE(call.run_until([&] { return !stand_in().empty(); }, 15s));
  call[2].events.clear();
  call[0].request(RequestKind::kPromote, stand_in());
  ASSERT_TRUE(call.run_until([&] { return stand_in().empty(); }));
  EXPECT_THAT(call[2].events,
              testing::Contains(testing::VariantWith<ModeratorsChanged>(testing::_)));
}

// Adds an entry to the folder of a member that is not running, and gives its position.
control::Position append(Device& device, const control::Entry& entry) {
  Bytes record{device.disk.records.back()[0]};  // the term
  std::ranges::copy(control::encode(entry), std::back_inserter(record));
  device.disk.records.push_back(record);
  return device.disk.records.size();
}

control::Entry join_of(MemberId member, std::string_view name) {
  return {.kind = control::EntryKind::kJoin, .author = {member, BootId{1}}, .name = name};
}

TEST(Names, ThatPassedOnInAStoredLogAreNotKeptForTheEarlierHolder) {
  using control::EntryKind;
  World call{CouncilPolicy::kMembers};
  Device& host = call.join("host");
  Device& bo = call.add("bo");
  // A log may be ahead of the keeper's only where members vote.
  Device& voter = call.join("voter");
  call.run_for(1s);
  voter.kill();
  host.kill();
  const control::Entry lost = join_of(MemberId{7}, "bo");
  append(host, {.kind = EntryKind::kExpire, .author = lost.author, .number = append(host, lost)});
  const control::Entry again = join_of(cheap_suite().member_id_of_identity(bo.identity), "bo");
  append(host, again);
  append(host, {.kind = EntryKind::kLeave, .author = again.author, .number = 1});
  voter.start();
  host.start();
  ASSERT_TRUE(host.connects(40s));
  come_back_as(bo, "bo");
}

TEST(FullCall, LetsAModeratorBackInAndNoGuest) {
  World call{CouncilPolicy::kMembers};
  call.gather(3);
  Device& moderator = call[0];
  moderator.leave();
  call.run_for(1s);
  Device& host = call.host();
  for (const size_t voter : {1, 2}) call[voter].kill();
  std::deque<std::string> names;
  while (names.size() + 2 < control::kMemberLimit) {
    names.push_back("guest" + std::to_string(names.size()));
    append(host, join_of(MemberId{names.size()}, names.back()));
  }
  for (const size_t voter : {1, 2}) call[voter].start();
  ASSERT_TRUE(host.connects(40s));
  Device& guest = call.add("one more");
  guest.start();
  EXPECT_TRUE(guest.stops());
  EXPECT_THAT(guest.turned_away, HasSubstr("full"));
  come_back_as(moderator, moderator.name);
}

TEST(Names, LookAlikeByLettersThatNormalisingChangesAndByAllThatIsNotDrawn) {
  for (const char* other :
       {"\u03f9arol Li", "\u03f9\uff41rol Li", "Carol\ufff9 Li", "Carol Li\ufffc", "Carol\u3164Li",
        "Ca\u3164rol Li", "Carol\U0001d159Li", "Car\U00013430ol Li"}) {
    EXPECT_TRUE(control::look_alike("Carol Li", other)) << other;
  }
  EXPECT_TRUE(control::look_alike("alice", "ali\u03f2e"));
  EXPECT_FALSE(control::look_alike("Carol", "\u03a3arol"));
}

TEST(Names, TextThatIsFarTooLongIsNotCompared) {
  std::string padded = "ada";
  while (padded.size() < 64'000) padded += "\u200b";
  EXPECT_FALSE(control::look_alike("ada", padded));
}

}  // namespace
}  // namespace lanternhall::access
