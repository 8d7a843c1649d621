#include "core/media/outlet.h"

namespace lanternhall::media {
namespace {

// A child swaps on the first datagram that reaches it, so a feed starts with a few close together.
constexpr uint8_t kQuickHeartbeats = 4;
constexpr Duration kQuickHeartbeatInterval = 4ms;
// On a path that loses nothing, the next frame at 30 a second is heartbeat enough.
constexpr Duration kPauseBetweenFrames = 37ms;
constexpr Duration kPauseInAQuietUpload = 200ms;
constexpr int kMostDoublings = 3;
// With more loss, slow heartbeats would now and then all go missing for a whole silence limit.
constexpr float kMostLossToIdle = 0.02F;
// A backlog that outlasts a keyframe's burst means overload, which redundancy would only deepen.
constexpr Duration kOverloadAfter = 400ms;
constexpr Duration kCheapBacklog = 15ms;
constexpr float kVitalWorth = 16;
// Feeds and heartbeats bring something every 25 to 50 ms. Wi-Fi stalls seldom last longer than this
// bound, and a peer that is only deaf must go on sending.
constexpr Duration kStalledAfter = 80ms;
constexpr Duration kLongestStall = 700ms;
// Under loss, a brisk feed and a standby's pulses bring a datagram every few ms.
constexpr Duration kBriskStalledAfter = 50ms;
// As the uplink fills, the wait behind redundancy costs more time than it saves.
constexpr float kScarcityRise = 2;
constexpr float kScarcityFall = 0.7F;
constexpr float kMostScarcity = 2048;
constexpr Duration kUsualReach = 80ms;  // from a root to its farthest listener
// In feeds, with keyframes and repair.
constexpr uint32_t kRoomForTwoUploads = 4;
constexpr Duration kAudioHeadroom = 50ms;
// A pause this short is part of the speech.
constexpr Duration kPauseInSpeech = 500ms;
constexpr Duration kAudioGathersFor = 18ms;  // so that one voice never waits
constexpr double kMostShareOfAudio = 0.75;   // of a limited path, which carries control too
constexpr float kLossOfAnOverflow = 0.03F;
constexpr Duration kShortageRemembered = 10s;
constexpr std::array kPacedPriorities{Priority::kRepair, Priority::kVideo, Priority::kLate};

Stage stage_carried(Direction direction) {
  return direction == Direction::kFeed ? Stage::kReleased : Stage::kHeld;
}

MessageType upload_type(Onward onward) {
  if (onward == Onward::kNothing) return MessageType::kUpload;
  return onward == Onward::kVideo ? MessageType::kUploadToShare : MessageType::kUploadOnward;
}

// An upload has heartbeats only so that the loss of its last datagrams is noticed.
bool beats(const Hop& hop) {
  return hop.direction == Direction::kFeed || hop.sender.has_unfinished();
}

}  // namespace

Outlet::Outlet(Context& context, Transport& transport, FeedGate& gate, const CallRate& call_rate)
    : context_(context),
      transport_(transport),
      gate_(gate),
      call_rate_(call_rate),
      next_session_(static_cast<uint8_t>(context.random.next())) {}

Hop& Outlet::open(MemberId to, Direction direction) {
  close(to, direction);
  const HopPath path(context_.now, transport_.find(to),
                     direction == Direction::kFeed ? kFeedReports : kUploadReports);
  auto hop = std::make_unique<Hop>(
      Hop{.sender = HopSender(context_, to, path, next_session_++),
          .direction = direction,
          .opened = context_.now,
          .next_heartbeat = context_.now,
          .quick_heartbeats = direction == Direction::kFeed ? kQuickHeartbeats : uint8_t{0}});
  if (direction == Direction::kUpload) hop->sender.carry_mute_acks();
  const Contact* contact = transport_.find(to);
  hop->packs = transport_.self().profile.page || (contact != nullptr && contact->profile.page);
  expect_the_usual(*hop);
  weigh_room_for_audio(*hop);
  return *hops_.emplace_back(std::move(hop));
}

// A new hop's first frames end a gap, and cannot wait for it to be measured. One quiet contact says
// little about loss, but all of them together show what is lost at this end.
void Outlet::expect_the_usual(Hop& hop) const {
  float loss = 0;
  float count = 0;
  for (const Contact& contact : transport_.contacts()) {
    if (contact.last_heard != kLongAgo) loss += (contact.loss - loss) / ++count;
  }
  Audience audience;
  if (hop.direction == Direction::kUpload) {
    const size_t listeners = std::min<size_t>(transport_.contacts().size(), UINT8_MAX);
    audience = {static_cast<uint8_t>(listeners), kUsualReach};
  }
  hop.sender.expect(loss, audience);
}

void Outlet::close(MemberId to, Direction direction) {
  const Hop* closing = find(to, direction);
  std::erase_if(hops_, [closing](const auto& hop) { return hop.get() == closing; });
  update_deadline();
}

Hop* Outlet::find(MemberId to, Direction direction) const {
  for (const auto& hop : hops_) {
    if (hop->sender.to() == to && hop->direction == direction) return hop.get();
  }
  return nullptr;
}

bool Outlet::can_upload_twice() const {
  const auto feeds = std::ranges::count(hops_, Direction::kFeed, &Hop::direction);
  return (feeds + kRoomForTwoUploads) * call_rate_.kbps() <= media_kbps();
}

bool Outlet::audio_overdrawn() const {
  return transport_.clear_at(kNobody, Priority::kAudio) + kAudioHeadroom > context_.now;
}

void Outlet::weigh_room_for_audio(Hop& hop) const {
  const Contact* contact = transport_.find(hop.sender.to());
  if (contact == nullptr || hop.direction != Direction::kFeed) return;
  const bool overflows =
      (contact->congested || budget().congested) && hop.sender.path().loss() >= kLossOfAnOverflow;
  if (overflows || audio_kbps_ > contact->limit_kbps * kMostShareOfAudio) {
    hop.short_until = context_.now + kShortageRemembered;
  }
}

Scarcity Outlet::scarcity() const {
  constexpr float kProhibitive = std::numeric_limits<float>::infinity();
  if (budget().congested) return {kProhibitive, kProhibitive, kProhibitive};
  const bool thin = budget().kbps < kThinKbps;
  const float audio = audio_overdrawn() ? kProhibitive : 1;
  if (backlog_since_ != kNever && context_.now - backlog_since_ > kOverloadAfter) {
    return {audio, kProhibitive, kProhibitive, thin};
  }
  // A further datagram delays all that are waiting, and every frame that comes before they have
  // gone.
  const auto backlog =
      static_cast<float>(to_ms(time_to_send(backlog_bytes_, budget().kbps)) / to_ms(kCheapBacklog));
  const float video = video_scarcity_ * (1 + backlog * backlog * backlog);
  return {audio, video, std::max(video / kVitalWorth, 1.F), thin};
}

// Video sent into a stall piles up in the modem, and audio would then wait behind all of it.
bool Outlet::link_stalled() {
  const bool brisk =
      context_.place.standby != kNobody &&
      std::ranges::any_of(hops_, [](const auto& hop) { return hop->sender.brisk(); });
  if (context_.data_use >= DataUse::kSoundOnly) return false;  // its feed pauses anyway
  const Duration limit = (brisk ? kBriskStalledAfter : kStalledAfter) + idle_pause();
  if (context_.now - last_heard_ < limit) return false;
  for (const Contact& contact : transport_.contacts()) {
    last_heard_ = std::max(last_heard_, contact.last_heard);
  }
  const Duration silence = context_.now - last_heard_;
  stall_ended_ = stall_ended_ || (stalled_ && silence < limit);
  stalled_ = silence >= limit;
  return stalled_ && silence < kLongestStall;
}

bool Outlet::take_ended_stall() {
  link_stalled();
  return std::exchange(stall_ended_, false);
}

// What this peer passes up for a child has been through the child's own gate.
bool Outlet::carries(const Hop& hop, const Stream& stream, Number number) const {
  if (!stream.is_video()) {
    // A speaker gets only an echo, for which its children wait.
    if (hop.direction == Direction::kUpload || stream.name().speaker == hop.sender.to())
      return true;
    if (hop.declines_sound) return false;
    return context_.now - stream.last_talked < kPauseInSpeech ||
           (context_.now >= hop.short_until && !audio_overdrawn() &&
            (!hop.sparse || context_.now - stream.last_audible < kPauseInSpeech));
  }
  if (!hop.carries_video()) return false;
  if (hop.direction == Direction::kFeed) return hop.gate.passes(stream, number);
  return stream.name().speaker != transport_.self().id || upload_gate_.passes(stream, number);
}

void Outlet::offer_overtakers(Hop& hop, Stream& stream, Number keyframe) {
  for (Number number = keyframe + 1; number < stream.released_end(); ++number) {
    if (const auto* slot = stream.find(number, Stage::kReleased)) offer(hop, stream, *slot);
  }
}

void Outlet::offer(Hop& hop, Stream& stream, const Stream::Slot& slot) {
  if (!carries(hop, stream, slot.number)) return;
  backlog_bytes_ += slot.symbol.size;
  hop.sender.offer(stream, slot, stream.whole_group_size(slot, stage_carried(hop.direction)),
                   scarcity());
}

void Outlet::replay(Hop& hop, Stream& stream, const Stream::Slot& slot, const Cursor& cursor) {
  if (stream.is_video() && stream.name().speaker != hop.sender.to() &&
      carries(hop, stream, slot.number)) {
    const Stage stage = stage_carried(hop.direction);
    const Number base = slot.number - slot.mark.index();
    const Number end = base + stream.whole_group_size(slot, stage);
    for (Number number = base; number < end; ++number) {
      if (!cursor.lacks(number)) hop.sender.credit(stream, *stream.find(number, stage));
    }
  }
  offer(hop, stream, slot);
}

void Outlet::send_to_all(Direction direction, Stream& stream, const Stream::Slot& slot) {
  const bool feed = direction == Direction::kFeed;
  if (!feed && stream.is_video() && stream.name().speaker == transport_.self().id) {
    upload_gate_.opens(context_.now, stream, slot);
  }
  if (hops_.empty()) return;
  const bool stalled = link_stalled();
  const uint8_t group_size = stream.whole_group_size(slot, stage_carried(direction));
  for (const auto& hop : hops_) {
    if (hop->direction != direction) continue;
    const bool opens = feed && stream.is_video() && hop->gate.opens(context_.now, stream, slot);
    if (!carries(*hop, stream, slot.number) || hop->catches_up(stream, slot.number)) continue;
    Scarcity prices = scarcity();
    prices.stalled = stalled && !feed;
    hop->sender.offer(stream, slot, group_size, prices);
    if (opens) offer_overtakers(*hop, stream, slot.number);
    if (gathering_) continue;
    send_audio(*hop);
    if (backlog_since_ == kNever && !stalled) send_group(*hop, Priority::kVideo);
  }
  if (!gathering_) flush();
}

bool Outlet::on_report(Hop& hop, const Report& report) {
  if (report.session != hop.sender.session()) return false;
  if (const Contact* contact = transport_.find(hop.sender.to())) hop.sender.follow(*contact);
  hop.sender.on_report(report, scarcity());
  hop.quick_heartbeats = 0;
  return true;
}

Duration Outlet::pause_after(const Hop& hop, std::optional<Priority> sent) const {
  const bool feed = hop.direction == Direction::kFeed;
  const HopPath& path = hop.sender.path();
  if (hop.quick_heartbeats > 0) return kQuickHeartbeatInterval;
  if (feed && hop.sender.brisk()) return kBriskInterval;
  if (feed && gate_.beats_slowly() && path.loss() <= kMostLossToIdle && !path.bursty()) {
    return kIdleInterval + kIdleGrace;
  }
  if (hop.sparse) return kSparseInterval + kHeartbeatInterval / 5;
  const Duration usual =
      sent == Priority::kVideo && path.loss() == 0 ? kPauseBetweenFrames : kHeartbeatInterval;
  return feed ? usual : pause_in_upload(hop, usual);
}

// The root receives every camera's heartbeats, and each costs a browser as much as a full datagram.
// So they grow rarer while the report is awaited. A tile or a silent microphone relies on its next
// packet to show a loss.
Duration Outlet::pause_in_upload(const Hop& hop, Duration usual) const {
  const bool is_urgent = std::ranges::any_of(hops_, [this](const auto& one) {
    return one->direction == Direction::kUpload &&
           context_.now - one->sender.urgent_at() < kPauseInSpeech;
  });
  return (is_urgent ? usual : kPauseInAQuietUpload) * (1 << hop.heartbeats_in_a_row);
}

bool Outlet::send(Hop& hop, std::optional<Priority> waiting) {
  const bool feed = hop.direction == Direction::kFeed;
  Message message(feed ? Channel::kFeed : Channel::kMedia, waiting.value_or(Priority::kControl));
  if (feed) {
    hop.fenced = !gate_.stamp(hop.sender.to(), hop.sender.brisk(), message);
  } else {
    message.fixed(upload_type(hop.onward));
    context_.driver.trace({.kind = TraceKind::kUploadSent, .other = hop.sender.to()});
  }
  // After the stamp, which may have ended an idle spell.
  hop.heartbeats_in_a_row = waiting ? 0 : std::min(hop.heartbeats_in_a_row + 1, kMostDoublings);
  hop.next_heartbeat = context_.now + pause_after(hop, waiting);
  if (hop.fenced) return false;
  if (hop.quick_heartbeats > 0) --hop.quick_heartbeats;
  hop.sender.write_header(call_rate_.step(), message);
  if (waiting) hop.sender.write_first(*waiting, message);
  if (waiting == Priority::kAudio && backlog_since_ == kNever &&
      hop.sender.has_waiting(Priority::kVideo)) {
    const bool has_place =
        hop.packs ? !hop.video_waits && !stalled_ &&
                        transport_.clear_at(hop.sender.to(), Priority::kVideo) <= context_.now
                  : lingers_until(hop) > context_.now;
    if (has_place) hop.sender.write_more(Priority::kVideo, message);
  }
  transport_.send(hop.sender.to(), message);
  return true;
}

bool Outlet::is_clear(const Hop& hop, Priority priority) const {
  return !hop.fenced && clear_at(hop, priority) <= context_.now;
}

// Only the root waits for sound. Further down, the two arrive together.
Time Outlet::lingers_until(const Hop& hop) const {
  return hop.sender.lingers_until(hop.packs && context_.place.is_root);
}

Time Outlet::clear_at(const Hop& hop, Priority priority) const {
  const Time paced = transport_.clear_at(hop.sender.to(), priority);
  if (priority == Priority::kAudio) return std::max(paced, hop.audio_waits_until);
  if (hop.video_waits) return kNever;
  return priority == Priority::kVideo ? std::max(paced, lingers_until(hop)) : paced;
}

void Outlet::send_audio(Hop& hop) {
  while (hop.sender.has_waiting(Priority::kAudio) && is_clear(hop, Priority::kAudio)) {
    if (!hop.sender.vet_first(Priority::kAudio)) continue;
    send(hop, Priority::kAudio);
    if (hop.sender.has_waiting(Priority::kAudio)) continue;
    if (hop.sparse) {
      hop.audio_waits_until = context_.now + kSparseInterval;
    } else if (context_.now < hop.short_until) {
      hop.audio_waits_until = context_.now + kAudioGathersFor;
    }
  }
}

void Outlet::send_group(Hop& hop, Priority priority) {
  HopSender& sender = hop.sender;
  if (!sender.has_waiting(priority)) return;
  const Time due = sender.first_due(priority);
  while (sender.has_waiting(priority) && sender.first_due(priority) == due &&
         is_clear(hop, priority)) {
    if (sender.vet_first(priority)) send(hop, priority);
  }
}

Hop* Outlet::most_urgent(Priority priority) const {
  Hop* urgent = nullptr;
  Time earliest = kNever;
  for (const auto& hop : hops_) {
    if (!hop->sender.has_waiting(priority)) continue;
    const Time due = hop->sender.first_due(priority);
    if (due < earliest && is_clear(*hop, priority)) {
      earliest = due;
      urgent = hop.get();
    }
  }
  return urgent;
}

void Outlet::send_backlog() {
  // The whole call waits for an upload, this peer's own children among them.
  for (const auto& hop : hops_) {
    if (hop->direction != Direction::kUpload) continue;
    for (const Priority priority : {Priority::kRepair, Priority::kVideo}) {
      while (hop->sender.has_waiting(priority) && is_clear(*hop, priority))
        send_group(*hop, priority);
    }
  }
  for (const Priority priority : kPacedPriorities) {
    while (Hop* hop = most_urgent(priority)) send_group(*hop, priority);
  }
  const bool full =
      transport_.clear_at(kNobody, Priority::kVideo) > context_.now &&
      std::ranges::any_of(hops_, [](const auto& hop) { return hop->sender.has_waiting(); });
  backlog_since_ = full ? std::min(backlog_since_, context_.now) : kNever;
  backlog_bytes_ = full ? bytes_waiting_for_uplink() : 0;
}

// Video that waits for a thin path is not counted, since it is in nobody else's way.
size_t Outlet::bytes_waiting_for_uplink() const {
  const Time uplink_clear = transport_.clear_at(kNobody, Priority::kVideo);
  size_t bytes = 0;
  for (const auto& hop : hops_) {
    const size_t waiting = hop->video_waits ? 0 : hop->sender.vetted_bytes_waiting();
    if (waiting > 0 && transport_.clear_at(hop->sender.to(), Priority::kVideo) <= uplink_clear) {
      bytes += waiting;
    }
  }
  return bytes;
}

void Outlet::beat(Hop& hop) {
  hop.sender.drop_finished();
  if (beats(hop) && send(hop, std::nullopt)) send_audio(hop);
}

void Outlet::beat_feeds() {
  for (const auto& hop : hops_) {
    if (hop->direction == Direction::kFeed) hop->next_heartbeat = context_.now;
  }
  flush();
}

void Outlet::flush() {
  gathering_ = false;
  bool waiting = false;
  for (const auto& hop : hops_) {
    hop->sender.enqueue_second_tries();
    // Only feeds are insured. A silent root has more often died, and the upload will need the room
    // to go to its successor.
    if (hop->direction == Direction::kFeed && hop->sender.needs_insurance() && !link_stalled()) {
      hop->sender.insure_unreported(scarcity());
    }
    send_audio(*hop);
    if (context_.now >= hop->next_heartbeat) beat(*hop);
    waiting = waiting || hop->sender.has_waiting();
  }
  if (waiting && !link_stalled()) {
    send_backlog();
  } else {
    backlog_since_ = kNever;
    backlog_bytes_ = 0;
  }
  update_deadline();
}

void Outlet::update_deadline() {
  deadline_ = kNever;
  for (const auto& hop : hops_) {
    if (beats(*hop)) deadline_ = std::min(deadline_, hop->next_heartbeat);
    deadline_ = std::min(deadline_, hop->sender.next_copy());
    if (!hop->sender.has_waiting()) continue;
    for (const Priority priority :
         {Priority::kAudio, Priority::kRepair, Priority::kVideo, Priority::kLate}) {
      const Time clear = hop->sender.has_waiting(priority) ? clear_at(*hop, priority) : kNever;
      if (clear > context_.now) deadline_ = std::min(deadline_, clear);
    }
  }
}

Audience Outlet::audience(Direction direction) const {
  uint32_t listeners = 0;
  Duration reach = direction == Direction::kFeed ? expected_reach_ : Duration{};
  for (const auto& hop : hops_) {
    if (hop->direction != direction) continue;
    const HopPath& path = hop->sender.path();
    listeners += 1 + path.audience().listeners;
    reach = std::max(reach, path.one_way() + path.audience().reach);
  }
  return {static_cast<uint8_t>(std::min<uint32_t>(listeners, UINT8_MAX)), reach};
}

uint32_t Outlet::media_kbps() const { return budget().for_media(budget().kbps); }

void Outlet::review(uint32_t audio_kbps) {
  audio_kbps_ = audio_kbps;
  const float change = budget().nearly_full || budget().congested ? kScarcityRise : kScarcityFall;
  video_scarcity_ = std::clamp(video_scarcity_ * change, 1.F, kMostScarcity);
  // Loss that a crowded link caused would be mistaken for bursts, and the copies that are sent
  // against bursts would crowd it again.
  const bool crowd_ended = std::exchange(crowded_, budget().crowded) && !budget().crowded;
  for (const auto& hop : hops_) {
    if (crowd_ended) hop->sender.forget_loss();
    hop->sender.drop_finished();
    weigh_room_for_audio(*hop);
  }
  std::ranges::sort(hops_, {}, [](const auto& hop) {
    return std::tuple(hop->direction != Direction::kUpload,
                      -int{hop->sender.path().audience().listeners}, hop->sender.to());
  });
}

}  // namespace lanternhall::media
