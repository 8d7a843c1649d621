#include "core/membership/warrants.h"

namespace lanternhall::control {
namespace {

constexpr size_t kMostWarrants = 1024;

}  // namespace

void Warrants::note(const Entry& order, const PublicKey& author, bool is_of_moderator) {
  using enum EntryKind;
  if (!order.consent || (order.kind == kKick && !is_of_moderator) ||
      (order.kind == kPromote && is_of_moderator))
    return;
  // This order's signature covers a position, for which a warrant has no room.
  if (order.kind == kDeleteChat && order.seen != 0) return;
  const MemberId target = order.targets.empty() ? kNobody : order.targets[0];
  // Every change of moderators is kept, since later orders may depend on it. Of the other orders
  // only the last of each kind matters.
  if (target == kNobody)
    std::erase_if(all_, [&](const Warrant& earlier) { return earlier.kind == order.kind; });
  if (all_.size() == kMostWarrants) all_.erase(all_.begin());
  all_.push_back({order.kind, target, order.setting, author, *order.consent});
}

void Warrants::write(Writer& out) const {
  out.varint(all_.size());
  for (const Warrant& warrant : all_) Encoder{out}(warrant);
}

void Warrants::read(Reader& in) {
  all_.resize(in.varint_up_to(kMostWarrants));
  for (Warrant& warrant : all_) Decoder{in}(warrant);
}

}  // namespace lanternhall::control
