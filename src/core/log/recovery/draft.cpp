#include "core/log/recovery/draft.h"

#include "core/log/replica/access_list.h"

namespace lanternhall::control {

Ledger ledger_through(Position position, const Replica& replica) {
  Ledger ledger = replica.ledger();
  while (ledger.applied() < std::min(position, replica.store.last()))
    ledger.apply(replica.store.entry_at(ledger.applied() + 1));
  return ledger;
}

bool agrees_with(const LogStore& store, Position position, const keeper::Entry& entry) {
  return store.holds({entry.term, position}) &&
         (position <= store.base() || is_same_entry(store.body_at(position), entry.body));
}

bool Draft::has_entry(Position position) const {
  return pieces.entries.contains(position) ||
         replica_.older_entries.salvaged.entries.contains(position);
}

bool Draft::has_snapshot(Position covers) const {
  return pieces.snapshots.contains(covers) ||
         replica_.older_entries.salvaged.snapshots.contains(covers);
}

void Draft::cut(Position keep) {
  pieces.entries.erase(pieces.entries.upper_bound(keep), pieces.entries.end());
  pieces.snapshots.erase(pieces.snapshots.upper_bound(keep), pieces.snapshots.end());
}

void Draft::keep_own_log(Position committed) {
  committed_ledger_ = std::make_unique<Ledger>(ledger_through(committed, replica_));
  ledger_.reset();
  has_gap_ = false;
}

bool Draft::assemble(Position through, Position committed) {
  const LogStore& store = replica_.store;
  const Position settled = replica_.settled();
  keep_own_log(settled);
  const auto last_own = pieces.entries.find(settled);
  if (last_own != pieces.entries.end() && !agrees_with(store, settled, last_own->second))
    return false;
  auto ledger = std::make_unique<Ledger>(*committed_ledger_);
  end_ = {store.term_at(settled), settled};
  while (end_.position < through) {
    const Position next = end_.position + 1;
    const auto bridge = pieces.snapshots.lower_bound(next);
    if (const auto found = pieces.entries.find(next); found != pieces.entries.end()) {
      if (found->second.term < end_.term) return false;
      ledger->apply(decode_trusted(found->second.body));
      end_ = {found->second.term, next};
    } else if (bridge != pieces.snapshots.end() && bridge->first <= through) {
      ledger = std::make_unique<Ledger>(replica_.transport);
      if (!ledger->restore(bridge->second)) return false;
      end_ = {Summary::of(bridge->second.bytes).end.term, bridge->first};
      has_gap_ = true;
    } else {
      break;
    }
    if (end_.position == committed) *committed_ledger_ = *ledger;
  }
  if (end_.position < committed) *committed_ledger_ = *ledger;
  ledger_ = std::move(ledger);
  return true;
}

bool Draft::write(Position committed) {
  for (Position next = replica_.settled() + 1; ledger_ && next <= end_.position; ++next) {
    if (const auto found = pieces.entries.find(next); found != pieces.entries.end()) {
      const Term term = found->second.term;
      ByteView body = found->second.body;
      if (next <= ledger_->deleted_through())
        body = body.first(body.size() - entry_for_keeper(term, body).text_bytes);
      replica_.take({term, next}, body);
      replica_.raise_term(term);
      replica_.commit_through(std::min(next, committed));
    } else {
      const StoredSnapshot& bridge = pieces.snapshots.lower_bound(next)->second;
      replica_.commit_through(next - 1);  // the snapshot shows that
      if (!skip_to(bridge)) return false;
      next = bridge.covers;
    }
  }
  replica_.commit_through(std::max(replica_.settled(), std::min(committed, end().position)));
  Salvaged& for_keeper = replica_.older_entries.salvaged;
  const auto hand_on = [settled = replica_.settled()](auto& from, auto& to) {
    while (!from.empty() && from.begin()->first <= settled) to.insert(from.extract(from.begin()));
  };
  hand_on(pieces.entries, for_keeper.entries);
  hand_on(pieces.snapshots, for_keeper.snapshots);
  ledger_.reset();
  return true;
}

// After the skip the store no longer offers its old entries. The keeper must still get them, so
// they are salvaged first.
bool Draft::skip_to(const StoredSnapshot& snapshot) {
  if (replica_.store.last() == 0) {
    replica_.restore(snapshot);
    replica_.raise_term(Summary::of(snapshot.bytes).end.term);
    replica_.store.start_from(snapshot);
    return true;
  }
  if (!replica_.apply_settled() || !replica_.salvage_own_log(replica_.settled())) return false;
  replica_.skip_to(snapshot);
  return true;
}

}  // namespace lanternhall::control
