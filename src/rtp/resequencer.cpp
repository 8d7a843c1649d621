#include "rtp/resequencer.h"

#include <algorithm>
#include <utility>

namespace lanternhall::rtp {
namespace {

// Giving up costs a keyframe, and the picture stands until then, so waiting is the cheaper mistake.
constexpr Duration kLongestWait = 200ms;
constexpr Duration kLatestCopy = 2s;
constexpr size_t kMostHeld = 1024;

Resequencer::Item item_of(Time now, Packet packet, ByteView datagram, Time taken) {
  packet.payload = {};
  return {{datagram.begin(), datagram.end()}, packet, now, taken};
}

}  // namespace

void Resequencer::push(Time now, const Packet& packet, ByteView datagram, Time taken) {
  if (fits(packet)) {
    aside_.clear();
    return insert(item_of(now, packet, datagram, taken));
  }
  set_aside(now, packet, datagram, taken);
  aside_.back().copy = is_copy(now, packet);
  if (aside_.back().copy) return;
  if (packet.ssrc != ssrc_ || has_restarted(now, packet)) begin_run(packet);
}

void Resequencer::set_aside(Time now, const Packet& packet, ByteView datagram, Time taken) {
  if (aside_.size() == kMostHeld) aside_.pop_front();
  aside_.push_back(item_of(now, packet, datagram, taken));
}

bool Resequencer::is_copy(Time now, const Packet& packet) const {
  return packet.ssrc == ssrc_ && std::ranges::any_of(passed_, [&](const Passed& one) {
           return one.sequence == packet.sequence && one.timestamp == packet.timestamp &&
                  now - one.time < kLatestCopy;
         });
}

bool Resequencer::fits(const Packet& packet) const {
  const int lead = steps_from(next_, packet.sequence);
  return packet.ssrc == ssrc_ && lead >= 0 && lead <= kLongestDropout;
}

// Stragglers come among new packets. Old numbers alone, frame after frame, do not.
bool Resequencer::has_restarted(Time now, const Packet& latest) const {
  return std::ranges::any_of(aside_, [&](const Item& earlier) {
    const int lead = steps_from(earlier.header.sequence, latest.sequence);
    return !earlier.copy && earlier.header.ssrc == latest.ssrc &&
           earlier.header.timestamp != latest.timestamp && lead > 0 && lead <= kLongestDropout &&
           now - earlier.arrived >= kLongestWait / 2;
  });
}

void Resequencer::begin_run(const Packet& packet) {
  std::erase_if(aside_, [&](const Item& other) {
    const int distance = std::abs(steps_from(packet.sequence, other.header.sequence));
    return other.header.ssrc != packet.ssrc || std::cmp_greater(distance, kMostHeld);
  });
  ssrc_ = packet.ssrc;
  next_ = packet.sequence;
  run_is_new_ = true;
  waiting_.clear();
  for (Item& item : std::exchange(aside_, {})) {
    if (steps_from(next_, item.header.sequence) < 0) next_ = item.header.sequence;
    insert(std::move(item));
  }
}

void Resequencer::insert(Item item) {
  const uint16_t sequence = item.header.sequence;
  const auto place = std::ranges::partition_point(
      waiting_, [&](const Item& other) { return steps_from(other.header.sequence, sequence) > 0; });
  if (place == waiting_.end() || place->header.sequence != sequence) {
    waiting_.insert(place, std::move(item));
  }
}

std::optional<Resequencer::Item> Resequencer::pop(Time now) {
  if (waiting_.empty()) return std::nullopt;
  const bool gap = waiting_.front().header.sequence != next_;
  if (gap && waiting_.size() < kMostHeld && now < deadline()) return std::nullopt;
  Item item = std::move(waiting_.front());
  waiting_.pop_front();
  next_ = item.header.sequence + 1;
  if (passed_.size() == kMostHeld) passed_.pop_front();
  passed_.push_back({item.header.sequence, item.header.timestamp, now});
  if (gap) item.follows = Follows::kGap;
  if (std::exchange(run_is_new_, false)) item.follows = Follows::kNothing;
  return item;
}

Time Resequencer::deadline() const {
  if (waiting_.empty()) return kNever;
  return std::ranges::min_element(waiting_, {}, &Item::arrived)->arrived + kLongestWait;
}

}  // namespace lanternhall::rtp
