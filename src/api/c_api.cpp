#include <cstdio>
#include <functional>
#include <mutex>
#include <stdexcept>

#include "core/boundary/config.h"
#include "lanternhall/call.h"
#include "lanternhall/lanternhall.h"
#include "lanternhall/owner.h"
#include "lanternhall/splicer.h"
#include "session/mirrors.h"

using lanternhall::mirrors;

static_assert(mirrors(LH_WAITING, lanternhall::CallState::kWaiting));
static_assert(mirrors(LH_DOOR_LOCKED, lanternhall::Door::kLocked));
static_assert(mirrors(LH_SCREEN, lanternhall::Track::kScreen));
static_assert(mirrors(LH_CLOSE_VOTE, lanternhall::Action::kCloseVote));
static_assert(mirrors(LH_COUNCIL_SERVERS, lanternhall::Council::kServers));
static_assert(mirrors(LH_EVENT_MESSAGE, lanternhall::CallEvent::Type::kMessage));
static_assert(LH_NAME_SIZE == lanternhall::kMaxNameBytes + 1);

struct lh_call {  // NOLINT(readability-identifier-naming)
  lanternhall::Call call;
  // What the last lh_event points into.
  lanternhall::CallEvent event;
  std::vector<const char*> names;
  std::mutex watching_mutex;
  lanternhall::WatchOptions watching;
};

struct lh_splicer {  // NOLINT(readability-identifier-naming)
  lanternhall::Splicer splicer;
};

namespace {

thread_local std::string last_error;

// No exception may cross into C.
template <class Work>
int64_t guarded(Work work) {
  try {
    if constexpr (std::is_void_v<decltype(work())>) {
      work();
      return 0;
    } else {
      return work();
    }
  } catch (const std::exception& error) {
    last_error = error.what();
    return -1;
  }
}

template <class T>
T& required(T* pointer) {
  if (pointer == nullptr) throw std::invalid_argument("a required argument is NULL");
  return *pointer;
}

template <class Inner, class Outer>
Inner checked_enum(Outer value, Outer last) {
  if (static_cast<unsigned>(value) > static_cast<unsigned>(last)) {
    throw std::invalid_argument("an enum's value is out of range");
  }
  return static_cast<Inner>(value);
}

std::string text(const char* given) { return given == nullptr ? "" : given; }

std::chrono::milliseconds timeout_of(int timeout_ms) {
  return timeout_ms < 0 ? std::chrono::milliseconds::max() : std::chrono::milliseconds{timeout_ms};
}

lh_event view_of_event(lh_call& call) {
  const lanternhall::CallEvent& event = call.event;
  call.names.clear();
  for (const std::string& name : event.names) call.names.push_back(name.c_str());
  return {.type = static_cast<lh_event_type>(event.type),
          .name = event.name.c_str(),
          .target = event.target.c_str(),
          .text = event.text.c_str(),
          .text_size = event.text.size(),
          .index = event.index,
          .request = event.request,
          .state = static_cast<lh_state>(event.state),
          .names = call.names.data(),
          .name_count = call.names.size(),
          .packet = event.packet.data(),
          .packet_size = event.packet.size()};
}

template <class Inner, class Outer, class Convert>
size_t copy_out(const std::vector<Inner>& all, Outer* out, size_t room, Convert convert) {
  for (size_t i = 0; i < std::min(all.size(), room); ++i) (&required(out))[i] = convert(all[i]);
  return all.size();
}

template <class Outer>
Outer named(const std::string& name, Outer outer) {
  name.copy(outer.name, LH_NAME_SIZE - 1);
  return outer;
}

lh_person person(const std::string& name) { return named(name, lh_person{}); }

lanternhall::HeaderExtensions by_id(const lh_extension* extensions, size_t count) {
  lanternhall::HeaderExtensions uris;
  for (size_t i = 0; i < count; ++i) {
    const lh_extension& one = (&required(extensions))[i];
    if (!uris.emplace(one.id, text(one.uri)).second) {
      throw std::invalid_argument("two header extensions have one id");
    }
  }
  return uris;
}

lanternhall::CallOptions translated(const lh_options& given) {
  return {.rendezvous = text(given.rendezvous),
          .invite = text(given.invite),
          .name = text(given.name),
          .listen = text(given.listen),
          .state_dir = text(given.state_dir),
          .identity = text(given.identity),
          .region = text(given.region),
          .uplink_kbps = given.uplink_kbps,
          .max_children = given.max_children};
}

// A change that is refused leaves nothing behind.
int change_watching(lh_call* call, const auto& change) {
  return guarded([&] {
    const std::scoped_lock lock(required(call).watching_mutex);
    lanternhall::WatchOptions options = call->watching;
    change(options);
    call->call.watch(options);
    call->watching = std::move(options);
  });
}

}  // namespace

const char* lh_error() { return last_error.c_str(); }

lh_options lh_default_options() {
  return {.max_children = lanternhall::CallOptions{}.max_children};
}

lh_call* lh_open(const lh_options* options) {
  lh_call* call = nullptr;
  guarded([&] { call = new lh_call{lanternhall::Call(translated(required(options)))}; });
  return call;
}

lh_call* lh_open_with_council(const lh_options* options, lh_council council) {
  return lh_open_with_token(options, council, nullptr);
}

lh_call* lh_open_with_token(const lh_options* options, lh_council council, const char* token) {
  lh_call* call = nullptr;
  guarded([&] {
    lanternhall::CallOptions whole = translated(required(options));
    whole.token = text(token);
    call = new lh_call{
        lanternhall::Call(whole, checked_enum<lanternhall::Council>(council, LH_COUNCIL_SERVERS))};
  });
  return call;
}

lh_call* lh_open_with_grant(const lh_options* options, const char* grant) {
  lh_call* call = nullptr;
  guarded([&] {
    lanternhall::CallOptions whole = translated(required(options));
    whole.grant = text(grant);
    call = new lh_call{lanternhall::Call(whole)};
  });
  return call;
}

int lh_create_call(const char* rendezvous, const char* owner, int demands_grants, char id[33],
                   char* invite, size_t size) {
  return guarded([&] {
    required(id);
    const auto call =
        lanternhall::create_call({text(rendezvous), text(owner), demands_grants != 0});
    std::snprintf(id, 33, "%s", call.id.c_str());
    return std::snprintf(invite, invite == nullptr ? 0 : size, "%s", call.invite.c_str());
  });
}

int lh_give_order(const char* owner, const char* invite, lh_action action, const char* argument,
                  const char* account) {
  return guarded([&] {
    const auto order = checked_enum<lanternhall::Action>(action, LH_CLOSE_VOTE);
    if (account == nullptr)
      return lanternhall::give_order(text(owner), text(invite), order, text(argument));
    if (argument != nullptr)
      throw std::invalid_argument("give an argument or an account, not both");
    lanternhall::give_order_on_account(text(owner), text(invite), order, account);
  });
}

int lh_replace_invite(const char* owner, const char* invite, char* new_invite, size_t size) {
  return guarded([&] {
    required(new_invite);
    const auto call = lanternhall::replace_invite(text(owner), text(invite));
    return std::snprintf(new_invite, size, "%s", call.invite.c_str());
  });
}

void lh_close(lh_call* call) { delete call; }

int lh_invite(const lh_call* call, char* buffer, size_t size) {
  return guarded([&] {
    const std::string invite = required(call).call.invite();
    return std::snprintf(buffer, buffer == nullptr ? 0 : size, "%s", invite.c_str());
  });
}

int lh_link(const lh_call* call, char* buffer, size_t size) {
  return guarded([&] {
    const std::string link = required(call).call.link();
    return std::snprintf(buffer, buffer == nullptr ? 0 : size, "%s", link.c_str());
  });
}

int lh_moderator_link(const lh_call* call, char* buffer, size_t size) {
  return guarded([&] {
    const std::string link = required(call).call.moderator_link();
    return std::snprintf(buffer, buffer == nullptr ? 0 : size, "%s", link.c_str());
  });
}

int lh_stat(const lh_call* call, const char* name, double* value) {
  return guarded([&] {
    const lanternhall::CallStats stats = required(call).call.stats();
    const auto found = stats.figures.find(text(name));
    if (found == stats.figures.end())
      throw std::invalid_argument("no figure is named " + text(name));
    required(value) = found->second;
  });
}

int lh_members(const lh_call* call, lh_member* members, size_t count) {
  return guarded([&] {
    return copy_out(required(call).call.members(), members, count, [](const auto& one) {
      return named(one.name, lh_member{{},
                                       one.moderator,
                                       one.muted,
                                       one.microphone,
                                       one.camera,
                                       one.away,
                                       one.silent,
                                       one.stand_in});
    });
  });
}

int lh_meeting(const lh_call* call, lh_meeting_rules* rules) {
  return guarded([&] {
    const lanternhall::CallMeeting meeting = required(call).call.meeting();
    required(rules) = {static_cast<lh_door>(meeting.door), meeting.only_moderators_chat,
                       meeting.only_moderators_share};
  });
}

int lh_waiting(const lh_call* call, lh_person* people, size_t count) {
  return guarded([&] {
    return copy_out(required(call).call.meeting().waiting, people, count,
                    [](const auto& one) { return person(one.name); });
  });
}

int lh_hands(const lh_call* call, lh_person* people, size_t count) {
  return guarded(
      [&] { return copy_out(required(call).call.meeting().hands, people, count, person); });
}

int lh_recording(const lh_call* call, lh_person* people, size_t count) {
  return guarded(
      [&] { return copy_out(required(call).call.meeting().recording, people, count, person); });
}

int lh_showing(const lh_call* call, lh_shown_track* tracks, size_t count) {
  return guarded([&] {
    return copy_out(required(call).call.showing(), tracks, count, [](const auto& one) {
      return named(one.name, lh_shown_track{{}, static_cast<lh_track>(one.track), one.layer});
    });
  });
}

int lh_layers_kbps(const lh_call* call, lh_track track, uint32_t* kbps, size_t count) {
  return guarded([&] {
    const auto inner = checked_enum<lanternhall::Track>(track, LH_SCREEN);
    return copy_out(required(call).call.layers_kbps(inner), kbps, count, std::identity{});
  });
}

int lh_next_event(lh_call* call, lh_event* event, int timeout_ms) {
  return guarded([&] {
    lh_event& out = required(event);
    auto next = required(call).call.next_event(timeout_of(timeout_ms));
    if (!next) return false;
    call->event = std::move(*next);
    out = view_of_event(*call);
    return true;
  });
}

int64_t lh_event_time_ms(const lh_call* call) {
  return guarded([&] { return required(call).event.time_ms; });
}

int lh_event_begins_meeting(const lh_call* call) {
  return guarded([&] { return required(call).event.begins_meeting; });
}

const char* lh_event_account(const lh_call* call) {
  return call == nullptr ? "" : call->event.account.c_str();
}

uint64_t lh_event_member_id(const lh_call* call) { return call == nullptr ? 0 : call->event.id; }

int lh_event_fd(const lh_call* call) {
  return guarded([&] { return required(call).call.event_fd(); });
}

int64_t lh_request(lh_call* call, lh_action action, const char* argument) {
  return guarded([&] {
    return required(call).call.request(checked_enum<lanternhall::Action>(action, LH_CLOSE_VOTE),
                                       text(argument));
  });
}

int64_t lh_vote(lh_call* call, uint64_t index, const char* choice) {
  return guarded([&] { return required(call).call.vote(index, text(choice)); });
}

int64_t lh_send_message(lh_call* call, const char* body, const char* to, int life_ms) {
  return guarded([&] {
    if (to != nullptr && *to == 0) throw std::invalid_argument("the recipient's name is empty");
    return required(call).call.send_message(text(body), {text(to)},
                                            std::chrono::milliseconds(life_ms));
  });
}

int64_t lh_post(lh_call* call, const void* body, size_t size) {
  return guarded([&] {
    const char* bytes = size == 0 ? "" : &required(static_cast<const char*>(body));
    return required(call).call.request(lanternhall::Action::kPost, {bytes, size});
  });
}

int lh_send_rtp(lh_call* call, lh_track track, const uint8_t* packet, size_t size) {
  return guarded([&] {
    required(call).call.send_rtp(checked_enum<lanternhall::Track>(track, LH_SCREEN),
                                 {&required(packet), size});
  });
}

int lh_set_camera_layers(lh_call* call, uint32_t count) {
  return guarded([&] { required(call).call.set_camera_layers(count); });
}

int lh_send_camera_rtp(lh_call* call, uint32_t layer, const uint8_t* packet, size_t size) {
  return guarded([&] { required(call).call.send_camera_rtp(layer, {&required(packet), size}); });
}

int lh_send_rtcp(lh_call* call, lh_track track, const uint8_t* packet, size_t size) {
  return guarded([&] {
    required(call).call.send_rtcp(checked_enum<lanternhall::Track>(track, LH_SCREEN),
                                  {&required(packet), size});
  });
}

int lh_receiver_report(lh_call* call, lh_track track, uint32_t layer, uint8_t* packet,
                       size_t size) {
  return guarded([&] {
    const std::vector<uint8_t> report = required(call).call.receiver_report(
        checked_enum<lanternhall::Track>(track, LH_SCREEN), layer);
    if (size > 0 && report.size() <= size) std::ranges::copy(report, &required(packet));
    return static_cast<int>(report.size());
  });
}

int lh_declare_extensions(lh_call* call, lh_track track, const lh_extension* extensions,
                          size_t count) {
  return guarded([&] {
    required(call).call.declare_extensions(checked_enum<lanternhall::Track>(track, LH_SCREEN),
                                           by_id(extensions, count));
  });
}

int lh_accept_extensions(lh_call* call, const lh_extension* extensions, size_t count) {
  return guarded([&] { required(call).call.accept_extensions(by_id(extensions, count)); });
}

int lh_watch(lh_call* call, uint32_t tiles, const char* const* pins, size_t pin_count,
             uint32_t max_kbps) {
  return change_watching(call, [&](lanternhall::WatchOptions& options) {
    options.tiles = tiles;
    options.max_kbps = max_kbps;
    options.pins.clear();
    for (size_t i = 0; i < pin_count; ++i) options.pins.push_back(text((&required(pins))[i]));
  });
}

int lh_set_data_mode(lh_call* call, int mode) {
  return change_watching(call, [&](lanternhall::WatchOptions& options) {
    options.data = static_cast<lanternhall::DataMode>(mode);
  });
}

int lh_set_tile_heights(lh_call* call, uint32_t stage_height, uint32_t tile_height) {
  return change_watching(call, [&](lanternhall::WatchOptions& options) {
    options.stage_height = stage_height;
    options.tile_height = tile_height;
  });
}

int lh_set_microphone(lh_call* call, int on) {
  return guarded([&] { required(call).call.set_microphone(on != 0); });
}

int lh_set_camera(lh_call* call, int on) {
  return guarded([&] { required(call).call.set_camera(on != 0); });
}

int lh_set_screen(lh_call* call, int on) {
  return guarded([&] { required(call).call.set_screen(on != 0); });
}

int lh_set_screen_sound(lh_call* call, int on) {
  return guarded([&] { required(call).call.set_screen_sound(on != 0); });
}

int lh_microphone_on(const lh_call* call) {
  return guarded([&] { return required(call).call.microphone_on() ? 1 : 0; });
}

int lh_camera_on(const lh_call* call) {
  return guarded([&] { return required(call).call.camera_on() ? 1 : 0; });
}

int lh_set_away(lh_call* call, int away) {
  return guarded([&] { required(call).call.set_away(away != 0); });
}

int lh_replay_screen(lh_call* call, const char* speaker) {
  return guarded([&] { required(call).call.replay_screen(text(speaker)); });
}

int lh_request_keyframe(lh_call* call, const char* speaker) {
  return guarded([&] { required(call).call.request_keyframe(text(speaker)); });
}

int lh_about_to_sleep(lh_call* call, int timeout_ms) {
  return guarded([&] { return required(call).call.about_to_sleep(timeout_of(timeout_ms)); });
}

int lh_network_changed(lh_call* call) {
  return guarded([&] { required(call).call.network_changed(); });
}

int lh_leave(lh_call* call) {
  return guarded([&] { required(call).call.leave(); });
}

lh_splicer* lh_splicer_open(lh_track track, uint32_t ssrc, const lh_format* formats, size_t count) {
  lh_splicer* splicer = nullptr;
  guarded([&] {
    lanternhall::Splicer::PayloadTypes types;
    for (size_t i = 0; i < count; ++i) {
      const lh_format& format = (&required(formats))[i];
      types[text(format.codec)] = format.payload_type;
    }
    splicer = new lh_splicer{{checked_enum<lanternhall::Track>(track, LH_SCREEN), ssrc, types}};
  });
  return splicer;
}

int lh_splice(lh_splicer* splicer, const lh_event* event, lh_play play, void* user) {
  return guarded([&] {
    const lh_event& given = required(event);
    auto& output = required(play);
    required(splicer).splicer.splice(
        {.type = static_cast<lanternhall::CallEvent::Type>(given.type),
         .name = text(given.name),
         .text = text(given.text),
         .packet = {given.packet, given.packet + given.packet_size}},
        [&](std::span<const uint8_t> packet) { output(user, packet.data(), packet.size()); });
  });
}

void lh_splicer_close(lh_splicer* splicer) { delete splicer; }
