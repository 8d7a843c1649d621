#include <gmock/gmock.h>

#include "log/call.h"

namespace lanternhall::log_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Requests : public testing::Test {
 protected:
  Requests() { call.gather(7); }

  // The refusal, or "acked".
  std::string answer(Node& node, RequestId id) {
    EXPECT_TRUE(call.converges()) << call.describe();
    return node.acked(id) ? "acked" : node.refusal(id);
  }
  std::string order(Node& node, RequestKind kind, const std::string& target = {}) {
    return answer(node, node.request(kind, target));
  }

  Call call;
};

TEST_F(Requests, ARequestWhoseHostDiesAtAnyMomentAppliesOnce) {
  for (Duration lives = 0ms; lives <= 100ms; lives += 10ms) {
    Node& host = *call.host();
    Node& author = call.non_voter();
    const std::string text = std::to_string(lives.count());
    const RequestId id = author.chat(text);
    call.run_for(lives);
    host.kill();

    EXPECT_EQ(answer(author, id), "acked");
    EXPECT_EQ(std::ranges::count(call.host()->chats(), text), 1);
    host.start();
    call.gather(7);
  }
}

TEST_F(Requests, OneMembersRequestsKeepTheirOrderUnderLoss) {
  call.network = {.jitter = 80ms, .loss = 0.3};
  std::vector<std::string> said;
  while (said.size() < 50) {
    call[6].chat(said.emplace_back(std::to_string(said.size())));
    call.run_for(10ms);
  }

  EXPECT_TRUE(call.converges());
  EXPECT_EQ(call[3].chats(), said);
}

TEST_F(Requests, OnlyModeratorsGiveOrders) {
  EXPECT_EQ(order(call[1], RequestKind::kMute, "m2"), "not a moderator");
  EXPECT_EQ(order(call[0], RequestKind::kPromote, "m1"), "acked");
  EXPECT_EQ(order(call[1], RequestKind::kMute, "m2"), "acked");
  EXPECT_TRUE(call[5].log().roster().silenced(call[2].id()));
  EXPECT_EQ(order(call[0], RequestKind::kUnmute, "m2"), "acked");
  EXPECT_FALSE(call[5].log().roster().silenced(call[2].id()));
  EXPECT_EQ(order(call[0], RequestKind::kMute, "nobody"), "no such member");
}

TEST_F(Requests, HostingGivesNoAuthorityAndARestartTakesNoneAway) {
  call[0].start();
  ASSERT_TRUE(call.converges());
  ASSERT_NE(call.host(), &call[0]);

  EXPECT_EQ(order(*call.host(), RequestKind::kKick, "m6"), "not a moderator");
  EXPECT_EQ(order(call[0], RequestKind::kKick, "m6"), "acked");
}

TEST_F(Requests, AnOrderWithAWrongSignatureIsRefused) {
  call[0].signs_wrongly = true;

  EXPECT_EQ(order(call[0], RequestKind::kKick, "m1"), "the order's signature is wrong");
  EXPECT_TRUE(call[1].running());
}

TEST_F(Requests, AMuteOutlastsLeavingAndComingBack) {
  EXPECT_EQ(order(call[0], RequestKind::kMute, "m6"), "acked");
  call[6].input([](ControlLog& log) { log.leave(); });
  call.run_for(1s);
  call[6].start();

  EXPECT_TRUE(call.converges());
  EXPECT_TRUE(call[1].log().roster().silenced(call[6].id()));
}

TEST_F(Requests, ANewcomerNeverActsOnAMuteThatWasLiftedBeforeItCame) {
  EXPECT_EQ(order(call[0], RequestKind::kMute, "m6"), "acked");
  for (int number = 0; number < 50; ++number) {
    call[1].chat(std::to_string(number) + std::string(800, '.'));
  }
  ASSERT_TRUE(call.converges());
  EXPECT_EQ(order(call[0], RequestKind::kUnmute, "m6"), "acked");
  const Node& newcomer = call.add();

  EXPECT_FALSE(call.run_until([&] { return newcomer.log().roster().silenced(call[6].id()); }, 2s));
  EXPECT_TRUE(call.converged());
}

TEST_F(Requests, AKickedVoterLosesItsSeatAndHearsNoMore) {
  Node& kicked = call.heir();
  const Node& bystander = call.non_voter();
  EXPECT_EQ(order(call[0], RequestKind::kKick, kicked.name()), "acked");
  EXPECT_EQ(order(call[0], RequestKind::kReplaceInvite), "acked");
  EXPECT_EQ(answer(call[0], call[0].chat("after")), "acked");

  EXPECT_EQ(kicked.log().join_status(), JoinStatus::kKicked);
  EXPECT_THAT(kicked.chats(), IsEmpty());
  EXPECT_THAT(kicked.told.invites, IsEmpty());
  EXPECT_FALSE(seat_of(call[0].stored().council(), kicked.id()));
  EXPECT_THAT(bystander.told.banned, ElementsAre(kicked.id()));
  ASSERT_EQ(bystander.told.invites.size(), 2U);
  EXPECT_EQ(bystander.told.invites[1].call_secret, call[0].told.invites.at(1).call_secret);
  EXPECT_NE(bystander.told.invites[1].call_secret, Secret{});
}

TEST_F(Requests, AKickedHostHandsOverFirst) {
  EXPECT_EQ(order(call[0], RequestKind::kPromote, "m6"), "acked");
  EXPECT_EQ(order(call[6], RequestKind::kKick, "m0"), "acked");

  EXPECT_EQ(call[0].log().join_status(), JoinStatus::kKicked);
  EXPECT_EQ(call.judge.hosts(), 2U);
}

TEST_F(Requests, AnOversizedMessageIsRefusedAndTheLargestIsNot) {
  EXPECT_THAT(answer(call[6], call[6].chat(std::string(kMaxChatBytes + 1, 'a'))),
              HasSubstr("longer than 900 bytes"));
  EXPECT_EQ(answer(call[6], call[6].chat(std::string(kMaxChatBytes, 'b'))), "acked");
}

TEST_F(Requests, AFloodDelaysNobodyElseAndTakesATenthOfTheHostsUplink) {
  Node& flooder = call[5];
  RequestId last = 0;
  for (int number = 0; number < 3000; ++number) {
    last = flooder.chat(std::to_string(number) + std::string(800, '.'));
  }
  EXPECT_THAT(flooder.refusal(last), HasSubstr("too many requests"));
  size_t bytes = 0;
  call.lose([&](const Datagram& sent) {
    if (&sent.from == &call[0]) bytes += sent.message.size();
    return false;
  });
  const Time began = call.now();
  for (int number = 0; number < 40; ++number) {
    const RequestId id = call[6].chat("calm " + std::to_string(number));
    EXPECT_TRUE(call.run_until([&] { return call[6].acked(id); }, 150ms)) << number;
    call.run_for(100ms);
  }

  EXPECT_GT(flooder.chats().size(), 100U);
  EXPECT_LT(8e-3 * static_cast<double>(bytes) / to_seconds(call.now() - began), 0.2 * 15'000);
}

TEST_F(Requests, ALongMessageSentInARushHoldsItsAuthorBackOnlyWhileTheRushLasts) {
  call.gather(40);
  for (const auto& node : call.nodes()) node->chat("short from " + node->name());
  call[39].chat(std::string(kMaxChatBytes, 'a'));
  const RequestId next = call[39].chat("next");

  EXPECT_TRUE(call.run_until([&] { return call[39].acked(next); }, 1s));
}

TEST_F(Requests, NothingIsAcknowledgedWhileTheDisksAreFull) {
  for (const auto& node : call.nodes()) node->disk_full = true;
  const RequestId id = call[6].chat("waits");
  call.run_for(20s);
  EXPECT_FALSE(call[6].acked(id));
  EXPECT_THAT(call[0].chats(), IsEmpty());
  EXPECT_TRUE(call.host()) << "media should go on";

  for (const auto& node : call.nodes()) node->disk_full = false;
  EXPECT_EQ(answer(call[6], id), "acked");
}

TEST_F(Requests, AHostWithAFullDiskHandsOver) {
  call[0].disk_full = true;
  EXPECT_EQ(answer(call[0], call[0].chat("stored by others")), "acked");
  call.run_for(4s);

  EXPECT_NE(call.host(), &call[0]);
  EXPECT_FALSE(seat_of(call.host()->stored().council(), call[0].id()));
}

}  // namespace
}  // namespace lanternhall::log_test
