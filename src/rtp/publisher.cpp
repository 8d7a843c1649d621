#include "rtp/publisher.h"

#include <algorithm>
#include <utility>

namespace lanternhall::rtp {
namespace {

// To relays 127 means that the level is unknown, which is not the same as silence.
constexpr uint8_t kQuietestKnown = 126;
constexpr uint8_t kComfortNoise = 13;
constexpr Duration kNoteInterval = 1s;
constexpr Duration kClockJump = 10ms;
constexpr Duration kKeyframeWait = 2s;
constexpr Duration kIdle = 2s;
constexpr Duration kLongestFrame = 100ms;
// A longer gap in audio is a mute, and says nothing of the sound.
constexpr Duration kLongestSound = 600ms;
constexpr size_t kMostHeld = 64;
// Two encoders that run together for longer are not one taking the other's place.
constexpr Duration kLongestHandover = 10s;

bool tells_nothing_new(const TimingNote& last, const TimingNote& next) {
  const auto expected = last.time + time_from(last.timestamp, next.timestamp, next.clock_hz);
  return last.ssrc == next.ssrc && std::chrono::abs(next.time - expected) < kClockJump;
}

}  // namespace

Publisher::Publisher(WallTime clock_zero, Sink sink)
    : clock_zero_(clock_zero), sink_(std::move(sink)) {
  lanes_.resize(Input::kCount, {Inspector(MediaKind::kVideo)});
  lanes_[Input{MediaKind::kAudio}.index()] = {Inspector(MediaKind::kAudio)};
}

void Publisher::on_rtcp(Time now, Input input, ByteView datagram) {
  for (const SenderReport& report : sender_reports(datagram)) {
    lanes_[input.index()].clock.on_report(now, report);
  }
}

bool Publisher::ends_with(Time now, Input input, ByteView rtcp) {
  Inspector& inspector = lanes_[input.index()].inspector;
  if (now >= inspector.successor_due()) inspector.let_successor_take_over();
  const std::optional<uint32_t> main = inspector.main_ssrc();
  for (const uint32_t ssrc : inspector.ssrcs()) {
    if (!says_goodbye(rtcp, ssrc)) continue;
    inspector.note_end(ssrc);
    if (ssrc == main) continue;
    const Bytes note = build_end_note(ssrc);
    sink_(bystander(now, lanes_[input.index()],
                    {.kind = input.kind, .payload = note, .track = input.track}));
  }
  return main && says_goodbye(rtcp, *main) && !inspector.let_successor_take_over();
}

void Publisher::on_rtp(Time now, Input input, ByteView datagram, Time taken) {
  Lane& lane = lanes_[input.index()];
  lane.taken = taken;
  const bool video = input.kind == MediaKind::kVideo;
  MediaPacket media{.kind = input.kind, .payload = datagram, .track = input.track};
  media.layer = input.layer;
  media.taken = taken;

  const std::optional<Packet> packet = parse(datagram);
  const auto found = packet ? lane.inspector.inspect(now, *packet) : Inspector::Finding{};
  const Codec codec = found.stream.codec;
  if (video && input.track == VideoTrack::kCamera) {
    if (packet && found.main) study_camera(now, lane, *packet, found);
    // The framer also follows H.264 that goes out plain, to find where sizes can begin again.
    const bool framed =
        packet && (is_layered(now, lane) || (camera_sizes_ > 1 && codec == Codec::kH264));
    if (framed) take_layered(now, input.layer, *packet, datagram, found.main);
    media.layered = is_layered(now, lane);
    if (packet && media.layered) return lane.held.clear();
    // It may have overtaken the packet that shows the camera to be layered.
    if (packet && codec == Codec::kUnknown) lane.order.set_aside(now, *packet, datagram, taken);
    if (!media.layered && input.layer > 0) return;
  }
  if (!packet || !found.main) {
    if (packet && !video && meter_.read_label(*packet)) label_audio(now, media, *packet, found);
    return sink_(bystander(now, lane, media));
  }

  // In audio the marker opens a talkspurt, and every packet is a whole frame.
  media.keyframe = found.keyframe;
  media.ends_frame =
      !video || packet->payload.empty() || (found.keyframe ? found.ends_frame : packet->marker);
  if (!video) {
    label_audio(now, media, *packet, found);
    if (codec == Codec::kOpus &&
        !dtx_.keeps(*packet, media.audio_level, meter_.belies_label(*packet)))
      return;
    media.payload = dtx_.renumber(*packet, datagram);
  }
  if (video && packet->payload.empty()) return sink_(bystander(now, lane, media));
  // A key press or comfort noise has no clock of its own to go by.
  const bool timed = video || (codec != Codec::kUnknown && codec != Codec::kDtmf);
  const uint32_t hz = clock_hz(codec, video);
  if (!timed) return sink_(media);
  const TimingNote note{packet->ssrc, packet->timestamp, hz, captured(now, lane, *packet, hz)};
  if (!video) return publish(now, lane, media, note);
  publish_video(now, lane, media, note, found.awaits_slice);
}

void Publisher::publish_video(Time now, Lane& lane, MediaPacket media, const TimingNote& note,
                              bool awaits_slice) {
  // A still screen is kept from its last keyframe on, which must not leave out the next encoder's.
  const std::optional<Time> successor = lane.inspector.successor_began();
  if (media.track == VideoTrack::kScreen && successor && now - *successor < kLongestHandover) {
    media.keyframe = false;
  }
  const bool same_stream = lane.held.empty() || lane.held.front().note.ssrc == note.ssrc;
  if (!same_stream || lane.held.size() == kMostHeld) release_held(now, lane, false);
  if (awaits_slice) {
    lane.held.push_back({now, media, note, {media.payload.begin(), media.payload.end()}});
    return;
  }
  release_held(now, lane, media.keyframe);
  publish(now, lane, media, note);
}

void Publisher::release_held(Time now, Lane& lane, bool keyframe) {
  for (Held& one : std::exchange(lane.held, {})) {
    one.labels.keyframe = keyframe;
    one.labels.payload = one.datagram;
    publish(now, lane, one.labels, one.note);
  }
}

// Only the differences between streams matter, so all must be read the same way. And a jump in
// sound is worse than one in the picture, so a correction to the audio moves the others instead.
WallTime Publisher::captured(Time now, Lane& lane, const Packet& packet, uint32_t hz) {
  const Lane& audio = lanes_[Input{MediaKind::kAudio}.index()];
  if (&lane == &audio || now - audio.heard >= kIdle) {
    use_reports_ = std::ranges::all_of(lanes_, [now](const Lane& one) {
      return now - one.heard >= kIdle || one.clock.has_report();
    });
  }
  const CaptureClock::Reading reading = lane.clock.read(now, packet, hz, use_reports_);
  if (&lane == &audio) clock_zero_ -= reading.correction;
  return clock_zero_ + reading.captured.time_since_epoch();
}

// What is not the main stream's must not break up its frames.
MediaPacket Publisher::bystander(Time now, const Lane& lane, MediaPacket labels) {
  const bool within_frame = !lane.latest.ends_frame && now - lane.heard < kLongestFrame;
  if (!within_frame) {
    labels.keyframe = false;
  } else {
    const ByteView payload = labels.payload;
    labels = lane.latest;
    labels.payload = payload;
  }
  labels.taken = lane.taken;
  return labels;
}

void Publisher::label_audio(Time now, MediaPacket& media, const Packet& packet,
                            const Inspector::Finding& found) {
  std::optional<uint8_t> level = meter_.level(found.stream.codec, packet);
  if (!level && (found.undecided || packet.payload_type == kComfortNoise)) level = kQuietestKnown;
  if (level) media.audio_level = std::min(*level, kQuietestKnown);

  // Packets may come in bursts, so timestamps tell the time better, where their rate is known.
  const TimingNote& last = lanes_[Input{MediaKind::kAudio}.index()].note;
  const Codec codec = found.stream.codec;
  Duration length = now - std::exchange(sound_came_, now);
  if (codec != Codec::kUnknown && codec != Codec::kDtmf && packet.ssrc == last.ssrc) {
    length = time_from(last.timestamp, packet.timestamp, clock_hz(codec, false));
  }
  if (length >= Duration{} && length <= kLongestSound) media.sound_length = length;
}

void Publisher::study_camera(Time now, Lane& lane, const Packet& packet,
                             const Inspector::Finding& found) {
  const Codec codec = found.stream.codec;
  const Stream& known = lane.picture.stream;
  if (packet.payload.empty() || (codec == Codec::kUnknown && packet.ssrc == known.ssrc &&
                                 packet.payload_type != known.payload_type)) {
    return;  // padding or parity
  }
  if (packet.ssrc != known.ssrc || codec != known.codec) {
    lane.on_trial_since = kNever;
    lane.proven = false;
  }
  lane.picture = found;
  judge_readable(now, lane);
  if (codec == Codec::kVp8 && !found.keyframe) return;
  const auto vp8 = codec == Codec::kVp8 ? parse_vp8(packet.payload) : std::nullopt;
  if (vp8 && !vp8->opens_keyframe) return;
  lane.labels_temporal_layers = vp8 && vp8->temporal_layer;
}

// Parameter sets promise a keyframe, but only the framer can tell that one came: a camera may hide
// its IDR pictures inside another unit.
void Publisher::judge_readable(Time now, Lane& lane) {
  const Inspector::Finding& found = lane.picture;
  if (!found.stream.profile_and_level || found.refreshes_gradually) {
    unreadable_since_ =
        found.stream.codec == Codec::kVp8 ? kNever : std::min(unreadable_since_, now);
    return;
  }
  lane.on_trial_since = std::min(lane.on_trial_since, now);
  const bool failed = !lane.proven && now - lane.on_trial_since >= kKeyframeWait;
  const bool another_will_do = std::ranges::any_of(lanes_, [now](const Lane& one) {
    return one.proven && !one.picture.refreshes_gradually && now - one.heard < kIdle;
  });
  unreadable_since_ =
      failed && !another_will_do ? std::min(unreadable_since_, now - kKeyframeWait) : kNever;
}

// Layered video begins at a keyframe. If none can be recognised, the smallest size goes out plain.
bool Publisher::is_layered(Time now, const Lane& lane) const {
  if (camera_sizes_ <= 1) return lane.labels_temporal_layers;
  return unreadable_since_ == kNever || now - unreadable_since_ < kKeyframeWait;
}

void Publisher::take_layered(Time now, uint8_t size, const Packet& packet, ByteView datagram,
                             bool main) {
  Lane& lane = camera(size);
  const Stream& stream = lane.picture.stream;
  if (main && packet.ssrc == stream.ssrc && stream.codec != Codec::kUnknown) {
    lane.order.push(now, packet, datagram, lane.taken);
    return publish_frames(now, size);
  }
  lane.order.set_aside(now, packet, datagram, lane.taken);
  if (main && packet.marker && is_layered(now, lane)) report_damage(size);
}

void Publisher::publish_frames(Time now, uint8_t size) {
  Lane& lane = camera(size);
  const auto publish_all = [&](const std::vector<Frame>& frames) {
    for (const Frame& frame : frames) publish_frame(now, size, frame);
  };
  while (std::optional<Resequencer::Item> item = lane.order.pop(now)) {
    if (item->follows == Resequencer::Follows::kNothing ||
        !lane.framer.reads(lane.picture.stream)) {
      lane.framer = Framer(lane.picture.stream);
      lane.top_temporal_layer = 0;
    }
    publish_all(lane.framer.take(std::move(*item), lane.picture.markers_end_frames));
  }
  if (lane.order.deadline() == kNever) publish_all(lane.framer.on_timer(now));
  if (lane.framer.take_damage() && is_layered(now, lane)) report_damage(size);
}

void Publisher::publish_frame(Time now, uint8_t size, const Frame& frame) {
  Lane& lane = camera(size);
  if (frame.keyframe) {
    lane.proven = true;
    judge_readable(now, lane);
  }
  lane.needs_keyframe = !is_layered(now, lane) || (lane.needs_keyframe && !frame.keyframe);
  if (lane.needs_keyframe) return;
  const uint8_t temporal = frame.vp8.temporal_layer.value_or(0);
  lane.top_temporal_layer = std::max(lane.top_temporal_layer, temporal);
  const bool droppable = temporal > 0 && temporal == lane.top_temporal_layer && !frame.keyframe;
  const Packet first = parse(frame.packets.front()).value_or(Packet{});
  const TimingNote note{first.ssrc, first.timestamp, kVideoClockHz,
                        captured(frame.arrived, lane, first, kVideoClockHz)};
  for (const Bytes& datagram : frame.packets) {
    publish(now, lane,
            {.kind = MediaKind::kVideo,
             .keyframe = frame.keyframe,
             .ends_frame = &datagram == &frame.packets.back(),
             .payload = datagram,
             .layered = true,
             .layer = size,
             .droppable = droppable,
             .sync = droppable && frame.vp8.depends_on_base_only,
             .taken = frame.taken},
            note);
  }
}

void Publisher::report_damage(uint8_t size) const {
  sink_({.kind = MediaKind::kVideo, .layered = true, .layer = size, .damaged = true});
}

void Publisher::on_timer(Time now) {
  for (uint8_t size = 0; size < kMaxLayers; ++size) publish_frames(now, size);
  for (Lane& lane : lanes_) {
    if (now >= lane.held_until()) release_held(now, lane, false);
  }
}

Time Publisher::deadline() const {
  Time earliest = kNever;
  for (const Lane& lane : lanes_) {
    const Time gap = lane.order.deadline();
    earliest =
        std::min({earliest, gap != kNever ? gap : lane.framer.deadline(), lane.held_until()});
  }
  return earliest;
}

void Publisher::publish(Time now, Lane& lane, const MediaPacket& media, const TimingNote& note) {
  const bool new_frame = note.timestamp != lane.note.timestamp || note.ssrc != lane.note.ssrc;
  const bool opens = new_frame || lane.latest.ends_frame;
  // A listener may begin at any keyframe, and then needs to know its time at once.
  const bool opens_keyframe = media.keyframe && (opens || !lane.latest.keyframe);
  if (!tells_nothing_new(lane.note, note)) lane.noted = kLongAgo;
  const bool due = opens && !media.droppable && now - lane.noted >= kNoteInterval;
  lane.heard = now;
  if ((opens_keyframe || due) && has_streams_to_align(now)) {
    lane.noted = now;
    const Bytes timing = build_timing_note(note);
    MediaPacket ahead = media;
    ahead.ends_frame = media.kind == MediaKind::kAudio;
    ahead.payload = timing;
    sink_(ahead);
  }
  lane.note = note;
  lane.latest = media;
  lane.latest.payload = {};
  sink_(media);
}

bool Publisher::has_streams_to_align(Time now) const {
  return std::ranges::count_if(lanes_, [now](const Lane& one) { return now - one.heard < kIdle; }) >
         1;
}

}  // namespace lanternhall::rtp
