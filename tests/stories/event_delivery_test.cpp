#include "core/log/replica/delivery_messages.h"
#include "support/story.h"

// How soon a committed event reaches the members who have no seat, and so get no heartbeats.
namespace lanternhall::story {
namespace {

// The parameter is how many chat messages a second go on meanwhile.
class EventDelivery : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    for (int number = 0; number < 60; ++number) {
      everyone.push_back("m" + std::to_string(number));
      call.join(everyone.back(), {.link = number == 0 ? kFibre : kCable});
    }
    call.run_for(20s);
  }

  void chatter_for(
      Duration length, const std::function<void()>& watch = [] {}) {
    for (const Time end = call.now() + length; call.now() < end; call.run_for(kStep)) {
      watch();
      if (GetParam() == 0 || call.now() < next_chat) continue;
      next_chat = call.now() + Duration(1s) / GetParam();
      call.chat(everyone[chats % everyone.size()], "small talk, line " + std::to_string(chats));
      ++chats;
    }
  }

  // Makes a request as loss sets in, and notes how long after the host each member applies it.
  void time_delivery(const Request& request) {
    call.impair(everyone, {.loss = {.share = 0.2}}, 3s);
    chatter_for(500ms);
    std::map<std::string, size_t> unread;
    for (const std::string& name : everyone) unread[name] = call.diary(name).events.size();
    const auto is_wanted = [&](const Event& event) {
      const auto* applied = std::get_if<Applied>(&event);
      return applied && applied->target == request.target && applied->text == request.text;
    };
    call.submit("m0", request);
    Time first = kNever;
    chatter_for(3s, [&] {
      std::erase_if(unread, [&](const auto& member) {
        const std::span<const Event> events = call.diary(member.first).events;
        if (std::ranges::none_of(events.subspan(member.second), is_wanted)) return false;
        first = std::min(first, call.now());
        waits.push_back(call.now() - first);
        return true;
      });
    });
    EXPECT_THAT(unread, testing::IsEmpty());
    chatter_for(1700ms);
  }

  Duration wait_at(double share) {
    std::ranges::sort(waits);
    return waits[static_cast<size_t>(share * static_cast<double>(waits.size() - 1))];
  }

  static constexpr int kRounds = 25;
  static constexpr Duration kStep = 5ms;
  Story call{{.video_kbps = 0}};
  Names everyone;
  std::vector<Duration> waits;
  size_t chats = 0;
  Time next_chat;
};

TEST_P(EventDelivery, AnOrderReachesEveryoneWithinAPlannedGapAtTwentyPercentLoss) {
  for (int round = 0; round < kRounds; ++round) {
    time_delivery(
        {.kind = round % 2 == 0 ? RequestKind::kMute : RequestKind::kUnmute, .target = "m1"});
  }
  EXPECT_LT(wait_at(1), 300ms);
}

TEST_P(EventDelivery, ChatIsNotFarBehind) {
  for (int round = 0; round < kRounds; ++round) {
    time_delivery({.kind = RequestKind::kChat, .text = "line " + std::to_string(round)});
  }
  EXPECT_LT(wait_at(0.99), 300ms);
}

INSTANTIATE_TEST_SUITE_P(ChatsASecond, EventDelivery, testing::Values(0, 20));

void gather_leaving_di_unseated(Story& call) {
  call.join_all({"ada", "bo", "cy", "di"});
  call.run_for(3s);
  ASSERT_FALSE(call.stats("di").voter);
}

TEST(Orders, ReachAMemberWhoseRepliesAreLost) {
  Story call;
  ASSERT_NO_FATAL_FAILURE(gather_leaving_di_unseated(call));
  call.lose(Channel::kLog).from("di");
  call.run_for(5s);
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kMute, "bo")), Answer::kAcked);
  call.run_for(50ms);

  EXPECT_EQ(call.diary("di").all<Applied>().back().kind, EventKind::kMute);
}

TEST(Orders, AreRepeatedToAMemberThatHasLeftMoreThanADatagramUnconfirmed) {
  Story call;
  ASSERT_NO_FATAL_FAILURE(gather_leaving_di_unseated(call));
  call.lose(Channel::kLog).from("di");
  for (int line = 0; line < 8; ++line) call.await(call.chat("ada", std::string(200, 'x')));
  call.run_for(1500ms);
  call.lose(control::MessageType::kNews).to("di").times(3);
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kMute, "bo")), Answer::kAcked);
  call.run_for(150ms);

  EXPECT_EQ(call.diary("di").all<Applied>().back().kind, EventKind::kMute);
}

TEST(Orders, DoNotWaitATimeoutBehindALongLineThatIsLost) {
  Story call({.rtt_same_region_ms = 80});
  ASSERT_NO_FATAL_FAILURE(gather_leaving_di_unseated(call));
  const Rule& lost =
      call.lose(control::MessageType::kNews).to("di").times(4).only_if([](Reader body) {
        return body.remaining() > 800;
      });
  for (const size_t length : {800, 500}) call.chat("ada", std::string(length, 'x'));
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kMute, "bo")), Answer::kAcked);
  call.run_for(350ms);

  EXPECT_EQ(lost.hits(), 4U);
  EXPECT_EQ(call.diary("di").all<Applied>().back().kind, EventKind::kMute);
}

TEST(CatchingUp, ANewcomerDoesNotKeepAskingAHostWhoseAnswersAreLost) {
  Story call({.rtt_cross_region_ms = 360});  // a host that is any further hands over
  call.join("ada", {.region = "far"});
  call.join_all({"bo", "cy", "di", "ed"});
  call.run_for(3s);
  call.lose(control::MessageType::kNews).from("ada").to("flo");
  call.lose(control::MessageType::kNews).to("flo").only_if([](Reader body) {
    body.fixed<control::MessageType>();
    return read_as<control::News>(body).answer.question == 0;
  });
  const Rule& questions = call.watch(control::MessageType::kFetch).from("flo").to("ada");
  call.join("flo");

  ASSERT_EQ(call.host(), "ada");
  EXPECT_EQ(questions.hits(), 1U);
}

}  // namespace
}  // namespace lanternhall::story
