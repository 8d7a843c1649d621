#include "core/flow/throttle.h"

#include <cmath>

#include "core/flow/delay_meter.h"

namespace lanternhall::flow {
namespace {

constexpr uint32_t kMostKbps = 10'000'000;
constexpr double kCut = 0.92;
constexpr double kDrainingCut = 0.5;
constexpr double kFullUse = 0.8;
constexpr double kSaturatedUse = 0.93;

constexpr double kThinKbps = 2 * Throttle::kLeastPaceKbps;
constexpr double kThinUse = 0.9;  // so few datagrams tell a rate only roughly
constexpr double kLeastDrainingShare = 1. / 3;
constexpr Duration kQueueThatSpoilsAudio = 150ms;
constexpr double kBeyondCarried = 1.15;
constexpr double kShareThatDrains = 0.4;
constexpr Duration kSurgeWorthAHush = 200ms;
constexpr double kBeyondReportedSurge = 1.5;  // it has gone on growing since the feedback report
constexpr uint32_t kHushedKbps = 30;
constexpr Duration kFeedbackLag =
    300ms;  // beyond the round trip, until feedback reports show a change
constexpr Duration kLossCountedFor = 400ms;
constexpr Duration kOneEpisode = 5s;
constexpr double kGrossOverload = 2;
// A cut to less than this share of the rate takes more evidence.
constexpr double kDeepCut = 1. / 3;
constexpr double kPlainExcess = 0.25;
constexpr Duration kLongerThanAStall = 1s;

// A queue that overflows is blamed on another flow only if this peer backed off enough to drain
// this share of it.
constexpr double kRealBackOff = 0.6;
constexpr float kOwnOverflow = 0.3F;
// Under random loss, what is delivered would otherwise follow a trial's pace down.
constexpr double kMostCorrection = 0.8;
// Shares of the link beside other flows: what a peer may grow to, and what it may keep if it
// already has it.
constexpr double kFairShare = 0.5;
constexpr double kLargestShare = 0.6;
// A keyframe may briefly go beyond a share, since the flow beside it keeps the queue full anyway.
constexpr double kPaceBeyondShare = 1.1;
constexpr Duration kSharedQueueGoneAfter = 2s;
constexpr double kGrowthThatNeedsATrial = 1.5;

constexpr Duration kBacklogBorneFor = 1s;
// As in CUBIC (RFC 9438), the pace rises slowest near where the link was last found to end.
constexpr double kShareOfDistance = 1. / 6;
constexpr double kLeastPaceRise = 0.01;
constexpr double kMostPaceRise = 0.05;
constexpr double kEssentialRise = 1.1;
constexpr double kMostAheadOfFeedback = 1.2;

uint32_t bounded(double kbps) {
  return static_cast<uint32_t>(std::clamp<double>(kbps, Throttle::kLeastKbps, kMostKbps));
}

bool is_plain_excess(double sent_kbps, double delivered_kbps) {
  return sent_kbps - delivered_kbps >=
         std::max<double>(Throttle::kLeastPaceKbps, delivered_kbps * kPlainExcess);
}

}  // namespace

Time Throttle::Trial::drained() const {
  // A surge went on growing while the report of it was on its way here.
  const Duration unseen = surged ? round_trip : Duration{};
  return began + scaled(std::min(queue + unseen, kLongestDrain), slowness);
}

Time Throttle::Trial::shows() const { return drained() + round_trip + kFeedbackLag; }

// A thin link's feedback reports can overstate its rate by a third. Where audio is lost for as long
// as the queue stands, the pace must drain it all the same.
double Throttle::Trial::pace_kbps() const {
  const bool loses_audio = symptom == Symptom::kQueue && queue >= kQueueThatLosesAudio;
  return carried_kbps() * (loses_audio ? kDrainingCut : kCut);
}

bool Throttle::Trial::gross() const { return sent_kbps > kGrossOverload * carried_kbps(); }

// With this much audio, no trial could show more, and clearing this peer of blame would bring the
// video back.
bool Throttle::Trial::drowned_audio() const {
  return gross() && slowness > 1 && queue >= 2 * kUnbearableQueue;
}

// If audio and control went on, such a queue would stay and be mistaken for someone else's. Audio
// is late behind it anyway.
bool Throttle::Trial::needs_audio_held() const {
  if (surged) return true;  // feedback reports have yet to show how little gets through
  return slowness >= 2 && queue >= kQueueThatSpoilsAudio &&
         sent_kbps > std::max<double>(kLeastPaceKbps, carried_kbps() * kBeyondCarried);
}

// Feedback reports report no more than a second of queue. Nothing that joins so long a queue
// arrives in time to be played, so each byte only delays the first sound that will. On a line
// slower than the least pace, the queue would just fill again.
bool Throttle::Trial::needs_all_held() const {
  return queue >= kLongestDrain && carried_kbps() > kLeastPaceKbps;
}

// Behind a long surge all audio is late. If the link has slowed, control alone would keep that
// queue for a second, so the quickest way to be heard again is to send next to nothing until it has
// drained. A link that still carries its rate was only overrun by a burst, and has drained by the
// time that the surge is reported. Silence would then only make this peer seem dead.
bool Throttle::Trial::is_worth_a_hush(uint32_t rate_kbps) const {
  return surged && queue >= kSurgeWorthAHush && carried_kbps() < rate_kbps * kFullUse;
}

bool Throttle::Trial::is_hushed(Time now) const {
  const Duration length = scaled(std::min(queue, kLongestDrain), kBeyondReportedSurge);
  return hushed_at != kNever && now + kReviewInterval / 2 < hushed_at + length;
}

bool Throttle::choked() const { return thin_.kbps() != kNoLimit && congested(); }

bool Throttle::nearly_full() const { return sent_.kbps() > kFullUse * pacer_.kbps(); }

bool Throttle::is_deep_cut(double kbps) const { return kbps < rate_.kbps * kDeepCut; }

bool Throttle::congested() const {
  return on_trial() || sharing() || in_a_crowd() || queue_.harm(reviewed_) > 0 ||
         loss_.flooded(reviewed_) || loss_.pouring();
}

// Shedding children takes time, so a gross overload caps the rate at the second review, without
// waiting for the trial to end.
uint32_t Throttle::cap_kbps() const {
  const bool gross = trial_ && trial_->gross() && (reviewed_ > trial_->began || loss_.unusual());
  return std::min({share_kbps_, crowd_.shares(reviewed_) ? crowd_.kbps() : kNoLimit,
                   gross ? bounded(trial_->carried_kbps()) : kNoLimit});
}

void Throttle::measure_use(Time now) {
  const Duration span = now - std::exchange(reviewed_, now);
  const double kbps = sent_.sample(span, 2 * span);
  essential_.sample(span, 4 * span);
  if (trial_) trial_->drainable += scaled(span, std::max(1 - kbps / trial_->delivered_kbps, 0.));
  const bool is_cut = !trial_ && rate_.kbps < former_.kbps && full_at_kbps_ > 0;
  drainable_ = is_cut ? std::max(drainable_ + scaled(span, 1 - kbps / full_at_kbps_), 0us) : 0us;
  // Beyond its share, bulk takes only what nothing else wants.
  bulk_.sample(span, 2 * span);
  const double filler_kbps = std::max(bulk_.kbps() - 1. * pacer_.kbps() / Pacer::kBulkShare, 0.);
  const bool saturated = sent_.kbps() - filler_kbps > kSaturatedUse * pacer_.kbps() && !on_trial();
  saturated_since_ = saturated ? std::min(saturated_since_, now) : kNever;
}

void Throttle::rest(Time now) {
  measure_use(now);
  end_trial(now);
}

bool Throttle::review(Time now, const Evidence& evidence) {
  if (evidence.delay < kOverflowDelay || !(in_a_crowd() || crowded())) {
    crowd_.relax(now, now - reviewed_, rate_.kbps);
    apply_pace(now);
  }
  measure_use(now);
  loss_.count(now, evidence);
  if (evidence.queue && *evidence.queue < kOverflowDelay && !trial_) choked_kbps_ = kNoLimit;
  if (!trial_) return watch(now, evidence);
  if (evidence.queue >= kUnbearableQueue) choked_kbps_ = bounded(trial_->carried_kbps());
  return trial_->symptom == Symptom::kQueue ? judge_queue(now, *trial_, evidence)
                                            : judge_loss(now, *trial_, evidence);
}

bool Throttle::watch(Time now, const Evidence& evidence) {
  const bool harmed = queue_.review(now, evidence, nearly_full() || loss_.unusual());
  const std::optional<float> random_loss = loss_.suspect(now, evidence);
  // If another upload happens to back off during a trial, this peer is wrongly blamed for the
  // queue. That queue then comes back, and counts as the same episode.
  if (now - episode_at_ <= kOneEpisode && evidence.queue >= kStandingQueue) episode_at_ = now;
  reconsider_cut(now, evidence);
  if (sharing() && now - queue_.last_seen() > kSharedQueueGoneAfter) {
    share_kbps_ = kNoLimit;
    apply_pace(now);
  }
  if (in_a_crowd() && evidence.others_crowded) crowd_.on_seen(now);
  // A crowd that is only remembered does not explain a queue that stays on the way out.
  const bool may_be_the_crowds = crowded() && queue_.one_way_since() > now - kFeedbackLag;
  if ((in_a_crowd() || may_be_the_crowds) && queue_.last_seen() == now && !loss_.flooded(now)) {
    yield_to_crowd(now, evidence, harmed);
    return false;
  }
  // A peer that sends next to nothing can neither cause a queue nor learn from a trial.
  if (sent_.kbps() < kLeastKbps || evidence.delivered_kbps == 0) return false;

  if (harmed && queue_needs_trial(now, evidence)) {
    begin_trial(now, Symptom::kQueue, evidence, loss_.random());
  } else if (random_loss) {
    Evidence steadier = evidence;
    steadier.delivered_kbps = loss_.delivered_kbps();
    begin_trial(now, Symptom::kLoss, steadier, *random_loss);
  } else {
    watch_backlog(now, evidence);
  }
  return false;
}

// A queue that outlasts all the room that this peer has left since its cut is someone else's, and
// the cut took this peer's part of the link for the whole. No train can go while that queue stands,
// and a peer whose pictures have stopped sends too little for another trial.
void Throttle::reconsider_cut(Time now, const Evidence& evidence) {
  // A longer queue, or one that overflows, may mean that the link has become slower still.
  const bool is_mild = evidence.delay < kUnbearableQueue && !loss_.unusual();
  if (evidence.delay < kOverflowDelay || !is_mild) drainable_ = {};
  if (drainable_ > evidence.delay + kFeedbackLag) retract_cuts(now);
}

void Throttle::retract_cuts(Time now) {
  if (now - episode_at_ > kOneEpisode) return;
  set_rate(now, {std::max(rate_.kbps, former_.kbps), std::max(rate_.pace_kbps, former_.pace_kbps)});
}

bool Throttle::queue_needs_trial(Time now, const Evidence& evidence) const {
  if (queue_.both_ways() || queue_.harm(now) < patience_) return false;
  if (is_deep_cut(evidence.delivered_kbps) && !has_filled_queue(now, evidence)) return false;
  return !sharing() || (queue_.growing() &&
                        sent_.kbps() > kGrowthThatNeedsATrial * std::min(sent_when_shared_kbps_,
                                                                         evidence.delivered_kbps));
}

// A link's rate seldom falls that far, and a trial costs pictures. The backlog of a stall, a new
// speaker's first keyframe and another upload all look like a queue behind a tiny rate, so more
// evidence is needed.
bool Throttle::has_filled_queue(Time now, const Evidence& evidence) const {
  if (evidence.surges) return true;
  const bool stood = queue_.stood_for(now) >= kLongerThanAStall;
  const bool excess = is_plain_excess(sent_.kbps(), evidence.delivered_kbps);
  if (evidence.queue >= kUnbearableQueue) return excess || stood || queue_.certain();
  return (excess && (loss_.unusual() || queue_.certain())) ||
         (stood && loss_.recent() >= loss_.random() + kSuspectLoss / 2);
}

// If other members see the queue too, even a peer that sends no video gives way. Otherwise children
// would move to it, and put as much into the queue as before.
void Throttle::yield_to_crowd(Time now, const Evidence& evidence, bool harmed) {
  const bool sends_video =
      sent_.kbps() - essential_.kbps() >= kLeastKbps && evidence.delivered_kbps > 0;
  if (!sends_video && !crowded()) return;
  const bool loses = loss_.recent() >= loss_.random() + kSuspectLoss / 2;
  if (loses) crowd_.on_loss(now);
  if (crowd_.share_if_foreign(now, evidence, loss_.unusual(), bounded(rate_.kbps * kFairShare))) {
    return apply_pace(now);
  }
  const bool hurts = harmed || loses || evidence.delay >= 2 * kStandingQueue;
  if (!hurts || !crowd_.give_way(now, evidence, essential_.kbps())) return;
  pacer_.hold_until(now + std::min(evidence.delay, kLongestDrain));
  apply_pace(now);
}

// The pacer keeps the queue out of the modem, so a backlog in the pacer is the only sign of this
// kind of overload.
void Throttle::watch_backlog(Time now, const Evidence& evidence) {
  if (saturated_since_ == kNever) {
    saturated_kbps_ = 0;
    return;
  }
  // A review misses what went to children that have just left, so the best one counts.
  saturated_kbps_ = std::max(saturated_kbps_, evidence.delivered_kbps);
  const bool clear = evidence.queue && *evidence.queue < kOverflowDelay && !loss_.under_suspicion();
  if (clear && rate_.pace_kbps < former_.pace_kbps &&
      essential_.kbps() > kFullUse * pacer_.kbps()) {
    // Audio and control cannot wait for trains to show that a cut was too deep.
    // A queue shows late, so the pace must not run far ahead of what has come through.
    const float lost = std::min(loss_.recent(), std::max(loss_.random(), evidence.return_loss));
    const double most_kbps = saturated_kbps_ / std::max(1. - lost, 0.5) * kMostAheadOfFeedback;
    const uint32_t kbps = bounded(std::min(pacer_.kbps() * kEssentialRise, most_kbps));
    return set_rate(now, {rate_.kbps, std::max(kbps, rate_.pace_kbps)});
  }
  if (now - saturated_since_ < kBacklogBorneFor) return;
  if (saturated_kbps_ > pacer_.kbps() / 2.) {
    rate_.kbps = std::min(rate_.kbps, bounded(saturated_kbps_));
  }
  if (!clear || sharing() || now - saturated_since_ < 2 * kBacklogBorneFor) return;
  const double distance = full_at_kbps_ == 0 ? 0 : std::abs(1 - 1. * full_at_kbps_ / pacer_.kbps());
  const double rise = std::clamp(distance * kShareOfDistance, kLeastPaceRise, kMostPaceRise);
  set_rate(now, {rate_.kbps, bounded(pacer_.kbps() * (1 + rise))});
}

// A slower pace alone would take seconds to empty a deep queue, so video also waits for its length.
void Throttle::begin_trial(Time now, Symptom symptom, const Evidence& evidence, float random_loss) {
  const Duration queue = symptom == Symptom::kQueue ? evidence.queue.value_or(0us) : evidence.delay;
  const double draining = 1 - essential_.kbps() / evidence.delivered_kbps;
  const bool thin = evidence.delivered_kbps < kThinKbps;
  const Trial& trial =
      trial_.emplace(Trial{.symptom = symptom,
                           .began = now,
                           .queue = std::max(queue, Duration{}),
                           .delay = evidence.delay,
                           .round_trip = evidence.round_trip,
                           .delivered_kbps = evidence.delivered_kbps,
                           .sent_kbps = sent_.kbps(),
                           .least_delivered_kbps = evidence.delivered_kbps * kMostCorrection,
                           .slowness = thin ? 1 / std::max(draining, kLeastDrainingShare) : 1,
                           .random_loss = random_loss,
                           .surged = evidence.surges});
  pacer_.hold_until(trial.drained());
  apply_pace(now);
}

bool Throttle::judge_queue(Time now, Trial& trial, const Evidence& evidence) {
  // The round trip at the start had yet to show the whole of a queue that was growing.
  const Duration round_trip = std::max(trial.round_trip, evidence.round_trip);
  if (evidence.queue && now - trial.began < round_trip + kReviewInterval) {
    // These feedback reports are still of the time before, and show more of the queue and of the
    // rate.
    if (evidence.queue >= trial.queue || evidence.delivered_kbps > trial.delivered_kbps) {
      trial.delivered_kbps = evidence.delivered_kbps;
    }
    trial.queue = std::max(trial.queue, *evidence.queue);
    trial.round_trip = round_trip;
    pacer_.hold_until(trial.drained());
    apply_pace(now);
  }
  if (trial.hushed_at != kNever) apply_pace(now);
  trial.overflowed = trial.overflowed || loss_.recent() >= loss_.random() + kOwnOverflow;
  trial.delay = std::max(trial.delay, evidence.delay);
  // A queue on the way back makes this one look shorter, but leaves the delay as it was.
  const bool shortened = evidence.queue && *evidence.queue < trial.queue / 2 &&
                         evidence.delay <= trial.delay - trial.queue / 2;
  // If the queue grew after the trial began, the peer backed off late, and the queue may still be
  // draining when the trial's time is up. Blaming another flow then would restore a rate that is
  // too high.
  const bool is_draining =
      std::exchange(trial.last_delay, evidence.delay) - evidence.delay > trial.queue / 8;
  if (!shortened && (now < trial.shows() || is_draining)) return false;
  if (now - trial.began < round_trip && is_deep_cut(trial.delivered_kbps) && !loss_.unusual()) {
    // The queue went before the trial could have had an effect, so it was the backlog of a stall.
    end_trial(now);
    return false;
  }
  if (shortened && is_doubtful(trial) && now - episode_at_ > kOneEpisode) {
    begin_episode(now);
    end_trial(now);
    return false;
  }
  const bool backed_off = trial.drainable >= scaled(trial.queue, kRealBackOff);
  const bool guilty = shortened || trial.drowned_audio() ||
                      (trial.overflowed && (trial.gross() || loss_.unusual())) ||
                      (!backed_off && (loss_.unusual() || trial.gross()));
  if (guilty) {
    convict(now, trial);
  } else if (evidence.queue) {
    share(now, trial);
  }
  end_trial(now);
  return guilty;
}

// An upload that starts fills the queue and then backs off, which looks just like a surge that the
// trial has drained. A fading link would have delivered plainly less than was sent. If it has faded
// all the same, its queue soon comes back, and the second trial convicts.
bool Throttle::is_doubtful(const Trial& trial) const {
  return trial.surged && is_deep_cut(trial.delivered_kbps) && trial.delay < kUnbearableQueue &&
         !trial.overflowed && !is_plain_excess(trial.sent_kbps, trial.delivered_kbps);
}

void Throttle::begin_episode(Time now) {
  if (now - std::exchange(episode_at_, now) > kOneEpisode) former_ = rate_;
}

bool Throttle::judge_loss(Time now, Trial& trial, const Evidence& evidence) {
  // While it overflows the link is full, so each feedback report tells its rate better.
  if (loss_.unusual()) {
    const double kbps = (2 * trial.delivered_kbps + evidence.delivered_kbps) / 3;
    const double least_kbps = loss_.pouring() ? kLeastKbps : trial.least_delivered_kbps;
    trial.delivered_kbps = std::min(std::max(kbps, least_kbps), trial.delivered_kbps);
    apply_pace(now);
  }
  if (now >= trial.shows()) loss_.count_on_trial(evidence.outcomes);
  if (now < trial.shows() + kLossCountedFor) return false;
  const bool could_not_slow = trial.carried_kbps() < kLeastPaceKbps && loss_.flooded(now);
  // Under random loss, what is delivered falls with what is sent.
  const bool as_much_delivered =
      (1 - loss_.lost_on_trial()) * trial.sent_kbps > kGrossOverload * trial.delivered_kbps;
  const bool guilty =
      could_not_slow || as_much_delivered || loss_.ended_by_trial(trial.random_loss);
  trial.random_loss = std::min(trial.random_loss, loss_.random());
  if (guilty) convict(now, trial);
  end_trial(now);
  return guilty;
}

// While a queue stands the link is never idle, so what it carried is its rate.
void Throttle::convict(Time now, const Trial& trial) {
  begin_episode(now);
  full_at_kbps_ = std::min(bounded(trial.carried_kbps()), rate_.pace_kbps);
  rate_.pace_kbps = bounded(full_at_kbps_ * kCut);
  rate_.kbps = std::min({rate_.kbps, rate_.pace_kbps, bounded(trial.delivered_kbps * kCut)});
  // A share of the former rate has just been tried, and was far too much.
  if ((sharing() && trial.gross()) || trial.drowned_audio()) former_ = rate_;
  sent_at_cut_kbps_ = trial.sent_kbps;
  share_kbps_ = kNoLimit;
}

// Backing off further would only hand the link to a flow that fills whatever it is left.
void Throttle::share(Time now, const Trial& trial) {
  retract_cuts(now);
  // A share that had to be tried again may rest on too high a rate.
  const double least_share = sharing() ? kFairShare / 2 : kFairShare;
  const double most_kbps = sharing() ? share_kbps_ : rate_.kbps * kLargestShare;
  // The rate leaves a margin, and the other flow has the use of that too.
  const double link_kbps = std::clamp<double>(rate_.pace_kbps, rate_.kbps, rate_.kbps / kCut);
  share_kbps_ =
      bounded(std::min(std::max(trial.delivered_kbps, link_kbps * least_share), most_kbps));
  sent_when_shared_kbps_ = std::max({trial.delivered_kbps, trial.sent_kbps, sent_.kbps()});
}

void Throttle::end_trial(Time now) {
  queue_.forgive(trial_ && sharing() ? trial_->delay : Duration{});
  trial_.reset();
  loss_.start_afresh();
  apply_pace(now);
}

void Throttle::set_rate(Time now, Rate rate) {
  rate_ = rate;
  apply_pace(now);
}

void Throttle::apply_pace(Time now) {
  uint32_t kbps = std::min(rate_.pace_kbps, crowd_.pace_kbps());
  if (sharing()) kbps = std::min(kbps, bounded(share_kbps_ * kPaceBeyondShare));
  if (trial_) kbps = std::min(kbps, bounded(trial_->pace_kbps()));
  if (trial_ && trial_->is_worth_a_hush(rate_.kbps))
    trial_->hushed_at = std::min(trial_->hushed_at, now);
  if (trial_ && trial_->is_hushed(now)) {
    pacer_.set_rate(now, kHushedKbps);
  } else if (trial_ && trial_->needs_all_held()) {
    pacer_.set_rate(now, bounded(trial_->carried_kbps() * kShareThatDrains / 2));
  } else if (trial_ && trial_->needs_audio_held()) {
    pacer_.set_rate(now, bounded(trial_->carried_kbps() * kShareThatDrains));
  } else {
    pacer_.set_rate(now, std::max(kbps, kLeastPaceKbps));
  }
  const uint32_t lasting_kbps = std::min(kbps, rate_.kbps);
  const bool thin = lasting_kbps < kThinKbps && essential_.kbps() > lasting_kbps / 2.;
  thin_.set_rate(now, thin ? bounded(lasting_kbps * kThinUse) : kNoLimit);
}

}  // namespace lanternhall::flow
