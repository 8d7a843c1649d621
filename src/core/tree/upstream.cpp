#include "core/tree/upstream.h"

namespace lanternhall::tree {
namespace {

constexpr Duration kFreshFor = 6 * kHeartbeatInterval;
constexpr Duration kCatchUpStep = 2 * kBeaconInterval;
constexpr Duration kSteadyFor = 400ms;
constexpr Duration kPinnedFor = 60s;

// The promise runs from the host's loss, and its last packets may take half a second for each hop.
// This is the part of that which the promise's own margin does not cover.
Duration uncovered_trip(uint32_t hops) {
  return std::clamp<Duration>(int64_t{hops} * 500ms - 750ms, {}, 2s);
}

}  // namespace

bool Upstream::fed() const {
  if (root_) return around_.log.may_originate();
  return parent_ != kNobody && around_.now() - fed_at_ < kFreshFor;
}

Generation Upstream::next_generation() { return {around_.log.incarnation(), ++last_counter_}; }

void Upstream::swap_to(MemberId parent, Generation generation, bool rescued) {
  LANTERNHALL_REQUIRE(!root_ && generation > generation_);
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

void Upstream::follow(const Position& parent, bool hold_label) {
  // A hold never keeps an old term: the term is also the fence.
  const bool new_term = parent.label.term > position_.label.term;
  if (parent.leads(position_, 1)) {
    // One old beacon, delivered late, must not pass for a host that is alive now.
    const Time dated = fed_at_ + position_.behind(parent) + kCatchUpStep;
    note_fed(new_term ? around_.now() : std::min(around_.now(), dated));
    position_.pulse = parent.pulse;
  }
  Label offered = parent.label;
  ++offered.hops;
  if (new_term || (!hold_label && offered.better_than(position_.label))) position_.label = offered;
}

void Upstream::note_fed(Time when) {
  if (when - fed_at_ > kSteadyFor) fed_since_ = when;
  fed_at_ = when;
  if (when - fed_since_ < kSteadyFor) return;
  steadily_fed_at_ = std::max(steadily_fed_at_, when - uncovered_trip(position_.label.hops));
}

void Upstream::become_root(Term term) {
  LANTERNHALL_REQUIRE(parent_ == kNobody && term >= position_.label.term);
  root_ = true;
  around_.trace({.kind = TraceKind::kRootBegan, .epoch = {.term = term}});
  if (term == position_.label.term) return;
  generation_ = next_generation();
  position_ = {.label = {.term = term}};
  attached_at_ = around_.now();
  around_.context.driver.notify(ParentChanged{std::nullopt, generation_});
}

bool Upstream::beat() {
  // The log may have moved on within this input, before the tree has been told.
  if (!around_.log.may_originate() || around_.log.term() != position_.label.term) return false;
  note_fed(around_.now());
  const auto beacon = static_cast<uint64_t>((fed_at_ - attached_at_) / kBeaconInterval) + 1;
  if (beacon > position_.pulse) {
    position_.pulse = position_.label.beacon = beacon;
    around_.trace({.kind = TraceKind::kOriginated,
                   .term = position_.label.term,
                   .epoch = {.term = position_.label.term}});
  }
  return true;
}

}  // namespace lanternhall::tree
