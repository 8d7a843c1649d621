#include "core/log/applier.h"

#include <utility>

#include "core/log/replay.h"

namespace lanternhall::control {
namespace {

// If the first write has not succeeded by then, the peer stops, since it holds the whole log in
// memory until it does.
constexpr Duration kFirstWriteWithin = 30s;

}  // namespace

bool Applier::restore(const StoredSnapshot& snapshot) {
  if (!replica_.restore(snapshot)) return false;
  guests_.publish();
  return true;
}

// A newcomer may have to apply the end of an earlier meeting, but is not shown who was there.
// A member that the ledger has since forgotten is still shown all that followed its first join.
Position Applier::hidden_through() {
  const auto is_own_join = [this](const Entry& entry) {
    return entry.kind == EntryKind::kJoin && entry.author.member == replica_.id();
  };
  if (was_known_ || replica_.ledger().device(replica_.id())) return 0;
  if (replica_.any_uncommitted(is_own_join)) {
    Ledger ahead = replica_.ledger();
    while (!ahead.device(replica_.id()) && ahead.applied() < replica_.store.last())
      ahead.apply(replica_.store.entry_at(ahead.applied() + 1));
    if (const Device* own = ahead.device(replica_.id())) return own->reads_after;
  }
  const Ledger& whole = replica_.whole_ledger();
  return whole.in_session() ? whole.meeting_began() : whole.applied();
}

// A snapshot may have taken the ledger past entries about this very run.
void Applier::follow_snapshot() {
  const Device* own = replica_.ledger().device(replica_.id());
  const bool names_this_run = !role_.is_stopped() && own && own->boot == replica_.run().boot;
  if (names_this_run && own->may_be_running())
    replica_.attendance.on_own_join_applied(own->incarnation);
  outbox_.orders().follow_snapshot();
  if (!names_this_run) return;
  outbox_.requests().on_passed(own->last_request);
  if (own->may_be_running()) return meeting_end_.follow_ledger();
  exit_.stop(own->presence == Presence::kKicked ? Verdict::kKicked : Verdict::kLeft, true);
}

// Only a leader is sure to have the whole log, in which the refusal may have been undone. Any other
// peer is answered by the host, and asks the servers for the date in case its own is wrong.
bool Applier::lacks_right() {
  const Verdict verdict = replica_.own_right();
  if (verdict == Verdict::kAccepted) return false;
  if (role_.leader()) {
    exit_.stop(verdict);
  } else if (!replica_.keeper.servers_date()) {
    replica_.keeper.open().stay_connected(true);
  }
  return true;
}

bool Applier::is_ready() {
  // Nothing is applied before the first write. If this run crashed with an empty folder, the next
  // would look like a newcomer and skip events.
  if (LogStore& store = replica_.store; store.durable() == 0 && !role_.leader()) {
    if (store.last() == 0) return false;
    store.hurry();
    if (store.failing() && replica_.now() - replica_.started > kFirstWriteWithin) {
      exit_.stop(Verdict::kDiskFails);
    }
    return false;
  }
  follow_snapshot();
  if (!role_.is_stopped() && lacks_right()) return false;
  // A newcomer waits for its own join, which shows which events belong to an earlier meeting.
  return replica_.caught_up() || replica_.ledger().applied() >= replica_.commit() ||
         role_.leader() || replica_.host.age() >= kHostIsGoneAfter ||
         replica_.whole_ledger().device(replica_.id());
}

void Applier::apply_committed() {
  if (!is_ready()) return;
  const Ledger& ledger = replica_.ledger();
  // A committed event comes again at its index even if this disk loses it, so a failing disk delays
  // nothing. A working one is waited for, so that this folder can later expose a voter's old copy.
  const Position through = replica_.store.secure(replica_.applicable(), alarm_);
  if (ledger.applied() < through) reporter_.report_history();
  const Position hidden = ledger.applied() < through ? hidden_through() : 0;
  std::optional<Forgotten> blanks;
  const auto tell_of_blanks = [&] {
    if (blanks) replica_.context.driver.notify(*blanks);
    blanks.reset();
  };
  while (ledger.applied() < through && !role_.is_stopped()) {
    const Entry entry = replica_.store.entry_at(ledger.applied() + 1);
    const bool unmutes = entry.kind == EntryKind::kUnmute || entry.kind == EntryKind::kMuteEnded;
    const bool was_held =
        ledger.applied() < replica_.held_at_start.position &&
        replica_.store.term_at(ledger.applied() + 1) <= replica_.held_at_start.term;
    const auto silenced = unmutes ? ledger.roster().all_silenced() : std::vector<MemberId>{};
    const DoorState door = ledger.door();
    was_known_ |= ledger.device(replica_.id()) != nullptr;
    Outcome outcome = replica_.apply(entry);
    if (outcome.event) outcome.event->was_foretold = outbox_.waiting_orders().has_told_of(entry);
    const bool is_hidden = ledger.applied() <= hidden;
    has_shown_events_ |= outcome.event && !is_hidden;
    if (!entry.is_blank && !is_hidden) tell_of_blanks();
    if (ledger.in_session() && ledger.meeting_began() == ledger.applied())
      replica_.snapshots.on_meeting_began();
    if (unmutes) unmutes_.on_applied(silenced, was_held);
    outbox_.unsaved_lines().on_applied(entry, outcome.verdict);
    if (outcome.event && !entry.is_blank && !is_hidden) {
      replica_.context.driver.notify(*outcome.event);
    } else if (outcome.event && has_shown_events_) {
      blanks = {blanks ? blanks->first : outcome.event->index, outcome.event->index};
    }
    for (const Event& event : unindexed_events(ledger, entry, outcome, door))
      tell(event, is_hidden);
    if (role_.leader()) role_.leader()->on_applied(entry, outcome);
    if (entry.kind == EntryKind::kCrowned) transfers_.on_crowned(entry);
    if (entry.kind == EntryKind::kTransferred) {
      transfers_.on_applied(entry);
      reporter_.on_transfer_applied(entry);
    }
    if (outcome.verdict == Verdict::kAccepted) carry_out(entry, outcome);
    outbox_.on_applied(entry, outcome);
    meeting_end_.follow_ledger();
    exit_.leave_if_signed_off();
    replica_.snapshots.on_applied();
    if (ledger.applied() <= replica_.store.seating().history_follows)
      reopen_requests_.mark_end_of_history();
    if (reporter_.has_reported_history() || role_.is_stopped()) continue;
    tell_of_blanks();
    reporter_.report_history();
  }
  tell_of_blanks();
  guests_.publish();
  while (replica_.snapshots.one_is_due(replica_.context.driver)) {
    replica_.context.driver.keep_applied_requests(outbox_.answers().applied().encode());
    replica_.snapshots.store_next();
  }
}

// Carries out an entry's effects beyond the ledger. A newcomer that replays old entries must not
// act on them.
void Applier::carry_out(const Entry& entry, const Outcome& outcome) {
  const bool about_self = outcome.subject == replica_.id();
  const bool this_run = entry.author == replica_.run();
  const bool departure = entry.kind == EntryKind::kKick || entry.kind == EntryKind::kLeave;
  if (departure && !about_self && replica_.caught_up() &&
      (role_.leader()
           ? replica_.store.term_at(replica_.ledger().applied()) == role_.leader()->term()
           : std::ranges::count(replica_.tree.children(), outcome.subject) > 0)) {
    event_push_.send_farewell(outcome.subject);
  }
  // Ask the keeper for a fresh receipt, which will cover this entry.
  if (keeper::Client* client = replica_.keeper.client();
      client && replica_.caught_up() && !role_.leader() &&
      (entry.kind == EntryKind::kKick || (entry.kind == EntryKind::kPromote && about_self)))
    client->refresh();
  if (entry.kind == EntryKind::kDeleteChat) follow_deletion();
  unseen_limit_.follow(replica_, outbox_.waiting_orders().has_told_of_limit());
  if (outcome.event && mutes_own_microphone(entry, outcome)) {
    const bool came_ahead = outbox_.waiting_orders().has_muted_microphone(entry);
    replica_.context.driver.notify(
        MicrophoneMuted{outcome.event->index, outcome.event->from, came_ahead});
  }
  const bool is_needless = replica_.context.config.relay_only && replica_.caught_up() &&
                           !replica_.ledger().in_session() && !role_.roster().has_people();
  if ((entry.kind == EntryKind::kEnd && replica_.attendance.is_current()) || is_needless) {
    exit_.begin_leaving();
    outbox_.refuse_queued(explain(Verdict::kMeetingOver));
  }
  if (outcome.event && outcome.event->kind == EventKind::kJoin)
    replica_.snapshots.on_arrival(outcome.subject, outcome.is_first_join);
  if (entry.kind == EntryKind::kKick || entry.kind == EntryKind::kCarriedKick) {
    // A kick from before this run may have been lifted since. If it has not, the host will reject
    // this peer.
    if (about_self && replica_.caught_up()) return exit_.stop(Verdict::kKicked, true);
    guests_.publish();
  } else if (outcome.forgotten == replica_.id() && replica_.caught_up()) {
    return exit_.stop(Verdict::kDeviceForgotten, true);
  } else if (entry.kind == EntryKind::kJoin) {
    on_join_applied(entry.author);
  } else if (entry.kind == EntryKind::kLeave && this_run) {
    return exit_.stop(Verdict::kLeft, true);
  } else if (entry.kind == EntryKind::kLeave || entry.kind == EntryKind::kExpire) {
    // The member may already be back, in a run whose join is not in the log yet.
    const Contact* contact = replica_.transport.find(outcome.subject);
    const bool same_run = contact && contact->boot == entry.author.boot;
    const bool heard_lately = contact && replica_.now() - contact->last_heard < kIdlePatience;
    if (same_run && !about_self && (entry.kind == EntryKind::kLeave || !heard_lately)) {
      replica_.transport.forget(outcome.subject);
    }
  }
}

void Applier::on_join_applied(const RunId& run) {
  const Position position = replica_.ledger().applied();
  if (run == replica_.run()) {
    replica_.attendance.on_own_join_applied(position);
    if ((replica_.leader.is_heard() && replica_.store.term_at(position) == replica_.store.term()) ||
        meeting_end_.has_switched_off())
      replica_.isolation.on_joined();
    // A host writes only to members on its roster, and those whose meeting it has ended may knock
    // only seldom. So it tells them here.
    for (const Contact& contact : replica_.transport.contacts()) {
      if (role_.leader() && replica_.ledger().is_left_over({contact.id, contact.boot}))
        event_push_.tell(contact.id, true);
    }
  } else if (run.member == replica_.id()) {
    if (replica_.caught_up() && position > joiner_.claim())
      exit_.stop(Verdict::kStaleIncarnation, true);
  } else if (const Contact* current = replica_.transport.find(run.member);
             current && replica_.ledger().replaced({current->id, current->boot})) {
    joiner_.tell_if_replaced(*current);
    replica_.transport.forget(run.member);
  }
}

// Newcomers start from a snapshot taken here, unless they would then miss lines that were not
// deleted.
void Applier::follow_deletion() {
  const Ledger& ledger = replica_.ledger();
  bool spares_text = ledger.deleted_through() < replica_.store.base();
  for (Position at = ledger.deleted_through() + 1; at < ledger.applied() && !spares_text; ++at)
    spares_text = has_text(replica_.store.entry_at(at).kind);
  if (!spares_text) replica_.snapshots.on_meeting_began();
}

// A deletion concerns whoever may have been shown chat, in this run or an earlier one.
void Applier::tell(const Event& unindexed, bool is_hidden) {
  if (std::holds_alternative<ChatDeleted>(unindexed) ? !has_shown_events_ && !was_known_
                                                     : is_hidden)
    return;
  if (std::holds_alternative<Forgotten>(unindexed)) reporter_.report_history();
  replica_.context.driver.notify(unindexed);
}

bool Applier::mutes_own_microphone(const Entry& entry, const Outcome& outcome) const {
  if (entry.kind == EntryKind::kMuteMicrophone) return outcome.subject == replica_.id();
  if (entry.kind != EntryKind::kMuteAll) return false;
  // A run that was dropped comes back with its microphone as it was.
  const Device* own = replica_.ledger().device(replica_.id());
  return own && !own->member.chairs() && entry.author.member != replica_.id() &&
         (replica_.caught_up() || own->presence == Presence::kPresent);
}

bool Applier::handle(const Contact& /*from*/, const Unmuted& unmuted) {
  if (!replica_.caught_up()) unmutes_.on_unmuted(unmuted);
  return true;
}

}  // namespace lanternhall::control
