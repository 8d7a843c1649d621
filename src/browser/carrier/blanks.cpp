#include "browser/carrier/blanks.h"

#include <algorithm>

namespace lanternhall::browser {
namespace {

// Tracks take a moment to start again, which the rest of the stock must cover.
constexpr size_t kRunBelow = Blanks::kMostOfATrack * 6 / 10;

}  // namespace

void Blanks::on_blank(size_t track) {
  if (track >= held_.size() || held_[track] == kMostOfATrack) return web_rtc_.discard(id_, track);
  ++held_[track];
  if (!waiting_.empty()) {
    spend(track, waiting_.front());
    waiting_.pop_front();
  }
  rest_or_run();
}

bool Blanks::send(ByteView datagram) {
  const auto fullest = std::ranges::max_element(held_);
  if (fullest != held_.end() && *fullest > 0) {
    spend(fullest - held_.begin(), datagram);
    rest_or_run();
    return true;
  }
  if (waiting_.size() == kMostWaiting) return false;
  waiting_.emplace_back(datagram.begin(), datagram.end());
  return true;
}

void Blanks::spend(size_t track, ByteView datagram) {
  --held_[track];
  web_rtc_.send(id_, track, datagram);
}

void Blanks::rest_or_run() {
  const bool rests = std::ranges::min(held_) >= (resting_ ? kRunBelow : kMostOfATrack);
  if (rests != resting_) web_rtc_.set_resting(id_, resting_ = rests);
}

}  // namespace lanternhall::browser
