#include "core/tree/upstream.h"

namespace lanternhall::tree {
namespace {

constexpr Duration kMostUncovered = 2s;
constexpr Duration kFreshFor = 6 * kHeartbeatInterval;
constexpr Duration kCatchUpStep = 2 * kBeaconInterval;
constexpr Duration kSteadyFor = 400ms;
// Two living roots have become one by then.
constexpr Duration kMeetingTime = 1s;
constexpr Duration kPinnedFor = 60s;

// The promise runs from the root's loss, and its last packets may take half a second for each hop.
// This is the part of that which the promise's own margin does not cover.
Duration uncovered_trip(uint32_t hops) {
  return std::clamp<Duration>(int64_t{hops} * 500ms - 750ms, {}, kMostUncovered);
}

}  // namespace

bool Upstream::fed() const {
  if (reigns_) return may_originate();
  return parent_ != kNobody && around_.now() - fed_at_ < kFreshFor;
}

Hail Upstream::hail() const {
  return {position_, !reigns_ && rival() == kNobody &&
                         around_.now() - fed_at_ > silence_limit_ + kLongestProclaimInterval};
}

MemberId Upstream::rival() const {
  return rival_.epoch > epoch() && around_.now() < rival_.expires ? rival_.member : kNobody;
}

void Upstream::set_root(MemberId root) {
  if (root == root_) return;
  former_root_ = std::exchange(root_, root);
  root_changed_at_ = around_.now();
}

MemberId Upstream::former_root() const {
  if (around_.now() - root_changed_at_ > kMeetingTime) return kNobody;
  const Contact* former = around_.transport.find(former_root_);
  return former != nullptr && former->last_heard > root_changed_at_ ? former_root_ : kNobody;
}

bool Upstream::note_rival(MemberId member, const Epoch& epoch) {
  if (rival() != kNobody && epoch < rival_.epoch) return false;
  const bool news = epoch != rival_.epoch;
  if (news) rival_ = {member, epoch, around_.now()};
  rival_.expires = around_.now() + 3 * kLongestProclaimInterval + silence_limit_;
  return news;
}

void Upstream::note_heard(uint8_t serial) {
  const auto step = static_cast<uint8_t>(serial - serial_);
  constexpr uint8_t kLongestStep = UINT8_MAX - 32;  // any longer, and it is a straggler
  if (heard_at_ < attached_at_ || step <= kLongestStep) serial_ = serial;
  if (heard_at_ >= attached_at_ && step > 0 && step <= kLongestStep) {
    const bool own = std::chrono::abs(pulsed_at_ - heard_at_) < 2 * kHeartbeatInterval;
    gauge_.observe(around_.now() - heard_at_, step - 1, around_.now(), own);
  }
  heard_at_ = around_.now();
}

Time Upstream::time_to_call(MemberId member) const {
  return heard_at_ +
         std::max(silence_limit_ - around_.round_trip(member), scaled(kHeartbeatInterval, 2.2));
}

void Upstream::abandon_parent() {
  abandoned_ = around_.now() - heard_at_ >= 2 * kHeartbeatInterval ? parent_ : kNobody;
  abandoned_heard_at_ = heard_at_;
}

void Upstream::note_stale(MemberId sender) {
  if (sender != abandoned_) return;
  abandoned_ = kNobody;
  // A needless takeover moves many peers.
  const int weight = reigns_ ? 2 : 1;
  gauge_.on_false_alarm(around_.now() - abandoned_heard_at_, weight, around_.now());
}

void Upstream::review_silence() {
  if (const Contact* parent = around_.transport.find(parent_)) {
    silence_limit_ = gauge_.limit(*parent, around_.now());
  }
}

Generation Upstream::next_generation() { return {around_.log.incarnation(), ++last_counter_}; }

void Upstream::swap_to(MemberId parent, Generation generation, bool rescued) {
  LANTERNHALL_REQUIRE(!reigns_ && generation > generation_);
  abandon_parent();
  parent_ = parent;
  rescued_ = rescued;
  generation_ = generation;
  attached_at_ = around_.now();
  pinned_until_ = kLongAgo;
  around_.media.set_parent(parent);
}

void Upstream::pin() { pinned_until_ = around_.now() + kPinnedFor; }

void Upstream::drop_parent() {
  if (parent_ == kNobody) return;
  parent_ = kNobody;
  around_.trace({.kind = TraceKind::kParentDropped});
  around_.media.set_parent(kNobody);
  around_.run_soon();
}

void Upstream::follow(const FeedHeader& header, bool hold_label) {
  const Position& parent = header.position;
  // A hold never keeps an old epoch: the epoch is also the fence.
  const bool new_epoch = parent.label.epoch > position_.label.epoch;
  if (parent.leads(position_, 1)) {
    // One old beacon, delivered late, must not pass for a root that is alive now.
    const Time dated = fed_at_ + position_.behind(parent) + kCatchUpStep;
    note_fed(new_epoch ? around_.now() : std::min(around_.now(), dated));
    position_.pulse = parent.pulse;
  }
  if (new_epoch) {
    set_root(header.root.value_or(kNobody));
    around_.run_soon();
  }
  Label offered = parent.label;
  ++offered.hops;
  if (new_epoch || (!hold_label && offered.better_than(position_.label))) position_.label = offered;
}

void Upstream::note_fed(Time when) {
  if (when - fed_at_ > kSteadyFor) fed_since_ = when;
  fed_at_ = when;
  if (when - fed_since_ < kSteadyFor) return;
  // A root that nobody hears learns of that only when it has been replaced.
  const Duration doubt = reigns_ ? kMostUncovered : uncovered_trip(position_.label.hops);
  steadily_fed_at_ = std::max(steadily_fed_at_, when - doubt);
}

void Upstream::become_root(const Epoch& epoch) {
  LANTERNHALL_REQUIRE(parent_ == kNobody && epoch > this->epoch());
  set_root(around_.self());
  yields_ = deaf_ = false;
  first_beacon_ = std::max<uint64_t>(position_.pulse, 1);
  position_ = {.label = {.epoch = epoch}};
  attached_at_ = around_.now();
  around_.trace({.kind = TraceKind::kRootBegan, .epoch = epoch});
  if (!std::exchange(reigns_, true)) {
    generation_ = next_generation();
    around_.context.driver.notify(ParentChanged{std::nullopt, generation_});
  }
  beat();
}

void Upstream::leave_root() {
  yields_ = false;
  if (!std::exchange(reigns_, false)) return;
  around_.trace({.kind = TraceKind::kRootEnded, .epoch = epoch()});
}

bool Upstream::beat() {
  if (!may_originate()) return false;
  if (!lonely_) note_fed(around_.now());
  const auto beacon =
      static_cast<uint64_t>((around_.now() - attached_at_) / kBeaconInterval) + first_beacon_;
  if (beacon > position_.pulse) {
    position_.pulse = position_.label.beacon = beacon;
    around_.trace({.kind = TraceKind::kOriginated, .epoch = epoch()});
  }
  return true;
}

}  // namespace lanternhall::tree
