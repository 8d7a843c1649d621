#include "core/log/delivery/unsaved_orders.h"

namespace lanternhall::control {
namespace {

// An order is nearly always in the log by then.
constexpr Duration kSpreadAfter = 500ms;
constexpr Duration kRepeatEvery = 250ms;
// Of a working host, without a word from the author. It outlasts the repair of the tree.
constexpr Duration kHoldsFor = 6s;
static_assert(kHoldsFor > kHostIsGoneAfter);
constexpr Duration kWithdrawFor = 1s;
constexpr size_t kMostRunsOfAModerator = 16;

Bytes signed_part(Unsaved unsaved) {
  unsaved.signature = {};
  unsaved.spent = {};
  std::array<uint8_t, 2 * kMessageBudget> buffer;
  Writer out(buffer);
  Encoder{out}(std::string_view("lanternhall unsaved orders"), unsaved);
  return {out.written().begin(), out.written().end()};
}

}  // namespace

// Those who stayed together through a split are all signed off, and rejoin in any order.
std::optional<PresentRun> UnsavedOrders::moderator_of(const Unsaved& list) const {
  const Ledger& ledger = replica_.ledger();
  std::optional<PresentRun> run = present_run(ledger, list.author, list.after);
  if (const Account* author = ledger.account(list.author.member);
      rejoins(list) && author->boot == list.author.boot)
    run = {author, author->last_request};
  return run && run->account->member.moderator ? run : std::nullopt;
}

// An author who has applied the end still lists orders only if its meeting was split.
bool UnsavedOrders::rejoins(const Unsaved& list) const {
  const Ledger& ledger = replica_.ledger();
  const Account* author = ledger.account(list.author.member);
  return author && author->may_be_running() && author->incarnation < ledger.meeting_ended() &&
         std::max(split_at_, list.after) >= ledger.meeting_ended();
}

bool UnsavedOrders::stands(const Unsaved& list, const Unsaved::Order& order) const {
  const std::optional<PresentRun> by = moderator_of(list);
  const Account* target = replica_.ledger().account(order.target);
  if (!by || !target || target->presence == Presence::kKicked) return false;
  if (by->account->member.stand_in && target->member.appointed()) return false;
  return !(order.kicks && target == by->account) &&
         (order.number == 0 || order.number > by->last_request);
}

std::vector<Unsaved::Order> UnsavedOrders::standing_in(const List& list) const {
  if (list.lapses_at == kLongAgo) return {};
  std::vector<Unsaved::Order> orders(list.latest.orders.begin(), list.latest.orders.end());
  if (replica_.ledger().applied() < list.latest.after)
    orders.insert(orders.end(), list.earlier.begin(), list.earlier.end());
  std::erase_if(orders, [&](const Unsaved::Order& order) { return !stands(list.latest, order); });
  return orders;
}

bool UnsavedOrders::has_news(const List& list) const {
  const std::optional<PresentRun> by = moderator_of(list.latest);
  if (!by || list.lapses_at == kLongAgo) return false;
  const auto waits = [&](const auto& mute) { return mute.number > by->last_request; };
  return std::ranges::any_of(list.latest.microphones, waits) || !standing_in(list).empty();
}

std::vector<UnsavedOrders::Signed> UnsavedOrders::standing() const {
  std::vector<Signed> orders;
  for (const auto& [run, list] : lists_) {
    for (const Unsaved::Order& order : standing_in(list)) orders.push_back({order, &list.latest});
  }
  return orders;
}

bool UnsavedOrders::on_message(MemberId from, const Unsaved& unsaved) {
  const std::optional<PresentRun> author = moderator_of(unsaved);
  if (!author || (author->account->presence != Presence::kPresent && !rejoins(unsaved)))
    return true;
  if (const auto known = lists_.find(unsaved.author); known != lists_.end()) {
    const List& list = known->second;
    // The sender has missed the last rounds, which nobody repeats.
    if (list.latest.round > unsaved.round && replica_.now() >= list.hand_on_at)
      replica_.post.send(from, list.latest);
    if (list.latest.round >= unsaved.round) return true;
  }
  if (!replica_.transport.verify(author->account->key, signed_part(unsaved), unsaved.signature))
    return false;
  take(from, unsaved);
  return true;
}

void UnsavedOrders::make_room_for(const Seat& run) {
  std::vector<std::pair<Generation, Seat>> others;
  for (const auto& [other, list] : lists_) {
    if (other.member == run.member && other != run) others.emplace_back(list.latest.rank, other);
  }
  if (others.size() >= kMostRunsOfAModerator) lists_.erase(std::ranges::min(others).second);
}

void UnsavedOrders::take(MemberId from, const Unsaved& unsaved) {
  make_room_for(unsaved.author);
  List& list = lists_[unsaved.author];
  std::vector<Unsaved::Order> earlier = standing_in(list);
  std::erase_if(earlier, [&](const Unsaved::Order& old) {
    return old.lifts || std::ranges::any_of(unsaved.orders, [&](const Unsaved::Order& order) {
             return order.target == old.target && order.kicks == old.kicks && !order.lifts;
           });
  });
  const Time now = replica_.now();
  const Duration left = kHoldsFor - std::clamp(unsaved.spent, Duration{}, kHoldsFor);
  list = {unsaved, std::move(earlier), now + left, now + 2 * kRepeatEvery};
  pass_on(from, unsaved);
}

void UnsavedOrders::pass_on(MemberId from, const Unsaved& unsaved) {
  std::vector<MemberId> receivers = replica_.tree.children();
  receivers.push_back(replica_.tree.parent());
  // The kicked are out of the tree, and must know that they are not to host.
  if ((unsaved.author == replica_.seat() || replica_.tree.parent() == kNobody) &&
      replica_.host.age() > kHostIsGoneAfter) {
    for (const Unsaved::Order& order : unsaved.orders) {
      if (order.kicks && order.target != replica_.id()) receivers.push_back(order.target);
    }
  }
  for (const MemberId to : receivers) {
    if (to != from && to != kNobody) replica_.post.send_urgently(to, unsaved);
  }
}

void UnsavedOrders::tell(MemberId member) {
  for (const auto& [run, list] : lists_) {
    if (has_news(list)) replica_.post.send_urgently(member, list.latest);
  }
}

bool UnsavedOrders::has_muted_microphone(const Seat& author, uint64_t number) const {
  return replica_.store.last_mute_ahead(author.boot) >= number;
}

void UnsavedOrders::obey_microphone_mutes() {
  for (const auto& [run, list] : lists_) {
    if (list.latest.microphones.empty() || list.lapses_at == kLongAgo) continue;
    const std::optional<PresentRun> by = moderator_of(list.latest);
    const Account* own = replica_.ledger().account(replica_.id());
    if (!by || !own || (by->account->member.stand_in && own->member.appointed())) continue;
    for (const auto& [target, number] : list.latest.microphones) {
      const bool is_meant = target == kNobody ? !own->member.moderator : target == replica_.id();
      if (!is_meant || number <= by->last_request || has_muted_microphone(run, number)) continue;
      replica_.store.note_mute_ahead(run.boot, number);
      replica_.context.driver.notify(MicrophoneMuted{.by = by->account->member.name});
    }
  }
}

void UnsavedOrders::spread(std::span<const Unsaved::Order> own,
                           std::span<const Unsaved::MicrophoneMute> microphones,
                           uint64_t last_number, Time since, Alarm& alarm) {
  const Time now = replica_.now();
  // Rounds with no order withdraw the earlier ones.
  const bool is_spreading = now < spread_at_ + kWithdrawFor;
  if (own.empty() && microphones.empty() && !is_spreading) return;
  const bool is_stalled = is_spreading || replica_.host.age() > kHostIsGoneAfter;
  // A new order goes at once, ahead of any line that its author writes after it.
  const size_t weight =
      own.size() + microphones.size() + std::ranges::count(own, false, &Unsaved::Order::lifts);
  const Time due = std::max(is_stalled ? now : std::min(since, now) + kSpreadAfter,
                            weight > spread_ ? now : next_round_);
  if (now < due) return alarm.no_later_than(due);

  Unsaved unsaved{.author = replica_.seat(),
                  .rank = replica_.attendance.generations_after(),
                  .round = ++rounds_,
                  .after = replica_.ledger().applied(),
                  .last_number = last_number};
  for (const auto& [kicks, lifts] :
       {std::pair(true, false), {false, false}, {true, true}, {false, true}}) {
    for (const Unsaved::Order& order : own) {
      if (order.kicks == kicks && order.lifts == lifts && stands(unsaved, order) &&
          !unsaved.orders.full())
        unsaved.orders.push_back(order);
    }
  }
  spread_ = weight;
  alarm.no_later_than(next_round_ = now + kRepeatEvery);
  // Each needs to be heard only once, so those that do not fit one round take turns.
  while (moderator_of(unsaved) && unsaved.microphones.size() < microphones.size() &&
         !unsaved.microphones.full())
    unsaved.microphones.push_back(microphones[microphones_listed_++ % microphones.size()]);
  for (const Unsaved::MicrophoneMute& mute : unsaved.microphones)
    last_microphone_spread_ = std::max<uint64_t>(last_microphone_spread_, mute.number);
  const bool is_empty = unsaved.orders.empty() && unsaved.microphones.empty();
  if (is_empty && !is_spreading) return;
  if (!is_empty) spread_at_ = now;
  unsaved.signature = replica_.transport.sign(signed_part(unsaved));
  take(kNobody, unsaved);
}

// If everyone was heard, and again some time later, their lists have come in between.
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

void UnsavedOrders::poll(Alarm& alarm) {
  const Time now = replica_.now();
  // Until a host works, nobody can tell whether the order is stored, or its author is gone. Of one
  // that this peer shuns, only the keeper can say that it works.
  const bool has_unheard_host =
      replica_.host.age() > kHostIsGoneAfter && replica_.currency.keeper_hears_host();
  const bool is_stalled =
      replica_.store.is_kept() && replica_.host.age() > kHostIsGoneAfter && !has_unheard_host;
  if (is_stalled && replica_.context.place.source != kNobody) note_who_is_heard();
  for (auto& [run, list] : lists_) {
    if (list.lapses_at == kLongAgo) continue;
    if (is_stalled) list.lapses_at = now + kHoldsFor;
    list.latest.spent = kHoldsFor - (list.lapses_at - now);
    if (now >= list.lapses_at || (has_unheard_host && replica_.currency.is_in_doubt()))
      list.lapses_at = kLongAgo;
    if (!has_news(list)) continue;
    if (now >= list.hand_on_at) {
      list.hand_on_at = now + 2 * kRepeatEvery;
      pass_on(kNobody, list.latest);
    }
    alarm.no_later_than(std::min(list.hand_on_at, list.lapses_at));
  }
}

}  // namespace lanternhall::control
