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
  all_.push_back({order.kind, target, order.setting, author, *order.consent});
}

bool Warrants::is_full() const { return all_.size() > kMostWarrants; }

void Warrants::make_room(std::set<MemberId> moderators, const Verifier& verifier) {
  // Whoever signed a promotion was promoted earlier still.
  for (auto order = all_.rbegin(); order != all_.rend(); ++order) {
    if (order->kind == EntryKind::kPromote && moderators.contains(order->target))
      moderators.insert(verifier.id_of(order->author));
  }
  auto spare = std::ranges::find_if(all_, [&](const Warrant& order) {
    return order.target != kNobody && !moderators.contains(order.target);
  });
  // If all are about such members, each keeps its first promotion, which gives its seniority.
  if (spare == all_.end()) {
    spare = std::ranges::find_if(all_, [&](const Warrant& order) {
      return order.target != kNobody &&
             (order.kind != EntryKind::kPromote || moderators.erase(order.target) == 0);
    });
  }
  all_.erase(spare != all_.end() ? spare : all_.begin());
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
