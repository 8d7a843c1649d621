#include <gmock/gmock.h>

#include <utility>

#include "room/minute_book.h"

namespace lanternhall::room {
namespace {

using testing::HasSubstr;
using testing::Not;
using Type = CallEvent::Type;

constexpr uint64_t kNewYear2027Ms = 1'798'761'600'000;

class MinutesTest : public testing::Test {
 protected:
  // Each is a minute after the last.
  void happen(Type type, const std::string& name, const std::string& object = {}) {
    CallEvent event{type, name, object, object, ++index};
    event.time_ms = kNewYear2027Ms + 60'000 * index;
    event.begins_meeting = std::exchange(new_meeting, false);
    book.on_event(log.emplace_back(event));
  }
  void show_unsaved(const std::string& name, const std::string& text) {
    book.on_event({.type = Type::kUnsaved, .name = name, .text = text, .index = 1});
  }
  std::string after_a_reload() {
    MinuteBook again("ada", 1, book.take_unlogged());
    for (const CallEvent& event : log) again.on_event(event);
    return again.current().text(clock);
  }

  std::vector<CallEvent> log;
  MinuteBook book{"ada", 1};
  Minutes& minutes = book.current();
  WallClock clock{Time{}, 0, -210};
  uint64_t index = 0;
  bool new_meeting = false;
};

TEST_F(MinutesTest, TellOfARemovalWhoseEventNeverCame) {
  happen(Type::kJoin, "ada");
  book.note_removal();
  for (const std::string& text : {minutes.text(clock), after_a_reload()})
    EXPECT_THAT(text, testing::AllOf(HasSubstr("ada was removed"), Not(HasSubstr("still there"))));
}

TEST_F(MinutesTest, TellOfARemovalOnceThoughItsEventComesLater) {
  happen(Type::kJoin, "ada");
  book.note_removal();
  happen(Type::kKick, "bo", "ada");
  for (const std::string& text : {minutes.text(clock), after_a_reload()}) {
    EXPECT_THAT(text, testing::AllOf(HasSubstr("bo removed ada"), Not(HasSubstr("was removed")),
                                     Not(HasSubstr("unknown time"))));
  }
}

TEST_F(MinutesTest, TellOfAnOrderThatTookEffectUntilItIsSaved) {
  happen(Type::kJoin, "ada");
  book.on_event({.type = Type::kMembers, .names = {"bo"}});
  book.on_event({.type = Type::kMembers, .names = {"bo", "cy"}});
  happen(Type::kMute, "ada", "bo");
  for (const std::string& text : {minutes.text(clock), after_a_reload()})
    EXPECT_THAT(text, testing::AllOf(HasSubstr("cy was muted or"), Not(HasSubstr("bo was muted"))));
}

TEST_F(MinutesTest, TellOfARemovalOnceThoughItFirstWaited) {
  happen(Type::kJoin, "ada");
  book.on_event({.type = Type::kMembers, .names = {"ada"}});
  book.note_removal();
  for (const std::string& text : {minutes.text(clock), after_a_reload()})
    EXPECT_THAT(text, testing::AllOf(HasSubstr("ada was removed"), Not(HasSubstr("may not be"))));
}

TEST_F(MinutesTest, KeepALostLineThoughItsAuthorSaysTheSameLater) {
  happen(Type::kJoin, "bo");
  show_unsaved("bo", "Aye");
  book.on_event({Type::kNeverSaved, "bo", "gone", "Aye", 1});
  show_unsaved("bo", "Nay");
  happen(Type::kChat, "bo", "Aye");
  happen(Type::kLeave, "bo");
  happen(Type::kJoin, "bo");
  happen(Type::kChat, "bo", "Nay");
  EXPECT_THAT(after_a_reload(), testing::ContainsRegex("never saved: Aye.*not be saved: Nay"));
}

TEST_F(MinutesTest, KeepAnUnsavedLineToItsFiveColumns) {
  show_unsaved("bo", "Nay");
  EXPECT_THAT(minutes.csv(clock),
              testing::EndsWith(",,\"bo\",\"wrote, but it may not be saved:\",\"Nay\"\r\n"));
}

TEST_F(MinutesTest, KeepAnUnsavedLineThatFollowsADeletion) {
  happen(Type::kJoin, "bo");
  book.on_event(log.emplace_back(CallEvent{.type = Type::kOrder, .text = "delete_chat"}));
  show_unsaved("bo", "Aye");
  EXPECT_THAT(after_a_reload(), HasSubstr("Aye"));
}

TEST_F(MinutesTest, DateEachStayAndLineInThePagesTimeZone) {
  happen(Type::kJoin, "ada");
  happen(Type::kJoin, "bo");
  happen(Type::kChat, "bo", "hello");
  happen(Type::kKick, "ada", "bo");
  EXPECT_EQ(minutes.text(clock),
            "\uFEFFMinutes of a Lanternhall meeting\nTimes are in UTC-03:30.\n"
            "\nAttendance\n"
            "  ada: from 2026-12-31 20:31:00, still there\n"
            "  bo: from 2026-12-31 20:32:00 until 2026-12-31 20:34:00\n"
            "\nChat and events\n"
            "  2026-12-31 20:31:00  ada joined\n"
            "  2026-12-31 20:32:00  bo joined\n"
            "  2026-12-31 20:33:00  bo: hello\n"
            "  2026-12-31 20:34:00  ada removed bo\n");
  EXPECT_THAT(minutes.csv(clock),
              HasSubstr("\r\n2026-12-31 20:32:00,2026-12-31 20:34:00,\"bo\",attended,\r\n"));
}

TEST_F(MinutesTest, UsersTextStaysTextInASpreadsheet) {
  for (const auto& [text, cell] :
       std::map<std::string, std::string>{{"=1+1", "'=1+1"},
                                          {"@SUM(A1)", "'@SUM(A1)"},
                                          {"\t+cmd", " '+cmd"},
                                          {"-x", "'-x"},
                                          {"a;=b", "a;'=b"},
                                          {"a;\"=b", "a;\"\"'=b"},
                                          {"007", "'007"},
                                          {"1/2", "'1/2"},
                                          {"a\",=b\r\n=c", "a\"\",=b  =c"},
                                          {"a-b, 2", "a-b, 2"}}) {
    happen(Type::kChat, "=bo", text);
    EXPECT_THAT(minutes.csv(clock), testing::EndsWith(",,\"'=bo\",wrote,\"" + cell + "\"\r\n"));
  }
}

TEST_F(MinutesTest, ALineCannotForgeAnother) {
  happen(Type::kChat, "bo", "yes\n  2026-12-31 20:33:00  ada: I resign");
  EXPECT_THAT(minutes.text(clock), Not(HasSubstr("\n  2026-12-31 20:33:00")));
}

TEST_F(MinutesTest, DeletedChatIsGoneButTheAttendanceStays) {
  happen(Type::kJoin, "bo");
  happen(Type::kChat, "bo", "libel");
  happen(Type::kOrder, "ada", "delete_chat");
  EXPECT_THAT(minutes.text(clock) + minutes.csv(clock), Not(HasSubstr("libel")));
  EXPECT_THAT(minutes.text(clock), HasSubstr("bo: from"));
}

TEST_F(MinutesTest, KeepTheLinesThatADeletionHasSpared) {
  happen(Type::kChat, "bo", "libel");
  happen(Type::kChat, "cy", "Aye");
  book.on_event({.type = Type::kOrder, .name = "ada", .text = "delete_chat", .index = 1});
  EXPECT_THAT(minutes.text(clock), AllOf(HasSubstr("Aye"), Not(HasSubstr("libel"))));
}

TEST_F(MinutesTest, ThoseOfALatecomerSayWhatTheyLack) {
  index = 500;
  happen(Type::kLeave, "bo");
  happen(Type::kJoin, "cy");
  for (const char* name : {"ada", "cy"}) minutes.note_present(name);
  EXPECT_THAT(minutes.text(clock),
              HasSubstr("ada: from earlier, still there\n  bo: from earlier until"));
  EXPECT_THAT(minutes.text(clock), Not(HasSubstr("cy: from earlier")));
  EXPECT_THAT(minutes.csv(clock), HasSubstr("not on this device"));
}

TEST_F(MinutesTest, GoOnThroughAnyBreakAndBeginAfreshOnlyWhereTheLogSays) {
  happen(Type::kJoin, "ada");
  index += 10'000;
  happen(Type::kJoin, "bo");
  EXPECT_THAT(minutes.text(clock), HasSubstr("ada joined"));
  new_meeting = true;
  happen(Type::kLeave, "ada");  // as release 0.5.0 signed off a leftover
  EXPECT_THAT(minutes.text(clock), Not(HasSubstr("ada")));
}

TEST_F(MinutesTest, OfAMeetingThatTheMemberMissedHideNoneOfItsOwn) {
  happen(Type::kJoin, "ada");
  happen(Type::kChat, "ada", "first");
  new_meeting = true;
  happen(Type::kForgotten, "");
  happen(Type::kChat, "bo", "second");
  ASSERT_EQ(book.attended().size(), 1);
  EXPECT_THAT(book.attended()[0]->text(clock), testing::EndsWith("ada: first\n"));
}

TEST_F(MinutesTest, AFloodCostsTheOldestLinesAndNoAttendance) {
  happen(Type::kJoin, "ada");
  for (int line = 0; line < 5000; ++line) happen(Type::kChat, "bo", std::string(900, 'x'));
  const std::string text = minutes.text(clock);
  EXPECT_LT(text.size(), Minutes::kMostBytes);
  EXPECT_THAT(text.substr(0, 500),
              testing::AllOf(HasSubstr("ada: from"), HasSubstr("not on this device")));
}

}  // namespace
}  // namespace lanternhall::room
