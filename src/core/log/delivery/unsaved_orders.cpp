#include "core/log/delivery/unsaved_orders.h"

namespace lanternhall::control {
namespace {

// An order is nearly always in the log by then.
constexpr Duration kSpreadAfter = 500ms;
constexpr Duration kRepeatEvery = 250ms;
// It outlasts the repair of the tree.
constexpr Duration kHoldsFor = 6s;
constexpr Duration kWithdrawFor = 1s;

Bytes signed_part(Unsaved unsaved) {
  unsaved.signature = {};
  std::array<uint8_t, kMessageBudget> buffer;
  Writer out(buffer);
  Encoder{out}(std::string_view("lanternhall unsaved orders"), unsaved);
  return {out.written().begin(), out.written().end()};
}

}  // namespace

bool UnsavedOrders::stands(const Seat& author, const Unsaved::Order& order) const {
  const Account* by = replica_.ledger().present(author);
  const Account* target = replica_.ledger().account(order.target);
  if (!by || !by->member.moderator || !target || target->presence == Presence::kKicked)
    return false;
  if (by->member.stand_in && target->member.appointed()) return false;
  return !(order.kicks && target == by) && (order.number == 0 || order.number > by->last_request);
}

bool UnsavedOrders::on_message(MemberId from, const Unsaved& unsaved) {
  const Account* author = replica_.ledger().present(unsaved.author);
  if (!author || !author->member.moderator) return true;
  const auto& [boot, round] = rounds_[unsaved.author.member];
  if (boot == unsaved.author.boot && round >= unsaved.round) return true;
  if (!replica_.transport.verify(author->key, signed_part(unsaved), unsaved.signature))
    return false;
  take(from, unsaved);
  return true;
}

void UnsavedOrders::take(MemberId from, const Unsaved& unsaved) {
  const Time now = replica_.now();
  rounds_[unsaved.author.member] = {unsaved.author.boot, unsaved.round};
  const auto is = [&](const Held& held, const Unsaved::Order& order) {
    return held.author == unsaved.author && held.target == order.target &&
           held.kicks == order.kicks;
  };
  // One that is left out may be in a part of the log that has yet to come here.
  const auto is_withdrawn = [&](const Held& held) {
    return held.author == unsaved.author && replica_.ledger().applied() >= unsaved.after &&
           std::ranges::none_of(unsaved.orders, [&](const auto& order) { return is(held, order); });
  };
  if (std::erase_if(held_, is_withdrawn) > 0) replica_.revision.raise();
  for (const Unsaved::Order& order : unsaved.orders) {
    const auto held = std::ranges::find_if(held_, [&](const Held& one) { return is(one, order); });
    if (held != held_.end()) {
      held->number = order.number;
      held->heard = now;
    } else if (stands(unsaved.author, order)) {
      held_.push_back({order, unsaved.author, now});
      replica_.revision.raise();
    }
  }
  obey_microphone_mutes(unsaved);
  const auto pass_on = [&](MemberId to) {
    if (to != from && to != kNobody) replica_.post.send_urgently(to, unsaved);
  };
  pass_on(replica_.tree.parent());
  for (const MemberId child : replica_.tree.children()) pass_on(child);
}

bool UnsavedOrders::has_muted_microphone(const Seat& author, uint64_t number) const {
  const auto last = microphone_mutes_.find(author.member);
  return last != microphone_mutes_.end() && last->second.first == author.boot &&
         last->second.second >= number;
}

void UnsavedOrders::obey_microphone_mutes(const Unsaved& unsaved) {
  const Account* by = replica_.ledger().present(unsaved.author);
  const Account* own = replica_.ledger().account(replica_.id());
  if (!by || !own || (by->member.stand_in && own->member.appointed())) return;
  for (const auto& [target, number] : unsaved.microphones) {
    const bool is_meant = target == kNobody ? !own->member.moderator : target == replica_.id();
    if (!is_meant || number <= by->last_request || has_muted_microphone(unsaved.author, number))
      continue;
    microphone_mutes_[by->member.id] = {by->boot, number};
    replica_.context.driver.notify(MicrophoneMuted{.by = by->member.name});
  }
}

void UnsavedOrders::spread(std::span<const Unsaved::Order> own,
                           const Unsaved::MicrophoneMutes& microphones, Time since, Alarm& alarm) {
  const Time now = replica_.now();
  // Rounds with no order withdraw the earlier ones.
  const bool is_spreading = now < spread_at_ + kWithdrawFor;
  if (own.empty() && microphones.empty() && !is_spreading) return;
  const bool is_stalled = is_spreading || replica_.host.age() > kHostIsGoneAfter;
  // A new order goes at once, ahead of any line that its author writes after it.
  const size_t weight =
      own.size() + microphones.size() + std::ranges::count_if(own, &Unsaved::Order::kicks);
  const Time due = std::max(is_stalled ? now : std::min(since, now) + kSpreadAfter,
                            weight > spread_ ? now : next_round_);
  if (now < due) return alarm.no_later_than(due);

  Unsaved unsaved{replica_.seat(), rounds_[replica_.id()].second + 1, replica_.ledger().applied()};
  for (const bool kicks : {true, false}) {
    for (const Unsaved::Order& order : own) {
      if (order.kicks == kicks && stands(unsaved.author, order) && !unsaved.orders.full())
        unsaved.orders.push_back(order);
    }
  }
  spread_ = weight;
  alarm.no_later_than(next_round_ = now + kRepeatEvery);
  const Account* self = replica_.ledger().present(unsaved.author);
  if (self && self->member.moderator) unsaved.microphones = microphones;
  const bool is_empty = unsaved.orders.empty() && unsaved.microphones.empty();
  if (is_empty && !is_spreading) return;
  if (!is_empty) spread_at_ = now;
  unsaved.signature = replica_.transport.sign(signed_part(unsaved));
  take(kNobody, unsaved);
}

void UnsavedOrders::poll(std::span<const Unsaved::Order> own,
                         const Unsaved::MicrophoneMutes& microphones, Time since, Alarm& alarm) {
  spread(own, microphones, since, alarm);
  const auto is_over = [this](const Held& held) {
    return replica_.now() >= held.heard + kHoldsFor || !stands(held.author, held);
  };
  if (std::erase_if(held_, is_over) > 0) replica_.revision.raise();
  for (Held& held : held_) {
    held.shuns |= held.kicks && replica_.host.age() > kHostIsGoneAfter;
    alarm.no_later_than(held.heard + kHoldsFor);
  }
}

std::vector<std::pair<Seat, uint64_t>> UnsavedOrders::numbered_mutes_of(MemberId target) const {
  std::vector<std::pair<Seat, uint64_t>> mutes;
  for (const Held& held : held_) {
    if (held.target == target && !held.kicks && held.number != 0)
      mutes.emplace_back(held.author, held.number);
  }
  return mutes;
}

std::vector<MemberId> UnsavedOrders::kicked() const {
  std::vector<MemberId> members;
  for (const Held& held : held_) {
    if (held.kicks) members.push_back(held.target);
  }
  return members;
}

std::vector<MemberId> UnsavedOrders::shunned() const {
  std::vector<MemberId> members;
  for (const Held& held : held_) {
    if (held.shuns) members.push_back(held.target);
  }
  return members;
}

void UnsavedOrders::add_silenced_to(std::vector<MemberId>& silenced) const {
  for (const Held& held : held_) silenced.push_back(held.target);
}

}  // namespace lanternhall::control
