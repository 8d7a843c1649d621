#include "core/link/messages.h"
#include "support/story.h"

// Kicks that some members have yet to find in their logs.
namespace lanternhall::story {
namespace {

const Names kGuests{"bo", "cy", "di", "eve", "fay", "gus", "hal", "ivy"};

Names without_a_seat(const Story& call) {
  Names names = kGuests;
  std::erase_if(names, [&](const std::string& name) { return call.stats(name).voter; });
  return names;
}

auto is(link::Kind kind) {
  return [kind](Reader body) { return body.fixed<link::Kind>() == kind; };
}

TEST(Kicks, SayWhetherTheirTargetWasStillInTheMeeting) {
  Story call;
  call.join_all({"ada", "bo", "cy"});
  call.leave("cy");
  call.run_for(5s);
  for (const char* target : {"bo", "cy"})
    ASSERT_EQ(call.await(call.order("ada", RequestKind::kKick, target)), Answer::kAcked);
  Names present;
  for (const Applied& event : call.diary("ada").all<Applied>()) {
    if (event.target_was_present) present.push_back(event.target);
  }
  EXPECT_EQ(present, Names{"bo"});
}

TEST(Kicks, ARelayThatComesBackFromASplitFeedsNobodyWhoWasKickedMeanwhile) {
  Story call;
  call.join("ada");
  call.join_all(kGuests);
  call.run_for(3s);
  const Names guests = without_a_seat(call);
  call.partition({guests.at(0), guests.at(1)});
  call.run_for(3s);
  const bool first_leads = call.parent(guests[1]) == guests[0];
  const std::string& relay = guests[first_leads ? 0 : 1];
  const std::string& pest = guests[first_leads ? 1 : 0];
  ASSERT_EQ(call.parent(pest), relay);
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kKick, pest)), Answer::kAcked);
  call.run_for(2s);
  const size_t heard_by_pest = call.diary(pest).arrivals.size();
  const size_t heard_by_relay = call.diary(relay).arrivals.size();

  call.heal();
  for (const std::string& name : kGuests) {
    if (name != relay) call.lose(kEverything).from(name).to(pest);
  }
  call.lose(kEverything).from("ada").to(pest);
  call.lose(Channel::kLink).from(pest).only_if(is(link::Kind::kForward));
  call.lose(Channel::kLink).to(pest).only_if(is(link::Kind::kForwarded));
  call.lose(control::MessageType::kNews).to(relay);
  Rule& bans = call.lose(Channel::kLink).to(relay).only_if(is(link::Kind::kBans));
  call.run_for(1500ms);
  bans.end();
  call.run_for(3s);

  EXPECT_GT(call.diary(relay).arrivals.size(), heard_by_relay);
  EXPECT_EQ(call.diary(pest).arrivals.size(), heard_by_pest);
}

TEST(Kicks, CostTheOthersNoMedia) {
  Story call;
  call.join("ada");
  call.join_all(kGuests);
  call.run_for(3s);
  const Names guests = without_a_seat(call);
  call.mark();
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kKick, guests.at(0))), Answer::kAcked);
  call.run_for(3s);

  for (const std::string& name : kGuests) {
    if (name != guests.at(0)) {
      EXPECT_EQ(call.missed(name), 0U) << name;
    }
  }
}

TEST(Kicks, SurvivorsWithoutAHostFindEachOtherThoughOneMissedTheOthersJoin) {
  Story call;
  call.join("ada");
  call.join_all(kGuests);
  call.run_for(3s);
  const Names guests = without_a_seat(call);
  const std::string& stale = guests.at(0);
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kKick, guests.at(1))), Answer::kAcked);
  call.run_for(2s);
  Rule& deaf = call.lose(Channel::kLog).to(stale);
  call.join("new", {.link = kPhone});
  call.give_floor("new");
  call.run_for(1s);
  ASSERT_EQ(call.peer(stale).id_of("new"), kNobody);
  call.kill("ada");
  for (const std::string& name : kGuests) {
    if (name != stale && name != guests.at(1)) call.kill(name);
  }
  call.run_for(100ms);
  deaf.end();
  call.run_for(4s);
  const size_t heard = call.diary(stale).arrivals.size();
  call.run_for(1s);

  EXPECT_GT(call.diary(stale).arrivals.size(), heard);
}

TEST(Kicks, ARestartedMemberRelaysAtOnceForThoseWhomItsFolderKnows) {
  Story call;
  call.join("ada");
  call.join("pest");
  for (const char* name : {"bo", "cy", "di"}) {
    call.join(name, {.region = name, .nat = NatKind::kSymmetric});
  }
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kKick, "pest")), Answer::kAcked);
  call.run_for(5s);
  call.kill("ada");
  call.restart("ada");

  EXPECT_EQ(call.await(call.chat("bo", "still here"), 1500ms), Answer::kAcked);
}

// It holds the unban and the new join, and waits for its disk before it applies them.
TEST(Unbanning, AMemberThatHasYetToApplyItDoesNotTellTheNewRunThatItIsKicked) {
  for (Duration behind = 100ms; behind <= 800ms; behind += 100ms) {
    Story call({.council = CouncilPolicy::kServers});
    call.join_all({"ada", "bo", "cy"});
    EXPECT_EQ(call.await(call.order("ada", RequestKind::kKick, "bo")), Answer::kAcked);
    call.run_for(2s);
    Rule& lag = call.lose(Channel::kLog).to("cy");
    EXPECT_EQ(call.await(call.order("ada", RequestKind::kUnban, "bo")), Answer::kAcked);
    call.hang_disk("bo", 2s);
    call.hang_disk("cy", 2s);
    call.lose(control::MessageType::kAppend).to("bo");
    call.lose(control::MessageType::kNews).to("bo");
    call.restart("bo");
    call.run_for(behind);
    lag.end();
    call.run_for(500ms);
    EXPECT_TRUE(call.is_up("bo")) << behind.count();
  }
}

}  // namespace
}  // namespace lanternhall::story
