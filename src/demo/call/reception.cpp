#include "demo/call/reception.h"

#include <utility>

namespace lanternhall::demo {

void Reception::add(const Floor& floor, ByteView datagram, Time now) {
  ++tally_.delivered;
  const SentPacket* sent = floor.original_of(datagram);
  if (sent == nullptr || !std::ranges::equal(sent->datagram, datagram)) {
    ++tally_.altered;
  } else if (std::exchange(arrived_[sent->number % arrived_.size()], sent->number) ==
             sent->number) {
    ++tally_.duplicates;
  } else if (sent->kind == MediaKind::kAudio && sent->number > newest_audio_ &&
             now - sent->captured <= kPlayoutLimit) {
    newest_audio_ = sent->number;
    heard_.push_back(now);
    if (heard_.size() > kRememberedPackets) heard_.pop_front();
  }
}

Duration Reception::longest_gap(Time from, Time now) const {
  auto next = std::ranges::upper_bound(heard_, from);
  Time previous = next == heard_.begin() ? from : *std::prev(next);
  Duration longest{};
  for (; next != heard_.end(); previous = *next++) longest = std::max(longest, *next - previous);
  return std::max(longest, now - previous);
}

size_t Reception::missing(const Floor& floor, Time from, Time to) const {
  return std::ranges::count_if(floor.remembered(), [&](const SentPacket& sent) {
    return sent.number != 0 && sent.captured >= from && sent.captured <= to &&
           arrived_[sent.number % arrived_.size()] != sent.number;
  });
}

}  // namespace lanternhall::demo
