#include "tab/meeting.h"

namespace lanternhall::browser {
namespace {

using testing::AllOf;
using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

class MinutesOfTabs : public Meeting {
 protected:
  // Far more than lies between two stored snapshots.
  void talk_at_length(FakeTab& tab, int count = 400) {
    for (int line = 0; line < count; ++line) say(tab, std::to_string(line) + std::string(880, 'x'));
  }
  // The latest first.
  std::vector<std::string> offered_in_preview(const std::string& name) {
    FakeTab& tab = site.open(profiles[name], "", link);
    time.run_for(1s);
    std::vector<std::string> files;
    for (const auto& meeting : nlohmann::json(tab.latest["visits"]["members"][0]["meetings"]))
      files.push_back(tab.save_kept_minutes(meeting["number"]));
    return files;
  }
  // As a fork does.
  void set_log_aside(const std::string& name) {
    struct Disk final : Database, PageStore::Listener {
      void store(ByteView entry, bool /*replaces_all*/) override {
        whole = {entry.begin(), entry.end()};
      }
      void on_write_done(WriteId /*write*/, const std::string& /*failure*/) override {}
      void on_read_done(Records /*records*/) override {}
      void on_save_done(ProfilePart /*part*/, const std::string& /*failure*/) override {}
      Bytes whole;
    } disk;
    std::vector<Bytes>& entries = profiles[name].entries.begin()->second;
    KeptMember kept = *read_entries(entries);
    kept.set_log_aside();
    PageStore(disk, disk, kept).run();
    entries = {disk.whole};
  }
};

TEST_F(MinutesOfTabs, AreTheSameAfterAReload) {
  leave(join("ada"));  // so that the guests' logs begin at a snapshot
  FakeTab& ada = join("ada");
  FakeTab& bo = join("bo");
  FakeTab& cy = join("cy");
  join("di");
  say(cy, "I move that we buy the hall");
  leave(cy);
  talk_at_length(bo);
  time.run_for(1s);
  for (FakeTab* tab : {&ada, &bo}) {
    const std::string before = tab->save();
    ASSERT_THAT(before.substr(0, 2000), HasSubstr("buy the hall"));
    tab->crash();
    EXPECT_TRUE(join(tab->view["name"]).save() == before) << tab->view["name"];
  }
}

TEST_F(MinutesOfTabs, CanBeSavedFromThePreviewAndAfterJoiningAgain) {
  FakeTab& ada = join("ada");
  FakeTab& bo = join("bo");
  say(bo, "Carried");
  order(ada, {{"do", "end"}});
  for (FakeTab* tab : {&ada, &bo}) {
    const std::string at_the_end = tab->save();
    ASSERT_THAT(at_the_end, AllOf(HasSubstr("Carried"), HasSubstr("ada ended the meeting")));
    tab->crash();
    EXPECT_THAT(offered_in_preview(tab->view["name"]), testing::ElementsAre(at_the_end));
  }
  FakeTab& again = join("ada");
  EXPECT_THAT(again.save(), HasSubstr("Carried"));
  say(again, "Anyone?");
  EXPECT_THAT(again.save(), AllOf(HasSubstr("Anyone?"), Not(HasSubstr("Carried"))));
  EXPECT_THAT(again.save("earlier_minutes"), HasSubstr("Carried"));
}

TEST_F(MinutesOfTabs, CoverOneMeetingThoughItsTabsWereOnlyClosed) {
  const Tabs tabs{&join("ada"), &join("edna")};
  say(*tabs[1], "Between us");
  time.run_for(1s);
  for (FakeTab* tab : tabs) tab->crash();
  time.run_for(45s);
  FakeTab& ada = join("ada");
  say(join("bo"), "In public");
  time.run_for(45s);
  EXPECT_THAT(ada.save(),
              AllOf(HasSubstr("In public"), HasSubstr("ada: from"), Not(HasSubstr("edna"))));
  EXPECT_THAT(offered_in_preview("ada"),
              testing::ElementsAre(HasSubstr("In public"),
                                   AllOf(HasSubstr("Between us"), Not(HasSubstr("bo")))));
}

TEST_F(MinutesOfTabs, ShowANewcomerNothingOfTheMeetingBeforeThoughANamesakeWasInIt) {
  FakeTab& ada = join("ada");
  FakeTab& edna = join("edna");
  leave(join("bo"));
  order(ada, {{"do", "promote"}, {"target", "edna"}});
  for (FakeTab* tab : {&ada, &edna}) tab->crash();
  time.run_for(45s);
  profiles["bo"].entries.clear();
  FakeTab& stranger = join("bo");
  say(stranger, "Anyone?");
  EXPECT_THAT(stranger.all_lines + stranger.save(), Not(HasSubstr("edna")));
  EXPECT_THAT(offered_in_preview("bo"), testing::ElementsAre(Not(HasSubstr("edna"))));
}

TEST_F(MinutesOfTabs, AreOfferedFromALogThatWasSetAside) {
  FakeTab& ada = join("ada");
  say(ada, "Carried");
  leave(ada);
  set_log_aside("ada");
  EXPECT_THAT(offered_in_preview("ada"), testing::ElementsAre(HasSubstr("Carried")));
}

TEST_F(MinutesOfTabs, FromALogThatWasSetAsideLoseTheirChatToALaterDeletion) {
  FakeTab& ada = join("ada");
  FakeTab& bo = join("bo");
  order(ada, {{"do", "delete_chat"}});
  say(bo, "libel");
  leave(bo);
  set_log_aside("bo");
  leave(join("bo"));
  ASSERT_THAT(offered_in_preview("bo").back(), HasSubstr("libel"));

  FakeTab& again = join("bo");
  order(ada, {{"do", "delete_chat"}});
  leave(again);
  const std::vector<std::string> files = offered_in_preview("bo");
  EXPECT_THAT(files, AllOf(testing::SizeIs(2), testing::Each(Not(HasSubstr("libel")))));
}

TEST_F(MinutesOfTabs, NameAndDateEveryOrderAndKeepNoDeletedChat) {
  FakeTab& ada = join("ada");
  FakeTab& bo = join("bo");
  say(join("cy"), "libel");
  order(bo, {{"do", "raise_hand"}});
  for (const auto& [verb, target] : {std::pair{"lower_hand", "bo"},
                                     {"promote", "bo"},
                                     {"kick", "cy"},
                                     {"unban", "cy"},
                                     {"delete_chat", ""}})
    order(ada, {{"do", verb}, {"target", target}});
  for (const std::string& minutes : {bo.save(), offered_in_preview("bo").at(0)}) {
    for (const std::string line :
         {"ada lowered the hand of bo", "ada made a moderator of bo", "The lobby was switched on",
          "ada removed cy", "ada allowed back cy", "ada deleted the chat"})
      EXPECT_THAT(minutes, ContainsRegex(":..  " + line));
    EXPECT_THAT(minutes, Not(HasSubstr("libel")));
  }
}

TEST_F(MinutesOfTabs, HoldTheLinesOfAnOutageAndSayThatTheyMayNotBeSaved) {
  const Tabs tabs = gather(2);
  site.set_up(false);
  tabs[1]->chat("I move");
  time.run_for(10s);
  leave(*tabs[0]);
  EXPECT_THAT(tabs[0]->save(), HasSubstr("guest1 wrote, but it may not be saved: I move"));
}

TEST_F(MinutesOfTabs, KeepEachUnsavedLineOnceThroughReloads) {
  const Tabs tabs = gather(4);
  site.set_up(false);
  time.run_for(10s);
  tabs[1]->chat("I move");
  for (int twice = 0; twice < 2; ++twice) tabs[2]->chat("Aye");
  time.run_for(10s);
  leave(*tabs[1]);
  // The host would save the line, if it were the first to reach the server again.
  tabs[0]->crash();
  FakeTab* clerk = tabs[3];
  site.set_up(true);
  for (int reloads = 0; reloads < 2; ++reloads) {
    clerk->crash();
    clerk = &open("guest3");
    time.run_for(15s);
    for (const std::string& minutes : {clerk->save(), offered_in_preview("guest3").at(0)}) {
      EXPECT_THAT(minutes, ContainsRegex("guest1 wrote, but it [a-z ]* saved: I move"));
      EXPECT_THAT(minutes, ContainsRegex("guest2: Aye.*guest2: Aye"));
      EXPECT_THAT(minutes, Not(ContainsRegex("Aye.*Aye.*Aye|move.*move")));
    }
  }
}

TEST_F(MinutesOfTabs, OfALatecomerListSomeoneWhoWasThenRemoved) {
  FakeTab& ada = join("ada");
  join("cy");
  talk_at_length(ada, 50);
  FakeTab& ed = join("ed");
  order(ada, {{"do", "kick"}, {"target", "cy"}});
  for (const std::string& minutes : {ed.save(), offered_in_preview("ed").at(0)})
    EXPECT_THAT(minutes.substr(0, 500), HasSubstr("cy: from earlier until"));
}

TEST_F(MinutesOfTabs, ListNobodyAtAMeetingThatTheyMissed) {
  FakeTab& ada = join("ada");
  FakeTab& clerk = join("clerk");
  say(clerk, "Present");
  leave(clerk);
  leave(ada);
  FakeTab& without = join("ada");
  say(without, "Where is the clerk?");
  order(without, {{"do", "end"}});
  without.crash();
  say(join("ada"), "Welcome back");
  EXPECT_THAT(join("clerk").save("earlier_minutes"), HasSubstr("Present"));
}

TEST_F(MinutesOfTabs, TellOfNoRemovalThatCameAfterTheirMemberHadGone) {
  FakeTab& ada = join("ada");
  FakeTab& bo = join("bo");
  say(bo, "Objection");
  time.run_for(5s);
  bo.crash();
  order(ada, {{"do", "kick"}, {"target", "bo"}});
  FakeTab& again = open("bo");
  time.run_for(10s);
  ASSERT_EQ(again.view["state"], "kicked");
  EXPECT_THAT(offered_in_preview("bo").at(0), Not(HasSubstr("removed")));
}

TEST_F(MinutesOfTabs, AndEveryPageTellOfTheEndThoughSomeoneWasMuted) {
  const Tabs tabs = gather(3);
  order(*tabs[0], {{"do", "mute"}, {"target", "guest1"}});
  order(*tabs[0], {{"do", "end"}});
  for (FakeTab* tab : tabs) {
    EXPECT_EQ(tab->view["closed"], true);
    EXPECT_THAT(tab->save(), testing::EndsWith("guest0 ended the meeting\n"));
    EXPECT_THAT(tab->all_lines, Not(HasSubstr("unmuted")));
  }
}

TEST_F(MinutesOfTabs, AreNotSignedWhileTheStorageLacksTheirEnd) {
  FakeTab& ada = join("ada");
  FakeTab& bo = join("bo");
  say(bo, "the motion");
  time.run_for(2s);
  profiles["ada"].is_full = true;
  say(bo, "the objection");
  time.run_for(5s);
  ASSERT_EQ(ada.chat_lines.back(), "the objection");
  const auto signed_files = [&] {
    ada.ask({{"do", "save"}, {"what", "signed_minutes"}, {"shown", ada.view["index"]}});
    return ada.latest["files"].dump();
  };
  EXPECT_EQ(signed_files(), "[]");

  profiles["ada"].is_full = false;
  time.run_for(5s);
  EXPECT_THAT(signed_files(), HasSubstr("the objection"));
}

}  // namespace
}  // namespace lanternhall::browser
