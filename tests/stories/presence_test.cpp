#include "support/story.h"

// Everyone is soon told of a member that has stopped answering, and of nobody else.
namespace lanternhall::story {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const Names kEveryone{"ada", "bo", "cy", "di", "eve", "fay", "gus"};

Names silent_at(const Story& call, const std::string& name) {
  Names silent;
  for (const MemberSummary& member : call.stats(name).members) {
    if (member.availability.silent) silent.push_back(member.name);
  }
  return silent;
}

class Silence : public testing::TestWithParam<std::string> {};

TEST_P(Silence, IsKnownToAllWithinTwoSecondsAndEndsWithARestart) {
  Story call;
  call.join_all(kEveryone, {.max_children = 2});
  call.run_for(3s);
  call.kill(GetParam());
  call.run_for(2s);
  for (const std::string& name : kEveryone) {
    if (name == GetParam()) continue;
    EXPECT_THAT(silent_at(call, name), ElementsAre(GetParam())) << name;
  }
  call.restart(GetParam());
  ASSERT_TRUE(call.settle());
  call.run_for(1s);
  for (const std::string& name : kEveryone) EXPECT_THAT(silent_at(call, name), IsEmpty()) << name;
}

INSTANTIATE_TEST_SUITE_P(OfAnyone, Silence, testing::ValuesIn(kEveryone));

TEST(Presence, EitherOfTwoNoticesTheOthersDeath) {
  for (const auto& [dead, alive] : {std::pair("ada", "bo"), std::pair("bo", "ada")}) {
    Story call;
    call.join_all({"ada", "bo"});
    call.run_for(3s);
    call.kill(dead);
    call.run_for(2s);
    EXPECT_THAT(silent_at(call, alive), ElementsAre(dead));
  }
}

TEST(Presence, ADeadMemberIsNotBackBecauseAnotherWasAway) {
  for (const char* name : {"ada", "bo", "fay"}) {
    Story call;
    call.join_all(kEveryone, {.max_children = 2});
    call.run_for(3s);
    call.kill("gus");
    call.run_for(3s);
    call.pause(name, 3s);
    call.run_for(3s);
    EXPECT_FALSE(
        call.run_until([&] { return std::ranges::count(silent_at(call, name), "gus") == 0; }, 5s))
        << name;
    EXPECT_THAT(silent_at(call, name), ElementsAre("gus")) << name;
  }
}

TEST(Presence, APeerThatWasCutOffBlamesNobodyOnceItIsBack) {
  for (const char* name : {"ada", "bo", "gus"}) {
    Story call;
    call.join_all(kEveryone, {.max_children = 2});
    call.partition({name}, 4s);
    call.run_for(4s);
    ASSERT_TRUE(call.settle());
    EXPECT_THAT(silent_at(call, name), IsEmpty()) << name;
  }
}

TEST(Presence, HeavyLossMakesNobodySilent) {
  Story call;
  call.join_all(kEveryone, {.max_children = 2});
  call.impair(kEveryone, {.loss = {0.1}});  // at both ends of each path
  call.run_for(60s);
  for (const std::string& name : kEveryone) {
    EXPECT_THAT(call.diary(name).all<PresenceChanged>(), IsEmpty()) << name;
  }
}

// All but a few of a large call lose their power at once. The root keeps a majority of its voters.
class SilentCrowd : public testing::TestWithParam<double> {};

TEST_P(SilentCrowd, IsKnownWithinTwoSecondsAtABoundedCost) {
  Story call({.video_kbps = 0});
  Names everyone;
  for (int number = 0; number < 90; ++number) everyone.push_back("m" + std::to_string(number));
  call.join_all(everyone);
  call.run_for(5s);
  Names stay = call.voters();
  if (stay.empty()) stay.assign(everyone.begin(), everyone.begin() + 5);
  stay.insert(stay.end(), everyone.end() - 10, everyone.end());
  Names dead = everyone;
  std::erase_if(dead, [&](const auto& name) { return std::ranges::count(stay, name) > 0; });
  for (const std::string& name : dead) call.kill(name);
  call.impair(stay, {.loss = {GetParam()}});
  const Rule& sent = call.watch(Channel::kPresence).from(call.host());
  const size_t most_children = Person{}.max_children;
  call.run_for(2s);

  for (const std::string& name : stay)
    EXPECT_THAT(silent_at(call, name), testing::UnorderedElementsAreArray(dead)) << name;
  // Four hails in each 40 ms, and a list for each child in each 80.
  EXPECT_LE(sent.hits(), 50 * 4 + 25 * most_children);
  for (const PresenceChanged& change : call.diary(call.host()).all<PresenceChanged>())
    EXPECT_THAT(dead, testing::Contains(change.name));
}

INSTANTIATE_TEST_SUITE_P(AtLoss, SilentCrowd, testing::Values(0.0, 0.05));

// Di reaches only cy, who does not reach the root.
class FarMember : public testing::Test {
 protected:
  FarMember() {
    call.join_all({"ada", "bo", "cy", "di"});
    for (const auto& [child, parent] : {std::pair("bo", "ada"), {"cy", "bo"}, {"di", "cy"}})
      call.place(child, parent);
    cut_paths();
    call.run_for(12s);
  }

  void cut_paths() {
    for (const auto& [one, other] : {std::pair("ada", "di"), {"bo", "di"}, {"ada", "cy"}}) {
      call.lose(kEverything).from(one).to(other);
      call.lose(kEverything).from(other).to(one);
    }
  }

  Story call{{.video_kbps = 0}};
};

TEST_F(FarMember, IsNotSilentWhileItAnswers) {
  ASSERT_EQ(call.await(call.chat("di", "hello")), Answer::kAcked);
  for (const char* name : {"ada", "bo", "cy"})
    EXPECT_FALSE(call.run_until([&] { return !silent_at(call, name).empty(); }, 15s)) << name;
}

TEST_F(FarMember, IsSilentWithinTwoSecondsOfItsDeath) {
  call.kill("di");
  call.run_for(2s);
  for (const char* name : {"ada", "bo", "cy"})
    EXPECT_THAT(silent_at(call, name), ElementsAre("di")) << name;
}

TEST_F(FarMember, SendsNothingMoreOnceItHasAPath) {
  call.heal();
  call.run_for(20s);
  const Rule& words = call.watch(Channel::kPresence);
  call.run_for(5s);
  EXPECT_EQ(words.hits(), 0U);
}

TEST_F(FarMember, IsNotCalledSilentAsItLosesItsPath) {
  EXPECT_THAT(call.diary("ada").all<PresenceChanged>(), IsEmpty());
}

TEST_F(FarMember, IsNotSilentThoughOnlyItsOwnWayToTheRootIsCut) {
  call.heal();
  call.run_for(20s);
  for (const auto& [from, to] : {std::pair("di", "ada"), {"di", "bo"}, {"cy", "ada"}})
    call.lose(kEverything).from(from).to(to);
  call.run_for(12s);
  ASSERT_EQ(call.await(call.chat("di", "hello")), Answer::kAcked);

  EXPECT_THAT(silent_at(call, "bo"), IsEmpty());
}

TEST_F(FarMember, IsNotSilentAtARootThatHandedOverMeanwhile) {
  call.heal();
  call.run_for(20s);
  cut_paths();
  call.run_for(1350ms);  // so that it concludes just before it hands over
  ASSERT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
  call.run_for(15s);
  ASSERT_EQ(call.await(call.chat("di", "hello")), Answer::kAcked);

  EXPECT_THAT(silent_at(call, "ada"), IsEmpty());
}

TEST(Presence, ANewcomerLearnsWhoIsAway) {
  Story call;
  call.join_all({"ada", "bo"});
  call.tell("bo", [](Peer& peer, Time now) { peer.set_away(now, true); });
  call.join("cy");
  call.run_for(1s);
  for (const char* name : {"ada", "bo", "cy"}) {
    EXPECT_TRUE(call.stats(name).members.at(1).availability.away) << name;
  }
}

}  // namespace
}  // namespace lanternhall::story
