#pragma once

#include <memory>

#include "core/log/replica/attendance.h"
#include "core/log/replica/delivery_messages.h"
#include "core/log/replica/election_messages.h"
#include "core/log/replica/freshness.h"
#include "core/log/replica/isolation.h"
#include "core/log/replica/keeper_link.h"
#include "core/log/replica/known_host.h"
#include "core/log/replica/known_leader.h"
#include "core/log/replica/known_tree.h"
#include "core/log/replica/older_entries.h"
#include "core/log/replica/post.h"
#include "core/log/replica/snapshots.h"
#include "core/membership/ledger.h"

namespace lanternhall::control {

// One peer's copy of the log: how far it is committed, and the ledger that it builds. It also holds
// the parts that the peer's roles share, each of which alone writes its own fields.
class Replica {
 public:
  Replica(Context& shared, Transport& links, const StoredState& stored);

  Time now() const { return context.now; }
  // Unix time.
  Duration wall_clock() const {
    return std::max(context.driver.date().value_or(context.config.wall_clock + (now() - started)),
                    {});
  }
  // The servers' date once they have said it, and until then this machine's.
  Duration date_for_grants() const { return keeper.servers_date().value_or(wall_clock()); }
  MemberId id() const { return transport.self().id; }
  RunId run() const { return {id(), transport.self().boot}; }
  bool is_service() const { return context.config.is_service || context.config.relay_only; }

  bool caught_up() const { return attendance.has_caught_up(); }
  // Nothing while this peer has no log.
  std::optional<CouncilPolicy> council_policy() const;

  Position commit() const { return commit_; }
  // No entry up to this position may be replaced. After a restart it can be ahead of commit().
  Position settled() const { return std::max(commit_, store.kept()); }
  // How far the log may be sent to others. That is only as far as it is applied, so that a kick
  // takes effect before any later entry goes out.
  Position shareable() const { return ledger_.applied(); }
  const Ledger& ledger() const { return ledger_; }
  // The ledger as it would be if the whole log were committed. It is needed after a restart, when
  // no entry is known to be committed.
  const Ledger& whole_ledger();
  // The ledger that the keeper's log adds up to. That log must have been read from its beginning.
  Ledger ledger_of_reading() const;
  // What a host with this whole log would say of this run's grant and invite. A former member can
  // still fetch the log, but neither stores nor applies it while that is a refusal.
  Verdict own_right();
  // Whether the whole log has kicked the member, leaving out a kick that may never have been
  // committed.
  bool has_kicked(MemberId member);
  // The run that holds an elector's seat. For the third member of an imported pair, it is the run
  // that joined last.
  RunId counted_run(MemberId elector);
  // Until its removal is committed, a voter may still be needed in an election.
  bool has_seat(MemberId member) const {
    return seat_of(store.council(), member) || seat_of(ledger_.council(), member);
  }
  bool any_uncommitted(const auto& matches) const {
    for (Position position = ledger_.applied() + 1; position <= store.last(); ++position) {
      if (matches(store.entry_at(position))) return true;
    }
    return false;
  }
  // The longest round trip to any other elector.
  Duration slowest_round_trip() const;
  News news() const;
  Holdings holdings() const;
  Errand errand(const auto& body) const { return {run(), transport.self().key, 0, body}; }
  // Sends the errand one hop nearer to the host. May be called only while this peer does not lead.
  void pass_on(Errand errand);
  void trace_council(TraceKind kind, const Council& council, Position position);

  // Stores packed entries that follow the entry at `after`, which the log must hold. Returns the
  // last one's position, or nothing if they contradict what is committed.
  std::optional<Position> take(Position after, ByteView entries);
  // The same for one entry. False if it contradicts what is committed.
  bool take(const LogEnd& entry, ByteView body);
  // Whether the sender's log differs from what is committed here.
  bool contradicts(const News& news) const;
  // Gives way to a log that outranks this one, and that has `tag` at that entry. If this log has
  // the same term there but another tag, it is truncated before that entry. Returns false if that
  // would drop committed entries.
  bool yield_to(const LogEnd& entry, TermTag tag);
  void commit_through(Position position) { commit_ = std::max(commit_, position); }
  // May be called only while this peer does not lead.
  void raise_term(Term term);
  // How far the log may be applied. An entry must be committed, and it must be known to which
  // history it belongs.
  Position applicable();
  // Has everything up to settled() applied without waiting for a host. Returns false until that is
  // done.
  bool apply_settled();
  // After apply_settled(), continues from a later snapshot, and reports the events that this skips.
  // The snapshot must be well formed.
  void skip_to(const StoredSnapshot& snapshot);
  // Adds this log, up to that position, to the salvaged entries. Returns false while the disk is
  // being read.
  bool salvage_own_log(Position through);
  // The entry must be the next one, and committed.
  Outcome apply(const Entry& entry);
  // For a ledger that has applied nothing. False, with no change, if the snapshot is malformed.
  bool restore(const StoredSnapshot& snapshot);
  void take_tenancy() { store.set_tenants(store.tenants().with(run().boot)); }
  void poll_store(Alarm& alarm);
  void flush_store();

  // Readings of this peer's clock for others to echo. Never 0.
  Duration stamp() const { return now() - started + 1us; }
  Time time_of(Duration echoed) const { return std::min(started + echoed - 1us, now()); }

  Context& context;
  Transport& transport;
  const Time started;
  Revision revision;
  LogStore store;
  const LogEnd held_at_start = store.end();
  OlderEntries older_entries{store};
  Snapshots snapshots{store, ledger_};
  Attendance attendance{context, store, revision};
  KnownLeader leader{context, id()};
  KnownHost host{context, revision, ledger_};
  KnownTree tree{context};
  Post post{context, transport, store};
  KeeperLink keeper{context, transport, store, [this] { return whole_ledger().retired_secrets(); }};
  Freshness freshness{*this};
  Isolation isolation{*this, started};

 private:
  void build_whole_ledger();
  void prepare_write();

  Ledger ledger_{transport};
  Position commit_ = 0;
  Position applicable_ = 0;
  std::unique_ptr<Ledger> whole_ledger_;
  LogEnd whole_ledger_end_;
  // The member whose kick in `whole_ledger_` may be uncommitted.
  MemberId kicked_in_doubt_ = kNobody;
  // Checking a signature is slow, so own_right() does that only if the log or the date has moved.
  std::pair<LogEnd, int64_t> right_judged_at_;
  Verdict own_right_ = Verdict::kAccepted;
};

}  // namespace lanternhall::control
