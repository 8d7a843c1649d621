#include "core/tree/upstream.h"

namespace lanternhall::tree {
namespace {

constexpr Duration kFreshFor = 6 * kHeartbeatInterval;
constexpr Duration kCatchUpStep = 2 * kBeaconInterval;
// No queue holds a stream back for longer, so any more is a step in one of the two clocks.
constexpr Duration kLongestBacklog = 6s;
constexpr Duration kPinnedFor = 60s;
constexpr float kLossy = 0.06F;
// Longer than the pauses of a conversation.
constexpr Duration kIdleAfter = 5s;
constexpr Duration kIdleAnnouncedFor = 500ms;

}  // namespace

bool Upstream::fed() const {
  if (reigns_) return may_originate();
  return parent() != kNobody && around_.now() < fed_until();
}

Time Upstream::fed_until() const { return fed_at_ + kFreshFor + idle_slack(); }

bool Upstream::beats_slowly() const { return idle_since_ <= around_.now() - kIdleAnnouncedFor; }

void Upstream::set_idle(bool idle) {
  if (idle == this->idle()) return;
  idle_since_ = idle ? around_.now() : kNever;
  around_.run_soon();
}

Hail Upstream::hail() const {
  return {position_, !reigns_ && rival() == kNobody &&
                         around_.now() - fed_at_ > silence_limit() + kLongestProclaimInterval};
}

MemberId Upstream::rival() const {
  return rival_.epoch > epoch() && around_.now() < rival_.expires ? rival_.member : kNobody;
}

bool Upstream::note_rival(MemberId member, const Epoch& epoch) {
  if (rival() != kNobody && epoch < rival_.epoch) return false;
  const bool news = epoch != rival_.epoch;
  if (news) rival_ = {member, epoch, around_.now()};
  rival_.expires = around_.now() + time_to_presume_dead();
  return news;
}

void Upstream::confirm_rival(Time alive_at) {
  if (rival() != kNobody)
    rival_.expires = std::max(rival_.expires, alive_at + time_to_presume_dead());
}

bool Upstream::rival_is_overdue() const {
  return rival() != kNobody && rival_.expires - around_.now() < 2 * kLongestProclaimInterval;
}

void Upstream::note_elder(MemberId member) {
  if (member == root_) return;
  if (member != elder()) around_.run_soon();
  elder_ = {.member = member, .expires = around_.now() + time_to_presume_dead()};
}

void Upstream::note_heard(const FeedHeader& header) {
  const Time now = around_.now();
  const auto step = static_cast<uint8_t>(header.serial - serial_);
  constexpr uint8_t kLongestStep = UINT8_MAX - 32;  // any longer, and it is a straggler
  const bool was_idle = rhythm_.idle;
  if (heard_at_ < attached_at_ || step <= kLongestStep) {
    serial_ = header.serial;
    const Rhythm before = std::exchange(rhythm_, header.rhythm);
    if (rhythm_.patience > before.patience) review_silence();
  }
  if (was_idle || around_.media.is_fed_sparsely()) {
    gauge_.skip(now - heard_at_, now);
  } else if (heard_at_ >= attached_at_ && step > 0 && step <= kLongestStep) {
    gauge_.observe(pause_until_now(step - 1U), now);
    if (now - heard_at_ > 2 * kHeartbeatInterval) review_silence();
  }
  heard_at_ = now;
}

Pause Upstream::pause_until_now(uint32_t lost) const {
  const Time now = around_.now();
  const bool foretold = rhythm_.patience > 0;
  const bool standby_too = std::chrono::abs(pulsed_at_ - heard_at_) < 2 * kHeartbeatInterval;
  // Without a standby to compare with, a stall that comes without warning is just as likely to be
  // on this peer's own link.
  const bool unwitnessed =
      lost == 0 && pulsed_at_ < heard_at_ && !foretold && gauge_.patience(now) == Duration{};
  return {now - heard_at_, lost, standby_too || unwitnessed, foretold};
}

// A parent that the application chose gets more time, so that a step in its path's delay does not
// undo the choice.
Time Upstream::suspect_at() const {
  const Duration limit = rhythm_.brisk && lossy() ? brisk_limit_ : steady_limit_;
  return heard_at_ + (pinned() ? limit * 3 / 2 : limit) + idle_slack();
}

// A lossy feed cannot spare the wait, since repair adds to its gaps.
Time Upstream::gives_root_up_at() const {
  return lossy() ? suspect_at() : std::max(suspect_at(), heard_at_ + hiccup_);
}

// Siblings have equal labels, so bridging breaks the tie: it makes the backup's label better by
// half a hop, and that of a member which has stood in itself as well.
bool Upstream::may_follow_bridge(const Label& label) const {
  const Label& own = position_.label;
  return label.better_than(own) || (!own.better_than(label) && own.better_than(bridged_at_));
}

Time Upstream::missed_at() const {
  constexpr double kTwo = 2.2;
  if (idle()) return heard_at_ + scaled(kIdleInterval, kTwo);
  if (around_.media.is_fed_sparsely()) return heard_at_ + scaled(kSparseInterval, kTwo);
  const Duration two = scaled(rhythm_.brisk ? kBriskInterval : kHeartbeatInterval, kTwo);
  return heard_at_ + std::min(two, hiccup_ * 3 / 4);
}

Time Upstream::time_to_call(MemberId member) const {
  return std::max(suspect_at() - around_.round_trip(member), missed_at());
}

void Upstream::abandon_parent() {
  const Contact* contact = around_.transport.find(parent());
  const bool silent =
      contact != nullptr && contact->last_heard < missed_at() && around_.now() >= missed_at();
  abandoned_ = silent && !idle() ? Abandoned{parent(), heard_at_, contact->missed} : Abandoned{};
}

void Upstream::note_alive(const Contact& sender) {
  if (sender.id != abandoned_.member) return;
  const Abandoned was = std::exchange(abandoned_, {});
  const Pause pause{around_.now() - was.heard_at,
                    static_cast<uint16_t>(sender.missed - was.missed)};
  gauge_.on_false_alarm(pause, reigns_, around_.now());
  review_silence();
}

void Upstream::review_silence() {
  // A needless takeover moves many peers, so the whole call learns from it.
  const Duration patience = reigns_ ? gauge_.patience(around_.now()) : Duration{};
  patience_ = std::min<int64_t>(patience / Rhythm::kPatienceUnit, Rhythm::kMostPatience);
  const Contact* contact = around_.transport.find(parent());
  if (contact == nullptr) return;
  const auto limit = [&](Duration interval, Duration least) {
    return std::max(gauge_.limit(*contact, interval, least, around_.now()),
                    rhythm_.patience * Rhythm::kPatienceUnit);
  };
  lossy_ = contact->loss >= kLossy;
  hiccup_ = gauge_.hiccup(around_.now());
  silence_limit_ = limit(kHeartbeatInterval, kFewestMissed * kHeartbeatInterval);
  steady_limit_ = std::min(silence_limit_, limit(kHeartbeatInterval, hiccup_));
  // One ordinary burst raises the limit for many seconds. That spares a root, but leaving a relay
  // for a standby that is heard costs less than the wait.
  if (parent() != root_ && !lossy_ && rhythm_.patience == 0 && gauge_.is_calm(around_.now()))
    steady_limit_ = std::min(steady_limit_, kScan);
  brisk_limit_ = limit(kBriskInterval, kFewestMissed * kBriskInterval);
}

Generation Upstream::next_generation() {
  const Generation& after = around_.call.generations_after;
  return {after.incarnation, after.counter + ++last_counter_};
}

void Upstream::swap_to(MemberId parent, Generation generation, bool rescued) {
  LANTERNHALL_REQUIRE(!reigns_ && generation > generation_);
  abandon_parent();
  rescued_ = rescued;
  generation_ = generation;
  attached_at_ = around_.now();
  pinned_until_ = kLongAgo;
  set_parent(parent);
}

void Upstream::set_parent(MemberId parent) {
  around_.context.place.parent = parent;
  lag_ = {};
  around_.media.on_parent_changed();
}

void Upstream::set_root(MemberId root) {
  const MemberId last = std::exchange(root_, root);
  if (last != root && around_.now() - fed_at_ > std::max(kScan, silence_limit() / 2))
    lapses_.note(last, around_.now());
}

// A former root has had no feed from which to learn about bursts, so any lossy contact counts.
bool Upstream::may_have_long_bursts() const {
  constexpr Duration kLearntWithin = 20s;
  const Time now = around_.now();
  const auto is_lossy = [](const Contact& contact) { return contact.loss >= media::kLightLoss; };
  return gauge_.limit_for_bursts(now) >= media::kPlayable ||
         (now - reigned_until_ < kLearntWithin &&
          std::ranges::any_of(around_.transport.contacts(), is_lossy));
}

// There is no limit to the length of a burst, so each needless takeover doubles the wait before the
// next.
Duration Upstream::forbearance() const {
  const Duration bursts = gauge_.limit_for_bursts(around_.now());
  const int lapses = bursts < media::kPlayable ? 0 : lapses_.count(around_.now());
  return lapses == 0 ? Duration{} : std::min(bursts * (1 << lapses), kLongestLimit);
}

void Upstream::pin() { pinned_until_ = around_.now() + kPinnedFor; }

void Upstream::drop_parent() {
  if (parent() == kNobody) return;
  around_.trace({.kind = TraceKind::kParentDropped});
  set_parent(kNobody);
  around_.run_soon();
}

void Upstream::follow(const FeedHeader& header, bool hold_label) {
  const Position& parent = header.position;
  // A label that is held back never keeps an old epoch, since the epoch is also the fence.
  const bool new_epoch = parent.label.epoch > position_.label.epoch;
  const bool was_idle = idle();
  if (new_epoch) set_root(header.root.value_or(kNobody));
  if (parent.leads(position_, 1)) {
    set_idle(header.rhythm.idle);
    // One old beacon, delivered late, must not pass for a root that is alive now.
    const Duration behind = std::min(position_.behind(parent), around_.now() - fed_at_);
    const double slowed = was_idle || idle() ? to_ms(kIdleInterval) / to_ms(kBeaconInterval) : 1;
    const Time dated = fed_at_ + scaled(behind, slowed) + kCatchUpStep;
    fed_at_ = new_epoch ? around_.now()
                        : std::clamp(dated, around_.now() - kLongestBacklog, around_.now());
    position_.pulse = parent.pulse;
  }
  if (new_epoch) around_.run_soon();
  Label offered = parent.label;
  ++offered.hops;
  if (new_epoch || (!hold_label && offered.better_than(position_.label))) position_.label = offered;
}

void Upstream::note_age(const FeedHeader& header, const Contact& parent, Duration held) {
  age_ = header.age * kAgeUnit + trip_from(parent) + held;
  heard_above_at_ = around_.now() - header.unheard * kUnheardUnit;
}

FeedHeader Upstream::header_for(MemberId child, Generation generation, const Epoch& childs) const {
  const Contact* contact = around_.transport.find(child);
  const Time heard =
      std::min(heard_above_at(), contact != nullptr ? contact->last_heard : kLongAgo);
  const auto unheard = std::min<int64_t>((around_.now() - heard) / kUnheardUnit, UINT8_MAX);
  const auto age = std::min<int64_t>((age_ + kAgeUnit / 2) / kAgeUnit, UINT8_MAX);
  return {.generation = generation,
          .position = position_,
          .age = static_cast<uint8_t>(age),
          .root = childs != epoch() ? std::optional(root_) : std::nullopt,
          .rhythm = {.patience = patience_, .idle = idle()},
          .unheard = static_cast<uint8_t>(unheard)};
}

void Upstream::reign(const Epoch& epoch) {
  LANTERNHALL_REQUIRE(parent() == kNobody && epoch > this->epoch());
  set_root(around_.self());
  audience_ = Audience::kCall;
  age_ = {};
  beacon_ = std::max<uint64_t>(position_.pulse, 1);
  beacon_at_ = stirred_at_ = around_.now();
  set_idle(false);
  position_ = {.label = {.epoch = epoch}};
  attached_at_ = around_.now();
  around_.trace({.kind = TraceKind::kRootBegan, .epoch = epoch});
  if (!std::exchange(reigns_, true)) {
    generation_ = next_generation();
    around_.context.driver.notify(ParentChanged{std::nullopt, generation_});
  }
  beat();
}

void Upstream::end_reign() {
  if (!std::exchange(reigns_, false)) return;
  heard_above_at_ = reigned_until_ = around_.now();
  around_.trace({.kind = TraceKind::kRootEnded, .epoch = epoch()});
}

bool Upstream::beat() {
  if (!may_originate()) return false;
  const Time now = around_.now();
  if (audience_ == Audience::kCall) fed_at_ = now;
  const auto passed = (now - beacon_at_) / beacon_interval();
  beacon_ += passed;
  beacon_at_ += passed * beacon_interval();
  // Members take a change between idle and active only from a newer beacon, so that no late
  // datagram undoes it.
  if (idle() != (now - std::max(stirred_at_, around_.media.active_at()) >= kIdleAfter)) {
    set_idle(!idle());
    ++beacon_;
    beacon_at_ = now;
  }
  if (beacon_ > position_.pulse) {
    position_.pulse = position_.label.beacon = beacon_;
    around_.trace({.kind = TraceKind::kOriginated, .epoch = epoch()});
  }
  return true;
}

}  // namespace lanternhall::tree
