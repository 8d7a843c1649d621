#include "check/meters/media_meter.h"

#include <algorithm>

namespace lanternhall::check {
namespace {

constexpr Duration kNoticedConcealment = 60ms;

// From W3C's webrtc-stats: the greater of three frame times, and one frame time plus 150 ms.
Duration freeze_threshold(double fps) {
  const Duration frame = scaled(1s, 1 / fps);
  return std::max<Duration>(3 * frame, frame + 150ms);
}

}  // namespace

MediaMeter::MediaMeter(CallState& call)
    : call_(call), freeze_threshold_(freeze_threshold(call.truth.fps)), sent_(call.truth.floors) {}

void MediaMeter::add_node() {
  nodes_.emplace_back();
  picture_meter_.add_node();
}

void MediaMeter::on_started(NodeId node) {
  if (!call_.members[node].local) return;
  NodeState& state = nodes_[node];
  state.tracks.resize(call_.truth.floors);
  for (Track& track : state.tracks) track.reception.forget_run();
  state.streams.clear();
  state.started_at = call_.now;
  state.joining_since = media_began_ ? std::optional{call_.now} : std::nullopt;
}

void MediaMeter::on_joined(NodeId node) {
  if (nodes_[node].joined) return;
  nodes_[node].joined = true;
  update(node);
}

void MediaMeter::update(NodeId node) {
  NodeState& state = nodes_[node];
  const Member& member = call_.members[node];
  const bool live = member.live() && state.joined;
  picture_meter_.update(node, live);
  if (!member.local) return;
  if (live && !state.live_since) state.live_since = call_.now;
  if (!live && state.live_since) {
    totals_.live_us += measured_us(*state.live_since, call_.now);
    state.live_since.reset();
  }
  for (size_t floor = 0; floor < state.tracks.size(); ++floor) {
    const bool speaks = call_.holders[floor] == node;
    if (speaks) state.joining_since.reset();
    set_listening(state.tracks[floor], live && !speaks && call_.holders[floor] != kNoNode, live);
  }
}

void MediaMeter::set_listening(Track& track, bool listening, bool live) {
  const Time now = call_.now;
  if (listening && !track.listening_since) {
    track.listening_since = now;
    track.advanced_at = {now, now};
  } else if (!listening && track.listening_since) {
    add_freeze(track.advanced_at[index_of(MediaKind::kVideo)], now);
    // Media that was still in time when the peer went is neither owed to it nor credited.
    track.listened.push_back({*track.listening_since, live ? now : now - kOnTime});
    track.listening_since.reset();
  }
  // A floor carries on from the peer's own last packet, but not across its absence.
  if (!listening) track.has_advanced = {live, live};
}

void MediaMeter::on_published(const Stamp& stamp) {
  media_began_ = true;
  if (stamp.floor == kNoFloor || (stamp.kind == MediaKind::kVideo && !owes_frames())) return;
  grown(sent_[stamp.floor][index_of(stamp.kind)], stamp.number) = {stamp.speaker, stamp.parts};
}

// A member's own camera runs on, whether or not it holds a floor.
Reception& MediaMeter::reception_of(NodeState& state, const Stamp& stamp) {
  const bool video = stamp.kind == MediaKind::kVideo;
  const bool own = stamp.floor == kNoFloor || (video && call_.members[stamp.speaker].camera);
  if (!own && !stamp.layered) return state.tracks[stamp.floor].reception;
  const size_t source = own ? state.tracks.size() + stamp.speaker : stamp.floor;
  std::unique_ptr<Reception>& stream = grown(state.streams, source * kMaxLayers + stamp.layer);
  if (!stream) stream = std::make_unique<Reception>();
  return *stream;
}

void MediaMeter::note_duplicate(NodeId node, const Stamp& stamp) {
  call_.violated(Violation::kDuplicate, node, "was given {}'s {} {} (part {}) twice",
                 call_.name_of(stamp.speaker),
                 stamp.kind == MediaKind::kAudio ? "audio packet" : "frame", stamp.number,
                 stamp.part);
}

MediaMeter::Track* MediaMeter::add_audio(NodeId node, const Stamp& stamp) {
  NodeState& state = nodes_[node];
  const Reception::Outcome outcome = reception_of(state, stamp).add_audio(call_.now, stamp);
  if (outcome == Reception::Outcome::kDuplicate) [[unlikely]]
    note_duplicate(node, stamp);
  if (stamp.floor != kNoFloor)
    state.tracks[stamp.floor].playout.add_audio(stamp.number, call_.now - stamp.captured);
  const bool advances = outcome == Reception::Outcome::kAdvanced && stamp.floor != kNoFloor;
  return advances ? &state.tracks[stamp.floor] : nullptr;
}

MediaMeter::Track* MediaMeter::add_video(NodeId node, const Stamp& stamp, size_t bytes) {
  NodeState& state = nodes_[node];
  if (call_.members[stamp.speaker].camera && stamp.floor != kNoFloor && owes_frames()) {
    // Only to count the floor's whole frames, since it may begin between two keyframes.
    state.tracks[stamp.floor].reception.add_video(call_.now, stamp, bytes, pictures_);
  }
  pictures_.clear();
  const Reception::Outcome outcome =
      reception_of(state, stamp).add_video(call_.now, stamp, bytes, pictures_);
  if (outcome == Reception::Outcome::kDuplicate) [[unlikely]]
    note_duplicate(node, stamp);

  Track* advanced = nullptr;
  for (const Picture& picture : pictures_) {
    picture_meter_.on_picture(node, picture);
    if (picture.floor == kNoFloor || picture.number <= state.tracks[picture.floor].newest_frame)
      continue;
    advanced = &state.tracks[picture.floor];
    advanced->newest_frame = picture.number;
    advanced->playout.add_picture(picture.number, call_.now - picture.captured);
  }
  return advanced;
}

std::optional<Silence> MediaMeter::on_deliver(NodeId node, const Stamp& stamp, size_t bytes) {
  const Time now = call_.now;
  NodeState& state = nodes_[node];
  Results& results = call_.results;
  ++results.media_packets;
  if (call_.measuring()) {
    results.media_bytes_delivered += bytes;
    results.media_delay_us.add(std::max(now - stamp.captured, Duration{}).count());
  }
  if (state.joining_since) [[unlikely]] {
    results.join_us.add((now - *state.joining_since).count());
    state.joining_since.reset();
  }
  on_joined(node);

  // Only a speaker's own machine knows which frames it was asked to make keyframes.
  if (!call_.members[stamp.speaker].local) on_published(stamp);

  const bool audio = stamp.kind == MediaKind::kAudio;
  Track* const advanced = audio ? add_audio(node, stamp) : add_video(node, stamp, bytes);
  if (advanced == nullptr || !advanced->listening_since) return std::nullopt;

  Track& track = *advanced;
  const size_t kind = index_of(stamp.kind);
  const Silence silence{stamp.kind, track.advanced_at[kind], now, track.has_advanced[kind],
                        static_cast<uint32_t>(advanced - state.tracks.data())};
  track.advanced_at[kind] = now;
  track.has_advanced[kind] = true;
  if (!audio) add_freeze(silence.from, now);
  return silence;
}

void MediaMeter::tick() {
  for (NodeId node = 0; node < call_.nodes(); ++node) {
    const bool overdue = call_.now - nodes_[node].started_at > kRecoveryLimit;
    if (overdue && call_.members[node].live()) on_joined(node);
  }
}

void MediaMeter::finish() {
  for (NodeState& state : nodes_) {
    if (state.live_since) totals_.live_us += measured_us(*state.live_since, call_.now);
    for (Track& track : state.tracks) {
      set_listening(track, false, false);
      for (const Span& span : track.listened) count_span(track, span);
    }
  }
  if (has_video()) picture_meter_.finish(totals_);
  grown(call_.results.groups, call_.truth.group).merge(totals_);
}

void MediaMeter::count_span(const Track& track, const Span& span) {
  const Time from = std::max(span.from, call_.truth.measured_from);
  const Time until = std::min(span.until, call_.truth.measured_until);
  if (until <= from) return;
  const auto count = [&](MediaKind kind, uint64_t& due, uint64_t& on_time) {
    const uint32_t first = number_at(kind, from - 1us) + 1;
    const uint32_t end = std::max(first, number_at(kind, until));
    due += end - first;
    on_time += track.reception.count_on_time(kind, first, end);
  };
  count(MediaKind::kAudio, totals_.audio_due, totals_.audio_on_time);
  if (owes_frames()) count(MediaKind::kVideo, totals_.frames_due, totals_.frames_on_time);
}

void MediaMeter::add_freeze(Time from, Time until) {
  if (has_video() && until - from > freeze_threshold_)
    totals_.frozen_us += measured_us(from, until);
}

std::optional<Silence> MediaMeter::open_silence(NodeId node, uint32_t floor, MediaKind kind) const {
  const NodeState& state = nodes_[node];
  if (state.tracks.empty() || (kind == MediaKind::kVideo && !has_video())) return std::nullopt;
  if (!state.joined) return Silence{kind, state.started_at, call_.now, false, floor};
  const Track& track = state.tracks[floor];
  if (!track.listening_since) return std::nullopt;
  return Silence{kind, track.advanced_at[index_of(kind)], call_.now,
                 track.has_advanced[index_of(kind)], floor};
}

bool MediaMeter::is_silent(NodeId node, Duration length) const {
  for (uint32_t floor = 0; floor < call_.truth.floors; ++floor) {
    const std::optional<Silence> silence = open_silence(node, floor, MediaKind::kAudio);
    if (silence && silence->until - silence->from > length) return true;
  }
  return false;
}

bool MediaMeter::is_owed(NodeId node, MediaKind kind, uint32_t number, NodeId speaker,
                         const std::vector<bool>& speakers) const {
  const auto forbids = [&](const std::pair<NodeId, Time>& order) {
    return order.first == speaker && number >= number_at(kind, order.second - kOnTime) &&
           number <= number_at(kind, order.second);
  };
  return speaker != node && speaker < speakers.size() && speakers[speaker] &&
         std::ranges::none_of(nodes_[node].silenced, forbids);
}

MediaMeter::Noticed MediaMeter::noticed(NodeId node, Time from, Time until,
                                        const std::vector<bool>& speakers) const {
  constexpr MediaKind kAudio = MediaKind::kAudio;
  Noticed noticed;
  for (size_t floor = 0; floor < nodes_[node].tracks.size(); ++floor) {
    const std::vector<Sent>& sent = sent_[floor][index_of(kAudio)];
    const size_t end = std::min<size_t>(number_at(kAudio, until), sent.size());
    Playout::Window heard{number_at(kAudio, from)};
    Playout::Window seen = heard;
    for (uint32_t number = heard.first; number < end; ++number) {
      const NodeId speaker = sent[number].speaker;
      heard.speakers.push_back(is_owed(node, kAudio, number, speaker, speakers) ? speaker
                                                                                : kNoNode);
      seen.speakers.push_back(speaker != node ? speaker : kNoNode);
    }
    const Playout& playout = nodes_[node].tracks[floor].playout;
    noticed.lost_sound |= playout.loses_sound(heard);
    noticed.missed_sound |= playout.misses_sound(heard);
    noticed.concealed |=
        call_.members[node].access.is_page && playout.concealed(heard) >= kNoticedConcealment;
    noticed.froze |= has_video() && playout.freezes(seen, call_.truth.fps, freeze_threshold_);
  }
  return noticed;
}

MediaMeter::Loss MediaMeter::loss(NodeId node, Time from, Time until,
                                  const std::vector<bool>& speakers) const {
  Loss loss;
  const NodeState& state = nodes_[node];
  if (until <= from) return loss;
  for (size_t floor = 0; floor < state.tracks.size(); ++floor) {
    for (const MediaKind kind : kMediaKinds) {
      const std::vector<Sent>& sent = sent_[floor][index_of(kind)];
      const size_t end = std::min<size_t>(number_at(kind, until), sent.size());
      for (uint32_t number = number_at(kind, from); number < end; ++number) {
        const auto [speaker, parts] = sent[number];
        if (!is_owed(node, kind, number, speaker, speakers)) continue;
        loss.due += parts;
        loss.got +=
            std::min<uint32_t>(parts, state.tracks[floor].reception.packets_got(kind, number));
      }
    }
  }
  return loss;
}

uint64_t MediaMeter::measured_us(Time from, Time until) const {
  const Duration length =
      std::min(until, call_.truth.measured_until) - std::max(from, call_.truth.measured_from);
  return std::max(length, Duration{}).count();
}

uint32_t MediaMeter::number_at(MediaKind kind, Time time) const {
  time = std::max(time, Time{});
  return kind == MediaKind::kAudio ? audio_number_at(time) : frame_number_at(time, call_.truth.fps);
}

}  // namespace lanternhall::check
