#include "room/room.h"

#include <gmock/gmock.h>

#include "room/recording_participant.h"

namespace lanternhall::room {
namespace {

using nlohmann::json;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;
using Type = CallEvent::Type;

class RoomTest : public testing::Test {
 protected:
  // Returns the error.
  std::string ask(const json& request) { return ask(request, ++number); }
  std::string ask(const json& request, uint64_t as) {
    const json answer =
        json::parse(room.receive(json{{"number", as}, {"request", request}}.dump()));
    EXPECT_EQ(answer["answer"], as);
    return answer["error"];
  }
  std::string chat(const std::string& text) { return ask({{"do", "chat"}, {"text", text}}); }
  void list(std::vector<CallMember> members) {
    ada.listed = std::move(members);
    room.on_event({Type::kMembers});
  }
  json view() const { return room.view(0); }
  json next_view() { return json::parse(room.next_view().value_or("{}"))["view"]; }
  std::vector<std::string> kinds_of_lines() const {
    std::vector<std::string> kinds;
    for (const json& line : json(view()["lines"])) kinds.push_back(line["kind"]);
    return kinds;
  }

  RecordingParticipant ada;
  Room room{ada};
  uint64_t number = 0;
};

TEST_F(RoomTest, ADeletionIsNotAskedForIfChatHasComeThatThePageHasNotShown) {
  room.on_event({.type = Type::kChat, .name = "bo", .text = "spam", .index = 4});
  room.on_event({.type = Type::kChat, .name = "cy", .text = "aye", .index = 5});
  room.on_event({.type = Type::kJoin, .name = "di", .index = 6});
  ask({{"do", "delete_chat"}, {"shown", 4}});
  EXPECT_THAT(ada.requests, IsEmpty());
  ask({{"do", "delete_chat"}, {"shown", 5}});
  EXPECT_EQ(ada.requests.size(), 1U);
}

TEST_F(RoomTest, ADeletionLeavesTheLinesAfterItsIndexOnThePage) {
  room.on_event({.type = Type::kChat, .name = "bo", .text = "spam", .index = 4});
  room.on_event({.type = Type::kChat, .name = "cy", .text = "aye", .index = 5});
  room.on_event({.type = Type::kOrder, .name = "ada", .text = "delete_chat", .index = 4});
  EXPECT_THAT(kinds_of_lines(), ElementsAre("chat_deleted", "chat"));
  EXPECT_EQ(view()["lines"][1]["text"], "aye");
}

TEST_F(RoomTest, TheMemberIsAwayUntilAPageComesAndSoonAfterItGoes) {
  EXPECT_TRUE(ada.away);
  EXPECT_EQ(ada.tiles, 0);
  room.attendance().arrive();
  ask({{"do", "watch"}, {"tiles", 4}, {"best", json::array()}, {"pins", {"bo"}}});
  room.attendance().depart(Time{5s});
  room.tick(Time{5s} + Attendance::kGrace - 1us);
  EXPECT_FALSE(ada.away);
  room.tick(Time{5s} + Attendance::kGrace);
  EXPECT_TRUE(ada.away);
  EXPECT_EQ(ada.tiles, 0);

  room.attendance().arrive();
  EXPECT_EQ(ada.tiles, 4);
  EXPECT_EQ(view()["pins"], json{"bo"});
}

TEST_F(RoomTest, MinutesOfAMeetingThatIsCaughtUpOnListNobodyOfTodays) {
  room.on_event({.type = Type::kState, .state = CallState::kDisconnected});  // the join is slow
  list({{"ada"}, {"zed"}});
  room.on_event({.type = Type::kJoin, .name = "ada", .index = 50});
  room.on_event({.type = Type::kEnd, .name = "bo", .index = 51});
  room.on_event({.type = Type::kJoin, .name = "zed", .index = 52, .begins_meeting = true});
  room.on_event({.type = Type::kJoin, .name = "ada", .index = 53});
  const std::string answer = room.receive(
      json{{"number", 1}, {"request", {{"do", "save"}, {"what", "earlier_minutes"}}}}.dump());
  EXPECT_THAT(answer, testing::HasSubstr("bo: from earlier"));
  EXPECT_THAT(answer, testing::Not(testing::HasSubstr("zed")));
}

TEST_F(RoomTest, ALatecomerWhoSleptListsThoseOfItsOwnMeeting) {
  list({{"ada"}, {"pest"}});
  room.on_event({.type = Type::kJoin, .name = "ada", .index = 50});
  room.on_event({.type = Type::kState, .state = CallState::kConnected});
  list({{"ada"}, {"zed"}});
  room.on_event({.type = Type::kKick, .name = "bo", .target = "pest", .index = 51});
  room.on_event({.type = Type::kJoin, .name = "zed", .index = 52, .begins_meeting = true});
  room.on_event({.type = Type::kJoin, .name = "ada", .index = 53});
  const std::string answer = room.receive(
      json{{"number", 1}, {"request", {{"do", "save"}, {"what", "earlier_minutes"}}}}.dump());
  EXPECT_THAT(answer, testing::HasSubstr("pest: from earlier until"));
  EXPECT_THAT(answer, testing::Not(testing::HasSubstr("zed")));
}

// A program that restarts replays its events, and has no list of who was there before it came.
TEST_F(RoomTest, ARestartedLatecomerListsASilentMemberWhoWasRemoved) {
  room.on_event({.type = Type::kJoin, .name = "ada", .index = 50});
  room.on_event({.type = Type::kKick,
                 .name = "bo",
                 .target = "pest",
                 .index = 51,
                 .target_was_present = true});
  room.on_event({.type = Type::kKick, .name = "bo", .target = "absent", .index = 52});
  list({{"ada"}, {"bo"}});
  room.on_event({.type = Type::kState, .state = CallState::kConnected});
  const std::string answer =
      room.receive(json{{"number", 1}, {"request", {{"do", "save"}, {"what", "minutes"}}}}.dump());
  EXPECT_THAT(answer, testing::HasSubstr("bo: from earlier"));
  EXPECT_THAT(answer, testing::HasSubstr("pest: from earlier"));
  EXPECT_THAT(answer, testing::Not(testing::HasSubstr("absent: from")));
}

TEST_F(RoomTest, APageThatConnectsAgainInTimeWasNeverAway) {
  room.attendance().arrive();
  room.attendance().depart(Time{5s});
  room.attendance().arrive();
  room.attendance().arrive();
  room.attendance().depart(Time{6s});
  room.tick(Time{60s});
  EXPECT_FALSE(ada.away);
}

TEST_F(RoomTest, AWatchThatIsRefusedChangesNothing) {
  EXPECT_EQ(ask({{"do", "watch"}, {"tiles", 50}, {"best", json::array()}, {"pins", {"bo"}}}),
            "too many tiles");
  EXPECT_THAT(view()["pins"], IsEmpty());
  EXPECT_EQ(view()["taken"], 0);
}

TEST_F(RoomTest, ARequestThatIsSentAgainIsDoneOnce) {
  chat("one");
  EXPECT_EQ(ask({{"do", "chat"}, {"text", "one"}}, 1), "");
  EXPECT_EQ(ada.requests.size(), 1);
}

TEST_F(RoomTest, TheNextPageCountsAfreshAndSharesNoScreen) {
  ask({{"do", "screen"}, {"on", true}});
  EXPECT_TRUE(ada.on.contains(Track::kScreen));
  EXPECT_EQ(room.change_page(), 1);
  EXPECT_FALSE(ada.on.contains(Track::kScreen));
  ask({{"do", "leave"}}, 1);
  EXPECT_TRUE(ada.left);
}

TEST_F(RoomTest, ALineWaitsUntilItsFateIsKnownAndComesBackIfRefused) {
  chat("one");
  chat("two");
  EXPECT_EQ(view()["waiting"], (json{"one", "two"}));
  room.on_event({.type = Type::kAcked, .request = 1});
  room.on_event(
      {.type = Type::kRefused, .text = "too long", .request = 2, .cause = CallCause::kOtherPlain});
  EXPECT_THAT(view()["waiting"], IsEmpty());
  EXPECT_THAT(kinds_of_lines(), ElementsAre("unsent"));
  EXPECT_EQ(view()["lines"][0]["text"], "two");
  EXPECT_EQ(view()["lines"][0]["why"], "Too long.");
}

TEST_F(RoomTest, TheFateOfTheUsersOwnUnsavedLineIsToldOnce) {
  chat("bye");
  room.on_event({.type = Type::kUnsaved, .name = "ada", .text = "bye", .index = 1});
  room.on_event({.type = Type::kUnsaved, .name = "bo", .text = "bye", .index = 2});
  room.on_event({.type = Type::kRefused, .text = "left the call", .request = 1});
  room.on_event({.type = Type::kMaybeSaved, .name = "ada", .text = "bye", .index = 1});
  room.on_event({.type = Type::kMaybeSaved, .name = "bo", .text = "bye", .index = 2});
  EXPECT_THAT(kinds_of_lines(), ElementsAre("unsent", "never_saved"));
  EXPECT_EQ(view()["lines"][1]["from"], "bo");
}

TEST_F(RoomTest, AHundredLinesMayWait) {
  for (int line = 0; line < 100; ++line) ASSERT_EQ(chat("hello"), "");
  EXPECT_NE(chat("hello"), "");
  EXPECT_EQ(ada.requests.size(), 100);
}

TEST_F(RoomTest, AViewIsSentOnlyAfterAChangeAndWithEachLineOnce) {
  EXPECT_EQ(next_view()["state"], "joining");
  room.on_event({Type::kHost, ""});
  EXPECT_EQ(room.next_view(), std::nullopt);
  for (const char* text : {"one", "two"}) {
    room.on_event({.type = Type::kChat, .name = "bo", .text = text});
    const json lines = next_view()["lines"];
    ASSERT_EQ(lines.size(), 1);
    EXPECT_EQ(lines[0]["text"], text);
  }
}

TEST_F(RoomTest, TheChatKeepsItsLastThousandLinesWhateverTheirBytes) {
  for (int line = 0; line < 1200; ++line)
    room.on_event({.type = Type::kChat, .text = std::to_string(line) + "\xff"});
  const json lines = next_view()["lines"];
  ASSERT_EQ(lines.size(), 1000);
  EXPECT_EQ(lines[0]["text"], "200\uFFFD");
}

TEST_F(RoomTest, AnOrderKeepsAllOfItsTargetsId) {
  ask({{"do", "kick"}, {"target", "bo"}, {"id", "fffffffffffffffe"}});
  EXPECT_THAT(ada.requests, ElementsAre(FieldsAre(Action::kKick, "bo", UINT64_MAX - 1)));
}

TEST_F(RoomTest, AMuteSwitchesEverythingOffAndAnUnmuteNothingOn) {
  ask({{"do", "screen"}, {"on", true}});
  list({{.name = "ada", .muted = true}});
  ask({{"do", "microphone"}, {"on", true}});
  EXPECT_THAT(ada.on, IsEmpty());
  EXPECT_EQ(next_view()["muted"], true);

  list({{.name = "ada"}});
  EXPECT_THAT(ada.on, IsEmpty());
  EXPECT_EQ(next_view()["muted"], false);
  EXPECT_EQ(view()["mutes"], 1);
  EXPECT_THAT(kinds_of_lines(), ElementsAre("unmuted"));
  ask({{"do", "microphone"}, {"on", true}});
  EXPECT_THAT(ada.on, ElementsAre(Track::kAudio));
}

TEST_F(RoomTest, AMuteThatComesWithItsUnmuteSwitchesOffToo) {
  list({{.name = "ada"}});
  room.on_event({.type = Type::kMute, .target = "ada"});
  EXPECT_EQ(ada.on.size(), 2);
  room.on_event({.type = Type::kMute, .target = "ada", .since_switched_on = true});
  EXPECT_THAT(ada.on, IsEmpty());
  EXPECT_EQ(view()["muted"], false);
}

TEST_F(RoomTest, OnlyAModeratorsUnmuteIsCalledOneWhicheverShowsFirst) {
  const auto count = [this] { return std::ranges::count(kinds_of_lines(), "unmuted"); };
  for (const char* author : {"ada", "bo"}) {
    for (const bool list_is_first : {true, false}) {
      const auto before = count();
      room.on_event({.type = Type::kMute, .name = "bo", .target = "ada"});
      list({{.name = "ada", .muted = true}});
      if (list_is_first) list({{.name = "ada"}});
      room.on_event({.type = Type::kUnmute, .name = author, .target = "ada"});
      list({{.name = "ada"}});
      EXPECT_EQ(count() - before, author == std::string("bo") ? 1 : 0) << author;
    }
  }
}

TEST_F(RoomTest, AnEarlierPagesLineIsInDoubtOnlyIfTheLogLacksIt) {
  for (const uint64_t index : {1, 2})
    room.on_event({.type = Type::kChat, .name = "ada", .text = "yes", .index = index});
  room.on_event({.type = Type::kChat, .name = "bo", .text = "no", .index = 3});
  for (const char* text : {"yes", "yes", "no", "later"})
    ask({{"do", "doubt"}, {"text", text}, {"after", 1}});
  room.on_event({.type = Type::kChat, .name = "ada", .text = "later", .index = 4});
  EXPECT_EQ(view()["doubts"].size(), 4);

  room.on_event({.type = Type::kState, .state = CallState::kConnected});
  EXPECT_THAT(view()["doubts"], IsEmpty());
  EXPECT_THAT(kinds_of_lines(),
              ElementsAre("chat", "chat", "chat", "chat", "doubtful", "doubtful"));
  EXPECT_EQ(view()["lines"][4]["text"], "yes");
  EXPECT_EQ(view()["lines"][5]["text"], "no");
}

TEST_F(RoomTest, BeingOffTheRosterIsNoUnmute) {
  list({{.name = "ada", .muted = true}, {.name = "bo"}});
  list({{.name = "bo"}});
  ask({{"do", "camera"}, {"on", true}});
  EXPECT_EQ(view()["muted"], true);
  list({{.name = "ada", .muted = true}});
  EXPECT_THAT(ada.on, IsEmpty());
  EXPECT_THAT(kinds_of_lines(), IsEmpty());
  EXPECT_EQ(view()["mutes"], 1);
}

TEST_F(RoomTest, OnlyAnotherInviteIsNews) {
  room.on_event({Type::kInvite});
  ada.invitation = "second";
  room.on_event({Type::kInvite});
  EXPECT_THAT(kinds_of_lines(), ElementsAre("invite_changed"));
  EXPECT_EQ(view()["invite"], "second");
}

TEST_F(RoomTest, TheFirstEndingSaysWhy) {
  room.on_event({.type = Type::kEnded, .text = "the name is taken"});
  room.on_event({Type::kEnded});
  EXPECT_EQ(view()["ended"], true);
  EXPECT_EQ(view()["why"], "the name is taken");
}

TEST_F(RoomTest, ANoticeIsOnePlainSentenceAndKeepsTheCallsOwnReason) {
  using enum CallCause;
  for (const auto& [cause, why, notice] :
       std::vector<std::tuple<CallCause, std::string, std::string_view>>{
           {kOther, "a majority of the call's voters cannot be reached", kCutOff},
           {kOther, "it broke. Use `reopen`", kCutOff},
           {kOther, "cannot read /home/ada/the name is taken", kCutOff},
           {kServerFull, "the rendezvous is full, so wait",
            "The meeting's server is full, so nobody can join just now."},
           {kOtherPlain, "the call is full", "The call is full."},
           {kKeptOut, "it is locked. Ask a moderator", "It is locked, so ask a moderator."},
           {kOther, "", ""}}) {
    room.on_event({.type = Type::kState, .text = why, .cause = cause});
    EXPECT_EQ(view()["notice"], std::string(notice));
    EXPECT_EQ(view()["why"], why);
  }
}

TEST_F(RoomTest, ASharedTabIsHeardWithoutTheMicrophoneUntilItEndsOrIsMuted) {
  const json share{{"do", "screen"}, {"on", true}, {"sound", true}};
  ask({{"do", "microphone"}, {"on", false}});
  for (const auto& stop : std::vector<std::function<void()>>{
           [&] {
             ask({{"do", "screen"}, {"on", false}});
           },
           [&] { room.change_page(); }, [&] { room.on_event({Type::kMicrophoneOff}); }}) {
    ask(share);
    EXPECT_TRUE(ada.screen_sound);
    EXPECT_FALSE(ada.microphone_on());
    EXPECT_EQ(view()["microphone"], false);
    stop();
    EXPECT_FALSE(ada.screen_sound || ada.microphone_on());
  }
}

TEST_F(RoomTest, ARecordingIsAnnouncedAgainAfterADropAndWithdrawnWithItsPage) {
  Time now{};
  uint64_t index = 0;
  const auto announce = [&](std::vector<std::string> names) {
    room.on_event({.type = Type::kAcked, .index = ++index, .request = ada.requests.size()});
    room.tick(now += 2s);
    room.on_event({.type = Type::kRecording, .index = index});
    ada.rules.recording = std::move(names);
    room.on_event({Type::kMeeting});
  };
  room.attendance().arrive();
  list({{.name = "ada"}});
  room.on_event({.type = Type::kState, .state = CallState::kConnected});
  ask({{"do", "record"}, {"on", true}});
  announce({"ada"});
  announce({});
  announce({"ada"});
  room.attendance().depart(now);
  room.tick(now += 2s);
  const auto on = FieldsAre(Action::kRecording, "on", 0);
  EXPECT_THAT(ada.requests, ElementsAre(on, on, FieldsAre(Action::kRecording, "off", 0)));
}

TEST_F(RoomTest, OtherApplicationsPostsAreNoReactions) {
  room.on_event({.type = Type::kState, .state = CallState::kConnected});
  for (const char* body : {"", "\xff", "[1]", R"({"reaction":1})", R"({"reaction":"a]"})"})
    room.on_event({.type = Type::kPost, .text = body});
  EXPECT_THAT(view()["reactions"], IsEmpty());
  EXPECT_THAT(kinds_of_lines(), IsEmpty());
}

TEST_F(RoomTest, AStoppedPictureIsSeenWithinASecond) {
  room.attendance().arrive();
  room.tick(Time{5s});
  next_view();
  ada.stopped = {{"bo", Track::kVideo, "uplink", "bo"}};
  room.tick(Time{6s});
  EXPECT_EQ(next_view()["stopped"][0]["name"], "bo");
}

TEST_F(RoomTest, WhatIsNotUnderstoodIsRefusedAndNotDone) {
  for (const char* request :
       {"null", "[]", R"("leave")", "{}", R"({"do":1})", R"({"do":"dance"})", R"({"do":"chat"})",
        R"({"do":"chat","text":5})", R"({"do":"camera","on":0})",
        R"({"do":"kick","target":"bo","id":"7x"})", R"({"do":"kick","target":"bo","id":7})",
        R"({"do":"watch","tiles":-1,"best":[],"pins":[]})",
        R"({"do":"watch","tiles":4294967297,"best":[],"pins":[]})",
        R"({"do":"watch","tiles":1,"best":"bo","pins":[]})",
        R"({"do":"watch","tiles":1,"best":[],"pins":[[]]})"}) {
    EXPECT_NE(ask(json::parse(request)), "") << request;
  }
  const std::string leave = R"("request":{"do":"leave"}})";
  for (const std::string& message :
       {std::string(), "{" + leave, R"({"number":0,)" + leave, std::string(kMaxMessageBytes, '['),
        R"({"number":99,)" + leave + std::string(kMaxMessageBytes, ' ')}) {
    EXPECT_NE(json::parse(room.receive(message))["error"], "");
  }
  EXPECT_THAT(ada.requests, IsEmpty());
  EXPECT_EQ(ada.on.size(), 2);
  EXPECT_EQ(ada.tiles, 0);
  EXPECT_FALSE(ada.left);
}

}  // namespace
}  // namespace lanternhall::room
