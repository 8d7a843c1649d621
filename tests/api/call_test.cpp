#include "lanternhall/call.h"

#include <poll.h>

#include <thread>

#include "core/rendezvous/server.h"
#include "lanternhall/lanternhall.h"
#include "runtime/fixtures.h"
#include "runtime/net/udp_socket.h"
#include "runtime/os/entropy.h"

namespace lanternhall {
namespace {

using testing::HasSubstr;
using Type = CallEvent::Type;

constexpr auto kPatience = 30s;

class LocalRendezvous final : RendezvousServer::Output {
 public:
  ~LocalRendezvous() override {
    loop_.post([this] { loop_.stop(); });
  }
  std::string address() const { return to_string(socket_.address()); }

 private:
  void send(const Address& to, ByteView datagram) override { socket_.send(to, datagram); }

  EventLoop loop_;
  UdpBuffers buffers_{loop_};
  RendezvousServer server_{real_suite(), random_secret(), *this};
  UdpSocket socket_{buffers_, parse_address("127.0.0.1:0"),
                    [this](const Address& from, ByteView datagram) {
                      server_.handle_datagram(loop_.now(), from, datagram);
                    }};
  std::jthread thread_{[this] { loop_.run(); }};
};

CallEvent await(Call& call, const std::function<bool(const CallEvent&)>& wanted) {
  const Time deadline = boot_time() + kPatience;
  while (const auto event = call.next_event(kPatience)) {
    if (wanted(*event)) return *event;
    if (boot_time() > deadline) break;
  }
  throw std::runtime_error("the event never came");
}

CallEvent await(Call& call, Type type) {
  return await(call, [type](const CallEvent& event) { return event.type == type; });
}

class Library : public testing::Test {
 protected:
  std::unique_ptr<Call> enter(const std::string& name) {
    auto call = std::make_unique<Call>(CallOptions{
        .rendezvous = invite.empty() ? rendezvous.address() : "",
        .invite = invite,
        .name = name,
        .listen = "127.0.0.1:0",
        .state_dir = scratch / name,
        .uplink_kbps = 20'000,
    });
    invite = call->invite();
    await(*call, [](const CallEvent& event) { return event.state == CallState::kConnected; });
    return call;
  }

  ScratchFolder scratch;
  LocalRendezvous rendezvous;
  std::string invite;
};

TEST_F(Library, CarriesChatAndMediaAndAnswersEachRequest) {
  const auto ada = enter("ada");
  const auto bo = enter("bo");

  const uint64_t chat = bo->request(Action::kChat, "hello");
  const CallEvent acked = await(*bo, Type::kAcked);
  const CallEvent heard = await(*ada, Type::kChat);
  EXPECT_EQ(acked.request, chat);
  EXPECT_EQ(std::tuple(heard.index, heard.name, heard.text),
            std::tuple(acked.index, "bo", "hello"));

  bo->request(Action::kKick, "ada");
  EXPECT_EQ(await(*bo, Type::kRefused).text, "not a moderator");
  bo->request(Action::kChat, "\xff");
  EXPECT_THAT(await(*bo, Type::kRefused).text, HasSubstr("UTF-8"));

  const Bytes packet{0x80, 111, 0, 1, 0, 0, 0, 0, 0, 0, 0, 9, 0x78, 1, 2, 3};
  bo->send_rtp(Track::kAudio, packet);
  const CallEvent audio = await(*ada, Type::kAudio);
  EXPECT_EQ(std::pair(audio.name, audio.packet), std::pair(std::string("bo"), packet));
  EXPECT_EQ(ada->stats().figures.at("packetsDelivered"), 1);
  EXPECT_THROW(bo->send_rtp(Track::kVideo, Bytes(1501)), std::length_error);
}

TEST_F(Library, AHostThatIsAboutToSleepHasHandedOverWhenTheCallReturns) {
  const auto ada = enter("ada");
  const auto bo = enter("bo");
  const auto cy = enter("cy");

  ASSERT_TRUE(ada->about_to_sleep(kPatience));
  const CallStats asleep = ada->stats();
  EXPECT_NE(asleep.host, "ada");
  EXPECT_THAT(asleep.children, testing::IsEmpty());

  ada->network_changed();
  const uint64_t transfer = ada->request(Action::kTransferHost, "ada");
  const CallEvent answer =
      await(*ada, [&](const CallEvent& event) { return event.request == transfer; });
  EXPECT_EQ(answer.type, Type::kAcked) << answer.text;
}

TEST_F(Library, TheDestructorLeavesInGoodOrder) {
  auto ada = enter("ada");
  const auto bo = enter("bo");
  ada.reset();
  EXPECT_EQ(await(*bo, Type::kLeave).name, "ada");
}

TEST_F(Library, TheLastEventSaysWhyAndThenTheDescriptorIsQuiet) {
  const auto ada = enter("ada");
  const auto bo = enter("bo");
  ada->request(Action::kKick, "bo");
  pollfd waiting{bo->event_fd(), POLLIN};
  EXPECT_EQ(poll(&waiting, 1, 30'000), 1);
  EXPECT_THAT(await(*bo, Type::kEnded).text, HasSubstr("kicked"));
  EXPECT_EQ(poll(&waiting, 1, 0), 0);
  EXPECT_FALSE(bo->next_event(std::chrono::milliseconds::max()));
}

TEST_F(Library, TheCInterfaceJoinsAndNamesEachFailure) {
  const auto ada = enter("ada");
  const std::string folder = scratch / "bo";
  lh_options options = lh_default_options();
  options.invite = "nonsense";
  EXPECT_EQ(lh_open(&options), nullptr);
  EXPECT_THAT(lh_error(), HasSubstr("not an invite"));
  EXPECT_EQ(lh_leave(nullptr), -1);

  options = {.invite = invite.c_str(), .name = "bo", .listen = "127.0.0.1:0"};
  options.state_dir = folder.c_str();
  const std::unique_ptr<lh_call, decltype(&lh_close)> bo(lh_open(&options), lh_close);
  ASSERT_NE(bo, nullptr) << lh_error();
  EXPECT_EQ(lh_invite(bo.get(), nullptr, 0), invite.size());

  const int64_t chat = lh_request(bo.get(), LH_CHAT, "hello");
  lh_event event{};
  while (event.type != LH_EVENT_ACKED) ASSERT_EQ(lh_next_event(bo.get(), &event, 30'000), 1);
  EXPECT_EQ(event.request, chat);

  double value = 0;
  EXPECT_EQ(lh_stat(bo.get(), "bytesSent", &value), 0);
  EXPECT_GT(value, 0);
  EXPECT_EQ(lh_stat(bo.get(), "nonsense", &value), -1);
  EXPECT_EQ(lh_about_to_sleep(bo.get(), 30'000), 1);
  EXPECT_EQ(lh_network_changed(bo.get()), 0);
}

}  // namespace
}  // namespace lanternhall
