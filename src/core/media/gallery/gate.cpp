#include "core/media/gallery/gate.h"

namespace lanternhall::media {
namespace {

// An encoder that heeds requests has answered by then.
constexpr Duration kLongestSqueeze = 1s;
constexpr Duration kAskAgainAfter = 600ms;
// As for a viewer, a size that has brought nothing for this long gives way to another.
constexpr Duration kStalledAfter = 300ms;
constexpr Duration kForgetAfter = 2s;

bool begins_smallest(const StreamName& name, const Stream::Slot& slot) {
  return name.lane == 0 && slot.mark.layered() && slot.mark.starts_keyframe();
}

}  // namespace

Gate::Entry& Gate::entry(Time now, const SourceId& source) {
  Entry* known = find_source(entries_, source);
  return known != nullptr ? *known : entries_.emplace_back(Entry{.id = source, .planned_at = now});
}

void Gate::plan(Time now, const SourceId& source, Plan plan) {
  Entry& planned = entry(now, source);
  if ((plan.lanes & ~planned.plan.lanes & kBaseLanes) != 0) planned.next_ask = kLongAgo;
  planned.plan = plan;
  planned.planned_at = now;
  close_replaced(now, planned);
}

void Gate::close_replaced(Time now, Entry& entry) {
  const Plan& plan = entry.plan;
  if (plan.paused && plan.lanes != 0) {
    entry.substituting_since = kNever;
    return;
  }
  const Lanes waiting = plan.lanes & kBaseLanes & ~entry.flowing;
  Lanes substitutes = 0;
  for (size_t size = 0; size < kMaxLayers && plan.lanes != 0; ++size) {
    const Lanes base = bit_of(base_lane(size));
    const bool needed = waiting != 0 || (plan.kept & base) != 0;
    if (needed && (entry.flowing & ~plan.lanes & base) != 0) substitutes |= lanes_of_size(size);
  }
  const Lanes dearer = substitutes & lanes_above(plan.lanes);
  entry.substituting_since = dearer != 0 ? std::min(entry.substituting_since, now) : kNever;
  if (dearer != 0 && plan.squeezed) {
    const bool waits = !plan.overfull && now - entry.substituting_since < kLongestSqueeze;
    substitutes &= waits ? kBaseLanes : ~dearer;
  }
  entry.flowing &= plan.lanes | substitutes;
}

void Gate::sweep(Time now) {
  std::erase_if(entries_, [now](const Entry& old) { return now - old.planned_at > kForgetAfter; });
}

// After a change of parent this peer may get only a smaller size for a second or two, until the
// planned one has a keyframe. Its children should see that too.
bool Gate::replaces_stalled(Time now, const Entry& entry, const StreamName& name,
                            const Stream::Slot& slot) {
  return name.track == VideoTrack::kCamera && slot.mark.layered() && slot.mark.starts_keyframe() &&
         !is_droppable(name.lane) &&
         (entry.plan.lanes & lanes_above(lanes_of_size(size_of(name.lane)))) != 0 &&
         !entry.plan.paused && now - entry.passed_at > kStalledAfter;
}

bool Gate::opens(Time now, const Stream& stream, const Stream::Slot& slot) {
  const StreamName& name = stream.name();
  Entry* known = find_source(entries_, source_of(name));
  if (known == nullptr) {
    const bool welcome = !slot.mark.layered() || begins_smallest(name, slot);
    if (!welcoming_ || !welcome || entries_.size() >= 2 * kMaxSources) return false;
    known = &entry(now, source_of(name));
    known->plan.lanes = slot.mark.layered() ? lanes_at(kSmallest) : bit_of(name.lane);
  }
  const Lanes lane = bit_of(name.lane);
  Passage& passage = known->passages[name.lane];
  if ((known->flowing & lane) != 0 && passage.run == name.run) {
    passage.end = std::max(passage.end, slot.number + 1);
    known->passed_at = now;
    return false;
  }
  const bool replaces = replaces_stalled(now, *known, name, slot);
  if (replaces) known->flowing = 0;
  const bool substitutes =
      replaces || (known->plan.lanes != 0 && known->flowing == 0 && begins_smallest(name, slot));
  if ((known->plan.lanes & lane) == 0 && !substitutes) return false;
  const bool needs_keyframe =
      slot.mark.layered() && !is_droppable(name.lane) && (known->plan.at_once & lane) == 0;
  if (needs_keyframe ? !slot.mark.starts_keyframe()
                     : is_droppable(name.lane) && (known->flowing & lane >> 1) == 0) {
    return false;
  }
  open(now, name, needs_keyframe ? slot.number : 0);
  passage.end = slot.number + 1;
  return needs_keyframe;
}

void Gate::open(Time now, const StreamName& stream, Number from) {
  Entry& opened = entry(now, source_of(stream));
  opened.flowing |= bit_of(stream.lane);
  opened.passed_at = now;
  opened.passages[stream.lane] = {stream.run, from, from};
  if (opened.plan.lanes != 0) close_replaced(now, opened);
}

bool Gate::passes(const Stream& stream, Number number) const {
  const StreamName& name = stream.name();
  const Entry* known = find_source(entries_, source_of(name));
  if (known == nullptr) return false;
  const Passage& passage = known->passages[name.lane];
  return passage.run == name.run && number >= passage.from &&
         (number < passage.end || (known->flowing & bit_of(name.lane)) != 0);
}

Lanes Gate::planned(const SourceId& source) const {
  const Entry* known = find_source(entries_, source);
  return known != nullptr ? known->plan.lanes : 0;
}

Lanes Gate::flowing(const SourceId& source) const {
  const Entry* known = find_source(entries_, source);
  return known != nullptr ? known->flowing : 0;
}

Lanes Gate::take_waiting(Time now, const SourceId& source) {
  Entry* known = find_source(entries_, source);
  if (known == nullptr || now < known->next_ask) return 0;
  const Lanes waiting = known->plan.lanes & kBaseLanes & ~known->flowing;
  if (waiting != 0) known->next_ask = now + kAskAgainAfter;
  return waiting;
}

}  // namespace lanternhall::media
