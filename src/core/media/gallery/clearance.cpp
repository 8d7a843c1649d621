#include "core/media/gallery/clearance.h"

#include <algorithm>
#include <utility>

namespace lanternhall::media {

bool Clearance::add(Time now, Time taken, bool starts_frame, const Arrival& arrival) {
  if (starts_frame) {
    ++present_;
    // If the next frame is not hidden, it was the current picture when the mute ended or the device
    // was switched on.
    if (std::exchange(present_is_hidden_, false) && arrival.hidden) return false;
  }
  present_is_hidden_ |= arrival.hidden;
  if (doubts_.empty() || doubts_.back().frame != present_) doubts_.push_back({present_, taken});
  Doubt& doubt = doubts_.back();
  doubt.came = now;
  if (arrival.number) {
    doubt.first = std::min(doubt.first, *arrival.number);
    doubt.last = *arrival.number;
  }
  return true;
}

void Clearance::on_carried(Number number, Epoch tree) {
  const auto doubt = std::find_if(doubts_.rbegin(), doubts_.rend(),
                                  [number](const Doubt& one) { return one.first <= number; });
  if (doubt != doubts_.rend() && number <= doubt->last) doubt->carried_by = tree;
}

void Clearance::on_informed(Time as_of) {
  while (!doubts_.empty() && doubts_.front().came <= as_of) doubts_.pop_front();
}

bool Clearance::on_mute(std::optional<Epoch> informed_tree, Time ended) {
  for (const Doubt& doubt : std::exchange(doubts_, {})) {
    if (doubt.taken > ended) {
      doubts_.push_back(doubt);
      continue;
    }
    if (informed_tree && doubt.carried_by == informed_tree) continue;
    if (doubt.frame != present_) return false;
    present_is_hidden_ = true;
  }
  return true;
}

bool Clearance::allows_repeat(Epoch tree) const {
  return std::ranges::all_of(doubts_, [&](const Doubt& doubt) {
    return doubt.frame == present_ || doubt.carried_by == tree;
  });
}

}  // namespace lanternhall::media
