#include "core/log/delivery/unsaved_orders.h"

namespace lanternhall::control {
namespace {

// An order is nearly always in the log by then.
constexpr Duration kSpreadAfter = 500ms;
constexpr Duration kRepeatEvery = 250ms;
// It outlasts the repair of the tree.
constexpr Duration kHoldsFor = 6s;
constexpr size_t kMostHeld = 256;

bool silences(const Entry& order) {
  return order.kind == EntryKind::kMute || order.kind == EntryKind::kKick;
}

}  // namespace

bool UnsavedOrders::is_settled(const Seat& author, uint64_t number) const {
  const Account* account = replica_.ledger().present(author);
  return !account || account->last_request >= number;
}

// False unless the order is valid, and this round of it is news.
bool UnsavedOrders::take(const Entry& order, uint64_t round) {
  const Ledger& ledger = replica_.ledger();
  if (!silences(order) || is_settled(order.author, order.number)) return false;
  const std::pair key(order.author.member, order.number);
  auto held = held_.find(key);
  if (held == held_.end()) {
    if (held_.size() == kMostHeld || ledger.judge(order) != Verdict::kAccepted) return false;
    held = held_
               .emplace(key, Held{order.author.boot, ledger.target_of(order)->member.id,
                                  order.kind == EntryKind::kKick})
               .first;
    replica_.revision.raise();
  }
  if (round <= held->second.round) return false;
  held->second.round = round;
  held->second.heard = replica_.now();
  return true;
}

bool UnsavedOrders::on_message(MemberId from, const Unsaved& unsaved) {
  bool is_news = false;
  for (Reader in(unsaved.orders); in.remaining() > 0;) {
    const std::optional<Entry> order = decode(in.blob());
    if (!order) return false;
    is_news |= take(*order, unsaved.round);
  }
  if (!is_news) return true;
  const auto pass_on = [&](MemberId to) {
    if (to != from && to != kNobody) replica_.post.send_urgently(to, unsaved);
  };
  pass_on(replica_.tree.parent());
  for (const MemberId child : replica_.tree.children()) pass_on(child);
  return true;
}

void UnsavedOrders::poll(std::span<const ByteView> own, Time since, Alarm& alarm) {
  const Time now = replica_.now();
  const bool is_stalled = replica_.host.age() > kHostIsGoneAfter || now - kSpreadAfter >= since;
  // A new order goes at once, ahead of any line that its author writes after it.
  const uint64_t newest = own.empty() ? 0 : decode_trusted(own.back()).number;
  if (!own.empty() && is_stalled && (now >= next_round_ || newest > spread_through_)) {
    spread_through_ = newest;
    next_round_ = now + kRepeatEvery;
    std::array<uint8_t, kEntriesBudget> buffer;
    Writer orders(buffer);
    for (auto body = own.begin(); body != own.end(); ++body) {
      const Entry order = decode_trusted(*body);
      const auto lifts_it = [&](ByteView later_body) {
        const Entry later = decode_trusted(later_body);
        return order.kind == EntryKind::kMute && later.kind == EntryKind::kUnmute &&
               later.name == order.name;
      };
      const bool stands = silences(order) && std::none_of(body + 1, own.end(), lifts_it);
      if (stands && body->size() + 2 <= orders.room()) orders.blob(*body);
    }
    on_message(kNobody, {++rounds_, orders.written()});
  }
  if (!own.empty()) alarm.no_later_than(std::max(since + kSpreadAfter, next_round_));
  const auto is_over = [&](const auto& each) {
    const auto& [key, held] = each;
    return now >= held.heard + kHoldsFor || is_settled({key.first, held.boot}, key.second);
  };
  if (std::erase_if(held_, is_over) > 0) replica_.revision.raise();
  for (auto& [key, held] : held_) {
    held.shuns |= held.kicks && replica_.host.age() > kHostIsGoneAfter;
    alarm.no_later_than(held.heard + kHoldsFor);
  }
}

std::vector<MemberId> UnsavedOrders::kicked() const {
  std::vector<MemberId> members;
  for (const auto& [key, held] : held_) {
    if (held.kicks) members.push_back(held.target);
  }
  return members;
}

std::vector<MemberId> UnsavedOrders::shunned() const {
  std::vector<MemberId> members;
  for (const auto& [key, held] : held_) {
    if (held.shuns) members.push_back(held.target);
  }
  return members;
}

void UnsavedOrders::add_silenced_to(std::vector<MemberId>& silenced) const {
  for (const auto& [key, held] : held_) silenced.push_back(held.target);
}

}  // namespace lanternhall::control
