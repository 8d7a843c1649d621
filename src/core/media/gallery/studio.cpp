#include "core/media/gallery/studio.h"

#include "core/media/uplink/room.h"

namespace lanternhall::media {
namespace {

constexpr Duration kPause = 100ms;
constexpr Duration kLongestGroup = 30ms;
// A slide may stand for long, but nothing says when its encoder has gone.
constexpr Duration kScreenLasts = 10min;
constexpr Duration kCameraLasts = 30s;
constexpr Duration kAudioSpan = 1s;

Lane lane_of(const MediaPacket& packet) {
  if (packet.kind == MediaKind::kAudio || !packet.layered) return 0;
  const Lane base = base_lane(std::min<size_t>(packet.layer, kMaxLayers - 1));
  return base + (packet.droppable && !packet.keyframe ? 1 : 0);
}

}  // namespace

StreamName Studio::name_of(const Contact& self, const MediaPacket& packet) {
  const VideoTrack track = packet.kind == MediaKind::kVideo ? packet.track : VideoTrack::kCamera;
  return {self.id, static_cast<uint32_t>(self.boot), packet.kind, track, lane_of(packet)};
}

void Studio::discard(const MediaPacket& packet) {
  if (packet.kind != MediaKind::kVideo) return;
  if (packet.track == VideoTrack::kScreen) slide_.clear();
  break_chain(packet);
}

void Studio::hold_back(const MediaPacket& packet, bool hidden) {
  if (packet.kind != MediaKind::kVideo) return;
  if (packet.track == VideoTrack::kScreen) {
    slide_.keep(packet, {.hidden = hidden});
    track(packet.track).published = context_.now;
  }
  break_chain(packet);
}

// Skips a packet number, so that no viewer mistakes the picture that it had for the present one.
void Studio::leave_gap_in_screen() {
  Numbering& lane = track(VideoTrack::kScreen).lanes[0];
  lane = {screen_end_ = lane.next + 1};
}

void Studio::break_chain(const MediaPacket& packet) {
  if (packet.track == VideoTrack::kScreen) leave_gap_in_screen();
  track(packet.track).chains[size_of(lane_of(packet))] = {
      .broken = true, .in_keyframe = packet.keyframe && !packet.ends_frame};
}

bool Studio::decodes(const MediaPacket& packet) {
  if (packet.kind != MediaKind::kVideo || !packet.layered) return true;
  if (packet.damaged) return false;
  Chain& chain = track(packet.track).chains[size_of(lane_of(packet))];
  if (packet.keyframe && !chain.in_keyframe) chain.broken = false;
  chain.in_keyframe = packet.keyframe && !packet.ends_frame;
  return !chain.broken;
}

Packet Studio::label(const MediaPacket& packet) {
  const Time now = context_.now;
  if (packet.kind == MediaKind::kAudio) {
    last_audio_ = now;
    audio_.add(packet.payload.size() + kPacketOverheadBytes);
    news_ = speech_.hear(now, packet.audio_level) || news_;
    return {next_audio_++, now, kAudioMark, packet.audio_level, packet.payload};
  }
  Track& own = track(packet.track);
  const Lane index = lane_of(packet);
  news_ = news_ || own.layered != packet.layered || (own.encoder.made(now) & bit_of(index)) == 0;
  own.layered = packet.layered;
  own.published = now;
  own.encoder.count(now, index, packet);
  const Packet numbered = number(packet);
  if (packet.track == VideoTrack::kScreen) {
    slide_.keep(packet, {.number = numbered.number});
    if (numbered.mark.starts_keyframe() && std::exchange(withdrawn_end_, std::nullopt))
      news_ = true;
    screen_end_ = numbered.number + 1;
  }
  return numbered;
}

Packet Studio::number(const MediaPacket& packet) {
  const Time now = context_.now;
  Track& own = track(packet.track);
  Numbering& lane = own.lanes[lane_of(packet)];
  // An encoder that restarts leaves its last frame open, and H.264 may lead a keyframe with units
  // that do not say so.
  const bool starts_frame = lane.last.ends_frame() || packet.keyframe != lane.last.keyframe() ||
                            now - lane.group_began > kPause;
  // A group is repaired and given up as one, so it must not wait for an end that is never marked.
  const bool starts_group = lane.last.ends_group() || now - lane.group_began > kLongestGroup;
  if (starts_group) lane.group_began = now;
  Mark mark(starts_group ? 0 : lane.last.index() + 1, packet.keyframe, starts_frame,
            packet.ends_frame);
  if (packet.layered) mark.weave(own.lanes[lane_of(packet) ^ 1].next, packet.sync);
  lane.last = mark;
  return {lane.next++, now, mark, kSilentLevel, packet.payload};
}

void Studio::repeat_until(Time time, const Contact& self,
                          const std::function<void(const StreamName&, const Packet&)>& publish) {
  slide_.repeat_until(time, [&](const MediaPacket& packet, bool first, bool last) {
    Packet again = number(packet);
    again.mark.mark_repeat(first, last);
    publish(name_of(self, packet), again);
  });
}

void Studio::stop(VideoTrack which) {
  Track& own = track(which);
  own.published = kLongAgo;
  own.encoder.stop();
  tell_encoder(which, own.encoder.restart_stopped_sizes());
  if (which == VideoTrack::kScreen) {
    if (slide_.is_repeating()) leave_gap_in_screen();
    slide_.clear();
    withdrawn_end_ = own.lanes[0].next;
  }
  for (Numbering& lane : own.lanes) lane = {lane.next};
}

void Studio::sift_screen(const std::function<bool(ByteView)>& stays) {
  if (slide_.is_repeating()) leave_gap_in_screen();
  withdrawn_end_ = slide_.sift(stays).value_or(track(VideoTrack::kScreen).lanes[0].next);
}

void Studio::measure() {
  const Duration span = context_.now - std::exchange(measured_at_, context_.now);
  const double newest_kbps = audio_.sample(span, kAudioSpan);
  audio_kbps_ = static_cast<uint32_t>(std::max(newest_kbps, audio_.kbps()));
  for (Track& own : tracks_) own.encoder.measure(context_.now, span);
}

void Studio::offer(const Contact& self, uint32_t upload_kbps, std::vector<Source>& sources) {
  const Time now = context_.now;
  for (const VideoTrack which : {VideoTrack::kScreen, VideoTrack::kCamera}) {
    Track& own = track(which);
    if (own.published == kLongAgo) continue;
    Source source{.id = {self.id, which}, .offered = own.encoder.made(now)};
    source.set(Source::kLayered, own.layered);
    source.set(Source::kWithdrawn, source.is_screen() && withdrawn_end_);
    if (source.has_withdrawn_end()) {
      source.withdrawn_end = static_cast<uint16_t>(withdrawn_end_.value_or(0));
    }
    source.set(Source::kTalking, !source.is_screen() && speech_.active(now));
    if (source.offered == 0) {
      const bool gone = source.is_screen()
                            ? now - own.published > kScreenLasts
                            : now - std::max(own.published, last_audio_) > kCameraLasts;
      if (gone) continue;
      source.set(Source::kStill, true);
      source.offered = lanes_at(kLowest);
    }
    own.encoder.offer(now, upload_kbps, source);
    if (source.is_slide()) {
      source.rates = {};
      source.edition = edition_of(static_cast<uint32_t>(self.boot), screen_end_);
    }
    // The screen goes before the camera.
    upload_kbps -=
        std::min(upload_kbps, source.kbps(fit(lanes_at(kSmallest), kBest, source.offered)));
    sources.push_back(source);
    offered_at_ = now;
  }
}

void Studio::advise(VideoTrack which, const Encoder::Use& use) {
  if (which == VideoTrack::kScreen) slide_.set_pace(std::min(use.listeners_kbps, use.tile_kbps));
  tell_encoder(which, track(which).encoder.advise(context_.now, use));
}

void Studio::tell_encoder(VideoTrack which, std::optional<std::vector<uint32_t>> ceilings) {
  if (ceilings) context_.driver.notify(SendAdvice{which, std::move(*ceilings)});
}

}  // namespace lanternhall::media
