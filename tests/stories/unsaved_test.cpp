#include "core/log/delivery/unsaved_lines.h"
#include "stories/kept_calls.h"

// What a meeting can still do with every server down, and often its host dead too.
namespace lanternhall::story {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum UnsavedLine::Fate;

class Unsaved : public testing::Test {
 protected:
  void SetUp() override {
    call.join_all({"ada", "bo", "cy", "di", "ed"});
    EXPECT_EQ(call.await(call.order("ada", RequestKind::kPromote, "bo")), Answer::kAcked);
    say(call, "cy", "ok");
    call.give_floor("bo");
    call.run_for(3s);
  }

  void lose_servers_and_host() {
    call.set_rendezvous_up(false);
    call.kill("ada");
    call.run_for(7s);
  }

  Names lines(const std::string& at, UnsavedLine::Fate fate) const {
    Names texts;
    for (const UnsavedLine& line : call.diary(at).all<UnsavedLine>()) {
      if (line.fate == fate) texts.push_back(line.text);
    }
    return texts;
  }

  const Names survivors{"bo", "cy", "di", "ed"};
  Story call{with_an_absent_owner(kept_by_servers())};
};

TEST_F(Unsaved, AMuteWhoseAuthorHasDiedHoldsForANewcomerToo) {
  call.give_floor("cy");
  call.set_rendezvous_up(false);
  call.run_for(7s);
  call.order("bo", RequestKind::kMute, "cy");
  call.run_for(2s);
  call.kill("ada");
  call.kill("bo");
  call.set_rendezvous_up(true);
  ASSERT_TRUE(call.run_until([&] { return !call.host().empty(); }));
  call.run_for(4s);
  call.join("flo");
  call.give_floor("cy");
  call.run_for(1s);
  const size_t heard = call.diary("di").arrivals.size() + call.diary("flo").arrivals.size();
  call.run_for(10s);
  EXPECT_EQ(call.diary("di").arrivals.size() + call.diary("flo").arrivals.size(), heard);
  for (const char* name : {"di", "flo"}) {
    EXPECT_TRUE(call.stats(name).members.at(2).muted) << name;
    EXPECT_EQ(call.diary(name).all<Applied>().at(6).kind, EventKind::kMute) << name;
  }
}

TEST_F(Unsaved, LinesAreShownEverywhereDespiteLossAndThenSavedOnceInOrder) {
  lose_servers_and_host();
  call.impair(survivors, {.loss = {0.15}});
  Names said{"ok", "ok"};
  for (int line = 0; line < 10; ++line)
    said.push_back(std::to_string(line) + std::string(899, '.'));
  for (const std::string& text : said) call.chat("cy", text);
  call.run_for(8s);
  for (const std::string& name : survivors) {
    EXPECT_EQ(lines(name, kWaiting), said) << name;
    EXPECT_THAT(call.chats(name), ElementsAre("ok")) << name;
  }

  call.heal();
  call.set_rendezvous_up(true);
  say_when_back(call, "cy", "back", 15s);
  ASSERT_TRUE(call.settle());
  said.insert(said.begin(), "ok");
  said.emplace_back("back");
  for (const std::string& name : survivors) {
    EXPECT_EQ(lines(name, kSaved), lines(name, kWaiting)) << name;
    EXPECT_EQ(call.chats(name), said) << name;
  }
}

TEST_F(Unsaved, ADeletionThatWouldSpareAShownLineIsRefused) {
  lose_servers_and_host();
  for (int line = 0; line < 6; ++line) call.chat("cy", std::string(800, '.'));
  call.run_for(5s);
  const auto deletion = call.order("bo", RequestKind::kDeleteChat, {});
  call.set_rendezvous_up(true);
  say_when_back(call, "cy", "back", 15s);
  EXPECT_EQ(call.await(deletion), Answer::kRefused);
  ASSERT_TRUE(call.settle());
  EXPECT_EQ(call.await(call.order("bo", RequestKind::kDeleteChat, {})), Answer::kAcked);
}

TEST_F(Unsaved, ADeletionThatWouldPassItsAuthorsOwnLinesIsRefused) {
  for (int line = 0; line < 6; ++line) call.chat("bo", std::string(800, '.'));
  EXPECT_EQ(call.await(call.order("bo", RequestKind::kDeleteChat, {})), Answer::kRefused);
}

TEST_F(Unsaved, NoLineIsShownEarlyWhileTheServersWork) {
  for (int line = 0; line < 200; ++line) call.chat("cy", std::string(800, '.'));
  say(call, "cy", "last", 30s);
  EXPECT_THAT(lines("bo", kWaiting), IsEmpty());
}

TEST_F(Unsaved, ALineOutlivesItsAuthorUntilItIsKnownToBeLost) {
  lose_servers_and_host();
  call.partition({"ed"});
  call.chat("cy", "last words");
  call.run_for(4s);
  call.kill("cy");
  call.heal();
  call.run_for(10s);
  EXPECT_THAT(lines("ed", kWaiting), ElementsAre("last words"));
  EXPECT_THAT(lines("ed", kLost), IsEmpty());
  call.set_rendezvous_up(true);
  call.run_for(40s);
  EXPECT_THAT(lines("ed", kLost), IsEmpty());  // it may only be cut off
  EXPECT_EQ(call.await(call.order("bo", RequestKind::kDeleteChat, {})), Answer::kAcked);
  call.restart("cy");
  ASSERT_TRUE(call.settle());
  EXPECT_THAT(lines("ed", kLost), ElementsAre("last words"));
}

TEST_F(Unsaved, NobodyIsToldThatALineIsLostWhichItsAuthorComesBackToSave) {
  lose_servers_and_host();
  call.chat("cy", "before the tunnel");
  call.run_for(4s);
  call.partition({"cy"});
  call.set_rendezvous_up(true);
  ASSERT_TRUE(call.run_until([&] { return call.stats("ed").members.size() == 3; }, 45s));
  call.join("flo");
  const Rule& passed_on = call.watch(control::MessageType::kSignedLine).to("flo");
  call.run_for(2s);
  EXPECT_EQ(passed_on.hits(), 0U);
  call.heal();
  say_when_back(call, "cy", "back", 15s);
  ASSERT_TRUE(call.settle());
  EXPECT_THAT(lines("ed", kLost), IsEmpty());
  EXPECT_THAT(lines("ed", kSaved), testing::Contains("before the tunnel"));
  EXPECT_THAT(call.chats("ed"), ElementsAre("ok", "before the tunnel", "back"));
}

TEST_F(Unsaved, AnAuthorWhoWasDroppedIsNotToldThatItsLineIsLost) {
  call.partition({"cy"});
  call.chat("cy", "from a tunnel");
  call.run_for(40s);
  call.heal();
  say_when_back(call, "cy", "back", 15s);
  EXPECT_THAT(lines("cy", kLost), IsEmpty());
  EXPECT_THAT(lines("cy", kSaved), testing::Contains("from a tunnel"));
  EXPECT_THAT(call.chats("cy"), ElementsAre("ok", "from a tunnel", "back"));
}

TEST_F(Unsaved, ALeaverIsToldThatTheFateOfWhatItSentIsUnknown) {
  call.set_rendezvous_up(false);
  const Ticket line = call.chat("bo", "goodbye");
  const Ticket lock = call.order("bo", RequestKind::kDoor, "locked");
  call.run_for(7s);
  call.leave("bo");
  ASSERT_TRUE(call.run_until([&] { return !call.is_up("bo"); }, 30s));
  EXPECT_EQ(call.answer(line), Answer::kUnknown);
  EXPECT_EQ(call.answer(lock), Answer::kUnknown);
  EXPECT_THAT(lines("bo", kUnknown), ElementsAre("goodbye"));
}

TEST_F(Unsaved, TheLineOfAnAuthorWhoIsGoneForGoodDoesNotWaitForEver) {
  lose_servers_and_host();
  call.chat("cy", "last words");
  call.run_for(4s);
  call.kill("cy");
  call.set_rendezvous_up(true);
  call.run_for(40s);
  EXPECT_THAT(lines("ed", kUnknown), ElementsAre("last words"));
}

TEST_F(Unsaved, ALineThatWasDeletedBeforeItCameBackIsNotCalledSaved) {
  for (const auto type : {control::MessageType::kAppend, control::MessageType::kNews})
    call.lose(type).to("cy");
  call.chat("cy", "hello");
  call.run_for(200ms);
  call.partition({"cy"});
  call.run_for(6s);
  ASSERT_THAT(lines("cy", kWaiting), ElementsAre("hello"));
  EXPECT_EQ(call.await(call.order("ada", RequestKind::kDeleteChat, {})), Answer::kAcked);
  call.heal();
  call.run_for(3s);
  EXPECT_THAT(call.chats("cy"), ElementsAre("ok"));
  EXPECT_THAT(lines("cy", kLost), ElementsAre("hello"));
  EXPECT_EQ(call.diary("cy").all<UnsavedLine>().back().why, UnsavedLine::Loss::kForgotten);
}

TEST_F(Unsaved, ALineThatIsRefusedIsNotBlamedOnItsAuthorsGoing) {
  call.set_rendezvous_up(false);
  call.order("ada", RequestKind::kWhoMayChat, "moderators");
  call.lose(control::MessageType::kSubmit).from("cy");
  call.lose(control::MessageType::kErrand).from("cy");
  const Ticket line = call.chat("cy", "one more thing");
  call.run_for(7s);
  call.pause("cy", 4s);
  call.set_rendezvous_up(true);
  call.heal();
  EXPECT_EQ(call.await(line), Answer::kRefused);
  EXPECT_THAT(lines("cy", kLost), ElementsAre("one more thing"));
  EXPECT_EQ(call.diary("cy").all<UnsavedLine>().back().why, UnsavedLine::Loss::kRefused);
}

TEST(UnsavedOrders, AnUnmuteFreesADeputyOfALiveHost) {
  Story call(kept_by_servers());
  call.join_all({"ada", "bo", "cy"});
  call.give_floor("bo");
  call.run_for(3s);
  call.set_rendezvous_up(false);
  call.run_for(7s);
  RequestId id = 1000;
  for (const bool mutes : {true, false, true, false}) {
    call.tell("ada", [&](Peer& peer, Time now) {
      peer.submit(now, {++id, mutes ? RequestKind::kMute : RequestKind::kUnmute, "bo"});
    });
    call.run_for(2s);
    for (const char* listener : {"ada", "cy"}) {
      const size_t before = call.diary(listener).arrivals.size();
      call.run_for(1s);
      EXPECT_EQ(call.diary(listener).arrivals.size() == before, mutes) << listener;
    }
    for (const char* name : {"ada", "bo", "cy"})
      EXPECT_EQ(call.stats(name).members.at(1).muted, mutes) << name;
  }
}

TEST_F(Unsaved, AFloodIsShownOnlyUpToALimitAndAllOfItIsSaved) {
  lose_servers_and_host();
  for (int line = 0; line < 100; ++line) call.chat("cy", std::string(900, '.'));
  call.run_for(10s);
  EXPECT_NEAR(lines("bo", kWaiting).size(), control::kMostUnsavedBytes / 1000.0, 2);
  call.set_rendezvous_up(true);
  say(call, "cy", "back", 20s);
  EXPECT_EQ(call.chats("cy").size(), 102);
}

TEST_F(Unsaved, MovesAndChangesOfRootGoOn) {
  lose_servers_and_host();
  const std::string root = call.diary("bo").all<RootChanged>().back().name.value_or("");
  Names rest = survivors;
  ASSERT_EQ(std::erase(rest, root), 1);
  call.give_floor(rest[2]);
  if (call.parent(rest[1]) == rest[0]) std::swap(rest[0], rest[1]);
  call.run_for(1s);
  call.mark();
  EXPECT_EQ(call.await(call.move(rest[0], rest[1])), Answer::kAcked);
  EXPECT_EQ(call.parent(rest[0]), rest[1]);
  EXPECT_LT(call.gap(rest[0]), 300ms);
  call.kill(root);
  call.run_for(8s);
  EXPECT_LT(call.gap(rest[0]), 2s);
}

// Orders behind one for an unknown name have no number, and nor have those beyond a datagram.
TEST_F(Unsaved, MutesAndUnmutesActHoweverManyOrdersWaitAhead) {
  call.give_floor("di");
  lose_servers_and_host();
  RequestId id = 1000;
  // Past the director, which would give the floor to somebody else.
  const auto is_heard_after = [&](RequestKind kind, const std::string& target) {
    call.tell("bo", [&](Peer& peer, Time now) { peer.submit(now, {++id, kind, target}); });
    call.run_for(1s);
    const size_t before = call.diary("cy").arrivals.size();
    call.run_for(1s);
    return call.diary("cy").arrivals.size() > before;
  };
  EXPECT_TRUE(is_heard_after(RequestKind::kMute, "a slip of the finger"));
  for (int round = 0; round < 6; ++round) {
    EXPECT_FALSE(is_heard_after(RequestKind::kMute, "di")) << round;
    EXPECT_TRUE(is_heard_after(RequestKind::kUnmute, "di")) << round;
  }
}

// Lines begin to spread a second before orders do so at once.
TEST(UnsavedOrders, ALineNeverOutrunsTheKickBeforeItAsAnOutageBegins) {
  for (Duration into_outage = 2s; into_outage <= 5s; into_outage += 500ms) {
    Story call(kept_by_servers());
    call.join_all({"ada", "bo", "cy"});
    call.run_for(6s);
    call.set_rendezvous_up(false);
    call.run_for(into_outage);
    call.order("ada", RequestKind::kKick, "cy");
    call.chat("ada", "not for cy");
    call.run_for(4s);
    EXPECT_THAT(call.diary("bo").all<UnsavedLine>(), testing::SizeIs(1));
    EXPECT_THAT(call.diary("cy").all<UnsavedLine>(), IsEmpty()) << into_outage / 1ms;
  }
}

TEST_F(Unsaved, ALineWaitsForAKickOfSomeoneWhomItsAuthorHasNotSeen) {
  call.partition({"bo"});
  call.join("flo");
  call.run_for(1s);
  call.set_rendezvous_up(false);
  call.order("bo", RequestKind::kKick, "flo");
  call.chat("bo", "not for flo");
  call.run_for(7s);
  call.heal();
  call.run_for(8s);
  EXPECT_THAT(lines("cy", kWaiting), ElementsAre("not for flo"));
  EXPECT_THAT(lines("flo", kWaiting), IsEmpty());
}

TEST_F(Unsaved, AKickOfAMistypedNameHoldsNoLineBack) {
  lose_servers_and_host();
  call.order("bo", RequestKind::kKick, "a slip of the finger");
  call.chat("bo", "sorry");
  call.run_for(3s);
  EXPECT_THAT(lines("cy", kWaiting), ElementsAre("sorry"));
}

TEST_F(Unsaved, AHostThatWasKickedIsSoonReplacedWhenTheServersReturn) {
  call.set_rendezvous_up(false);
  call.run_for(7s);
  const Ticket kick = call.order("bo", RequestKind::kKick, "ada");
  call.run_for(200ms);
  call.set_rendezvous_up(true);
  EXPECT_EQ(call.await(kick, 2500ms), Answer::kAcked);
}

// The orders ahead of it keep the kick out of the log until the council has changed.
TEST_F(Unsaved, AKickThatWaitedHoldsNoChatOnceMembersAreTheCouncil) {
  call.set_rendezvous_up(false);
  call.run_for(7s);
  call.order("bo", RequestKind::kSetCouncil, "members");
  call.order("bo", RequestKind::kKick, "a slip of the finger");
  for (int order = 0; order < 40; ++order) call.order("bo", RequestKind::kMute, "di");
  const Ticket kick = call.order("bo", RequestKind::kKick, "ed");
  call.run_for(5s);
  call.set_rendezvous_up(true);
  EXPECT_EQ(call.await(kick, 15s), Answer::kAcked);
  for (const char* name : {"ada", "bo", "cy", "di"}) say(call, name, "hello", 15s);
}

class UnsavedKick : public Unsaved, public testing::WithParamInterface<const char*> {};

// Of the host, of the moderator's own parent, and of a leaf.
TEST_P(UnsavedKick, ShutsItsTargetOutOfMediaAndLines) {
  const std::string kicked = GetParam();
  call.place("di", "ada");
  call.place("bo", "di");
  call.set_rendezvous_up(false);
  call.run_for(7s);
  const Ticket kick = call.order("bo", RequestKind::kKick, kicked);
  call.chat("bo", "at once");
  call.run_for(6s);
  const size_t heard = call.diary(kicked).arrivals.size();
  call.mark();
  call.chat("cy", "later");
  call.chat(kicked, "abuse");
  call.run_for(10s);
  EXPECT_LT(call.gap("cy"), 300ms);
  EXPECT_THAT(lines("bo", kWaiting), ElementsAre("at once", "later"));
  EXPECT_THAT(lines("cy", kWaiting), ElementsAre("at once", "later"));

  call.set_rendezvous_up(true);
  EXPECT_EQ(call.await(kick, 15s), Answer::kAcked);
  say(call, "cy", "saved");
  call.run_for(5s);
  EXPECT_EQ(call.diary(kicked).all<StateChanged>().back().state, PeerState::kKicked);
  EXPECT_EQ(call.diary(kicked).arrivals.size(), heard);
  EXPECT_THAT(lines(kicked, kWaiting), testing::IsSubsetOf({"abuse"}));
  EXPECT_THAT(call.chats(kicked), testing::IsSubsetOf({"ok", "abuse"}));
}

INSTANTIATE_TEST_SUITE_P(Targets, UnsavedKick, testing::Values("ada", "di", "ed"));

// Cy's retry waits behind long lines, and Cy has been dropped when it learns of the first try.
TEST_F(Unsaved, ARetryThatWasShownKeepsItsPlaceAmongItsAuthorsLines) {
  const Request line{.kind = RequestKind::kChat, .text = "again", .token = 7, .may_be_retry = true};
  call.set_rendezvous_up(false);
  call.submit("cy", line);
  call.run_for(500ms);
  call.kill("cy");
  call.restart("cy");
  call.run_for(10s);
  for (const char filler : {'a', 'b'}) call.chat("cy", std::string(kMaxChatBytes, filler));
  const Ticket retry = call.submit("cy", line);
  call.chat("cy", "last");
  call.run_for(6s);
  call.partition({"cy"}, 40s);
  call.partition({"cy"}, 42s, false, true);  // the servers tell it first
  call.partition({"bo", "di", "ed"}, 5s);    // so that the host who holds the first try stays
  call.set_rendezvous_up(true);
  call.run_for(50s);

  EXPECT_EQ(call.answer(retry), Answer::kAcked);
  EXPECT_THAT(call.chats("di"), ElementsAre("ok", "again", testing::_, testing::_, "last"));
  EXPECT_THAT(lines("di", kSaved), ElementsAre("again", testing::_, testing::_, "last"));
}

}  // namespace
}  // namespace lanternhall::story
