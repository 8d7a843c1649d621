#include "session/freeze_meter.h"

namespace lanternhall {
namespace {

constexpr Duration kPause = 5s;
constexpr Duration kFreezeMargin = 150ms;
constexpr int kFreezeFactor = 3;

}  // namespace

void FreezeMeter::on_frame(Time now, MemberId speaker) {
  if (pictures_.size() > kMaxMembers) pictures_.clear();  // some of them have left
  Picture& picture = pictures_[speaker];
  if (picture.count > 0) judge_gap(now, picture);
  picture.shown[picture.count++ % picture.shown.size()] = now;
  ++totals_.frames;
}

void FreezeMeter::judge_gap(Time now, Picture& picture) {
  const Duration gap = now - picture.shown_before(0);
  if (gap > kPause) {
    ++totals_.pauses;
    totals_.paused += gap;
    picture.count = 0;  // or the pause would hide the next freezes in the average
    return;
  }
  const auto intervals = static_cast<int>(std::min(picture.count - 1, kFramesAveraged));
  if (intervals == 0) return;
  const Duration mean = (picture.shown_before(0) - picture.shown_before(intervals)) / intervals;
  if (gap < std::max(kFreezeFactor * mean, mean + kFreezeMargin)) return;
  ++totals_.freezes;
  totals_.frozen += gap;
}

}  // namespace lanternhall
