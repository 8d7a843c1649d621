#include "core/log/raft/keeper_seat.h"

#include <utility>

#include "core/log/raft/access_list.h"

namespace lanternhall::control {
namespace {

keeper::Snapshot for_keeper(const StoredSnapshot& snapshot) {
  return {{Summary::of(snapshot.bytes).end.term, snapshot.covers}, snapshot.bytes};
}

}  // namespace

KeeperSeat::KeeperSeat(Replica& replica, keeper::Purpose purpose, std::vector<keeper::Entry> older)
    : replica_(replica),
      client_(replica.keeper.open()),
      ledger_(replica.whole_ledger()),
      must_open_(keeper::opens(purpose)),
      older_(std::move(older)) {
  if (!must_open_) client_.lead();
}

keeper::Entry KeeperSeat::next_entry() {
  const LogStore& store = replica_.store;
  const Position position = ledger_.applied() + 1;
  keeper::Entry entry = entry_for_keeper(store.term_at(position), store.body_at(position));
  entry.changes =
      apply_for_keeper(store.entry_at(position), ledger_, *replica_.context.config.suite);
  return entry;
}

// The keeper's log stays, with its older chat, if this one goes on from it.
void KeeperSeat::open_history() {
  const LogStore& store = replica_.store;
  const LogEnd kept{client_.base().term, client_.base().position};
  std::vector<keeper::Entry> older = std::exchange(older_, {});
  const Position first = store.base() - older.size();
  const bool goes_on =
      kept.position >= store.base()
          ? kept.position > 0 && store.holds(kept)
          : kept.position > first && older[kept.position - first - 1].term == kept.term;
  keeper::Opening opening{.afresh = !goes_on};
  Position after = goes_on ? kept.position : first;
  if (!goes_on && first > 0) {
    const Ledger& applied = replica_.ledger();
    const Snapshot& earliest = replica_.snapshots.first();
    const StoredSnapshot snapshot = earliest && earliest->covers >= first
                                        ? *earliest
                                        : applied.snapshot(store.term_at(applied.applied()));
    after = snapshot.covers;
    opening.snapshot = for_keeper(snapshot);
  }
  for (; after < store.base(); ++after) opening.entries.push_back(std::move(older[after - first]));
  while (ledger_.applied() < store.last()) ledger_.apply(store.entry_at(ledger_.applied() + 1));
  while (after++ < store.last()) {
    const ByteView body = store.body_at(after);
    opening.entries.push_back({store.term_at(after), {body.begin(), body.end()}});
  }
  Position position = store.last() - opening.entries.size();
  for (keeper::Entry& entry : opening.entries) {
    entry = entry_for_keeper(entry.term, entry.body);
    if (++position <= ledger_.deleted_through())
      entry.body.resize(entry.body.size() - std::exchange(entry.text_bytes, 0));
  }
  opening.access = access_list(ledger_, replica_.context.config);
  client_.open(std::move(opening));
}

// A new call's first write waits until here, so that it has its creator's join.
void KeeperSeat::poll() {
  if (std::exchange(must_open_, false)) open_history();
  if (client_.office() != keeper::Office::kHosting) return;
  while (ledger_.applied() < replica_.store.last()) client_.append(next_entry());
  const Snapshot& start = replica_.snapshots.start_of_meeting();
  if (start && std::exchange(offered_, start) != start &&
      Summary::of(start->bytes).end.term == replica_.store.term()) {
    client_.offer(for_keeper(*start));
  }
}

}  // namespace lanternhall::control
