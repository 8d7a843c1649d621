#include "core/link/pieces.h"

namespace lanternhall::link {
namespace {

constexpr size_t kMostHeld = 256;
// Longer than any reordering, and far shorter than the numbers take to wrap.
constexpr Duration kHeldFor = 1s;

}  // namespace

std::optional<Bytes> Reassembly::add(Time now, BootId sender, const Piece& piece) {
  std::erase_if(held_, [now](const Held& held) { return now - held.arrived > kHeldFor; });
  const auto other = std::ranges::find_if(held_, [&](const Held& held) {
    return held.message == piece.message && held.sender == sender && held.second != piece.second;
  });
  if (other == held_.end()) {
    if (held_.size() == kMostHeld) held_.erase(held_.begin());
    held_.push_back(
        {sender, piece.message, piece.second, now, {piece.bytes.begin(), piece.bytes.end()}});
    return std::nullopt;
  }
  Bytes whole = std::move(other->bytes);
  held_.erase(other);
  whole.insert(piece.second ? whole.end() : whole.begin(), piece.bytes.begin(), piece.bytes.end());
  return whole;
}

}  // namespace lanternhall::link
