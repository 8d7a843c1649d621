#include "core/media/media.h"

#include <cmath>

#include "core/flow/delay_meter.h"
#include "core/media/store/cursors.h"

namespace lanternhall {

using media::Direction;
using media::MessageType;
using media::Onward;
using media::Stage;

namespace {

constexpr Duration kReviewInterval = 250ms;
// Arrivals usually bring a review about, so its own timer seldom has to fire.
constexpr Duration kReviewGrace = 50ms;
constexpr Duration kSilenceSentFor = 2s;
// More uplink than both of these would not make a peer a better parent or root.
constexpr uint32_t kAmpleUplinkKbps = 50'000;
constexpr uint32_t kAmpleFeeds = 14;

// What an upload takes beyond the light repair that any room allows for. Under heavy loss a
// speaker's audio also goes several times to each of two roots, and plain video cannot shrink.
uint32_t with_repair(uint32_t kbps, double loss, bool layered) {
  using media::kLightLoss;
  using media::kRepairPerLoss;
  constexpr uint32_t kMoreThanAudioKbps = 200;
  constexpr double kAudioCopiesKbps = 500;
  constexpr double kLossThatTakesAllCopies = 0.05;
  const double excess = std::max(loss - kLightLoss, 0.);
  const double copies =
      layered || kbps <= kMoreThanAudioKbps ? 0 : std::min(excess / kLossThatTakesAllCopies, 1.);
  return static_cast<uint32_t>(kbps * (1 + kRepairPerLoss * excess) + copies * kAudioCopiesKbps);
}

// How long the sender's newest datagram was on its way. Only its receiver can tell in which
// direction a queue stands.
Duration time_under_way(const Contact& sender) {
  constexpr Duration kLongestDistance = 1200ms;
  const Duration least = sender.least_round_trip;  // is not known of a relayed path
  // A queue that does not show in the round trip is two clocks drifting apart.
  const Duration waited =
      std::max(sender.lateness, std::min(sender.rise + sender.queue, sender.round_trip - least));
  // Such a path was first measured behind a queue, which may well be on the way back.
  if ((least != Duration{} ? least : sender.round_trip) > kLongestDistance)
    return media::kLongestTrip + waited;
  // Half a round trip includes the usual jitter, so it is the better measure unless a queue stands.
  const Duration both_ways = sender.round_trip / 2 + sender.lateness;
  const Duration one_way = least / 2 + waited;
  const bool queues_here = one_way >= both_ways + flow::kStandingQueue;
  const bool queues_there = least != Duration{} && both_ways >= one_way + flow::kStandingQueue;
  return queues_here || queues_there ? one_way : both_ways;
}

// The moment for which the sender's newest datagram states its packets' ages.
Time ages_as_of(const Contact& sender, Time arrived) {
  return arrived - time_under_way(sender) + media::stated_trip(sender.least_round_trip);
}

}  // namespace

Media::Media(Context& context, Transport& transport, const CallView& call, FeedGate& gate)
    : context_(context),
      transport_(transport),
      call_(call),
      outlet_(context, transport, gate, call_rate_),
      keyframes_(context, transport, streams_),
      intake_(context, transport, streams_, outlet_),
      studio_(context),
      uploads_(context, transport, call, streams_, outlet_, keyframes_),
      pictures_(context, streams_, outlet_, keyframes_),
      viewer_(context, streams_, keyframes_),
      switchboard_(context, transport, call, streams_, outlet_, pictures_, keyframes_, studio_,
                   viewer_),
      relay_(context, transport, call, streams_, outlet_, uploads_, keyframes_, choice_,
             switchboard_, studio_, viewer_, call_rate_),
      feeds_(context, streams_, outlet_, pictures_, switchboard_),
      next_review_(context.now) {}

void Media::on_message(const Contact& from, Reader& body) {
  switch (body.fixed<MessageType>()) {
    case MessageType::kUpload:
      return on_upload(from, body, Onward::kNothing);
    case MessageType::kUploadOnward:
      return on_upload(from, body, Onward::kAll);
    case MessageType::kUploadToShare:
      return on_upload(from, body, Onward::kVideo);
    case MessageType::kFeedReport:
      feeds_.on_report(from.id, body);
      return intake_.on_audience_changed();
    case MessageType::kUploadReport:
      return uploads_.on_report(from.id, body);
    case MessageType::kKeyframeAsk:
      return keyframes_.on_ask(body);
    case MessageType::kNotice:
      return switchboard_.on_notice(from.id, body);
    case MessageType::kNoticeAck:
      return switchboard_.on_ack(from.id, body);
  }
  body.fail();
}

bool Media::may_be_packed(const Contact& sender) const {
  return sender.profile.page || transport_.self().profile.page;
}

void Media::on_upload(const Contact& sender, Reader& body, Onward onward) {
  const MemberId from = sender.id;
  const auto header = body.fixed<media::HopHeader>();
  if (!body.ok()) return;
  intake_.on_upload(from, header, onward != Onward::kNothing);
  const Time as_of = ages_as_of(sender, context_.now);
  const bool gathers = may_be_packed(sender);
  if (gathers) outlet_.gather();
  while (body.remaining() > 0) {
    media::Entry entry = media::read_entry(body, as_of);
    entry.time_to_root = context_.now - entry.packet.born;
    if (body.ok() && entry.stream.speaker != from) intake_.note_guest(from);
    const bool video = entry.stream.kind == MediaKind::kVideo;
    const bool passes_on = onward == Onward::kAll || (video && onward == Onward::kVideo);
    if (body.ok()) relay_.on_entry(entry, Stage::kHeld, passes_on);
    if (body.ok() && entry.stream.speaker != from) {
      if (media::Stream* stream = streams_.find_live(entry.stream))
        stream->relayed_up_at = context_.now;
    }
    if (body.ok() && context_.place.is_root && !video) {
      note_audio_age(entry, context_.now);
    }
  }
  if (gathers) outlet_.flush();
  pictures_.advance();
  switchboard_.follow_news();
  intake_.report_upload(from);
  review_if_due();
}

void Media::on_feed(const Contact& parent, Reader& body, Time arrived) {
  const auto header = body.fixed<media::HopHeader>();
  if (!body.ok()) return;
  intake_.on_feed(header, arrived);
  const Time as_of = ages_as_of(parent, arrived);
  call_rate_.adopt(header.status);
  const bool gathers = may_be_packed(parent);
  if (gathers) outlet_.gather();
  while (body.remaining() > 0) {
    const media::Entry entry = media::read_entry(body, as_of);
    if (body.ok()) relay_.on_entry(entry, Stage::kReleased);
    if (body.ok() && entry.stream.kind == MediaKind::kAudio) note_audio_age(entry, arrived);
  }
  if (gathers) outlet_.flush();
  pictures_.advance();
  switchboard_.follow_news();
  intake_.report_feed();
  review_if_due();
}

// A speaker's own audio is as old, for those below it, as when its echo comes.
void Media::note_audio_age(const media::Entry& entry, Time arrived) {
  Time born = entry.packet.born;
  if (entry.type == media::EntryType::kEcho) {
    const media::Stream* own = streams_.find_live(entry.stream);
    const auto* slot = own != nullptr ? own->find(entry.packet.number, Stage::kHeld) : nullptr;
    if (slot == nullptr) return;
    born = slot->born;
  } else if (media::is_talk(entry.packet.audio_level)) {
    late_speech_.on_heard({arrived - born, entry.stream.speaker});
  }
  audio_age_.note(context_.now, entry.stream.speaker, arrived - born);
}

// If the path is too long anyway, listeners play later, and so have as much time to spare as usual.
Duration Media::slack() const {
  const Duration measured = audio_age_.smoothed();
  const Duration age = measured > media::kPlayable ? media::kLongestTrip : measured;
  return media::kPlayable - age - outlet_.audience().reach;
}

void Media::expect_reach(Duration reach) {
  outlet_.expect_reach(reach);
  intake_.on_audience_changed();
}

void Media::on_log_changed() {
  relay_.update_silenced();
  follow_mute();
}

void Media::follow_mute() {
  // Nothing goes out yet, and a mute on the way to the join may be from before this run.
  if (!call_.may_send) return;
  const bool muted = call_.silences(transport_.self().id);
  const std::optional<Time> ended =
      context_.gate.follow_mute(context_.now, muted, call_.unmuted_at);
  if (!ended) return studio_.on_informed(call_.complete_at);
  // Only the host that ordered the mute knew of it from its start.
  const Place& place = context_.place;
  const bool fed_by_host = place.source == call_.host && !call_.host_is_changing;
  studio_.on_mute(fed_by_host ? std::optional(place.epoch) : std::nullopt, *ended);
}

void Media::on_root_changed() {
  switchboard_.replan_soon();
  uploads_.retarget();
  intake_.on_root_changed();
  relay_.originate_backlog_if_any();
}

void Media::on_timer() {
  relay_.originate_backlog_if_any();
  relay_.originate_due();
  intake_.on_timer();
  keyframes_.on_timer();
  const bool may_show = !context_.gate.is_muted() && call_.may_send;
  if (keyframes_.take_unanswered_screen() && may_show) {
    studio_.begin_repeat();
  }
  if (context_.now >= studio_.deadline()) repeat_slide_until(context_.now);
  review_if_due();
  switchboard_.on_timer();
  if (context_.now >= outlet_.deadline()) outlet_.flush();
}

void Media::repeat_slide_until(Time time) {
  studio_.repeat_until(time, transport_.self(), [this](const auto& name, const auto& packet) {
    if (media::Stream* stream = relay_.open_stream(name, Stage::kHeld)) send_own(*stream, packet);
  });
}

void Media::send_own(media::Stream& stream, const media::Packet& packet) {
  const uint64_t obeyed = call_.last_mute(stream.name().speaker, stream.name().run,
                                          stream.name().kind == MediaKind::kAudio);
  if (stream.mute_ack.mutes_obeyed != obeyed) stream.mute_ack = {obeyed, packet.number};
  if (const auto* slot = uploads_.publish(stream, packet)) relay_.on_held(stream, *slot);
}

Time Media::deadline() const {
  return std::min({next_review_ + kReviewGrace + outlet_.idle_pause(), outlet_.deadline(),
                   intake_.deadline(), keyframes_.deadline(), relay_.deadline(),
                   switchboard_.deadline(), studio_.deadline()});
}

void Media::review_if_due() {
  const Time now = context_.now;
  if (now < next_review_) return;
  next_review_ = now + kReviewInterval;

  outlet_.review(switchboard_.audio_kbps());
  feeds_.review();
  switchboard_.review();
  pictures_.review(context_.place.is_root);
  if (context_.place.parent != kNobody || context_.place.is_root || call_.incarnation != 0) {
    // Trains cost data too, so a saver measures its uplink only once it has a child.
    const bool saves = context_.saves_data() && context_.place.children.empty();
    if (!saves)
      transport_.measure_up_to(std::max(kAmpleUplinkKbps, kAmpleFeeds * call_rate_.kbps()));
  }

  if (context_.place.is_root) price_view();
  call_rate_.review(now, context_.place.is_root);
  if (choice_.review(now)) relay_.originate_backlog();
  uploads_.review();
  intake_.forget_quiet_speakers();
  relay_.update_silenced();
  follow_mute();
  relay_.announce_speakers();
  for (media::Stream* stream : streams_.live()) {
    if (stream->name().speaker == transport_.self().id) continue;
    context_.counters.packets_lost += stream->take_losses(now);
  }
  streams_.retire_quiet(now);
}

void Media::price_view() {
  const std::span<const media::Source> sources = switchboard_.sources();
  const uint32_t least = switchboard_.audio_kbps() + media::least_view_kbps(sources);
  const uint32_t affordable =
      media::affordable_kbps(transport_.self(), transport_.contacts(), least, layered());
  const uint32_t for_video = affordable - std::min(affordable, switchboard_.audio_kbps());
  call_rate_.set_view(media::best_view_kbps(sources, switchboard_.tiles(), for_video),
                      sources.empty() ? UINT32_MAX : affordable);
}

// The root of a large call passes on only a few senders, so silence that is sent to it is wasted. A
// program's sound may be faint on purpose, so only a page withholds it.
bool Media::withholds_silence() const {
  return transport_.self().profile.page && media::has_many_others(call_) &&
         context_.now - sounded_at_ > kSilenceSentFor;
}

void Media::publish(const MediaPacket& packet, bool stale) {
  const bool video = packet.kind == MediaKind::kVideo;
  const bool screen = packet.track == VideoTrack::kScreen;
  const SendGate::Source source = !video   ? SendGate::Source::kMicrophone
                                  : screen ? SendGate::Source::kScreen
                                           : SendGate::Source::kCamera;
  if (context_.gate.is_muted()) follow_mute();
  const SendGate::Verdict verdict =
      context_.gate.judge(source, std::min(packet.taken, context_.now));
  const bool hidden = verdict == SendGate::Verdict::kHidden;
  const media::StreamName name = media::Studio::name_of(transport_.self(), packet);
  const bool meant =
      verdict != SendGate::Verdict::kOff && packet.payload.size() <= kMaxPayloadBytes;
  const bool goes = meant && !hidden && !stale && call_.may_send;
  media::Stream* stream = goes ? relay_.open_stream(name, Stage::kHeld) : nullptr;
  if (stream == nullptr) {
    if (video) keyframes_.on_withheld(packet.track);
    return meant ? studio_.hold_back(packet, hidden) : studio_.discard(packet);
  }
  if (!studio_.decodes(packet)) {
    return keyframes_.ask_sender(media::source_of(name), media::size_of(name.lane));
  }
  // What builds on a slide must not overtake the rest of its repeat.
  if (video && screen && !packet.keyframe) repeat_slide_until(kNever);
  MediaPacket judged = packet;
  if (!video) judged.audio_level = noise_floor_.judge(packet.audio_level, packet.sound_length);
  if (!video && media::audible(judged.audio_level)) sounded_at_ = context_.now;
  if (!video && withholds_silence()) return;
  send_own(*stream, studio_.label(judged));
  pictures_.advance();
  switchboard_.follow_news();
}

bool Media::request_keyframe(MemberId speaker) { return switchboard_.ask_keyframes(speaker); }

void Media::watch(Watching watching) {
  viewer_.watch(std::move(watching));
  switchboard_.replan_soon();
}

void Media::on_devices_changed(Devices before) {
  const Devices devices = context_.gate.live();
  if (!devices.camera) studio_.stop(VideoTrack::kCamera);
  if (!devices.screen) studio_.stop(VideoTrack::kScreen);
  // The screen's encoder may have nothing new to send, so it is asked for a keyframe.
  if (devices.screen && !before.screen && studio_.has_had_screen()) {
    keyframes_.ask_sender({transport_.self().id, VideoTrack::kScreen}, 0);
  }
  switchboard_.replan_soon();
}

void Media::sift_screen(const std::function<bool(ByteView)>& stays) {
  studio_.sift_screen(stays);
  switchboard_.replan_soon();
}

std::vector<Bytes> Media::cursor_pages() const {
  return media::cursor_pages(kMaxCursorBytes, streams_, context_.now);
}

void Media::on_parent_changed() {
  intake_.on_parent_changed();
  switchboard_.on_parent_changed();
}

void Media::open_feed(MemberId child, ByteView cursors, bool was_fed) {
  relay_.originate_backlog_if_any();
  if (outlet_.audience().listeners == 0) intake_.hurry_feed_report();
  feeds_.open(child, cursors, was_fed);
}

void Media::close_feed(MemberId child) { outlet_.close(child, Direction::kFeed); }

// The comfortable figure already keeps a reserve for speaking.
Room Media::room() const {
  const std::vector<uint32_t> ceilings = switchboard_.ceilings_kbps();
  const auto room_in = [&](uint32_t kbps) {
    return media::room_for(kbps, call_rate_.kbps(), switchboard_.modest_kbps(),
                           context_.config.max_children, ceilings);
  };
  const Budget& budget = transport_.budget();
  const uint32_t media_kbps = budget.for_media(budget.room_kbps);
  const auto kbps = static_cast<uint32_t>(std::lround(media_kbps / kUsableUplinkShare));
  // More than the whole call's rate is a burst, such as the input that a pause has held.
  const uint32_t sent_kbps =
      context_.place.is_root ? 0 : std::min(uploads_.kbps(), call_rate_.kbps());
  const Contact* root = transport_.find(context_.place.root);
  const uint32_t upload_kbps = with_repair(sent_kbps, root != nullptr ? root->loss : 0, layered());
  Room room = room_in(kbps - std::min(kbps, upload_kbps));
  room.comfortable = std::min(room_in(kbps).comfortable, room.most);
  if (transport_.self().profile.lag_ms > 0) room.comfortable = 0;
  // Layered pictures can be thinned for as long as it takes orphans to move on.
  if (layered()) {
    const uint32_t thinnest =
        (media_kbps - std::min(media_kbps, upload_kbps)) / media::kThinnestFeedKbps;
    room.audio_only = std::max(room.audio_only, std::min(thinnest, context_.config.max_children));
  }
  // Several speakers' audio can cost more than room_for() allows a child without video.
  const uint32_t heard = media_kbps / std::max(audio_kbps(), 1U);
  room.audio_only = std::min(room.audio_only, std::max({heard, room.most, 1U}));
  const uint32_t without_video = std::max(
      room_in(kbps).audio_only,
      layered() ? std::min(media_kbps / media::kAudioFeedKbps, context_.config.max_children) : 0);
  room.bearable = std::max(room.audio_only, std::min(without_video, heard));
  return room;
}

void Media::outline(Footprint& footprint, const link::Directory& directory) const {
  directory.outline(footprint, context_.place.parent, false);
  streams_.outline(footprint);
  footprint.add_items(outlet_.hops());
  for (const auto& hop : outlet_.hops()) {
    footprint.add(*hop);
    hop->sender.outline(footprint);
    directory.outline(footprint, hop->sender.to(), true);
  }
}

}  // namespace lanternhall
