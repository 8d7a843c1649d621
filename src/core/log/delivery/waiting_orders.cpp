#include "core/log/delivery/waiting_orders.h"

#include <algorithm>
#include <utility>

namespace lanternhall::control {
namespace {

using Signed = UnsavedOrders::Signed;

bool silences(const Entry& entry) {
  return entry.kind == EntryKind::kMute || entry.kind == EntryKind::kKick;
}

}  // namespace

// Each order counts as it would if all were committed, but none lifts an applied mute.
void WaitingOrders::read_log() {
  const Ledger& ledger = replica_.ledger();
  const std::pair held(ledger.applied(), replica_.store.end());
  if (std::exchange(read_, held) == held) return;
  logged_.clear();
  own_logged_mutes_.clear();
  muted_by_name_.clear();
  if (!replica_.any_uncommitted(silences)) return;
  Ledger later = ledger;
  replica_.any_uncommitted([&](const Entry& entry) {
    const Outcome outcome = later.apply(entry);
    if (!silences(entry) || outcome.verdict != Verdict::kAccepted) return false;
    const bool kicks = entry.kind == EntryKind::kKick;
    logged_.push_back(
        {{outcome.subject, kicks, static_cast<uint32_t>(entry.number)}, entry.author});
    if (!kicks && outcome.subject == replica_.id())
      own_logged_mutes_.emplace_back(entry.author, entry.number);
    return false;
  });
  std::erase_if(logged_, [&](const Logged& order) {
    const Account* target = later.account(order.target);
    return !target || !(order.kicks ? target->presence == Presence::kKicked : target->member.muted);
  });
  for (const MemberId member : later.roster().all_silenced()) {
    if (std::ranges::count(logged_, member, &Logged::target) == 0) muted_by_name_.push_back(member);
  }
}

void WaitingOrders::review() {
  read_log();
  const Ledger& ledger = replica_.ledger();
  const std::vector<Signed> listed = lists_.standing();
  std::vector<MemberId> silenced = muted_by_name_;
  kicked_.clear();
  has_numbered_kick_ = false;
  // Its author may have seen the order applied, unless this peer's ledger is as far on.
  const auto obey = [&](const Unsaved::Order& order, const Seat& author, const auto& precedes) {
    const auto is_lifted_by = [&](const Signed& lift) {
      return lift.lifts && lift.target == order.target && lift.kicks == order.kicks &&
             lift.list->author.member == author.member && lift.list->after <= ledger.applied() &&
             precedes(*lift.list);
    };
    if (order.lifts || std::ranges::any_of(listed, is_lifted_by)) return;
    silenced.push_back(order.target);
    if (order.kicks && !kicks(order.target)) kicked_.push_back(order.target);
    has_numbered_kick_ |= order.kicks && order.number != 0;
  };
  for (const Logged& order : logged_) {
    obey(order, order.author, [&](const Unsaved& list) {
      return list.author == order.author ? order.number <= list.last_number
                                         : ledger.present(order.author) != nullptr;
    });
  }
  for (const Signed& order : listed)
    obey(order, order.list->author,
         [&](const Unsaved& list) { return order.list->rank < list.rank; });
  if (std::exchange(silenced_, silenced) != silenced) replica_.revision.raise();

  std::erase_if(shunned_, [this](MemberId member) { return !kicks(member); });
  // Where members are the council, a kick may need its target's vote to be settled.
  if (replica_.store.is_kept() && replica_.host.age() > kHostIsGoneAfter) shunned_ = kicked_;
  if (shunned_.empty()) informed_.clear();
  if (informed_.empty()) last_end_ = ledger.meeting_ended();
  if (!shunned_.empty() && ledger.meeting_ended() == last_end_) {
    for (const Member& member : ledger.roster().members()) informed_.insert(member.id);
  }
  note_own_mutes(listed);
}

void WaitingOrders::note_own_mutes(std::span<const Signed> listed) {
  std::vector<Mute> mutes = own_logged_mutes_;
  for (const Signed& order : listed) {
    if (order.target == replica_.id() && !order.kicks && !order.lifts && order.number != 0)
      mutes.emplace_back(order.list->author, order.number);
  }
  std::erase_if(own_mutes_, [&](const Mute& mute) {
    const Account* author = replica_.ledger().present(mute.first);
    return author ? author->last_request >= mute.second : std::ranges::count(mutes, mute) == 0;
  });
  for (const Mute& mute : mutes) {
    if (std::ranges::count(own_mutes_, mute) > 0) continue;
    own_mutes_.push_back(mute);
    has_new_mute_ = true;
  }
}

bool WaitingOrders::has_told_of(const Entry& mute) const {
  return std::ranges::count(own_mutes_, Mute(mute.author, mute.number)) > 0;
}

void WaitingOrders::report(std::vector<MemberId> ahead) {
  const Ledger& ledger = replica_.ledger();
  std::erase_if(ahead, [&](MemberId id) {
    if (const Member* member = ledger.roster().find(id)) return member->muted;
    const Account* gone = ledger.account(id);
    const bool rejoins = gone && gone->may_be_running() && ledger.is_left_over({id, gone->boot});
    return !rejoins || std::ranges::count(reported_, id) == 0;
  });
  std::ranges::sort(ahead);
  ahead.erase(std::unique(ahead.begin(), ahead.end()), ahead.end());
  if (ahead == reported_ && !has_new_mute_) return;
  UnsavedMutes event{.mutes_self = std::exchange(has_new_mute_, false)};
  for (const MemberId id : ahead) event.names.push_back(ledger.account(id)->member.name);
  reported_ = std::move(ahead);
  replica_.context.driver.notify(event);
}

}  // namespace lanternhall::control
