#include "lanternhall/call.h"

#include <poll.h>

#include <future>
#include <thread>

#include "api/event_queue.h"
#include "lanternhall/lanternhall.h"
#include "lanternhall/owner.h"
#include "rtp/packet.h"
#include "rtp/rtcp.h"
#include "runtime/fixtures.h"
#include "runtime/local_rendezvous.h"

namespace lanternhall {
namespace {

using testing::HasSubstr;
using Type = CallEvent::Type;

constexpr auto kPatience = 30s;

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

void await_member(Call& call, const CallMember& wanted) {
  const auto listed = [&] { return std::ranges::count(call.members(), wanted) == 1; };
  if (!listed()) await(call, [&](const CallEvent&) { return listed(); });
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
  // An application is waited for only 3 s. A story that a stalled machine has made later than that
  // gives false before it judges anything, and is told again in a new call.
  void once_in_time(const std::function<bool()>& story) {
    for (int tries = 1; !story(); ++tries) {
      ASSERT_LT(tries, 5) << "the story never ran in time";
      invite.clear();
      for (const char* name : {"ada", "bo"}) std::filesystem::remove_all(scratch / name);
    }
  }

  ScratchFolder scratch;
  LocalRendezvous rendezvous;
  std::string invite;
};

TEST_F(Library, AnOwnerCreatesACallAndOrdersFromOutsideInBothLanguages) {
  const std::string owner = scratch / "owner.key";
  const OwnedCall made =
      create_call({.rendezvous = rendezvous.address(), .owner = owner, .title = "Budget"});
  EXPECT_EQ(made.id.size(), 32);
  EXPECT_EQ(device_key(owner).size(), 43);
  invite = made.invite;
  const auto bo = enter("bo");
  give_order(owner, invite, Action::kMute, "bo");
  EXPECT_EQ(await(*bo, Type::kMute).target, "bo");
  EXPECT_THROW(give_order_on_account(owner, invite, Action::kKick, "u7"), std::runtime_error);
  EXPECT_EQ(lh_give_order(owner.c_str(), invite.c_str(), LH_KICK, "nobody", nullptr), -1);
  EXPECT_EQ(lh_give_order(owner.c_str(), invite.c_str(), LH_END, nullptr, nullptr), 0);
  await(*bo, Type::kEnded);

  char second[512];
  EXPECT_THROW(give_order(owner, invite, Action::kReplaceInvite), std::runtime_error);
  ASSERT_GT(lh_replace_invite(owner.c_str(), invite.c_str(), second, sizeof second), 0);
  EXPECT_NE(std::exchange(invite, second), second);
  EXPECT_EQ(enter("cy")->invite(), second);

  char id[33];
  ASSERT_GT(lh_create_call(rendezvous.address().c_str(), owner.c_str(), 1, id, second, 512), 0);
  EXPECT_NE(id, made.id);
  Call stranger({.invite = second, .name = "eve", .listen = "127.0.0.1:0"});
  EXPECT_THAT(await(stranger, Type::kEnded).text, HasSubstr("needs a grant"));
}

TEST_F(Library, EventsThatWereNeverTakenComeAgainInTheNextRun) {
  auto ada = enter("ada");
  const auto bo = enter("bo");
  constexpr int kLines = 340;  // a stored snapshot would cover the first 128 kB
  for (int line = 0; line < kLines; ++line) ada->request(Action::kChat, std::string(890, '.'));
  for (int line = 0; line < kLines; ++line) await(*bo, Type::kChat);
  ada.reset();

  Call again({.invite = invite, .listen = "127.0.0.1:0", .state_dir = scratch / "ada"});
  EXPECT_EQ(await(again, [](const CallEvent& event) { return event.type <= Type::kChat; }).index,
            1);
}

TEST_F(Library, ABacklogThatEndedOneRunIsHandedOverWholeInTheNext) {
  const auto ada = enter("ada");
  const auto cy = enter("cy");
  auto bo = enter("bo");
  constexpr uint64_t kLines = EventQueue::kMaxOtherEvents + 1000;
  constexpr int kAtOnce = 500;
  for (uint64_t lines = 0; lines < kLines; lines += 2 * kAtOnce) {
    for (Call* writer : {ada.get(), cy.get()}) {
      for (int line = 0; line < kAtOnce; ++line) writer->request(Action::kChat, ".");
    }
    for (Call* writer : {ada.get(), cy.get()}) {
      for (int line = 0; line < kAtOnce; ++line) await(*writer, Type::kAcked);
    }
  }
  bo.reset();

  Call again({.invite = invite, .listen = "127.0.0.1:0", .state_dir = scratch / "bo"});
  for (const Time end = boot_time() + 10 * kPatience;
       again.stats().state < CallState::kLeft && again.members().empty() && boot_time() < end;) {
    std::this_thread::sleep_for(100ms);
  }
  for (uint64_t lines = 0; lines < kLines; ++lines) await(again, Type::kChat);
  again.request(Action::kChat, "back");
  await(again, Type::kAcked);
}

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

TEST_F(Library, ANewcomersFirstPacketsHaveTheirSpeakersName) {
  const auto ada = enter("ada");
  const auto bo = enter("bo");
  const std::jthread microphone([&](const std::stop_token& stop) {
    const Bytes sound(160, 0x80);
    for (uint16_t number = 0; !stop.stop_requested(); ++number) {
      bo->send_rtp(Track::kAudio, rtp::serialise({false, 0, number, number * 160U, 7, {}, sound}));
      std::this_thread::sleep_for(5ms);
    }
  });
  await(*ada, Type::kAudio);
  for (const char* name : {"cy", "di", "eve"}) {
    Call call(
        {.invite = invite, .name = name, .listen = "127.0.0.1:0", .state_dir = scratch / name});
    EXPECT_EQ(await(call, Type::kAudio).name, "bo");
  }
}

TEST_F(Library, TheMemberListShowsModeratorsMutesAndDevices) {
  const auto ada = enter("ada");
  const auto bo = enter("bo");
  const auto becomes = [&](const CallMember& wanted) {
    await(*ada, [&](const CallEvent& event) {
      return event.type == Type::kMembers && std::ranges::count(ada->members(), wanted) == 1;
    });
  };
  ada->request(Action::kMute, "bo");
  becomes({.name = "bo", .muted = true, .microphone = false, .camera = false});
  bo->set_microphone(true);
  becomes({.name = "bo", .muted = true, .camera = false});
  ada->request(Action::kPromote, "bo");
  becomes({.name = "bo", .moderator = true, .muted = true, .camera = false});
}

TEST_F(Library, AfterAMuteNothingIsSentUntilTheApplicationSwitchesOnAgain) {
  const auto ada = enter("ada");
  const auto bo = enter("bo");
  const auto send = [&](Track track, uint16_t number) {
    const Bytes keyframe{0x10, 0x50, 0x42, 0, 0x9d, 0x01, 0x2a, 0x80, 0x02, 0xe0, 0x01};
    Bytes packet = track == Track::kAudio
                       ? rtp::serialise({false, 0, number, number * 160U, 7, {}, Bytes(160, 0x80)})
                       : rtp::serialise({true, 96, number, number * 9000U, 8, {}, keyframe});
    bo->send_rtp(track, packet);
    return packet;
  };
  send(Track::kScreen, 1);
  await(*ada, Type::kScreen);
  for (const Action order : {Action::kMute, Action::kUnmute}) ada->request(order, "bo");
  const CallEvent off = await(*bo, Type::kMicrophoneOff);
  EXPECT_EQ(off.name, "ada");
  EXPECT_TRUE(off.since_switched_on);
  // Ada plays nothing of Bo's until she has applied the unmute too, which her disk may delay.
  for (Call* call : {bo.get(), ada.get()}) await(*call, Type::kUnmute);
  for (const Track track : {Track::kAudio, Track::kScreen}) send(track, 2);

  bo->set_microphone(true);
  const Bytes word = send(Track::kAudio, 3);
  const CallEvent first = await(*ada, [](const CallEvent& event) {
    return event.type == Type::kAudio || event.type == Type::kScreen;
  });
  EXPECT_EQ(first.packet, word);
  bo->set_screen(true);
  const Bytes slide = send(Track::kScreen, 3);
  EXPECT_EQ(await(*ada, Type::kScreen).packet, slide);
}

TEST_F(Library, AScreenThatAMuteSwitchedOffStaysOffInTheNextRun) {
  const auto ada = enter("ada");
  auto bo = enter("bo");
  const auto show = [&](uint16_t number) {
    const Bytes keyframe{0x10, 0x50, 0x42, 0, 0x9d, 0x01, 0x2a, 0x80, 0x02, 0xe0, 0x01};
    Bytes packet = rtp::serialise({true, 96, number, number * 9000U, 8, {}, keyframe});
    bo->send_rtp(Track::kScreen, packet);
    return packet;
  };
  for (const Action order : {Action::kMute, Action::kUnmute}) ada->request(order, "bo");
  await(*bo, Type::kUnmute);
  bo->set_microphone(true);
  bo.reset();
  await(*ada, Type::kLeave);
  bo = enter("bo");
  await(*ada, Type::kJoin);

  show(1);
  bo->set_screen(true);
  const Bytes slide = show(2);
  EXPECT_EQ(await(*ada, Type::kScreen).packet, slide);
}

TEST_F(Library, AMemberThatIsAwaySendsNothingAndKeepsItsSwitches) {
  const auto ada = enter("ada");
  const auto bo = enter("bo");
  bo->set_camera(false);
  bo->set_away(true);
  await_member(*ada, {.name = "bo", .microphone = false, .camera = false, .away = true});
  EXPECT_TRUE(bo->microphone_on());
  bo->set_away(false);
  await_member(*ada, {.name = "bo", .camera = false});
}

TEST_F(Library, ARestartSwitchesNothingOn) {
  const auto ada = enter("ada");
  enter("bo")->set_microphone(false);
  await(*ada, Type::kLeave);
  const auto bo = enter("bo");
  EXPECT_FALSE(bo->microphone_on());
  EXPECT_TRUE(bo->camera_on());
  await_member(*ada, {.name = "bo", .microphone = false});
}

TEST_F(Library, StartingAgainReturnsToTheCallEvenOnceItHasEnded) {
  auto ada = enter("ada");
  auto bo = enter("bo");
  const std::string first = invite;
  ada->set_camera(false);
  const auto start_again = [&] {
    ada.reset();
    invite.clear();
    ada = enter("ada");
  };
  start_again();
  EXPECT_EQ(invite, first);
  EXPECT_EQ(ada->members().size(), 2U);

  bo.reset();
  start_again();
  EXPECT_EQ(invite, first);
  EXPECT_FALSE(ada->camera_on());
}

// A VP8 keyframe of one packet, whose last byte tells which input it went to.
Bytes picture(uint8_t input, uint16_t number) {
  const Bytes payload{0x10, 0x50, 0x42, 0x00, 0x9d, 0x01, 0x2a, input};
  return rtp::serialise({true, 96, number, number * 3000U, 100U + input, {}, payload});
}

TEST_F(Library, AListenerChoosesAmongACamerasSizesAndGetsTheScreenBeside) {
  constexpr uint8_t kScreen = 9;
  const auto ada = enter("ada");
  const auto bo = enter("bo");
  EXPECT_THROW(bo->send_camera_rtp(1, picture(1, 0)), std::invalid_argument);
  EXPECT_THROW(ada->watch({.tiles = 50}), std::invalid_argument);
  bo->set_camera_layers(2);
  const std::jthread camera([&](const std::stop_token& stop) {
    for (uint16_t number = 0; !stop.stop_requested(); ++number) {
      for (const uint8_t layer : {0, 1}) bo->send_camera_rtp(layer, picture(layer, number));
      bo->send_rtp(Track::kScreen, picture(kScreen, number));
      std::this_thread::sleep_for(33ms);
    }
  });

  std::vector<rtp::Packet> headers;
  const auto await_size = [&](uint8_t layer) {
    await(*ada, [&](const CallEvent& event) {
      if (event.type != Type::kVideo) return false;
      headers.push_back(rtp::parse(event.packet).value_or(rtp::Packet{}));
      return event.packet.back() == layer;
    });
  };
  await_size(0);
  ada->watch({.pins = {"bo"}});
  await_size(1);
  for (uint16_t sequence = headers.front().sequence; const rtp::Packet& header : headers) {
    EXPECT_EQ(std::pair(header.ssrc, header.sequence), std::pair(headers.front().ssrc, sequence++));
  }
  EXPECT_EQ(await(*ada, Type::kScreen).packet.back(), kScreen);
  EXPECT_EQ(rtp::sender_reports(await(*ada, Type::kSenderReport).packet).size(), 1);
  await(*ada, [&](const CallEvent& /*event*/) {
    const std::vector<ShownTrack> shown = ada->showing();
    return shown.size() == 2 && shown[0].layer == 1 && shown[1].track == Track::kScreen;
  });
  await(*bo, [&](const CallEvent& event) {
    const std::vector<uint32_t> kbps = bo->layers_kbps(Track::kVideo);
    return event.type == Type::kSend && kbps.size() == 2 && kbps[1] > 0;
  });
}

// Programs that were built against the first release's headers rely on these.
TEST(LibraryLayout, TheFirstReleasesStructsAndNumbersStand) {
  EXPECT_EQ(LH_EVENT_ENDED, 17);
  EXPECT_EQ(LH_EVENT_STATE, 6);
  EXPECT_EQ(LH_TRANSFER_HOST, 7);
  EXPECT_EQ(LH_UNBAN, 9);
  EXPECT_EQ(LH_VIDEO, 1);
  if (sizeof(void*) != 8) return;
  EXPECT_EQ(sizeof(lh_options), 64);
  EXPECT_EQ(sizeof(lh_event), 96);
  EXPECT_EQ(sizeof(CallOptions), 10 * sizeof(std::string) + 24);
  EXPECT_EQ(sizeof(CallEvent), 5 * sizeof(std::string) + 2 * sizeof(Bytes) + 72);
}

TEST_F(Library, ALoneFounderWaitsForTheServersUnderEitherCouncil) {
  EventLoop never_run;
  UdpBuffers buffers(never_run);
  const UdpSocket silent(buffers, parse_address("127.0.0.1:0"), [](const Address&, ByteView) {});
  const std::string gone = to_string(silent.address());
  const auto options = [&](const std::string& name) {
    return CallOptions{
        .rendezvous = gone, .name = name, .listen = "127.0.0.1:0", .state_dir = scratch / name};
  };
  const auto first_state = [](Call& call) {
    const auto is_decided = [](const CallEvent& event) {
      return event.type == Type::kState && event.state != CallState::kJoining;
    };
    return await(call, is_decided).state;
  };
  Call ada(options("ada"));
  Call bo(options("bo"), Council::kMembers);
  EXPECT_EQ(first_state(ada), CallState::kDisconnected);
  EXPECT_EQ(first_state(bo), CallState::kDisconnected);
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

TEST_F(Library, AWaitToSleepEndsWhenAnotherThreadTakesItBack) {
  const auto ada = enter("ada");
  const auto bo = enter("bo");
  ASSERT_TRUE(bo->about_to_sleep(kPatience));  // so nobody can take over from Ada

  const Time began = boot_time();
  auto ready = std::async(std::launch::async, [&] { return ada->about_to_sleep(kPatience); });
  while (ready.wait_for(200ms) != std::future_status::ready) ada->network_changed();
  EXPECT_FALSE(ready.get());
  EXPECT_LT(boot_time() - began, kPatience);
}

TEST_F(Library, TheDestructorLeavesInGoodOrder) {
  auto ada = enter("ada");
  const auto bo = enter("bo");
  ada.reset();
  EXPECT_EQ(await(*bo, Type::kLeave).name, "ada");
}

TEST_F(Library, AKickCanBeUndoneOnce) {
  const auto ada = enter("ada");
  const auto bo = enter("bo");
  for (const Action order : {Action::kKick, Action::kUnban}) {
    const uint64_t request = ada->request(order, "bo");
    EXPECT_EQ(await(*ada, Type::kAcked).request, request);
  }
  ada->request(Action::kUnban, "bo");
  EXPECT_THAT(await(*ada, Type::kRefused).text, HasSubstr("is banned"));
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

TEST_F(Library, AnEndForAllDoesNotLookLikeOnesOwnLeave) {
  const auto ada = enter("ada");
  const auto bo = enter("bo");
  const auto cy = enter("cy");
  cy->leave();
  EXPECT_EQ(await(*cy, Type::kEnded).text, "");
  ada->request(Action::kEnd);
  const CallEvent last = await(*bo, Type::kEnded);
  EXPECT_EQ(last.text, kMeetingEnded);
  EXPECT_EQ(last.cause, CallCause::kMeetingEnded);
}

TEST_F(Library, ARotationArrivesUnderTheListenersIdAndTheSenderHasItsReport) {
  const auto ada = enter("ada");
  const auto bo = enter("bo");
  const std::string rotation = "urn:3gpp:video-orientation";
  EXPECT_THROW(ada->declare_extensions(Track::kVideo, {{0, rotation}}), std::invalid_argument);
  ada->declare_extensions(Track::kVideo, {{13, rotation}});
  bo->accept_extensions({{4, rotation}});
  Bytes packet{0x90, 0xe0, 0, 1, 0, 0, 0, 1, 0, 0, 0, 7, 0xbe, 0xde, 0, 1, 0xd0, 1, 0, 0, 42};
  ada->send_rtp(Track::kVideo, packet);
  packet[16] = 0x40;
  EXPECT_EQ(await(*bo, Type::kVideo).packet, packet);
  const Bytes report = ada->receiver_report(Track::kVideo);
  ASSERT_TRUE(rtp::is_rtcp(report));
  EXPECT_THAT(Bytes(report.begin() + 8, report.begin() + 12), testing::ElementsAre(0, 0, 0, 7));
}

TEST_F(Library, NoPacketOvertakesAChangeOfTheListenersIds) {
  const auto ada = enter("ada");
  const auto bo = enter("bo");
  const std::string rotation = "urn:3gpp:video-orientation";
  ada->declare_extensions(Track::kVideo, {{13, rotation}});
  for (uint8_t id = 1; id <= 14; ++id) {
    for (int busy = 0; busy < 500; ++busy) bo->request_keyframe("nobody");
    bo->accept_extensions({{id, rotation}});
    ada->send_rtp(Track::kVideo, Bytes{0x90, 0xe0, 0,    id, 0, 0,    0, id, 0, 0, 0,
                                       7,    0xbe, 0xde, 0,  1, 0xd0, 1, 0,  0, 42});
    EXPECT_EQ(await(*bo, Type::kVideo).packet.at(16) >> 4, id);
  }
}

TEST_F(Library, AReplayedScreenHasTheIdsThatAreAcceptedByThen) {
  const auto ada = enter("ada");
  const auto bo = enter("bo");
  const std::string rotation = "urn:3gpp:video-orientation";
  ada->declare_extensions(Track::kScreen, {{7, rotation}});
  Bytes slide{0x90, 0xe0, 0, 1, 0, 0, 0, 1, 0, 0, 0, 7, 0xbe, 0xde, 0, 1, 0x70, 1, 0, 0};
  slide.insert(slide.end(), {0x10, 0x50, 0x42, 0, 0x9d, 0x01, 0x2a, 0x80, 0x02, 0xe0, 0x01});
  slide.resize(600);
  ada->send_rtp(Track::kScreen, slide);
  EXPECT_EQ(await(*bo, Type::kScreen).packet.at(16) >> 4, 3);
  if (bo->showing().empty()) await(*bo, [&](const CallEvent&) { return !bo->showing().empty(); });

  bo->accept_extensions({{13, rotation}});
  bo->replay_screen("ada");
  EXPECT_EQ(await(*bo, Type::kScreen).packet.at(16) >> 4, 13);
}

TEST_F(Library, AnEmptyListOfExtensionsAtEitherEndLetsNoneThrough) {
  const auto ada = enter("ada");
  const auto bo = enter("bo");
  const auto passed_on = [&](uint8_t number) {
    ada->send_rtp(Track::kVideo, Bytes{0x90, 0xe0, 0,    number, 0, 0,    0, number, 0, 0, 0,
                                       7,    0xbe, 0xde, 0,      1, 0xd0, 1, 0,      0, 42});
    return await(*bo, Type::kVideo).packet;
  };
  ada->declare_extensions(Track::kVideo, {});
  EXPECT_EQ(passed_on(1), (Bytes{0x80, 0xe0, 0, 1, 0, 0, 0, 1, 0, 0, 0, 7, 42}));
  ada->declare_extensions(Track::kVideo, {{13, "urn:3gpp:video-orientation"}});
  bo->accept_extensions({});
  EXPECT_EQ(passed_on(2), (Bytes{0x80, 0xe0, 0, 2, 0, 0, 0, 2, 0, 0, 0, 7, 42}));
}

TEST_F(Library, AChairInCppAdmitsAGuestInC) {
  const auto ada = enter("ada");
  ada->request(Action::kDoor, "lobby");
  await(*ada, Type::kAcked);
  const std::string folder = scratch / "bo";
  lh_options options{.invite = invite.c_str(), .name = "bo", .listen = "127.0.0.1:0"};
  options.state_dir = folder.c_str();
  const std::unique_ptr<lh_call, decltype(&lh_close)> bo(lh_open(&options), lh_close);
  lh_event event{};
  while (event.state != LH_WAITING) ASSERT_EQ(lh_next_event(bo.get(), &event, 60'000), 1);
  while (ada->meeting().waiting.empty()) await(*ada, Type::kMeeting);
  ada->order(Action::kAdmit, ada->meeting().waiting.at(0));

  const std::string body("\0\xff", 2);
  lh_request(bo.get(), LH_RAISE_HAND, nullptr);
  lh_post(bo.get(), body.data(), body.size());
  EXPECT_EQ(await(*ada, Type::kPost).text, body);
  while (event.type != LH_EVENT_POST) ASSERT_EQ(lh_next_event(bo.get(), &event, 60'000), 1);
  EXPECT_GT(lh_event_time_ms(bo.get()), 0);
  lh_person hand{};
  EXPECT_EQ(lh_hands(bo.get(), &hand, 1), 1);
  EXPECT_STREQ(hand.name, "bo");
  lh_meeting_rules rules{};
  EXPECT_EQ(lh_meeting(bo.get(), &rules), 0);
  EXPECT_EQ(rules.door, LH_DOOR_LOBBY);
  EXPECT_EQ(lh_waiting(bo.get(), nullptr, 0), 0);
  EXPECT_EQ(ada->invite(), invite);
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

  std::array<lh_member, 2> members{};
  EXPECT_EQ(lh_set_microphone(bo.get(), 0), 0);
  EXPECT_EQ(lh_members(bo.get(), nullptr, 0), 2);
  ASSERT_EQ(lh_members(bo.get(), members.data(), members.size()), 2);
  std::ranges::sort(members, {}, [](const lh_member& one) { return std::string(one.name); });
  EXPECT_TRUE(members[0].name == std::string("ada") && members[0].moderator);
  EXPECT_TRUE(members[1].camera && !members[1].microphone);
  const std::array pins{"ada"};
  EXPECT_EQ(lh_watch(bo.get(), 4, pins.data(), pins.size(), 0), 0);
  EXPECT_EQ(lh_watch(bo.get(), 4, nullptr, 1, 0), -1);
  EXPECT_EQ(lh_set_data_mode(bo.get(), LH_DATA_SAVER), 0);
  EXPECT_EQ(lh_set_data_mode(bo.get(), LH_DATA_NO_MEDIA + 1), -1);
  EXPECT_THAT(lh_error(), HasSubstr("data mode"));
  EXPECT_EQ(lh_set_tile_heights(bo.get(), 360, 120), 0);
  EXPECT_EQ(lh_set_camera_layers(bo.get(), 4), -1);
  EXPECT_THAT(lh_error(), HasSubstr("1 to 3"));
  EXPECT_EQ(lh_showing(bo.get(), nullptr, 0), 0);
  const std::array<lh_extension, 2> extensions{{{3, "urn:a"}, {3, "urn:b"}}};
  EXPECT_EQ(lh_declare_extensions(bo.get(), LH_VIDEO, extensions.data(), 1), 0);
  EXPECT_EQ(lh_accept_extensions(bo.get(), extensions.data(), 2), -1);
  EXPECT_THAT(lh_error(), HasSubstr("one id"));
  EXPECT_EQ(lh_receiver_report(bo.get(), LH_AUDIO, 0, nullptr, 0), 0);

  double value = 0;
  EXPECT_EQ(lh_stat(bo.get(), "bytesSent", &value), 0);
  EXPECT_GT(value, 0);
  EXPECT_EQ(lh_stat(bo.get(), "nonsense", &value), -1);
  EXPECT_EQ(lh_about_to_sleep(bo.get(), 30'000), 1);
  EXPECT_EQ(lh_network_changed(bo.get()), 0);
}

}  // namespace
}  // namespace lanternhall
