#include <gmock/gmock.h>

#include "log/call.h"

namespace lanternhall::log_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Names = std::vector<std::string>;

class Moderation : public testing::Test {
 protected:
  // They join in this order, after m0.
  void gather(std::initializer_list<Voice> guests) {
    call.gather(1);
    for (const Voice voice : guests) join({}, voice);
  }
  Node& join(const std::string& name, Voice voice = Voice::kUnused) {
    Node& node = call.add(name);
    node.voice = voice;
    call.run_for(2s);
    return node;
  }
  void leave(Node& node) {
    node.input([](ControlLog& log) { log.leave(); });
    call.run_for(3s);
  }
  // The refusal, or "acked".
  std::string order(Node& node, RequestKind kind, const std::string& target = {}) {
    const RequestId id = node.request(kind, target);
    EXPECT_TRUE(call.converges()) << call.describe();
    return node.acked(id) ? "acked" : node.refusal(id);
  }
  Names moderators() const {
    Names names;
    for (const Member& member : call.host()->log().roster().members()) {
      if (member.moderator) names.push_back(member.name);
    }
    return names;
  }

  Call call;
};

// A member that comes back in an outage relays media, and the unban may never be committed.
TEST_F(Moderation, AMemberThatRestartsInAnOutageKeepsABanWhoseUnbanIsNotCommitted) {
  call.gather(5);
  ASSERT_EQ(order(call[0], RequestKind::kKick, "m4"), "acked");
  call.run_for(2s);
  Node& voter = call.heir();
  call.keeper.stop();
  call.lose(
      [](const Datagram& datagram) { return datagram.as<control::AppendReply>().has_value(); });
  call[0].request(RequestKind::kUnban, "m4");
  call.run_for(100ms);
  call[0].kill();
  const control::LogStore folder = voter.stored();
  ASSERT_EQ(folder.entry_at(folder.last()).kind, control::EntryKind::kUnban);

  voter.start();
  ASSERT_TRUE(call.run_until([&] { return voter.log().view().is_present(); }, 6s));
  call.run_for(1s);
  ASSERT_EQ(call.host(), nullptr);
  EXPECT_THAT(voter.told.banned, ElementsAre(call[4].id()));
}

class StandIn : public Moderation {};

TEST_F(StandIn, KeepsOrderAmongGuestsAndCannotTouchTheOrganiser) {
  gather({Voice::kUnused, Voice::kUnused, Voice::kUnused, Voice::kUnused});
  leave(call[0]);
  ASSERT_THAT(moderators(), ElementsAre("m1"));

  EXPECT_EQ(order(call[1], RequestKind::kMute, "m2"), "acked");
  EXPECT_EQ(order(call[1], RequestKind::kUnmute, "m2"), "acked");
  EXPECT_EQ(order(call[1], RequestKind::kKick, "m4"), "acked");
  EXPECT_THAT(order(call[1], RequestKind::kKick, "m0"), HasSubstr("stand-in"));
  EXPECT_THAT(order(call[1], RequestKind::kMute, "m0"), HasSubstr("stand-in"));
  EXPECT_THAT(order(call[1], RequestKind::kPromote, "m1"), HasSubstr("stand-in"));
  EXPECT_THAT(order(call[1], RequestKind::kReplaceInvite), HasSubstr("stand-in"));
}

TEST_F(StandIn, LapsesWhenTheOrganiserWakes) {
  gather({Voice::kUnused, Voice::kUnused, Voice::kUnused});
  call[0].pause_for(40s);
  call.run_for(39s);
  ASSERT_THAT(moderators(), ElementsAre("m1"));
  call.run_for(5s);

  EXPECT_THAT(moderators(), ElementsAre("m0"));
  EXPECT_EQ(order(call[1], RequestKind::kKick, "m0"), "not a moderator");
}

TEST_F(StandIn, IsAGuestAgainAfterLeaving) {
  gather({Voice::kUnused, Voice::kUnused, Voice::kUnused});
  leave(call[0]);
  leave(call[1]);
  call[1].start();
  ASSERT_TRUE(call.converges());

  EXPECT_THAT(moderators(), ElementsAre("m2"));
}

TEST_F(StandIn, IsSomeoneWhoTakesPart) {
  gather({Voice::kNone, Voice::kUnused, Voice::kUsed});
  leave(call[0]);
  EXPECT_THAT(moderators(), ElementsAre("m3"));
  leave(call[3]);
  EXPECT_THAT(moderators(), ElementsAre("m2"));
  leave(call[2]);
  EXPECT_THAT(moderators(), ElementsAre("m1"));
  join("person");
  EXPECT_THAT(moderators(), ElementsAre("person"));
  join("louder", Voice::kUsed);
  EXPECT_THAT(moderators(), ElementsAre("person"));
}

TEST_F(StandIn, IsASpeakerRatherThanABotThatWrites) {
  gather({Voice::kNone, Voice::kUsed});
  call[1].chat("this call is being recorded");
  leave(call[0]);

  EXPECT_THAT(moderators(), ElementsAre("m2"));
}

TEST_F(StandIn, IsNeverSomeoneWhoIsMuted) {
  gather({Voice::kUsed});
  ASSERT_EQ(order(call[0], RequestKind::kMute, "m1"), "acked");
  leave(call[0]);
  EXPECT_THAT(moderators(), testing::IsEmpty());
  EXPECT_EQ(order(call[1], RequestKind::kUnmute, "m1"), "not a moderator");

  join("recorder", Voice::kNone);
  EXPECT_THAT(moderators(), ElementsAre("recorder"));
}

TEST_F(StandIn, LosesItsRightsWithTheOrderThatMutesIt) {
  gather({Voice::kUsed, Voice::kUnused, Voice::kUnused});
  call[0].set_away(true);
  call.run_for(13s);
  ASSERT_THAT(moderators(), ElementsAre("m0", "m1"));
  const RequestId mute = call[0].request(RequestKind::kMute, "m1");
  ASSERT_TRUE(call.run_until([&] { return call[0].acked(mute); }, 1s));

  EXPECT_EQ(order(call[1], RequestKind::kKick, "m3"), "not a moderator");
  call.run_for(13s);
  EXPECT_THAT(moderators(), ElementsAre("m0", "m2"));
}

TEST_F(Moderation, AModeratorLiftsNoMuteThatAnotherPutOnIt) {
  gather({Voice::kUsed, Voice::kUsed});
  ASSERT_EQ(order(call[0], RequestKind::kPromote, "m1"), "acked");
  ASSERT_EQ(order(call[0], RequestKind::kMute, "m1"), "acked");
  EXPECT_THAT(order(call[1], RequestKind::kUnmute, "m1"), HasSubstr("another moderator"));
  // Nor by making the mute its own first, or in a newcomer's snapshot.
  ASSERT_EQ(order(call[1], RequestKind::kMute, "m1"), "acked");
  for (int line = 0; line < 60; ++line) call[2].chat(std::to_string(line) + std::string(800, '.'));
  ASSERT_TRUE(call.converges());
  const Node& newcomer = join("late");
  EXPECT_THAT(order(call[1], RequestKind::kUnmute, "m1"), HasSubstr("another moderator"));
  EXPECT_TRUE(newcomer.log().view().silences(call[1].id()));

  ASSERT_EQ(order(call[0], RequestKind::kUnmute, "m1"), "acked");
  ASSERT_EQ(order(call[1], RequestKind::kMute, "m1"), "acked");
  EXPECT_EQ(order(call[1], RequestKind::kUnmute, "m1"), "acked");
}

TEST_F(Moderation, AModeratorLiftsNoMuteThatItInheritedWithItsName) {
  gather({Voice::kUsed, Voice::kUsed});
  ASSERT_EQ(order(call[0], RequestKind::kMute, "m2"), "acked");
  leave(call[2]);
  Node& namesake = join("m2");
  ASSERT_EQ(order(call[0], RequestKind::kPromote, "m2"), "acked");

  EXPECT_THAT(order(namesake, RequestKind::kUnmute, "m2"), HasSubstr("another moderator"));
}

TEST_F(StandIn, ServesWhileTheOrganisersWindowIsClosed) {
  gather({Voice::kUnused, Voice::kUnused, Voice::kUnused});
  call[1].set_away(true);
  call[0].set_away(true);
  call.run_for(5s);
  EXPECT_THAT(moderators(), ElementsAre("m0"));
  call.run_for(8s);
  EXPECT_THAT(moderators(), ElementsAre("m0", "m2"));
  EXPECT_THAT(order(call[2], RequestKind::kKick, "m0"), HasSubstr("stand-in"));

  call[2].set_away(true);
  call.run_for(13s);
  EXPECT_THAT(moderators(), ElementsAre("m0", "m3"));
  call[0].set_away(false);
  call.run_for(2s);
  EXPECT_THAT(moderators(), ElementsAre("m0"));
}

TEST_F(StandIn, IsNoMoreThanThatToANewcomerWhoStartsFromASnapshot) {
  gather({Voice::kUnused, Voice::kUnused});
  leave(call[0]);
  for (int line = 0; line < 60; ++line) call[2].chat(std::to_string(line) + std::string(800, '.'));
  ASSERT_TRUE(call.converges());
  const Node& newcomer = join("late");

  ASSERT_GT(newcomer.told.events.at(0).index, 4U);
  EXPECT_TRUE(newcomer.log().roster().find("m1")->stand_in);
}

TEST(Snapshot, KeepsACrownUntilItsRequestIsSettled) {
  using control::TransferRecord;
  Call call;
  call.gather(2);
  control::Ledger ledger(call[0].transport());
  const auto crown_in_snapshot = [&](const Node& of) {
    control::Ledger restored(call[0].transport());
    EXPECT_TRUE(restored.restore(ledger.snapshot(1)));
    return restored.crown_of(of.run().member);
  };
  ledger.apply({.seating = {.council = control::with({}, control::kKeepersSeat)}});
  for (const auto& node : call.nodes())
    ledger.apply({.kind = control::EntryKind::kJoin, .author = node->run(), .name = node->name()});
  const control::TransferTicket ticket{call[0].run(), 2};

  ledger.apply(TransferRecord::crowning(ticket, call[1].run().member));
  ledger.apply(TransferRecord::calling_off({call[0].run(), 1}));
  EXPECT_EQ(crown_in_snapshot(call[1]), ticket);
  EXPECT_EQ(crown_in_snapshot(call[0]), std::nullopt);
  ledger.apply(TransferRecord::calling_off(ticket));
  EXPECT_EQ(crown_in_snapshot(call[1]), std::nullopt);
}

// Entries as release 0.2 wrote them.
TEST(StoredOrders, KeepTheirVerdicts) {
  using control::EntryKind;
  using control::Verdict;
  Call call;
  call.gather(3);
  control::Ledger ledger(call[0].transport());
  const auto apply = [&](const Node& author, EntryKind kind, uint64_t number, const char* name) {
    control::Entry entry{.kind = kind, .author = author.run(), .number = number, .name = name};
    entry.key = author.transport().self().key;
    entry.signature = author.transport().sign(signed_part(entry));
    Bytes stored(kMessageBudget);
    Writer out(stored);
    Encoder{out}(entry);
    return ledger.apply(control::decode_trusted(out.written())).verdict;
  };
  for (const auto& node : call.nodes()) apply(*node, EntryKind::kJoin, 0, node->name().c_str());
  apply(call[2], EntryKind::kLeave, 1, "");
  EXPECT_EQ(apply(call[0], EntryKind::kKick, 1, "m2"), Verdict::kNoSuchMember);

  apply(call[0], EntryKind::kExpire, 1, "");
  apply(call[1], EntryKind::kSuccession, 0, "");
  ASSERT_EQ(apply(call[0], EntryKind::kJoin, 1, "m0"), Verdict::kAccepted);
  EXPECT_EQ(apply(call[0], EntryKind::kMute, 2, "m1"), Verdict::kAccepted);
  EXPECT_EQ(apply(call[1], EntryKind::kUnmute, 1, "m1"), Verdict::kAccepted);
  EXPECT_EQ(apply(call[1], EntryKind::kKick, 2, "m0"), Verdict::kAccepted);
}

class Orders : public Moderation {
 protected:
  Orders() { call.gather(7); }
};

TEST_F(Orders, SomeoneWhoLeftFirstIsStillBanned) {
  leave(call[6]);
  ASSERT_EQ(order(call[0], RequestKind::kKick, "m6"), "acked");
  call[6].start();
  const Node& disguised = join("m6");

  EXPECT_FALSE(call[0].log().roster().find("m6"));
  EXPECT_THAT(call[3].told.banned, ElementsAre(call[6].id()));
  EXPECT_TRUE(disguised.log().view().waits && disguised.told.events.empty());
}

TEST_F(Orders, AMemberHeedsNoBanFromBeforeItsJoin) {
  const control::Position join = call[0].log().guests().of(call[6].id()).last_join;
  call[6].input([&](ControlLog& log) { log.on_rejected({Rejection::Why::kKicked, join - 1}); });
  EXPECT_EQ(call[6].log().join_status(), JoinStatus::kMember);
  call[6].input([&](ControlLog& log) { log.on_rejected({Rejection::Why::kKicked, join}); });
  EXPECT_EQ(call[6].log().join_status(), JoinStatus::kKicked);
}

TEST_F(Orders, ANameMeansWhoeverHadItLast) {
  leave(call[6]);
  Node& second = join("m6");
  leave(second);
  ASSERT_EQ(order(call[0], RequestKind::kKick, "m6"), "acked");

  EXPECT_EQ(order(call[0], RequestKind::kKick, "m6"), "no such member");
  EXPECT_THAT(call[3].told.banned, ElementsAre(second.id()));
}

TEST_F(Orders, AMuteStaysWithTheNameUntilItIsLifted) {
  ASSERT_EQ(order(call[0], RequestKind::kMute, "m6"), "acked");
  leave(call[6]);
  Node& fresh = join("m\u200b6");
  ASSERT_TRUE(call[3].log().roster().find(fresh.id()));
  EXPECT_TRUE(call[3].log().view().silences(fresh.id()));

  ASSERT_EQ(order(call[0], RequestKind::kUnmute, "m6"), "acked");
  leave(fresh);
  const Node& third = join("m6");
  EXPECT_FALSE(call[3].log().view().silences(third.id()));
}

TEST_F(Orders, PassTheirAuthorsBacklogOfChatInAFlood) {
  ASSERT_EQ(order(call[0], RequestKind::kPromote, "m5"), "acked");
  call.gather(30);
  for (const auto& node : call.nodes()) {
    for (int line = 0; line < (node->name() == "m5" ? 3000 : 30); ++line) {
      node->chat(node->name() + " " + std::to_string(line) + std::string(800, '.'));
    }
  }
  call.run_for(2s);

  for (const char* target : {"m1", "m2", "m3", "m4", "m6"}) {
    const RequestId mute = call[5].request(RequestKind::kMute, target);
    EXPECT_TRUE(call.run_until([&] { return call[5].acked(mute); }, 500ms))
        << target << ": " << call[5].refusal(mute);
    call.run_for(200ms);
  }
}

TEST_F(Orders, AHeldUnmuteLiftsAHeldMute) {
  const Node& voter = call.heir();
  const Node& target = call.non_voter();
  call.lose([](const Datagram& sent) { return sent.as<control::AppendReply>().has_value(); });
  call[0].request(RequestKind::kMute, target.name());
  call.run_for(90ms);
  ASSERT_TRUE(voter.log().view().silences(target.id()));
  call[0].request(RequestKind::kUnmute, target.name());
  call.run_for(150ms);

  EXPECT_FALSE(call[0].log().view().silences(target.id()));
  EXPECT_FALSE(voter.log().view().silences(target.id()));
}

TEST_F(Orders, AMuteBindsAMemberThatOnlyReceivesWhateverItHasMissed) {
  const Node& unheard = call.non_voter();
  call.isolate(unheard);
  for (int line = 0; line < 30; ++line) call[0].chat(std::to_string(line) + std::string(800, '.'));
  call.run_for(3s);
  const RequestId mute = call[0].request(RequestKind::kMute, call.heir().name());
  call.run_for(2s);
  ASSERT_TRUE(call[0].acked(mute));
  call.heal();
  call.lose([&](const Datagram& sent) { return &sent.from == &unheard; });
  call.run_for(700ms);
  EXPECT_TRUE(unheard.log().view().silences(call.heir().id()));

  call[0].request(RequestKind::kUnmute, call.heir().name());
  call.run_for(1s);
  EXPECT_FALSE(unheard.log().view().silences(call.heir().id()));
}

TEST_F(Orders, AMemberThatOnlyReceivesAppliesOneThatFollowsAChangeOfCouncil) {
  const Node& unheard = call.non_voter();
  call.lose([&](const Datagram& sent) { return &sent.from == &unheard; });
  call.heir().kill();
  call.run_for(4s);
  call[0].request(RequestKind::kMute, unheard.name());
  call.run_for(200ms);

  EXPECT_EQ(unheard.told.events.back().kind, EventKind::kMute);
}

TEST_F(Orders, AStrangerWhoDoesNotReachTheHostIsToldToWaitThroughAMember) {
  ASSERT_EQ(order(call[0], RequestKind::kKick, "m6"), "acked");
  call.lose([&](const Datagram& sent) {
    return (&sent.from == &call[0] && sent.to.name() == "far") ||
           (&sent.to == &call[0] && sent.from.name() == "far");
  });
  const Node& stranger = call.add("far");
  call.run_for(4s);

  EXPECT_TRUE(stranger.log().view().waits && stranger.told.events.empty());
  EXPECT_EQ(call[3].log().trust_in(stranger.id()), Trust::kStranger);
}

}  // namespace
}  // namespace lanternhall::log_test
