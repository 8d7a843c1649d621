#include "rtp/unit_gate.h"

#include <utility>

#include "rtp/h264.h"

namespace lanternhall::rtp {
namespace {

constexpr size_t kMostHeld = 4096;  // about 5 MB

bool leaves_unit_open(const Packet& packet) {
  bool is_open = false;
  for_each_h264_unit(packet.payload, [&](const H264Unit& unit) { is_open = !unit.ends; });
  return is_open && !packet.marker;
}

}  // namespace

void UnitGate::take(uint64_t run, bool is_h264, ByteView datagram,
                    const std::function<void(ByteView)>& play) {
  const std::optional<Packet> packet = parse(datagram);
  if (!packet) return;
  if (std::exchange(run_, run) != run) {
    held_.clear();
    newest_.reset();
  }
  const bool is_newest = !newest_ || steps_from(*newest_, packet->sequence) > 0;
  if (is_newest) newest_ = packet->sequence;
  if (held_.empty()) first_held_ = packet->sequence;
  if (steps_from(first_held_, packet->sequence) < 0) return play(datagram);  // of an earlier unit
  const bool waits = is_newest || !held_.empty();
  if (is_h264 && waits && held_.size() < kMostHeld && leaves_unit_open(*packet)) {
    held_.emplace_back(datagram.begin(), datagram.end());
    return;
  }
  for (const Bytes& fragment : std::exchange(held_, {})) play(fragment);
  play(datagram);
}

}  // namespace lanternhall::rtp
