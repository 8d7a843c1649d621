#include "core/log/replication/keeper_seat.h"

#include <utility>

#include "core/keeper/wire/item.h"
#include "core/log/replica/access_list.h"

namespace lanternhall::control {
namespace {

using keeper::Office;
using keeper::Purpose;

constexpr Duration kBetweenBallots = 500ms;
constexpr Duration kBetweenOpenings = 3s;
// The most that is held of the entries that members commit while the keeper is silent. Any more are
// read from the log again later.
constexpr size_t kMostUnsavedBytes = 4'000'000;

keeper::Snapshot for_keeper(const StoredSnapshot& snapshot) {
  return {{Summary::of(snapshot.bytes).end.term, snapshot.covers}, snapshot.bytes};
}

// `older` are the entries just before the store's base.
bool holds(const LogStore& store, std::span<const keeper::Entry> older, const keeper::LogEnd& end) {
  if (end.position >= store.base())
    return end.position > 0 && store.holds({end.term, end.position});
  const Position first = store.base() - older.size();
  return end.position > first && older[end.position - first - 1].term == end.term;
}

// A keeper that has lost a line has lost its age too, and must not keep it for a new period. So
// each is dated by the later of its host's and its keeper's dates at the time, and one slow clock
// makes none older. A line of a release that noted no time counts from the next entry that has one.
void date_entries(Salvaged& log) {
  std::pair<Term, uint32_t> lag_of_term;
  std::vector<keeper::Entry*> undated;
  for (auto& [position, held] : log.entries) {
    const Entry entry = decode_trusted(held.body);
    if (entry.kind == EntryKind::kChatDays) lag_of_term = {held.term, entry.minutes_behind};
    if (has_text(entry.kind)) undated.push_back(&held);
    if (entry.time_ms == 0) continue;
    const uint32_t lag = lag_of_term.first == held.term ? lag_of_term.second : 0;
    const auto minute = static_cast<uint32_t>(entry.time_ms / 60'000);
    for (keeper::Entry* one : std::exchange(undated, {}))
      one->written = minute + 1 + std::max(lag, entry.date_lag);
  }
}

// Who came and went by each entry that follows `start`, as far as the log has no gap that its
// snapshots cannot bridge.
std::map<Position, keeper::Change> presences_in(const Salvaged& log, const Snapshot& start,
                                                Replica& replica) {
  Ledger ledger(replica.transport);
  if (start) ledger.restore(*start);
  std::map<Position, keeper::Change> presences;
  for (const auto& [position, held] : log.entries) {
    if (const auto bridge = log.snapshots.find(position - 1);
        position > ledger.applied() + 1 && bridge != log.snapshots.end())
      ledger.restore(bridge->second);
    if (position != ledger.applied() + 1) continue;
    for (const keeper::Change& change :
         apply_for_keeper(decode_trusted(held.body), ledger, *replica.context.config.suite)) {
      if (change.kind == keeper::Change::Kind::kPresence) presences[position] = change;
    }
  }
  return presences;
}

}  // namespace

KeeperSeat::KeeperSeat(Replica& replica, const Mandate& mandate)
    : replica_(replica),
      client_(replica.keeper.open()),
      opens_(keeper::opens(mandate.by_keeper.value_or(Purpose::kElect))) {
  if (opens_) confirmed_by_ = 0;
  client_.stay_connected(true);
  if (replica.is_service()) client_.set_unattended(Duration::max());  // until its RollCall knows
}

bool KeeperSeat::is_responsive() const {
  return ledger_ && client_.office() == Office::kHosting && client_.stored() > 0 &&
         client_.in_touch() && !client_.is_outbid();
}

KeeperSeat::Wish KeeperSeat::wish() const {
  const LogStore& store = replica_.store;
  const keeper::View& view = client_.view();
  const Office office = client_.office();
  if (store.is_kept()) {
    if (office == Office::kDeposed) return Wish::kStepDown;
    return client_.is_outbid() ? Wish::kStandAgain : Wish::kNone;
  }
  if (view.status != keeper::AccessStatus::kAdmitted) return Wish::kNone;
  if (start_of(view.history) > start_of(store.history())) return Wish::kStepDown;
  const bool has_no_vote =
      office == Office::kNone || office == Office::kRefused || office == Office::kDeposed;
  const bool is_outbid = has_no_vote ? view.newest.term >= store.term() : client_.is_outbid();
  return is_outbid ? Wish::kStandAgain : Wish::kNone;
}

std::optional<PublicKey> KeeperSeat::take_key_to_confirm() {
  if (client_.office() != Office::kElected || !opens_ || confirmed_by_) return std::nullopt;
  confirmed_by_ = replica_.store.last() + 1;
  if (replica_.store.oldest() > 0) gathering_.emplace(replica_);
  return client_.view().keeper.value_or(kAnyKeeper);
}

void KeeperSeat::poll(Position sendable, Alarm& alarm) {
  const Office office = client_.office();
  if (office == Office::kStanding || lacks_entries_) return;
  if (office != Office::kElected && office != Office::kHosting) {
    ledger_.reset();
    reads_ = false;
    if (!replica_.store.is_kept()) ask_for_vote(alarm);
    return;
  }
  if (!ledger_ && !opens_) go_on_from_base();
  if (!ledger_ && opens_ && sendable > 0 && confirmed_by_ <= replica_.commit() &&
      has_gathered(alarm))
    open_history(sendable);
  if (ledger_) send(*ledger_, sendable);
  if (replica_.store.is_kept()) return;
  // Servers that have lost the call need not unseat its host, but cannot take its writes.
  if ((client_.unsaved_bytes() > kMostUnsavedBytes && !client_.in_touch()) ||
      (client_.is_outbid() && may_be_reopened(client_.view())))
    client_.resign();
}

// The host asks only for its own term. If it could ask for a later one, a host that has been
// replaced could take the keeper back.
void KeeperSeat::ask_for_vote(Alarm& alarm) {
  const LogStore& store = replica_.store;
  const keeper::View& view = client_.view();
  if (view.status == keeper::AccessStatus::kUnknown || wish() != Wish::kNone) return;
  if (replica_.now() < next_try_) return alarm.no_later_than(next_try_);
  opens_ = view.status != keeper::AccessStatus::kAdmitted;
  confirmed_by_.reset();
  alarm.no_later_than(next_try_ = replica_.now() + (opens_ ? kBetweenOpenings : kBetweenBallots));
  if (!opens_) return client_.stand({Purpose::kElect, {view.history, store.term()}, store.last()});
  const bool is_being_reopened = start_of(view.newest.history) > start_of(store.history());
  if (!may_be_reopened(view) || is_being_reopened) return client_.refresh();
  const bool has_log = view.status == keeper::AccessStatus::kForgotten;
  const keeper::Reign reign{std::max(store.history(), view.newest.history + (has_log ? 1 : 0)),
                            std::max(store.term(), view.newest.term + 1)};
  const bool is_new = store.seating().keeper == kAnyKeeper && !has_log;
  if (!is_new && !moderates(replica_.id(), replica_.whole_ledger())) return client_.refresh();
  client_.stand(
      {.purpose = is_new ? Purpose::kCreate : Purpose::kReopen,
       .reign = reign,
       .after = store.last(),
       .authority = authority_of(replica_.id(), replica_.whole_ledger(), replica_.context.config)});
}

keeper::Entry KeeperSeat::next_entry(Ledger& ledger, std::span<const keeper::Entry> older) const {
  const LogStore& store = replica_.store;
  const Position position = ledger.applied() + 1;
  const keeper::Entry* old =
      position > store.base() ? nullptr : &older[older.size() - (store.base() - position) - 1];
  keeper::Entry entry = old ? entry_for_keeper(old->term, old->body)
                            : entry_for_keeper(store.term_at(position), store.body_at(position));
  entry.changes =
      apply_for_keeper(decode_trusted(entry.body), ledger, *replica_.context.config.suite);
  return entry;
}

// An entry's changes to the access list depend on the ledger before it, so that ledger is rebuilt
// if the keeper lags. Returns nothing while the entries for that are still being read.
std::optional<Ledger> KeeperSeat::ledger_no_later_than(Position position) {
  if (replica_.ledger().applied() <= position) return replica_.ledger();
  Ledger ledger(replica_.transport);
  if (const Snapshot snapshot = replica_.snapshots.no_later_than(position))
    ledger.restore(*snapshot);
  if (ledger.applied() >= replica_.store.oldest()) return ledger;
  // This host joined after that position. The keeper has what came before, and other members have
  // what lies between.
  if (!std::exchange(reads_, true)) {
    if (client_.office() == Office::kElected) client_.lead();
    replica_.keeper.take_reading();
    client_.read(0);
    replica_.older_entries.fetch_after(position - 1);
  }
  if (client_.is_reading() || replica_.store.oldest() >= position) return std::nullopt;
  return replica_.ledger_of_reading();
}

void KeeperSeat::go_on_from_base() {
  const LogStore& store = replica_.store;
  const keeper::LogEnd base = client_.base();
  std::optional<Ledger> early = ledger_no_later_than(base.position);
  if (!early) return;
  Ledger& ledger = *early;
  std::vector<keeper::Entry> older;
  if (ledger.applied() < store.base()) {
    if (!replica_.older_entries.load()) return;
    older = replica_.older_entries.take();
  }
  lacks_entries_ = ledger.applied() + older.size() < store.base() || !holds(store, older, base);
  if (lacks_entries_) return;
  if (client_.office() == Office::kElected) client_.lead();
  while (ledger.applied() < base.position) next_entry(ledger, older);
  while (ledger.applied() < store.base()) client_.append(next_entry(ledger, older));
  ledger_ = std::move(ledger);
  recalls_ = client_.view().wants_recalls;
  replica_.keeper.take_reading();
}

bool KeeperSeat::goes_on_from_base(const Salvaged& log) const {
  const LogStore& store = replica_.store;
  const keeper::LogEnd base = client_.base();
  if (base.position == 0 || !store.holds({base.term, base.position})) return false;
  if (base.position >= store.base()) return true;
  const auto held = log.entries.find(base.position);
  if (held != log.entries.end()) return held->second.term == base.term;
  return start_of(client_.view().history) == start_of(store.seating_at(store.base()).history);
}

bool KeeperSeat::has_gathered(Alarm& alarm) {
  if (!gathering_) return true;
  const Position stored = goes_on_from_base({}) ? client_.base().position : 0;
  if (!gathering_->canvass(alarm) || !gathering_->collect(stored, alarm) ||
      !gathering_->write(alarm))
    return false;
  gathering_.reset();
  return true;
}

// The keeper keeps its log, unless that is of another branch. A snapshot covers any stretch that
// nobody has.
void KeeperSeat::open_history(Position through) {
  if (!replica_.salvage_own_log(through)) return;
  Salvaged log = std::exchange(replica_.older_entries.salvaged, {});
  date_entries(log);
  Ledger& ledger = ledger_.emplace(replica_.ledger());
  while (ledger.applied() < through) ledger.apply(replica_.store.entry_at(ledger.applied() + 1));

  keeper::Opening opening{.afresh = !goes_on_from_base(log)};
  std::vector<keeper::Sequel>& sequels = opening.sequels;
  Position last = opening.afresh ? 0 : client_.base().position;
  // The opening carries the whole access list, so only changes of presence are sent with the
  // entries. The servers may have lost any of those before their webhook had reported it.
  const std::map<Position, keeper::Change> presences = presences_in(
      log, replica_.snapshots.no_later_than(opening.afresh ? ledger.meeting_began() : last),
      replica_);
  for (const auto& [position, held] : log.entries) {
    if (position <= last || position > through) continue;
    if (std::exchange(last, position) + 1 != position) sequels.push_back({position - 1});
    keeper::Entry entry = entry_for_keeper(held.term, held.body);
    if (position <= ledger.deleted_through())
      entry.body.resize(entry.body.size() - std::exchange(entry.text_bytes, 0));
    entry.written = held.written;
    if (presences.contains(position)) entry.changes = {presences.at(position)};
    (sequels.empty() ? opening.entries : sequels.back().entries).push_back(std::move(entry));
  }
  for (keeper::Sequel& sequel : sequels) {
    const auto bridge = log.snapshots.lower_bound(sequel.after);
    if (bridge != log.snapshots.end() && bridge->first <= sequel.after + sequel.entries.size())
      sequel.snapshot = for_keeper(bridge->second);
  }
  std::erase_if(sequels,
                [](const keeper::Sequel& sequel) { return sequel.snapshot.bytes.empty(); });
  opening.access = access_list(ledger, replica_.context.config);
  opening.warrants = warrants_of(ledger, *replica_.context.config.suite);
  client_.open(std::move(opening));
}

void KeeperSeat::send(Ledger& ledger, Position through) {
  while (ledger.applied() < through) {
    keeper::Entry entry = next_entry(ledger, {});
    const auto lapsed = recalls_after(entry.changes, ledger, replica_.context.config);
    client_.append(std::move(entry));
    if (!lapsed.empty()) client_.recall(lapsed);
    // The keeper accepts recalls only from a host that is on its access list.
    if (ledger.may_read(replica_.id()) && std::exchange(recalls_, false))
      client_.recall(recalls(ledger, replica_.store, replica_.context.config));
  }
  const Snapshot& start = replica_.snapshots.start_of_meeting();
  if (!start || start->covers > ledger.applied() || std::exchange(offered_, start) == start) return;
  if (start->covers > client_.base().position) client_.offer(for_keeper(*start));
}

}  // namespace lanternhall::control
