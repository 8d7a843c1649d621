#include "core/flow/downlink_gauge.h"

#include <utility>

#include "core/flow/delay_meter.h"
#include "core/flow/rate_meter.h"

namespace lanternhall::flow {
namespace {

constexpr double kLeastKbps = 200;
constexpr double kLastingShare = 0.95;
constexpr double kPaceShare = 0.99;
constexpr double kShareBesideOthers = 0.6;
constexpr double kShareWhileLate = 0.3;
constexpr double kLeastShareOfASender = 0.125;
constexpr Duration kLongestGuess = 1500ms;

constexpr Duration kWindow = 100ms;
constexpr Duration kJitter = 20ms;
// A queue that this call causes grows with each datagram, whereas a stall or a longer route adds
// its delay all at once.
constexpr Duration kGrowth = 40ms;
constexpr Duration kLongestDrain = 2500ms;
constexpr Duration kOthersQueueReturnsWithin = 1s;
constexpr Duration kFirstTrust = 1500ms;  // in a verdict that a queue is someone else's
constexpr Duration kLongestTrust = 20s;
constexpr Duration kCrowdExplainsFor = 500ms;
constexpr Duration kCrowdShowsWithin = 5s;
constexpr Duration kLateAudio = 350ms;

constexpr Duration kDoubtLasts = 1500ms;
constexpr double kFullUse = 0.7;
constexpr double kPaceRise = 1.3;
constexpr double kWindowsAveraged = 8;
// Pictures are chosen to leave about half of a thin link for their bursts.
constexpr double kRoomAboveUse = 2;
constexpr double kNoise = 1.25;

// A train that came at over this share of its sender's rate may have been slowed there.
constexpr double kConclusiveBelow = 0.7;
// Jitter alone can spread a train over this long.
constexpr Duration kBriefSounding = 32ms;
constexpr Duration kTimingError = 2ms;
constexpr double kStep = 1.3;
constexpr Duration kShortestPause = 250ms;
constexpr Duration kLongestPause = 8s;
constexpr Duration kPauseAfterRelapse = 1s;
constexpr uint8_t kMostRelapses = 4;

bool alike(double a, double b) { return a < b * kNoise && b < a * kNoise; }

}  // namespace

void DownlinkGauge::on_datagram(Time now, MemberId sender, size_t wire_bytes, size_t lost,
                                Duration delay) {
  bytes_arrived_ += wire_bytes;
  window_.bytes += wire_bytes;
  window_.lost_bytes += lost * wire_bytes;
  first_arrival_ = std::min(first_arrival_, now);
  if (guessing_ && now - first_arrival_ > kLongestGuess) set_rate(kbps_);

  const bool waited = delay >= kStandingQueue && now - crowded_at_ > kCrowdExplainsFor;
  if (queue_ && !testify(now, *queue_, sender, waited)) return;
  delay_ = delay;
  if (waited == queue_.has_value()) {
    if (now - window_.began < (needs_verdict(now) ? kWindow / 2 : kWindow)) return;
    queue_ ? review_queue(now, *queue_) : review_calm(now);
  } else if (waited) {
    queue_ = {.first_sender = sender, .first_delay = delay, .seen_at = now};
  } else {
    end_queue(now);
  }
  window_ = {now, delay};
  if (doubt_ && now - doubt_->since >= kDoubtLasts) settle_doubt(now);
}

// A sender that was first heard through the queue counts it as part of the path, and so seems not
// to wait in it. Once two senders have shown a queue, therefore, only they can show that it has
// ended.
bool DownlinkGauge::testify(Time now, Queue& queue, MemberId sender, bool waited) {
  if (waited && !queue.witnessed() && sender != queue.first_sender) queue.witness = sender;
  const bool follows_it = sender == queue.first_sender || sender == queue.witness;
  if (follows_it) queue.seen_at = now;
  return waited || follows_it || !queue.witnessed() || now - queue.seen_at > kWindow;
}

// On a link that has shown a limit, the backlog of a stall is slow to clear too.
bool DownlinkGauge::needs_verdict(Time now) const {
  if (!queue_ || !queue_->witnessed() || queue_->owner == Owner::kCall) return false;
  // Little is lost by holding back video that is late anyway.
  const Duration trusted_for = delay_ >= kLateAudio ? queue_->trusted_for : kLongestTrust;
  if (queue_->owner == Owner::kOthers && now - queue_->judged_at < trusted_for) return false;
  return delay_ >= (limited() ? kStandingQueue : queue_->first_delay) + kGrowth;
}

// A queue that stays as it was while the senders hold their video back is someone else's, such as a
// download's. Sending less would not shorten it.
void DownlinkGauge::review_queue(Time now, Queue& queue) {
  const Duration span = now - window_.began;
  const Duration growth = delay_ - window_.first_delay;
  const double kbps = kbps_of(window_.bytes, span);
  const double sent_kbps =
      kbps_of(window_.bytes + window_.lost_bytes, std::max(span - growth, kJitter));
  if (queue.owner == Owner::kCall) {
    const bool held_back = sent_kbps < std::max(queue.first_kbps / 2, kLeastKbps);
    const bool stays = held_back && abs(growth) < span / 4;
    if (!stays && now - queue.judged_at < kLongestDrain) return slow_to(now, kbps);
    queue.owner = Owner::kOthers;
    // No sounding is sent while the queue stands, so without this a thin link would never state a
    // limit.
    const double carried_kbps = std::exchange(doubt_, std::nullopt).value_or(Doubt{}).best_kbps;
    return set_rate(unknown() ? std::max(carried_kbps, fastest_sounding_kbps_) : kbps_);
  }
  queue.made_audio_late =
      queue.made_audio_late || (delay_ >= kLateAudio && delay_ >= queue.first_delay + kGrowth);
  if (!needs_verdict(now) || sent_kbps < kLeastKbps) return;
  const bool returned = now - others_queue_ended_ < kOthersQueueReturnsWithin;
  queue.owner = returned ? Owner::kOthers : Owner::kCall;
  queue.judged_at = now;
  queue.trusted_for = std::clamp(3 * queue.trusted_for, kFirstTrust, kLongestTrust);
  queue.first_kbps = kbps;
  if (!returned) slow_to(now, kbps);
}

void DownlinkGauge::end_queue(Time now) {
  const Owner owner = std::exchange(queue_, std::nullopt).value_or(Queue{}).owner;
  if (owner == Owner::kOthers) others_queue_ended_ = now;
  if (owner != Owner::kCall) return;
  note_carried(kbps_of(window_.bytes, now - window_.began + kJitter));
  ++edition_;
  if (relapses_ == 0 && doubt_ && would_cost_pictures(*doubt_)) sound_after(now, kShortestPause);
}

bool DownlinkGauge::would_cost_pictures(const Doubt& doubt) const {
  return doubt.best_kbps < kRoomAboveUse * doubt.used_kbps && !alike(doubt.best_kbps, kbps_);
}

void DownlinkGauge::sound_after(Time now, Duration pause) {
  sounding_pause_ = pause;
  next_sounding_ = now + pause;
}

void DownlinkGauge::review_calm(Time now) {
  const double kbps = kbps_of(window_.bytes, now - window_.began);
  used_kbps_ += (kbps - used_kbps_) / kWindowsAveraged;
  if (!doubt_) return;
  if (kbps >= pace_kbps_ * kFullUse && pace_kbps_ < kbps_) {
    pace_kbps_ = std::min(pace_kbps_ * kPaceRise, kbps_);
    ++edition_;
  }
  note_carried(kbps);
}

void DownlinkGauge::slow_to(Time now, double kbps) {
  kbps = std::max(alike(kbps, pace_kbps_) ? (kbps + pace_kbps_) / 2 : kbps, kLeastKbps);
  if (!doubt_) doubt_ = {now, std::max(used_kbps_, kbps)};
  lately_kbps_ = std::min(lately_kbps_, kbps);
  guessing_ = false;
  pace_kbps_ = 0;
  note_carried(kbps);
  ++edition_;
}

void DownlinkGauge::note_carried(double kbps) {
  if (!doubt_) return;
  doubt_->best_kbps = std::max(doubt_->best_kbps, kbps);
  pace_kbps_ = std::clamp(kbps, pace_kbps_, kbps_);
}

void DownlinkGauge::settle_doubt(Time now) {
  if (queue_ && queue_->owner == Owner::kCall && !unknown()) return;
  const Doubt doubt = std::exchange(doubt_, std::nullopt).value_or(Doubt{});
  const double kbps = std::min(doubt.best_kbps, kbps_);
  if (would_cost_pictures(doubt)) {
    // Trains overrate a shaper that has a bucket, and a link that many share. So if the link fills
    // at the same rate again, the next train waits longer.
    const bool relapse = alike(kbps, std::exchange(full_at_kbps_, kbps));
    relapses_ = relapse ? std::min<uint8_t>(relapses_ + 1, kMostRelapses) : 0;
    sound_after(now, relapse ? kPauseAfterRelapse * (1 << (relapses_ - 1)) : kShortestPause);
  }
  if (now - std::exchange(fell_at_, now) > kCrowdShowsWithin) former_kbps_ = kbps_;
  set_rate(kbps);
}

void DownlinkGauge::set_rate(double kbps) {
  kbps_ = pace_kbps_ = std::clamp<double>(kbps, kLeastKbps, kAmpleKbps);
  if (!limited()) relapses_ = 0;
  guessing_ = false;
  ++edition_;
}

// A queue on every sender's uplink looks like one on this link, and a doubt is settled sooner than
// the crowd is recognised. No sounding is sent while the crowd lasts, so that fall is taken back.
void DownlinkGauge::on_crowd(Time now) {
  crowded_at_ = now;
  relapses_ = 0;
  const bool has_fallen = now - std::exchange(fell_at_, kLongAgo) <= kCrowdShowsWithin;
  if (!queue_ && !doubt_ && !has_fallen) return;
  queue_.reset();
  doubt_.reset();
  set_rate(has_fallen ? std::max(kbps_, former_kbps_) : kbps_);
}

void DownlinkGauge::share_among(uint32_t sharers) {
  const double change = 1. * std::exchange(sharers_, sharers) / sharers;
  if (change == 1) return;
  if (fastest_sounding_kbps_ < kAmpleKbps) fastest_sounding_kbps_ *= change;
  if (limited()) set_rate(kbps_ * change);
}

// A download takes whatever it is left, but on a thin link the call's own share makes the
// download's queue longer.
Statement DownlinkGauge::statement(double others_kbps) const {
  const bool shared = queue_ && queue_->owner == Owner::kOthers;
  const double part = !shared ? 1 : queue_->made_audio_late ? kShareWhileLate : kShareBesideOthers;
  const auto share_of = [others_kbps](double kbps, double share) {
    if (kbps >= kAmpleKbps) return kNoLimit;
    return static_cast<uint32_t>(std::max(kbps * share - others_kbps, kbps * kLeastShareOfASender));
  };
  const bool drains = queue_ && queue_->owner == Owner::kCall;
  return {share_of(kbps_, kLastingShare * part), share_of(pace_kbps_, kPaceShare * part),
          drains ? delay_ : Duration{}};
}

bool DownlinkGauge::sounding_due(Time now) const {
  const bool in_question = limited() || doubt_ || fastest_sounding_kbps_ < kAmpleKbps;
  return in_question && now >= next_sounding_ && !(queue_ && queue_->witnessed());
}

bool DownlinkGauge::can_learn_from(uint32_t uplink_kbps) const {
  const double known_kbps = doubt_ ? doubt_->best_kbps : limited() ? kbps_ : fastest_sounding_kbps_;
  return uplink_kbps * kConclusiveBelow > known_kbps * sharers_;
}

double DownlinkGauge::expected_kbps() const {
  if (limited() || doubt_) return std::min(pace_kbps_, lately_kbps_) * sharers_;
  return std::max(kFirstPaceKbps, fastest_sounding_kbps_ * sharers_);
}

// A busy sender can slow any train, so a single train lowers only a rate that nothing has confirmed
// yet.
void DownlinkGauge::on_sounding(Time now, const Sounding& sounding) {
  const double link_kbps = kbps_of(sounding.bytes, std::max(sounding.lasted, kTimingError));
  const double kbps = link_kbps < kAmpleKbps ? link_kbps / sharers_ : link_kbps;
  lately_kbps_ = std::min(kbps, 2 * lately_kbps_);
  const bool brief = sounding.lasted < kBriefSounding;
  const bool conclusive = link_kbps < sounding.sent_kbps * kConclusiveBelow;
  const double known_kbps = doubt_ ? doubt_->best_kbps : kbps_;
  sounded_ = sounded_ || !conclusive || kbps >= kAmpleKbps;
  bool changed = kbps > fastest_sounding_kbps_ * kNoise;
  fastest_sounding_kbps_ = std::max(fastest_sounding_kbps_, kbps);
  if (known_kbps >= kAmpleKbps) {
    if (!brief || !conclusive || kbps >= kAmpleKbps) {
      set_rate(conclusive ? fastest_sounding_kbps_ : kAmpleKbps);
    } else if (guessing_) {
      pace_kbps_ = std::min<double>(fastest_sounding_kbps_, kAmpleKbps);
      ++edition_;
    }
  } else if (kbps > known_kbps * kNoise) {
    const double before_kbps = kbps_;
    const double found_kbps = conclusive ? kbps : kAmpleKbps;
    // The link may be faster than so brief a train can show.
    set_rate(relapses_ > 0 ? known_kbps * kStep : std::max(found_kbps, brief ? kbps_ : 0));
    doubt_.reset();
    changed = !alike(kbps_, before_kbps);
  } else {
    changed = false;
    if (!doubt_ && relapses_ == 0 && conclusive && !brief) set_rate(kbps_ + (kbps - kbps_) / 4);
  }
  sounding_pause_ =
      changed ? Duration{} : std::clamp(4 * sounding_pause_, kShortestPause, kLongestPause);
  next_sounding_ = now + std::max(sounding_pause_, relapses_ > 0 ? kPauseAfterRelapse : 0s);
}

void DownlinkGauge::on_sounding_drowned(Time now) {
  if (unknown()) set_rate(used_kbps_);
  next_sounding_ = now + 2 * kPauseAfterRelapse;
}

void DownlinkGauge::on_housemates_limit(uint32_t kbps) {
  if (unknown()) set_rate(kbps);
}

void DownlinkGauge::do_without_sounding(Time now) {
  if (limited() && !doubt_) set_rate(kbps_ * kStep);
  next_sounding_ = now + (guessing_ ? kShortestPause : 2 * kPauseAfterRelapse);
}

}  // namespace lanternhall::flow
