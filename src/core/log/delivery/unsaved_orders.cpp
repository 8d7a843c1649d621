#include "core/log/delivery/unsaved_orders.h"

#include <utility>

namespace lanternhall::control {
namespace {

constexpr Duration kRepeatEvery = 250ms;
// The most orders that are held for one moderator, over all of its runs. Further ones stay with
// whoever has them.
constexpr std::ptrdiff_t kMostOfAModerator = 4 * kMostSignedOrders;

}  // namespace

// The ledger may be behind, and lack the author's promotion.
bool UnsavedOrders::is_done_with(const Entry& order) const {
  const Ledger& ledger = replica_.ledger();
  return !ledger.awaits(order) || ledger.is_superseded(order) ||
         (ledger.applied() >= order.seen && !ledger.moderator(order.author.member));
}

bool UnsavedOrders::holds(const Entry& order) const {
  return std::ranges::any_of(held_, [&](const Held& held) {
    const Entry other = held.entry();
    return other.author == order.author && other.number == order.number;
  });
}

bool UnsavedOrders::holds_one_ahead_of(const Entry& order, uint64_t known) const {
  for (const Held& held : held_) {
    if (held.serial > known) break;
    const Entry other = held.entry();
    // Every order may pass an `end`, which may be waiting for a line behind that very order.
    const OrderLane lane = lane_of(other.kind);
    if (other.author != order.author && other.kind != EntryKind::kEnd &&
        (lane == OrderLane::kPrompt || lane == lane_of(order.kind)))
      return true;
  }
  return false;
}

const UnsavedOrders::Held* UnsavedOrders::first(EntryKind kind) const {
  const auto found =
      std::ranges::find(held_, kind, [](const Held& held) { return held.entry().kind; });
  return found == held_.end() ? nullptr : &*found;
}

bool UnsavedOrders::holds_any_that_lasts() const {
  return std::ranges::any_of(held_, [this](const Held& held) {
    const Entry order = held.entry();
    return traits_of(order.kind).lasts != Lasts::kBriefly && replica_.whole_ledger().awaits(order);
  });
}

uint64_t UnsavedOrders::last_on_subject_of(const Entry& order) const {
  const auto is_rival = [&](const Held& held) {
    const Entry waiting = held.entry();
    return waiting.author.member != order.author.member && have_same_subject(order, waiting);
  };
  if (std::ranges::none_of(held_, is_rival)) return 0;
  Ledger later = replica_.ledger();
  uint64_t last = 0;
  for (const Held& held : held_) {
    const Entry waiting = held.entry();
    if (waiting.kind != EntryKind::kEnd && later.foresee(waiting).verdict == Verdict::kAccepted &&
        is_rival(held))
      last = id_of_order(waiting);
  }
  return last;
}

uint64_t UnsavedOrders::last_in_lane_of(const Entry& order) const {
  for (auto held = held_.rbegin(); held != held_.rend(); ++held) {
    const Entry waiting = held->entry();
    if (waiting.author != order.author && waiting.kind != EntryKind::kEnd &&
        lane_of(waiting.kind) == lane_of(order.kind))
      return id_of_order(waiting);
  }
  return 0;
}

void UnsavedOrders::add(ByteView body) {
  held_.push_back({++last_serial_, {body.begin(), body.end()}, answers_.last_serial()});
}

bool UnsavedOrders::on_orders(MemberId from, const SignedOrders& orders) {
  // Orders are taken only from members on the roster. One that was away may bring orders that lapse
  // when it returns.
  if (!replica_.ledger().roster().find(from)) return true;
  for (Reader in(orders.entries); in.remaining() > 0;) {
    const ByteView body = in.blob();
    const std::optional<Entry> order = decode(body);
    if (!order || !is_order(order->kind)) return false;
    if (is_done_with(*order) || holds(*order)) continue;
    const MemberId id = order->author.member;
    const Device* author = replica_.ledger().moderator(id);
    const auto is_theirs = [id](const Held& held) { return held.entry().author.member == id; };
    if (!author || std::ranges::count_if(held_, is_theirs) >= kMostOfAModerator) return true;
    if (!replica_.transport.verify(author->key, signed_part(*order), order->signature))
      return false;
    add(body);
  }
  replica_.post.send(from, OrdersHeld{orders.through});
  return true;
}

void UnsavedOrders::on_held(MemberId from, const OrdersHeld& held) {
  const auto found = neighbours_.find(from);
  if (found == neighbours_.end()) return;
  Neighbour& neighbour = found->second;
  if (held.through <= neighbour.sent)
    neighbour.confirmed = std::max(neighbour.confirmed, held.through);
}

void UnsavedOrders::review() {
  const Position applied = replica_.ledger().applied();
  if (std::exchange(reviewed_at_, applied) == applied) return;
  held_.remove_if([this](const Held& held) { return is_done_with(held.entry()); });
  if (held_.empty()) neighbours_.clear();
}

// Each datagram begins with the first order that is not confirmed, so none comes ahead of its turn.
void UnsavedOrders::hand_to(MemberId member, Alarm& alarm) {
  if (member == replica_.id() || !replica_.ledger().roster().find(member)) return;
  Neighbour& neighbour = neighbours_[member];
  // One that has restarted has lost what it held.
  const Contact* contact = replica_.transport.find(member);
  if (contact && contact->boot != neighbour.boot) neighbour = {contact->boot};
  std::array<uint8_t, kEntriesBudget> buffer;
  Writer out(buffer);
  uint64_t through = 0;
  for (const Held& held : held_) {
    if (held.serial <= neighbour.confirmed) continue;
    if (held.body.size() + kLengthBytes > out.room()) break;
    out.blob(held.body);
    through = held.serial;
  }
  if (through == 0) return;
  if (through > neighbour.sent || replica_.now() >= neighbour.again) {
    replica_.post.send_urgently(member, SignedOrders{through, out.written()});
    neighbour.sent = std::max(neighbour.sent, through);
    neighbour.again = replica_.now() + kRepeatEvery;
  }
  alarm.no_later_than(neighbour.again);
}

void UnsavedOrders::tell(MemberId member) {
  Alarm unused;
  if (!held_.empty()) hand_to(member, unused);
}

// A kicked member is out of the tree and nobody listens to it, but it must learn that it is not to
// become the host.
void UnsavedOrders::tell_of_kicks(std::span<const MemberId> kicked, Alarm& alarm) {
  if (kicked.empty() || !is_in_outage(replica_)) return;
  if (replica_.now() >= tell_kicked_at_) {
    tell_kicked_at_ = replica_.now() + 2 * kRepeatEvery;
    for (const Held& held : held_) {
      const Entry order = held.entry();
      const bool tells = order.author == replica_.run() || replica_.tree.parent() == kNobody;
      if (!tells || order.kind != EntryKind::kKick || order.targets.empty()) continue;
      if (std::ranges::count(kicked, order.targets[0]) == 0) continue;
      std::array<uint8_t, kMessageBudget> buffer;
      Writer out(buffer);
      out.blob(held.body);
      replica_.post.send_urgently(order.targets[0], SignedOrders{0, out.written()});
    }
  }
  alarm.no_later_than(tell_kicked_at_);
}

// If every member has been heard twice, some time apart, then any orders that they held have
// arrived in between.
void UnsavedOrders::note_who_is_heard() {
  Time earliest = replica_.now();
  for (const Member& member : replica_.ledger().roster().members()) {
    if (member.id == replica_.id()) continue;
    const Contact* contact = replica_.transport.find(member.id);
    if (!contact || contact->last_heard < all_heard_at_ + kIdlePatience) return;
    earliest = std::min(earliest, contact->last_heard);
  }
  complete_at_ = std::exchange(all_heard_at_, earliest);
}

void UnsavedOrders::hand_on(std::span<const MemberId> kicked, Alarm& alarm) {
  if (is_in_outage(replica_) && !replica_.freshness.keeper_hears_host() &&
      replica_.context.place.source != kNobody) {
    note_who_is_heard();
  }
  if (held_.empty()) return;
  for (const MemberId child : replica_.tree.children()) hand_to(child, alarm);
  hand_to(replica_.tree.parent(), alarm);
  // A new host may not be in the tree yet.
  if (replica_.leader.is_heard() && !is_in_outage(replica_)) hand_to(replica_.leader.id(), alarm);
  tell_of_kicks(kicked, alarm);
}

}  // namespace lanternhall::control
