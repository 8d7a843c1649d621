#include "room/room.h"

#include <algorithm>
#include <array>
#include <utility>

namespace lanternhall::room {
namespace {

using nlohmann::json;
using Type = CallEvent::Type;

// No event says that a picture has stopped for want of room, or that a ban was lifted.
constexpr Duration kLookEvery = 1s;

json json_of(const CallMember& member) {
  return {{"name", member.name},
          {"moderator", member.moderator},
          {"stand_in", member.stand_in},
          {"muted", member.muted},
          {"microphone", member.microphone},
          {"camera", member.camera},
          {"away", member.away},
          {"silent", member.silent},
          {"id", std::to_string(member.id)}};
}

json json_of(const ShownTrack& shown) {
  return {{"name", shown.name}, {"screen", shown.track == Track::kScreen}};
}

json json_of(const StoppedTrack& video) {
  return {{"name", video.name},
          {"screen", video.track == Track::kScreen},
          {"link", video.link},
          {"of", video.of}};
}

template <class Item>
json json_of(const std::vector<Item>& items) {
  json list = json::array();
  for (const Item& item : items) list.push_back(json_of(item));
  return list;
}

}  // namespace

std::string to_text(const json& message) {
  return message.dump(-1, ' ', false, json::error_handler_t::replace);
}

const char* word_for(CallState state) {
  return std::array{"joining", "connected", "recovering", "disconnected",
                    "left",    "kicked",    "waiting"}
      .at(static_cast<size_t>(state));
}

Room::Room(Participant& participant) : participant_(participant), attendance_(participant) {
  view_ = {{"name", participant.name()},
           {"invite", participant.invite()},
           {"moderator_link", ""},
           {"needs_reopening", false},
           {"state", "joining"},
           {"why", ""},
           {"ended", false},
           {"host", ""},
           {"microphone", participant.microphone_on()},
           {"camera", participant.camera_on()}};
  for (const char* list : {"members", "banned", "speakers", "showing", "stopped", "pins"})
    view_[list] = json::array();
}

void Room::on_event(const CallEvent& event) {
  if (view_["ended"] == true) return;
  if (chat_.on_event(event)) ++version_;
  switch (event.type) {
    case Type::kState:
      show("state", word_for(event.state));
      show("needs_reopening", event.target == "reopen");
      show("why", event.text);
      break;
    case Type::kEnded:
      show("ended", true);
      show("why", event.text);
      break;
    case Type::kHost:
      show("host", event.name);
      break;
    case Type::kInvite:
      if (show("invite", participant_.invite())) chat_.add("invite_changed", {});
      show("moderator_link", participant_.moderator_link());
      break;
    case Type::kSpeakers:
      show("speakers", event.names);
      break;
    case Type::kShowing:
      show("showing", json_of(participant_.showing()));
      break;
    case Type::kMute:
    case Type::kMembers:
      follow_members(event.since_switched_on);
      break;
    default:
      break;
  }
}

// Only this member's own entry says whether it is muted. It has none once it has left, or while it
// is being let in again, and that is no unmute.
void Room::follow_members(bool mute_since_switched_on) {
  const std::vector<CallMember> members = participant_.members();
  show("members", json_of(members));
  show("moderator_link", participant_.moderator_link());
  const auto own = std::ranges::find(members, participant_.name(), &CallMember::name);
  // After an outage or a restart, a mute may come together with its unmute.
  const bool was_muted = muted_ || mute_since_switched_on;
  const bool is_muted = own == members.end() ? was_muted : own->muted;
  if (!muted_ && (was_muted || is_muted)) switch_off();
  if (was_muted && !is_muted) chat_.add("unmuted", {});
  if (was_muted != is_muted) ++version_;
  muted_ = is_muted;
}

// The user takes a mute to mean silence. So it switches everything off, whatever the page is doing,
// and only they can switch it on after the unmute.
void Room::switch_off() {
  for (const Track track : {Track::kAudio, Track::kVideo, Track::kScreen}) perform(Switch{track});
  ++mutes_;
  ++version_;
}

void Room::tick(Time now) {
  attendance_.tick(now);
  if (now < look_at_ || !attendance_.is_attended()) return;
  look_at_ = now + kLookEvery;
  show("stopped", json_of(participant_.stopped_video()));
  show("banned", participant_.banned());
}

bool Room::show(const char* key, json value) {
  if (view_[key] == value) return false;
  view_[key] = std::move(value);
  ++version_;
  return true;
}

json Room::view(uint64_t line) const {
  json result = view_;
  result["version"] = version_;
  result["taken"] = taken_;
  result["muted"] = muted_;
  result["mutes"] = mutes_;
  chat_.write(line, result);
  return result;
}

std::optional<std::string> Room::next_view() {
  if (std::exchange(version_sent_, version_) == version_) return std::nullopt;
  return to_text({{"view", view(std::exchange(lines_sent_, chat_.next_line()))}});
}

uint64_t Room::change_page() {
  perform(Switch{Track::kScreen});  // a page shares only after its user has chosen what
  ++version_;
  return std::exchange(taken_, 0);
}

std::string Room::receive(std::string_view message) {
  const auto [number, request] = parse_message(message);
  std::string error;
  if (!request) {
    error = "the page's request was not understood";
  } else if (number > taken_) {
    error = std::visit([this](const auto& one) { return this->perform(one); }, *request);
    if (error.empty()) {
      taken_ = number;
      ++version_;
    }
  }
  return to_text({{"answer", number}, {"error", error}});
}

std::string Room::perform(const Chat& chat) {
  if (chat_.is_full()) return "too many of your messages are waiting already";
  chat_.await(participant_.request(Action::kChat, chat.text), chat.text);
  return {};
}

std::string Room::perform(const Order& order) {
  participant_.order(order.action, order.target);
  return {};
}

std::string Room::perform(const ByName& request) {
  participant_.request(request.action, request.target);
  return {};
}

std::string Room::perform(const Watch& watch) {
  std::string fault = attendance_.watch(watch.options);
  if (fault.empty()) show("pins", watch.pins);
  return fault;
}

std::string Room::perform(const Switch& change) {
  const bool on = change.on && !muted_;
  participant_.set_switch(change.track, on);
  if (change.track == Track::kAudio) show("microphone", on);
  if (change.track == Track::kVideo) show("camera", on);
  return {};
}

std::string Room::perform(const Leave& /*leave*/) {
  participant_.leave();
  return {};
}

}  // namespace lanternhall::room
