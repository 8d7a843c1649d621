#include "room/room.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

namespace lanternhall::room {
namespace {

using nlohmann::json;
using Type = CallEvent::Type;

// No event says how good the paths are, that a picture lacks room, or that a ban was lifted.
constexpr Duration kLookEvery = 1s;
// More than the minutes of one meeting can hold.
constexpr uint64_t kMostEventsKept = 50'000;

json json_of(const CallMember& member) {
  return {{"name", member.name},
          {"moderator", member.moderator},
          {"stand_in", member.stand_in},
          {"by_grant", member.by_grant},
          {"account", member.account},
          {"service", member.is_service},
          {"relay_only", member.relay_only},
          {"muted", member.muted},
          {"microphone", member.microphone},
          {"camera", member.camera},
          {"away", member.away},
          {"silent", member.silent},
          {"id", fmt::format("{:016x}", member.id)}};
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

json json_of(const std::optional<CallVote>& vote) {
  if (!vote) return nullptr;
  return {{"vote", vote->index},
          {"question", vote->question},
          {"choices", vote->choices},
          {"totals", vote->totals},
          {"electorate", vote->electorate},
          {"open", vote->is_open},
          {"fingerprint", vote->fingerprint},
          {"yet_to_vote", vote->yet_to_vote}};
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

Room::Room(Participant& participant)
    : participant_(participant),
      attendance_(participant),
      chat_(participant.name()),
      minutes_(participant.name(), kEarlierMeetings),
      quality_(participant.name()),
      recording_(participant) {
  view_ = {{"name", participant.name()},
           {"invite", participant.invite()},
           {"link", ""},
           {"moderator_link", ""},
           {"needs_reopening", false},
           {"state", "joining"},
           {"why", ""},
           {"notice", ""},
           {"closed", false},
           {"has_earlier_minutes", false},
           {"name_refused", false},
           {"poor", false},
           {"quality", nullptr},
           {"ended", false},
           {"host", ""},
           {"microphone", participant.microphone_on()},
           {"camera", participant.camera_on()}};
  for (const char* list : {"members", "banned", "speakers", "showing", "stopped", "pins",
                           "reactions", "captions", "reopening_waits_for"})
    view_[list] = json::array();
  participant.keep_events_after(0);
  follow_meeting();
}

void Room::on_event(const CallEvent& event) {
  if (view_["ended"] == true) return;
  if (chat_.on_event(event)) ++version_;
  take_minutes(event);
  quality_.on_event(now_, event);
  recording_.on_event(event);
  follow_own_mute(event);
  // A member that returns is first told how the last meeting ended.
  if (event.type == Type::kEnd || event.type == Type::kJoin)
    show("closed", event.type == Type::kEnd && view_["state"] != "joining");
  switch (event.type) {
    case Type::kState:
      show("state", word_for(event.state));
      show("link", participant_.link());
      show("needs_reopening", event.target == "reopen");
      show("reopening_waits_for", event.names);
      show("why", event.text);
      show("notice", plain_sentence(event, kCutOff));
      show("reaches_nobody", event.cause == CallCause::kNetworkBlocks);
      break;
    case Type::kEnded:
      on_ended(event);
      break;
    case Type::kPost:
      // Those that this member is catching up on are history.
      if ((view_["state"] == "connected" || view_["state"] == "recovering") &&
          reactions_.take(event))
        show("reactions", reactions_.latest());
      break;
    case Type::kMessage:
      take_caption(event);
      break;
    case Type::kVoteOpened:
    case Type::kBallot:
    case Type::kVoteClosed:
      last_of_vote_ = event.index;
      break;
    case Type::kMeeting:
      follow_meeting();
      break;
    case Type::kMicrophoneOff:
      if (event.since_switched_on) break;  // a whole mute, which follow_members() has shown
      if (event.name.empty()) {            // this member has been away from the meeting
        switch_off();
        perform(Record{false});
        break;
      }
      participant_.set_screen_sound(false);
      perform(Switch{Track::kAudio});
      ++quietings_;
      ++version_;
      break;
    case Type::kHost:
      show("host", event.name);
      break;
    case Type::kInvite:
      if (show("invite", participant_.invite())) chat_.add("invite_changed");
      show("link", participant_.link());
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

void Room::on_ended(const CallEvent& last) {
  show("ended", true);
  show("name_refused", is_about_the_name(last.cause));
  show("why", last.text);
  show("notice", plain_sentence(last, "Something went wrong, so try to join again."));
  // The page can ask for nothing more.
  if (own_.name.empty()) return;
  note_who_is_present();
  minutes_.note_departure(clock_.unix_ms(now_));
  show("has_earlier_minutes", minutes_.attended().size() > 1);
  for (const char* what : {"minutes", "earlier_minutes", "quality"})
    view_["files"][what] = files(what);
  // Signing replays the whole log, which is worth the wait only after a vote.
  // Nothing can wait for the storage now, so they need only have the whole vote.
  if (last_of_vote_ == 0) return;
  if (const Result<json> minutes = signed_minutes({.shown = last_of_vote_});
      minutes && !minutes->empty())
    view_["files"]["signed_minutes"] = *minutes;
}

// Only this member's own entry says whether it is muted. It has none once it has left, or while it
// is being let in again, and that is no unmute.
void Room::follow_members(bool mute_since_switched_on) {
  const std::vector<CallMember> members = participant_.members();
  if (show("members", json_of(members))) follow_lobby();
  show("moderator_link", participant_.moderator_link());
  const auto own = std::ranges::find(members, participant_.name(), &CallMember::name);
  // After an outage or a restart, a mute may come together with its unmute.
  const bool was_muted = muted_ || mute_since_switched_on;
  const bool is_muted = own == members.end() ? was_muted : own->muted;
  if (!muted_ && (was_muted || is_muted)) switch_off();
  // A removal that waits silences its target too, and the end of that is no unmute.
  const bool may_be_removed = view_["state"] == "kicked" || view_["state"] == "disconnected";
  saw_mute_ |= mute_since_switched_on;
  if (was_muted && !is_muted && view_["closed"] == false && (saw_mute_ || !may_be_removed))
    is_unmute_untold_ = true;
  saw_mute_ &= is_muted;
  if (was_muted != is_muted) ++version_;
  muted_ = is_muted;
  if (own != members.end()) own_ = *own;
  tell_of_unmute();
  follow_rights();
}

// A mute that ends with its meeting has its subject for an author.
void Room::follow_own_mute(const CallEvent& event) {
  const bool is_unmute = event.type == Type::kUnmute;
  if (!is_unmute && event.type != Type::kMute) return;
  // It may have come back under other capitals, and may not be listed yet.
  if (own_.id != 0 && event.target_id != 0 ? event.target_id != own_.id
                                           : !alike_(event.target, participant_.name()))
    return;
  unmuter_ = !is_unmute                   ? Unmuter::kNotYetKnown
             : event.name == event.target ? Unmuter::kNobody
                                          : Unmuter::kModerator;
  tell_of_unmute();
}

void Room::tell_of_unmute() {
  if (unmuter_ == Unmuter::kNotYetKnown || !std::exchange(is_unmute_untold_, false)) return;
  if (std::exchange(unmuter_, Unmuter::kModerator) == Unmuter::kNobody || muted_) return;
  chat_.add("unmuted");
  ++version_;
}

void Room::take_minutes(const CallEvent& event) {
  if (event.begins_meeting) follow_members(false);  // the list may be of an earlier one
  // Only now is the list sure to be of the meeting that the minutes have come to.
  if (event.type == Type::kState && event.state == CallState::kConnected) {
    follow_members(false);
    note_who_is_present();
  }
  if (event.type == Type::kState && event.state == CallState::kKicked && !own_.name.empty())
    minutes_.note_removal();
  minutes_.on_event(event);
  if (event.is_logged()) {
    const uint64_t needed = event.index - minutes_.first_index() + 1;
    participant_.keep_events_after(event.index - std::min(needed, kMostEventsKept));
  }
}

// A latecomer is not told of the others' joins.
void Room::note_who_is_present() {
  Minutes& minutes = minutes_.current();
  for (const json& member : view_["members"]) {
    if (member["service"] == true) continue;
    if (minutes.lacks_start() || member["name"] == own_.name) minutes.note_present(member["name"]);
  }
}

void Room::follow_meeting() {
  meeting_ = participant_.meeting();
  follow_lobby();
  show("meeting",
       {{"door", std::array{"open", "lobby", "locked"}.at(static_cast<size_t>(meeting_.door))},
        {"lobby", json_of(meeting_.waiting)},
        {"hands", meeting_.hands},
        {"recording", meeting_.recording},
        {"only_moderators_chat", meeting_.only_moderators_chat},
        {"only_moderators_share", meeting_.only_moderators_share},
        {"only_moderators_speak", meeting_.only_moderators_speak},
        {"only_moderators_record", meeting_.only_moderators_record},
        {"demands_grants", meeting_.demands_grants},
        {"floor", meeting_.floor},
        {"title", meeting_.title},
        {"vote", json_of(meeting_.vote)}});
  follow_rights();
  follow_recording();
}

// Whoever waits under a member's name is refused once admitted. Only those inside are told so
// sooner, or a stranger could find out who is there by knocking.
void Room::follow_lobby() {
  json clashes = json::array();
  for (const CallMember& visitor : meeting_.waiting) {
    const auto is_namesake = [&](const json& member) {
      return alike_(member["name"].get_ref<const std::string&>(), visitor.name);
    };
    if (std::ranges::any_of(view_["members"], is_namesake)) clashes.push_back(visitor.name);
  }
  show("clashes", std::move(clashes));
}

// The call enforces these. The page only offers nothing that would be refused.
void Room::follow_rights() {
  const bool chairs = own_.moderator && !own_.stand_in;
  // A moderator's rights may show just after the meeting's rules.
  const bool is_in_audience = meeting_.only_moderators_speak && !own_.name.empty() && !chairs &&
                              std::ranges::count(meeting_.floor, own_.name) == 0;
  if (!std::exchange(is_in_audience_, is_in_audience) && is_in_audience) switch_off();
  const bool may_record = chairs || !meeting_.only_moderators_record;
  if (!may_record) recording_.want(false);
  show("may", {{"speak", !is_in_audience},
               {"record", may_record},
               {"keep_door", chairs && (!own_.by_grant || meeting_.demands_grants)},
               {"govern", chairs && !own_.by_grant},
               {"chat", chairs || !meeting_.only_moderators_chat},
               {"share", chairs || !meeting_.only_moderators_share},
               {"keep_order", own_.moderator},
               {"chair", chairs}});
}

// Whoever may not write in the chat may not write over the pictures either.
void Room::take_caption(const CallEvent& message) {
  const auto is_allowed = [&](const json& member) {
    return member["name"] == message.name && member["moderator"] == true &&
           member["stand_in"] == false;
  };
  if (!message.target.empty() ||
      (meeting_.only_moderators_chat && std::ranges::none_of(view_["members"], is_allowed)))
    return;
  if (captions_.take(now_, message)) show("captions", captions_.shown());
}

void Room::follow_recording() {
  if (view_["state"] == "connected")
    recording_.review(std::ranges::count(meeting_.recording, own_.name) > 0,
                      !attendance_.is_away());
  show("records", recording_.is_wanted());
}

// The user takes a mute to mean silence. So it switches everything off, whatever the page is doing,
// and only they can switch it on after the unmute.
void Room::switch_off() {
  for (const Track track : {Track::kAudio, Track::kVideo, Track::kScreen}) perform(Switch{track});
  ++mutes_;
  ++version_;
}

void Room::tick(Time now) {
  now_ = now;
  attendance_.tick(now);
  if (captions_.tick(now)) show("captions", captions_.shown());
  if (now < look_at_ || view_["ended"] == true) return;
  look_at_ = now + kLookEvery;
  const CallStats stats = participant_.stats();
  quality_.read(now, stats);
  show("stopped", json_of(stats.stopped_video));
  show("link", participant_.link());
  show("banned", stats.banned);
  show("has_earlier_minutes", minutes_.attended().size() > 1);
  show("poor", !quality_.is_fine());
  if (!view_["quality"].is_null()) perform(ShowQuality{true});
  follow_recording();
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
  result["quietings"] = quietings_;
  chat_.write(line, result);
  return result;
}

std::optional<std::string> Room::next_view() {
  if (std::exchange(version_sent_, version_) == version_) return std::nullopt;
  return to_text({{"view", view(std::exchange(lines_sent_, chat_.next_line()))}});
}

uint64_t Room::change_page() {
  perform(Switch{Track::kScreen});  // a page shares only after its user has chosen what
  perform(Record{false});
  perform(ShowQuality{false});
  ++version_;
  return std::exchange(taken_, 0);
}

std::string Room::receive(std::string_view message) {
  const auto [number, request] = parse_message(message);
  std::string error;
  asked_ = 0;
  if (!request) {
    error = "the page's request was not understood";
  } else if (number > taken_) {
    error = std::visit([this](const auto& one) { return this->perform(one); }, *request);
    if (error.empty()) {
      taken_ = number;
      ++version_;
    }
  }
  json answer{{"answer", number}, {"error", error}};
  if (asked_ != 0) answer["request"] = asked_;
  const Save* save = request && error.empty() ? std::get_if<Save>(&*request) : nullptr;
  if (save != nullptr && save->is_signed()) {
    const Result<json> minutes =
        signed_minutes({save->meeting, save->what != "signed_minutes", save->shown});
    answer[minutes ? "files" : "error"] = minutes ? *minutes : json(minutes.why());
  } else if (save != nullptr) {
    answer["files"] = files(save->what);
  }
  return to_text(answer);
}

// Among several meetings, one that cannot be signed gets a note in its place, so that the others
// can still be saved.
Result<json> Room::signed_minutes(WhichMeetings which) const {
  const Result<std::vector<SignedMinutes>> meetings = participant_.signed_minutes(which);
  if (!meetings) return Failure{meetings.why()};
  json files = json::array();
  for (const auto& [began_ms, file] : *meetings) {
    if (!file && meetings->size() == 1) return Failure{file.why()};
    const std::string name = "minutes-" + clock_.for_file_name(began_ms);
    files.push_back({{"name", name + (file ? ".jsonl" : "-not-signed.txt")},
                     {"text", file ? *file : file.why()}});
  }
  return files;
}

json Room::files(std::string_view what) const {
  if (what == "quality") {
    const std::string name = "connection-" + clock_.for_file_name(clock_.unix_ms(now_)) + ".json";
    return json::array({{{"name", name}, {"text", to_text(quality_.record(clock_))}}});
  }
  const std::vector<const Minutes*> attended = minutes_.attended();
  if (what == "minutes")
    return (attended.empty() ? minutes_.current() : *attended[0]).files(clock_);
  return attended.size() > 1 ? attended[1]->files(clock_) : json::array();
}

std::string Room::perform(const Chat& chat) {
  if (chat_.is_full()) return "too many of your messages are waiting already";
  asked_ = participant_.request(Action::kChat, chat.text);
  chat_.await(asked_, chat.text);
  return {};
}

std::string Room::perform(const DoubtedChat& chat) {
  chat_.doubt(participant_.name(), chat.text, chat.after);
  return {};
}

std::string Room::perform(const Order& order) {
  asked_ = participant_.order(order.action, order.target);
  chat_.await_order(asked_, order.action, order.target.name);
  return {};
}

std::string Room::perform(const ByName& request) {
  const bool is_own_hand = request.action == Action::kLowerHand && request.target == own_.name;
  asked_ = participant_.request(request.action, request.target);
  chat_.await_order(asked_, request.action, is_own_hand ? "" : request.target);
  return {};
}

std::string Room::perform(const DeleteChat& deletion) {
  if (chat_.last_text() > deletion.shown) return {};
  return perform(ByName{Action::kDeleteChat, deletion.scope});
}

std::string Room::perform(const CastBallot& ballot) {
  asked_ = participant_.vote(ballot.vote, ballot.choice);
  return {};
}

std::string Room::perform(const SendMessage& message) {
  asked_ = participant_.send_message(message.body, message.to, 1ms * message.life_ms);
  return {};
}

std::string Room::perform(const Watch& watch) {
  std::string fault = attendance_.watch(watch.options);
  if (fault.empty()) show("pins", watch.pins);
  return fault;
}

std::string Room::perform(const Switch& change) {
  const bool on = change.on && !muted_ && !is_in_audience_;
  if (change.track == Track::kAudio) show("microphone", on);
  if (change.track == Track::kVideo) show("camera", on);
  participant_.set_switch(change.track, on);
  if (change.track == Track::kScreen) participant_.set_screen_sound(on && change.with_sound);
  return {};
}

std::string Room::perform(const Leave& /*leave*/) {
  note_who_is_present();
  participant_.leave();
  return {};
}

std::string Room::perform(const React& react) {
  const std::optional<std::string> body = Reactions::body_of(react.reaction);
  if (!body) return "there is no such reaction";
  asked_ = participant_.request(Action::kPost, *body);
  return {};
}

std::string Room::perform(const Record& record) {
  if (record.on && view_["may"]["record"] == false) return "only moderators may record just now";
  recording_.want(record.on);
  follow_recording();
  return {};
}

std::string Room::perform(const ShowQuality& panel) {
  show("quality", panel.on ? quality_.summary(clock_) : json());
  return {};
}

std::string Room::perform(const SetClock& clock) {
  clock_ = WallClock(now_, clock.unix_ms, clock.utc_offset_minutes);
  return {};
}

std::string Room::perform(const Save& save) {
  note_who_is_present();
  const bool exists = save.what == "minutes" || save.what == "earlier_minutes" ||
                      save.is_signed() || save.what == "quality";
  return exists ? "" : "there is no such file";
}

}  // namespace lanternhall::room
