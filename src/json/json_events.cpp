#include "json/json_events.h"

#include <fmt/format.h>

#include "core/crypto/cipher_suite.h"
#include "core/crypto/spelling.h"
#include "core/membership/vote.h"
#include "session/text.h"
#include "session/words.h"

namespace lanternhall {
namespace {

Json or_null(const std::optional<std::string>& name) { return name ? Json(*name) : Json(); }

Json list_of(const Generation& generation) {
  return Json::array({generation.incarnation, generation.counter});
}

// As text, since many languages' numbers cannot hold 64 bits.
std::string text_of(MemberId id) { return fmt::format("{:016x}", static_cast<uint64_t>(id)); }

Json json_of(const VoteState& vote) {
  return {
      {"vote", vote.index},    {"question", vote.question},     {"choices", vote.choices},
      {"totals", vote.totals}, {"electorate", vote.electorate}, {"fingerprint", vote.fingerprint}};
}

}  // namespace

std::string line_of(const Json& value) {
  return value.dump(-1, ' ', true, Json::error_handler_t::replace) + '\n';
}

Json json_of(const StateChanged& event) {
  Json line{{"event", "state"}, {"state", word_for(event.state)}};
  if (!event.why.empty()) line["why"] = event.why;
  if (event.needs_reopening) line["needs_reopening"] = true;
  if (!event.reopening_waits_for.empty()) line["reopening_waits_for"] = event.reopening_waits_for;
  return line;
}

Json json_of(const HostChanged& event) {
  return {{"event", "host"}, {"name", event.name}, {"term", event.term}};
}

Json json_of(const RootChanged& event) {
  const Epoch& epoch = event.epoch;
  return {{"event", "root"},
          {"name", or_null(event.name)},
          {"epoch", Json::array({epoch.term, epoch.count, epoch.run})}};
}

Json json_of(const ParentChanged& event) {
  return {{"event", "parent"},
          {"name", or_null(event.name)},
          {"generation", list_of(event.generation)}};
}

Json json_of(const Applied& event) {
  Json line{{"event", "applied"},
            {"index", event.index},
            {"kind", word_for(event.kind)},
            {"from", event.from}};
  if (!event.target.empty()) line["target"] = event.target;
  if (event.kind == EventKind::kChat || event.kind == EventKind::kTitle) {
    line["text"] = event.text;
  } else if (event.kind == EventKind::kVoteOpened) {
    const voting::Motion motion = *voting::read_motion(event.text);
    line["question"] = motion.question;
    line["choices"] = motion.choices;
  } else if (event.kind == EventKind::kBallot) {
    line["choice"] = event.text;
    line["proof"] = to_base64url(bytes_of_text(event.proof));
  } else if (event.result) {
    line.update(json_of(*event.result));
  } else if (event.kind == EventKind::kPost && is_utf8(event.text)) {
    line["body"] = event.text;
  } else if (event.kind == EventKind::kPost) {
    line["bytes"] = std::vector<uint8_t>(event.text.begin(), event.text.end());
  } else if (!event.text.empty()) {
    line["to"] = event.text;
  }
  if (event.time_ms != 0) line["time_ms"] = event.time_ms;
  if (event.begins_meeting) line["begins_meeting"] = true;
  line["id"] = text_of(event.author);
  if (!event.account.empty()) line["account"] = event.account;
  if (event.by_service) line["service"] = true;
  if (event.subject != kNobody) line["target_id"] = text_of(event.subject);
  if (!event.target_account.empty()) line["target_account"] = event.target_account;
  return line;
}

Json json_of(const MessageCame& event) {
  Json line{{"event", "message"},
            {"from", event.from},
            {"id", text_of(event.author)},
            {"body", event.body},
            {"private", event.is_private}};
  if (!event.account.empty()) line["account"] = event.account;
  return line;
}

Json json_of(const MeetingState& event) {
  Json waiting = Json::array();
  Json silent = Json::array();
  for (const MeetingState::Visitor& visitor : event.waiting) {
    waiting.push_back(visitor.name);
    if (visitor.is_silent) silent.push_back(visitor.name);
  }
  Json vote = event.vote ? json_of(*event.vote) : Json();
  if (event.vote)
    vote.update({{"open", event.vote->is_open}, {"yet_to_vote", event.vote->yet_to_vote}});
  return {{"event", "meeting"},
          {"door", word_for(event.door)},
          {"waiting", waiting},
          {"waiting_silently", silent},
          {"hands", event.hands},
          {"recording", event.recording},
          {"who_may_chat", kWhoMayWords[event.only_moderators_chat ? 1 : 0]},
          {"who_may_share", kWhoMayWords[event.only_moderators_share ? 1 : 0]},
          {"who_may_speak", kWhoMayWords[event.only_moderators_speak ? 1 : 0]},
          {"who_may_record", kWhoMayWords[event.only_moderators_record ? 1 : 0]},
          {"who_may_join", kWhoMayJoinWords[event.demands_grants ? 1 : 0]},
          {"floor", event.floor},
          {"title", event.title},
          {"vote", vote}};
}

Json json_of(const MicrophoneMuted& event) {
  return {{"event", "microphone_off"},
          {"by", event.by},
          {"all_devices", event.is_whole_mute || event.by.empty()}};
}

Json json_of(const UnsavedLine& event) {
  constexpr std::array kFates{"waiting", "saved", "lost", "unknown"};
  Json line{{"event", "unsaved"},
            {"id", event.id},
            {"fate", kFates.at(static_cast<size_t>(event.fate))},
            {"from", event.from},
            {"text", event.text}};
  if (event.fate == UnsavedLine::Fate::kLost) line["why"] = word_for(event.why);
  return line;
}

Json json_of(const UnsavedMutes& event) {
  return {{"event", "unsaved_mutes"}, {"names", event.names}};
}

Json json_of(const Forgotten& event) {
  Json line{{"event", "forgotten"}, {"first", event.first}, {"last", event.last}};
  if (event.by_reopening) line["by_reopening"] = true;
  return line;
}

Json json_of(const ChatDeleted& event) {
  return {{"event", "chat_deleted"}, {"through", event.through}, {"by", event.by}};
}

Json json_of(const JoinRefused& event) { return {{"event", "error"}, {"why", event.why}}; }

Json json_of(const KeyframeWanted& event) {
  return {{"event", "keyframe_wanted"}, {"track", word_for(event.track)}, {"layer", event.layer}};
}

Json json_of(const SpeakersChanged& event) {
  return {{"event", "speakers"}, {"names", event.names}};
}

Json json_of(const DevicesChanged& event) {
  return {{"event", "devices"},
          {"name", event.name},
          {"microphone", event.devices.microphone},
          {"camera", event.devices.camera}};
}

Json json_of(const PresenceChanged& event) {
  return {{"event", "presence"},
          {"name", event.name},
          {"away", event.availability.away},
          {"silent", event.availability.silent}};
}

Json json_of(const ModeratorsChanged& event) {
  return {{"event", "moderators"}, {"names", event.names}};
}

Json json_of(const Showing& event) {
  Json tracks = Json::array();
  for (const Showing::Tile& tile : event.tiles) {
    tracks.push_back({{"name", tile.name}, {"track", word_for(tile.track)}, {"layer", tile.layer}});
  }
  return {{"event", "showing"}, {"tracks", tracks}};
}

Json json_of(const SendAdvice& event) {
  return {{"event", "send"}, {"track", word_for(event.track)}, {"layers_kbps", event.layers_kbps}};
}

Json json_of(const Acked& event, const Json& request) {
  Json line{{"event", "acked"}, {"request", request}};
  if (event.index) line["index"] = *event.index;
  return line;
}

Json json_of(const Refused& event, const Json& request) {
  return {{"event", event.may_have_applied ? "unknown" : "refused"},
          {"request", request},
          {"why", event.why}};
}

Json json_of(const PeerStats& stats, PeerState state, std::span<const Figure> figures) {
  Json line{{"event", "stats"},
            {"state", word_for(state)},
            {"children", stats.children},
            {"voter", stats.voter},
            {"council", stats.council ? Json(word_for(*stats.council)) : Json()},
            {"host", or_null(stats.host)},
            {"parent", or_null(stats.parent)},
            {"standby", or_null(stats.standby)},
            {"generation", list_of(stats.generation)},
            {"receivesVideo", stats.receives_video}};
  for (const Figure& figure : figures) {
    const auto whole = static_cast<uint64_t>(figure.value);
    line[std::string(figure.name)] =
        static_cast<double>(whole) == figure.value ? Json(whole) : Json(figure.value);
  }
  Json& stopped = line["stoppedVideo"] = Json::array();
  for (const StoppedVideo& video : stats.stopped_video) {
    stopped.push_back({{"name", video.name},
                       {"track", word_for(video.track)},
                       {"link", word_for(video.link)},
                       {"of", video.of}});
  }
  Json& members = line["members"] = Json::array();
  for (const MemberSummary& member : stats.members) {
    members.push_back({{"name", member.name},
                       {"moderator", member.moderator},
                       {"stand_in", member.stand_in},
                       {"relay_only", member.relay_only},
                       {"muted", member.muted},
                       {"microphone", member.devices.microphone},
                       {"camera", member.devices.camera},
                       {"away", member.availability.away},
                       {"silent", member.availability.silent},
                       {"id", text_of(member.id)}});
    if (!member.account.empty()) members.back()["account"] = member.account;
    if (member.is_service) members.back()["service"] = true;
    if (member.by_grant) members.back()["by_grant"] = true;
  }
  line["banned"] = stats.banned;
  return line;
}

}  // namespace lanternhall
