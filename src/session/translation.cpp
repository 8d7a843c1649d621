#include "session/translation.h"

#include <fmt/format.h>

#include "session/mirrors.h"
#include "session/words.h"

namespace lanternhall {
namespace {

using Type = CallEvent::Type;

static_assert(mirrors(Action::kTransferHost, RequestKind::kTransferHost));
static_assert(mirrors(Action::kReopen, RequestKind::kReopen));
static_assert(mirrors(Action::kUnban, RequestKind::kUnban));
static_assert(mirrors(Action::kDeleteChat, RequestKind::kDeleteChat));
static_assert(mirrors(Action::kSetCouncil, RequestKind::kSetCouncil));
static_assert(mirrors(Action::kTurnAway, RequestKind::kTurnAway));
static_assert(mirrors(Action::kCloseVote, RequestKind::kCloseVote));
static_assert(mirrors(CallState::kWaiting, PeerState::kWaiting));
static_assert(mirrors(CallCause::kStillSwitchedOff, Cause::kStillSwitchedOff));
static_assert(mirrors(Door::kLocked, DoorState::kLocked));
static_assert(mirrors(Type::kChat, EventKind::kChat));

// Released types lie between the log's first kinds and its later ones.
constexpr Type type_of(EventKind kind) {
  if (const int place = static_cast<int>(kind) - static_cast<int>(EventKind::kWhoMayJoin);
      place >= 0)
    return static_cast<Type>(static_cast<int>(Type::kWhoMayJoin) + place);
  constexpr int kBetween = static_cast<int>(Type::kPost) - static_cast<int>(EventKind::kPost);
  return static_cast<Type>(static_cast<int>(kind) + (kind > EventKind::kChat ? kBetween : 0));
}
static_assert(type_of(EventKind::kTurnAway) == Type::kTurnAway);
static_assert(type_of(EventKind::kVoteClosed) == Type::kVoteClosed);

CallVote translated(const VoteState& vote) {
  return {vote.index,      vote.question, vote.choices,     vote.totals,
          vote.electorate, vote.is_open,  vote.fingerprint, vote.yet_to_vote};
}

// As minutes have it.
std::string words_for(const VoteState& result) {
  std::string words;
  for (size_t at = 0; at < result.choices.size(); ++at)
    words += fmt::format("{}: {}, ", result.choices[at], result.totals[at]);
  return fmt::format("{}of {} who could vote. Fingerprint {}", words, result.electorate,
                     result.fingerprint);
}

CallEvent translated(const Applied& event) {
  CallEvent outer{type_of(event.kind), event.from, event.target, event.text, event.index};
  outer.time_ms = event.time_ms;
  outer.begins_meeting = event.begins_meeting;
  outer.after_meeting = event.after_meeting;
  outer.target_was_present = event.target_was_present;
  outer.id = static_cast<uint64_t>(event.author);
  outer.account = event.account;
  outer.by_service = event.by_service;
  outer.target_id = static_cast<uint64_t>(event.subject);
  outer.target_account = event.target_account;
  if (event.result) outer.text = words_for(*event.result);
  return outer;
}

CallEvent translated(const ChatDeleted& event) {
  return {.type = Type::kChatDeleted, .name = event.by, .index = event.through};
}

CallEvent translated(const Forgotten& event) {
  return {.type = Type::kForgotten,
          .target = event.by_reopening ? "reopen" : "",
          .text = std::to_string(event.first),
          .index = event.last,
          .begins_meeting = event.begins_meeting};
}

CallEvent translated(const OrderApplied& event) {
  return {.type = Type::kOrder,
          .name = event.by,
          .target = event.target,
          .text = std::string(word_for(event.kind)),
          .index = event.through,
          .time_ms = event.time_ms};
}

struct Translator {
  CallSession& session;

  CallEvent operator()(const StateChanged& event) const {
    return {.type = Type::kState,
            .target = event.needs_reopening ? "reopen" : "",
            .text = event.why,
            .state = static_cast<CallState>(event.state),
            .names = event.reopening_waits_for,
            .cause = static_cast<CallCause>(event.cause)};
  }
  CallEvent operator()(const HostChanged& event) const { return {Type::kHost, event.name}; }
  CallEvent operator()(const RootChanged& event) const {
    const Epoch& epoch = event.epoch;
    return {.type = Type::kRoot,
            .name = event.name.value_or(""),
            .text = fmt::format("{},{},{}", epoch.term, epoch.count, epoch.run)};
  }
  CallEvent operator()(const ParentChanged& event) const {
    return {Type::kParent, event.name.value_or("")};
  }
  CallEvent operator()(const HistoryBegan& event) const {
    return {.type = Type::kHistory, .text = session.id_of(event)};
  }
  CallEvent operator()(const Applied& event) const {
    CallEvent outer = translated(event);
    outer.since_switched_on = session.is_mute_since_switched_on(event);
    return outer;
  }
  CallEvent operator()(const MeetingState& /*event*/) const { return {Type::kMeeting}; }
  CallEvent operator()(const MicrophoneMuted& event) const {
    return {
        .type = Type::kMicrophoneOff, .name = event.by, .since_switched_on = event.is_whole_mute};
  }
  CallEvent operator()(const UnsavedLine& event) const {
    constexpr std::array kTypes{Type::kUnsaved, Type::kSaved, Type::kNeverSaved, Type::kMaybeSaved};
    const std::string why(event.fate == UnsavedLine::Fate::kLost ? word_for(event.why) : "");
    return {kTypes.at(static_cast<size_t>(event.fate)), event.from, why, event.text, event.id};
  }
  CallEvent operator()(const UnsavedMutes& event) const {
    return {.type = Type::kMembers,
            .since_switched_on = !event.self_muted_by.empty(),
            .names = event.names};
  }
  CallEvent operator()(const Forgotten& event) const { return translated(event); }
  CallEvent operator()(const OrderApplied& event) const { return translated(event); }
  CallEvent operator()(const MessageCame& event) const {
    return {.type = Type::kMessage,
            .name = event.from,
            .target = event.is_private ? session.name() : "",
            .text = event.body,
            .id = static_cast<uint64_t>(event.author),
            .account = event.account};
  }
  CallEvent operator()(const ChatDeleted& event) const { return translated(event); }
  CallEvent operator()(const Acked& event) const {
    return {.type = Type::kAcked, .index = event.index.value_or(0), .request = event.request};
  }
  CallEvent operator()(const Refused& event) const {
    return {.type = event.may_have_applied ? Type::kUnknown : Type::kRefused,
            .text = event.why,
            .request = event.request,
            .cause = static_cast<CallCause>(event.cause)};
  }
  CallEvent operator()(const JoinRefused& event) const {
    return event_for(Type::kEnded, {event.cause, event.why});
  }
  CallEvent operator()(const InviteReplaced& /*event*/) const {
    return {.type = Type::kInvite, .text = to_string(session.invite())};
  }
  CallEvent operator()(const KeyframeWanted& event) const {
    const bool screen = event.track == VideoTrack::kScreen;
    return {.type = screen ? Type::kScreenKeyframeWanted : Type::kKeyframeWanted,
            .index = event.layer,
            .packet = session.outgoing().keyframe_request_for(
                session.now(), {MediaKind::kVideo, event.track, event.layer})};
  }
  CallEvent operator()(const SpeakersChanged& event) const {
    return {.type = Type::kSpeakers, .names = event.names};
  }
  CallEvent operator()(const DevicesChanged& /*event*/) const { return {Type::kMembers}; }
  CallEvent operator()(const PresenceChanged& /*event*/) const { return {Type::kMembers}; }
  CallEvent operator()(const ModeratorsChanged& /*event*/) const { return {Type::kMembers}; }
  CallEvent operator()(const Showing& /*event*/) const { return {Type::kShowing}; }
  CallEvent operator()(const SendAdvice& event) const {
    return {.type = Type::kSend, .text = std::string(word_for(event.track))};
  }
};

}  // namespace

CallEvent translated(const Event& event, CallSession& session) {
  return std::visit(Translator{session}, event);
}

CallEvent translated_from_log(const Event& event) {
  if (const auto* applied = std::get_if<Applied>(&event)) return translated(*applied);
  if (const auto* order = std::get_if<OrderApplied>(&event)) return translated(*order);
  if (const auto* deletion = std::get_if<ChatDeleted>(&event)) return translated(*deletion);
  return translated(std::get<Forgotten>(event));
}

std::vector<CallMember> translated(const std::vector<MemberSummary>& members) {
  std::vector<CallMember> outer;
  outer.reserve(members.size());
  for (const MemberSummary& one : members) {
    outer.push_back({one.name, one.moderator, one.muted, one.devices.microphone, one.devices.camera,
                     one.availability.away, one.availability.silent, one.stand_in,
                     static_cast<uint64_t>(one.id), one.relay_only, one.account, one.by_grant,
                     one.is_service});
  }
  return outer;
}

Watching watching_for(const WatchOptions& options) {
  static_assert(static_cast<DataUse>(DataMode::kNoMedia) == DataUse::kNoMedia);
  const auto mode = std::min<unsigned>(static_cast<unsigned>(options.data), UINT8_MAX);
  return {options.tiles,
          options.pins,
          options.max_kbps,
          options.page,
          static_cast<DataUse>(mode),
          options.stage_height,
          options.tile_height};
}

CallMeeting translated(const MeetingState& meeting) {
  CallMeeting outer{.door = static_cast<Door>(meeting.door),
                    .hands = meeting.hands,
                    .recording = meeting.recording,
                    .only_moderators_chat = meeting.only_moderators_chat,
                    .only_moderators_share = meeting.only_moderators_share,
                    .only_moderators_speak = meeting.only_moderators_speak,
                    .only_moderators_record = meeting.only_moderators_record,
                    .demands_grants = meeting.demands_grants,
                    .floor = meeting.floor,
                    .title = meeting.title};
  if (meeting.vote) outer.vote = translated(*meeting.vote);
  for (const MeetingState::Visitor& visitor : meeting.waiting)
    outer.waiting.push_back({.name = visitor.name,
                             .silent = visitor.is_silent,
                             .id = static_cast<uint64_t>(visitor.id)});
  return outer;
}

std::vector<StoppedTrack> translated(const std::vector<StoppedVideo>& stopped) {
  std::vector<StoppedTrack> outer;
  outer.reserve(stopped.size());
  for (const StoppedVideo& video : stopped) {
    const Track track = video.track == VideoTrack::kScreen ? Track::kScreen : Track::kVideo;
    outer.push_back({video.name, track, word_for(video.link), video.of});
  }
  return outer;
}

std::vector<ShownTrack> translated(const Showing& showing) {
  std::vector<ShownTrack> outer;
  outer.reserve(showing.tiles.size());
  for (const Showing::Tile& tile : showing.tiles) {
    const Track track = tile.track == VideoTrack::kScreen ? Track::kScreen : Track::kVideo;
    outer.push_back({tile.name, track, tile.layer});
  }
  return outer;
}

std::vector<CallPath> translated(const std::vector<PathSummary>& paths) {
  std::vector<CallPath> outer;
  outer.reserve(paths.size());
  const auto way = [](const PathSummary::Way& one) {
    return CallPath::Way{one.arrived, one.lost, static_cast<uint32_t>(one.queue / 1ms)};
  };
  for (const PathSummary& path : paths) {
    outer.push_back({path.name, path.direct, static_cast<uint32_t>(path.round_trip / 1ms),
                     way(path.in), way(path.out)});
  }
  return outer;
}

CallStats stats_of(const CallSession& session) {
  const PeerStats inner = session.peer().stats();
  CallStats stats{.state = static_cast<CallState>(session.peer().state()),
                  .host = inner.host.value_or(""),
                  .parent = inner.parent.value_or(""),
                  .children = inner.children,
                  .stopped_video = translated(inner.stopped_video),
                  .banned = inner.banned};
  for (const MemberSummary& member : inner.members) stats.members.push_back(member.name);
  for (const Figure& figure : session.figures()) stats.figures.emplace(figure.name, figure.value);
  stats.paths = translated(session.peer().paths());
  return stats;
}

bool may_change_members(const CallEvent& event) {
  return event.type == Type::kMembers || event.type < Type::kChat || event.type == Type::kState ||
         event.type == Type::kMicrophoneOff;
}

Request request_for(Action action, std::string_view argument) {
  Request request{.kind = static_cast<RequestKind>(action)};
  (takes_text(request.kind) ? request.text : request.target) = argument;
  return request;
}

Request request_for(Action order, const CallMember& target) {
  Request request = request_for(order, target.name);
  request.meant = MemberId{target.id};
  return request;
}

Request ballot_for(uint64_t vote, std::string_view choice) {
  return {.kind = RequestKind::kVote, .target = std::string(choice), .vote = vote};
}

Request message_for(std::string_view body, const CallMember& to, Duration lifetime) {
  return {.kind = RequestKind::kMessage,
          .target = to.name,
          .text = std::string(body),
          .meant = MemberId{to.id},
          .lifetime = lifetime};
}

CallEvent packet_event(std::string_view speaker, const MediaPacket& packet) {
  const Type video = packet.track == VideoTrack::kScreen ? Type::kScreen : Type::kVideo;
  return {.type = packet.kind == MediaKind::kAudio ? Type::kAudio : video,
          .name = std::string(speaker),
          .packet = {packet.payload.begin(), packet.payload.end()}};
}

std::optional<CallEvent> report_event(std::string_view speaker, const rtp::Delivery& delivery) {
  if (!delivery.retimed || !delivery.captured) return std::nullopt;
  const rtp::Packet packet = rtp::parse(delivery.media.payload).value_or(rtp::Packet{});
  return CallEvent{.type = Type::kSenderReport,
                   .name = std::string(speaker),
                   .packet = rtp::build_sender_report(
                       {packet.ssrc, *delivery.captured, packet.timestamp}, speaker)};
}

CallEvent event_for(Type type, const Reason& why) {
  return {.type = type, .text = why.text, .cause = static_cast<CallCause>(why.cause)};
}

}  // namespace lanternhall
