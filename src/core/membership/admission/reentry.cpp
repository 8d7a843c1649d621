#include "core/membership/admission/reentry.h"

namespace lanternhall::control {
namespace {

// A host that can acknowledge tells every member so more often than this.
constexpr Duration kStalledAfter = 3s;
// A run that has no host asks the servers after 700 ms. Those that are up have answered by now.
constexpr Duration kServersAnswerWithin = 1500ms;

}  // namespace

void Reentry::on_knock(const Contact& from) {
  const Ledger& ledger = replica_.ledger();
  if (replica_.host.age() < kStalledAfter || replica_.host.current_at() < woken_at_ ||
      !ledger.roster().find(from.id) || ledger.present({from.id, from.boot})) {
    return;
  }
  replica_.post.send(from.id, Witness{replica_.news().commit});
}

bool Reentry::is_listed_in(const Ledger& ledger) const {
  const Member* own = ledger.roster().find(replica_.id());
  return own && own->name == replica_.context.config.name;
}

// This folder, or a server that is no quorum, may hold entries that were acknowledged after all.
bool Reentry::is_clear_of_later_entries() {
  const LogStore& store = replica_.store;
  const KeeperLink::Reading& reading = replica_.keeper.reading();
  keeper::Client* client = replica_.keeper.client();
  const keeper::LogEnd end = client ? client->view().end : keeper::LogEnd{};
  const bool keeper_has_more = LogEnd{end.term, end.position} > store.end();
  const Ledger& applied = replica_.ledger();
  if (keeper_has_more && (reading.after > applied.applied() ||
                          reading.after + reading.entries.size() < end.position)) {
    if (!client->is_reading()) client->read(applied.applied());
    return false;
  }
  Ledger later = keeper_has_more ? applied : replica_.whole_ledger();
  while (keeper_has_more && later.applied() < end.position) {
    const auto entry = decode(reading.entries[later.applied() - reading.after].body);
    if (!entry) return false;
    later.apply(*entry);
  }
  const MemberId self = replica_.id();
  if (!is_listed_in(later)) return false;
  const Account& own = *later.account(self);
  // A leader that is heard would know if another run's join had been committed.
  const bool has_had_other_run = own.incarnation != applied.account(self)->incarnation &&
                                 own.boot != replica_.seat().boot && !replica_.leader.is_heard();
  return !has_had_other_run && (!own.member.muted || applied.roster().silenced(self));
}

void Reentry::poll(Alarm& alarm) {
  const LogStore& store = replica_.store;
  const Ledger& ledger = replica_.ledger();
  if (!witnessed_ || is_granted() || replica_.attendance.has_joined()) return;
  if (const Time due = replica_.started + kServersAnswerWithin; replica_.now() < due)
    return alarm.no_later_than(due);
  if (ledger.applied() < std::max(witnessed_->position, replica_.settled()) ||
      !store.holds(*witnessed_) || !is_listed_in(ledger) || !is_clear_of_later_entries()) {
    return;
  }
  // Only the clock can order two runs that come back to the same log, whatever their folders.
  const Duration clock = replica_.context.config.wall_clock + (replica_.now() - replica_.started);
  generation_ = {std::max(store.join_offset(), store.history()) + ledger.applied(),
                 static_cast<uint64_t>(std::max<int64_t>(clock / 1ms, 0))};
  replica_.revision.raise();
}

}  // namespace lanternhall::control
