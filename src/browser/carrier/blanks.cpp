#include "browser/carrier/blanks.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace lanternhall::browser {
namespace {

// Tracks take a moment to start again, which the rest of the stock must cover.
constexpr size_t kRunBelow = Blanks::kMostOfATrack * 8 / 10;
// More tracks take a round trip and about 150 ms, which the stock must cover too.
constexpr size_t kMostShortfall = 120;
// New tracks must have shown what they bring before any more are added.
constexpr size_t kTrialOfATrack = 8;

}  // namespace

void Blanks::use_tracks(size_t count) {
  held_.resize(count);
  supplied_ = shortfall_ = 0;
  rest_above(kMostOfATrack);
}

size_t Blanks::stock() const { return std::reduce(held_.begin(), held_.end()); }

void Blanks::on_blank(size_t track) {
  if (has_model_ || track >= held_.size() || held_[track] == kMostOfATrack)
    return web_rtc_.discard(id_, track);
  ++held_[track];
  ++supplied_;
  if (shortfall_ > 0) --shortfall_;
  if (!waiting_.empty()) {
    spend(track, waiting_.front());
    waiting_.pop_front();
  }
  if (!resting_) rest_above(kMostOfATrack);
}

void Blanks::on_model() {
  has_model_ = true;
  for (const Bytes& datagram : std::exchange(waiting_, {})) web_rtc_.send(id_, 0, datagram);
  rest_above(0);
}

bool Blanks::takes(Priority priority) const {
  if (has_model_) return true;
  if (priority > Priority::kAudio) return stock() > 0;
  return waiting_.size() < (priority == Priority::kRoutine ? kMostWaiting / 2 : kMostWaiting);
}

bool Blanks::send(ByteView datagram) {
  if (has_model_) {
    web_rtc_.send(id_, 0, datagram);
    return true;
  }
  padding_ > 0 ? --padding_ : ++shortfall_;
  if (resting_) shortfall_ = 0;
  const auto fullest = std::ranges::max_element(held_);
  if (fullest != held_.end() && *fullest > 0) {
    spend(fullest - held_.begin(), datagram);
    if (resting_) rest_above(kRunBelow);
    return true;
  }
  if (waiting_.size() == kMostWaiting) return false;
  waiting_.emplace_back(datagram.begin(), datagram.end());
  return true;
}

bool Blanks::spare(size_t datagrams) {
  if (has_model_) return true;
  if (datagrams > kMostOfATrack * held_.size()) return false;
  const bool has_them = stock() >= datagrams + kReserve;
  if (has_them) padding_ = datagrams;
  rest_above(kMostOfATrack);
  return has_them;
}

// Video waits with its sender while there is no stock, and so shows only by taking all that comes.
bool Blanks::are_too_few() const {
  return !has_model_ && supplied_ > kTrialOfATrack * held_.size() &&
         (shortfall_ > kMostShortfall || stock() <= held_.size());
}

void Blanks::spend(size_t track, ByteView datagram) {
  --held_[track];
  web_rtc_.send(id_, track, datagram);
}

void Blanks::rest_above(size_t level) {
  const bool rests = has_model_ || (!held_.empty() && std::ranges::min(held_) >= level);
  if (rests != resting_) web_rtc_.set_resting(id_, resting_ = rests);
}

}  // namespace lanternhall::browser
