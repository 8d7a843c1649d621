#include "core/log/replication/replication.h"

#include <functional>
#include <utility>

#include "core/log/replica/text_gate.h"
#include "core/log/replication/rules_in_common.h"

namespace lanternhall::control {
namespace {

constexpr Duration kIdleInterval = 2s;  // between messages to a member that does not vote
// Under the keeper, its confirmation is already up to a second old when the host passes it on, so
// the interval is shorter.
constexpr Duration kIdleIntervalUnderKeeper = 1500ms;
// A member whose news of the host grows old during this interval asks its parent.
constexpr Duration kIdleIntervalInALargeCall = 2400ms;
constexpr Duration kAnnounceToEach = 250us;  // about 4 Mbit/s
constexpr size_t kShortEntries = kEntriesBudget / 4;
constexpr size_t kWindowBytes = 10 * kEntriesBudget;
// A voter that lacks more of what is committed fetches it, from whoever can spare it.
constexpr size_t kMostBytesBehind = 2 * kWindowBytes;
constexpr Duration kUnheardAfter = 5s;
// The keeper keeps a host in office even if it hears no members, so they must be told in time to
// replace it.
constexpr Duration kUnheardUnderKeeperAfter = 2s;
constexpr Duration kEntriesUnwantedAfter = 1s;
constexpr Duration kStoredWithin = 250ms;  // at the keeper, as a rule

MemberId id_of(const Progress& member) { return member.run.member; }

}  // namespace

Replication::Replication(Replica& replica, const Mandate& mandate)
    : replica_(replica),
      term_(replica.store.term()),
      first_position_(replica.store.last() + 1),
      keeper_(replica, mandate) {
  append(Entry{.kind = EntryKind::kCouncil,
               .seating = mandate.seating,
               .begins_meeting = mandate.boundary != Boundary::kNone,
               .only_closes_backlog = mandate.boundary == Boundary::kBacklog,
               .skipped_indexes = mandate.skipped_indexes,
               .ends_orders = mandate.boundary == Boundary::kOrders});
  const Position inherited = first_position_ - 1;
  // What the winner had to read from the keeper, the others lack too.
  const Position shared =
      mandate.by_keeper && replica.attendance.has_joined() ? replica.commit() : inherited;
  for (Progress& member : members_) member.resume_after = member.sent_through = shared;
  inherit_absences(mandate.silence);
  for (const Backer& backer : mandate.backers) {
    if (Progress* member = find(backer.run.member)) {
      member->run = backer.run;
      member->missed_before = {};
      member->last_heard = replica_.now();
      member->answered_through = replica_.now() - replica_.post.round_trip(backer.run.member);
      // A voter that is behind would otherwise cost the term's first commit a round trip.
      member->resume_after = member->sent_through = std::min(backer.log.position, inherited);
    }
  }
}

void Replication::inherit_absences(Duration of_everyone) {
  const Absences inherited = replica_.host.take_absences();
  missed_before_ = std::min(of_everyone, kExpireAfter - kLastCall);
  for (Progress& member : members_) {
    member.missed_before = missed_before_;
    const Device* device = replica_.ledger().present(member.run);
    if (!device) continue;
    const auto told = std::ranges::find(inherited, device->incarnation, &Absence::incarnation);
    if (told == inherited.end()) continue;
    member.missed_before =
        std::min<Duration>(std::chrono::seconds(told->seconds), kExpireAfter - kLastCall);
  }
}

Absences Replication::absences() const {
  Absences absences;
  for (const Progress& member : members_) {
    const Duration absence = std::min(member.absence(replica_.now()), kExpireAfter);
    if (absence < 1s || absences.full()) continue;
    if (const Device* device = replica_.ledger().device(member.run.member)) {
      absences.push_back({device->incarnation, static_cast<uint8_t>(absence / 1s)});
    }
  }
  return absences;
}

const Progress* Replication::find(MemberId member) const {
  return index_.find(members_, member, id_of);
}

Progress* Replication::find(MemberId member) {
  return const_cast<Progress*>(std::as_const(*this).find(member));
}

Progress* Replication::find_run(const Contact& contact) {
  Progress* member = find(contact.id);
  if (member && member->run.boot != contact.boot) turn_to_run(*member, contact.boot);
  return member;
}

void Replication::turn_to_run(Progress& member, BootId boot) {
  const RunId run{member.run.member, boot};
  const Time now = replica_.now();
  member = {.run = run,
            .resume_after = replica_.commit(),
            .sent_through = replica_.commit(),
            .admitted_run_missed_since =
                replica_.ledger().present(run) ? kNever : now - member.absence(now),
            .close = member.close};
}

void Replication::update_members() {
  const Ledger& ledger = replica_.ledger();
  const Council& council = replica_.store.council();
  std::erase_if(members_, [&](const Progress& member) {
    return !ledger.roster().find(member.run.member) && !seat_of(council, member.run.member);
  });
  index_.rebuild(members_, id_of);
  for (Progress& member : members_) {
    const Device* device = ledger.device(member.run.member);
    if (device && ledger.replaced(member.run)) turn_to_run(member, device->boot);
    if (ledger.present(member.run)) member.admitted_run_missed_since = kNever;
  }
  const auto include = [&](const RunId& run, Position resume_after) {
    if (run.member == replica_.id() || run.member == kKeeperId || find(run.member)) return;
    const Device* device = ledger.device(run.member);
    const bool is_inherited = device && device->incarnation < first_position_;
    members_.push_back({.run = run,
                        .resume_after = resume_after,
                        .sent_through = resume_after,
                        .missed_before = is_inherited ? missed_before_ : Duration{},
                        .urgent = true});
    index_.extend(members_, id_of);
  };
  for (const RunId& seat : council) {
    include(seat, replica_.commit());
    if (Progress* voter = find(seat.member)) set_close(*voter, true);
  }
  for (const Member& member : ledger.roster().members()) {
    include({member.id, ledger.device(member.id)->boot}, replica_.commit());
  }
}

void Replication::set_close(Progress& member, bool close) {
  if (close && !member.close) member.due = member.close_since = replica_.now();
  member.close = close;
}

void Replication::prod(Progress& member) {
  member.due = replica_.now();
  member.urgent = true;
}

void Replication::announce(const MemberList& succession) {
  if (notice_ > 0 && succession == replica_.host.succession()) return;
  const auto heir = [](const MemberList& list) { return list.empty() ? kNobody : list[0]; };
  const bool first = ++notice_ == 1;
  if (first || heir(succession) != heir(replica_.host.succession())) {
    // Most members of a large call are told of a new host once, one after another, and learn its
    // successor from a heartbeat.
    const bool is_large = replica_.transport.is_large_call();
    if (first || !is_large) newest_heir_notice_ = notice_;
    Time turn = replica_.now();
    for (Progress& member : members_) {
      if (member.close || !is_large) {
        prod(member);
      } else if (first) {
        member.due = turn += kAnnounceToEach;
        member.urgent = false;
      }
    }
  }
  replica_.host.on_succession(succession);
}

void Replication::order_take_over(MemberId member) {
  Progress* successor = find(member);
  taking_over_ = successor ? std::optional(successor->run) : std::nullopt;
  if (successor) prod(*successor);
}

void Replication::append(Entry entry) {
  LogStore& store = replica_.store;
  if (entry.kind == EntryKind::kCouncil) {
    entry.rules = std::max(entry.rules, rules_of(Release{}));
    entry.seating.tag = tag_of(term_, replica_.run().boot);
  } else {
    // These times are compared with those in grants.
    const Device* kicked =
        entry.kind == EntryKind::kKick ? replica_.ledger().target_of(entry) : nullptr;
    const bool dates_grants = entry.kind == EntryKind::kDemote ||
                              entry.kind == EntryKind::kWaiting ||
                              (kicked && !kicked->member.account.empty());
    entry.time_ms = (dates_grants ? replica_.date_for_grants() : replica_.wall_clock()) / 1ms;
    entry.date_lag = has_text(entry.kind) ? keeper().view().minutes_behind : 0;
  }
  // Only the host of the newest term writes, and only after entries of no later term.
  LANTERNHALL_REQUIRE(store.term() == term_ && store.end().term <= term_);
  store.append(term_, encode(entry));
  if (is_end_in_doubt()) store.hold_back_uncommitted();
  store.hurry();
  awaiting_commit_since_ = std::min(awaiting_commit_since_, replica_.now());
  if (store.council_position() == store.last()) {
    replica_.trace_council(TraceKind::kVotersProposed, store.council(), store.last());
    update_members();
  }
  note_what_waits_for_the_disk();
  for (const RunId& seat : store.council()) {
    if (Progress* voter = find(seat.member)) prod(*voter);
  }
  if (store.is_kept()) forewarn_deputies();
}

// After a crash, the folder cannot show whether its last entries were acknowledged. If the keeper
// then loses the call, a reopening must keep them, though a later host may have used their indexes.
// So they stay off the disk while the keeper is slow, and always where one lost disk would do.
bool Replication::is_end_in_doubt() const {
  return replica_.store.is_kept() && replica_.commit() < replica_.store.last() &&
         (keeper().view().servers == 1 || awaiting_commit_since_ < replica_.now() - kStoredWithin);
}

// Deputies are sent mutes and kicks before these are committed. A successor becomes the root before
// it has read the keeper's log, and must obey them from that moment.
void Replication::forewarn_deputies() {
  const Position last = replica_.store.last();
  const EntryKind kind = replica_.store.entry_at(last).kind;
  const bool unmutes = kind == EntryKind::kUnmute;
  if (kind != EntryKind::kMute && kind != EntryKind::kKick && !unmutes) return;
  for (Progress& member : members_) {
    if (!member.close || (unmutes && member.forewarned_through <= replica_.commit())) continue;
    const auto kicks_it = [&](const Entry& entry) {
      const Device* target =
          entry.kind == EntryKind::kKick ? replica_.ledger().target_of(entry) : nullptr;
      return target && target->member.id == member.run.member;
    };
    if (replica_.any_uncommitted(kicks_it)) continue;
    member.forewarned_through = last;
    prod(member);
  }
}

// A voter that is losing its seat is sent nothing that this host's disk lacks. After a power cut
// its longer log would block the election, since it could not stand itself.
void Replication::note_what_waits_for_the_disk() {
  const LogStore& store = replica_.store;
  if (store.council_position() <= replica_.ledger().applied()) return;
  for (const RunId& seat : replica_.ledger().council()) {
    Progress* voter = find(seat.member);
    if (voter && !seat_of(store.council(), seat.member)) voter->deposed_through = store.last();
  }
}

Progress Replication::keepers_progress() const {
  // The keeper is seldom asked anything while there is nothing to store, so a responsive one counts
  // as just heard.
  return {.stored = keeper().stored(),
          .last_heard = keeper_.is_responsive() ? replica_.now() : keeper().confirmed_at(),
          .answered_through = keeper().confirmed_at()};
}

template <class T>
T Replication::reached_by_majority(T own, const auto& field, T nothing,
                                   const Progress& keeper) const {
  return replica_.store.seating().reached([&](const RunId& seat) -> T {
    if (seat == kKeepersSeat) return std::invoke(field, keeper);
    const Progress* voter = find(seat.member);
    if (voter && voter->run == seat) return std::invoke(field, *voter);
    return seat == replica_.run() ? own : nothing;
  });
}

// The keeper's log can only grow, so it is sent no entry that a later host might lack.
Position Replication::sendable_to_keeper() const {
  const LogStore& store = replica_.store;
  const Position stored = reached_by_majority(store.durable(), &Progress::stored, Position{0},
                                              {.stored = store.last()});
  const Position safe = std::max(stored, replica_.commit());
  return safe >= first_position_ ? safe : 0;
}

Time Replication::majority_heard_at() const {
  return reached_by_majority(kNever, &Progress::last_heard, kLongAgo, keepers_progress());
}

Time Replication::confirmed_at() const {
  return std::min(awaiting_commit_since_,
                  reached_by_majority(replica_.now(), &Progress::answered_through, kLongAgo,
                                      keepers_progress()));
}

bool Replication::lacks_disks() const {
  const auto writes = [](const Progress& voter) { return voter.fitness != Fitness::kCannotWrite; };
  return !reached_by_majority(!replica_.store.failing(), writes, true, {});
}

void Replication::advance_commit() {
  const LogStore& store = replica_.store;
  if (replica_.commit() == store.last()) return;
  const Position stored =
      reached_by_majority(store.durable(), &Progress::stored, Position{0}, keepers_progress());
  // Copies of an earlier term's entry prove nothing until one of this term follows it.
  if (stored <= replica_.commit() || stored < first_position_) return;
  LANTERNHALL_REQUIRE(stored <= store.last());  // nobody stores what this host has not written
  replica_.commit_through(stored);
  awaiting_commit_since_ = stored == store.last() ? kNever : replica_.now();
}

void Replication::on_reply(const Contact& from, const AppendReply& reply) {
  Progress* member = find_run(from);
  if (!member || reply.matched > replica_.store.last() || reply.stored > reply.matched) return;
  const Time now = replica_.now();
  member->last_heard = now;
  member->silent_since = kNever;
  member->missed_before = {};
  member->lacks_keeper = reply.fitness == Fitness::kLacksKeeper;
  member->fitness = member->lacks_keeper ? Fitness::kFit : reply.fitness;
  member->owes_transfer = reply.owes_transfer;
  member->is_tab = reply.is_tab;
  member->ballot_waits = reply.ballot_waits;
  member->was_away = reply.was_away;
  member->release = reply.release;
  member->voice = reply.voice;
  member->notice = std::max(member->notice, reply.notice);
  member->commit = std::max(member->commit, reply.commit);
  member->stored = std::max(member->stored, reply.stored);
  if (reply.stamp > Duration{}) {
    member->answered_through = std::max(member->answered_through, replica_.time_of(reply.stamp));
  }
  take_progress(*member, reply);
  if (member->close || member->urgent) return;
  const Duration idle = replica_.transport.is_large_call() ? kIdleIntervalInALargeCall
                        : replica_.store.is_kept()         ? kIdleIntervalUnderKeeper
                                                           : kIdleInterval;
  member->due = member->notice < newest_heir_notice_
                    ? std::min(member->due, now + replica_.post.timeout(from.id))
                    : member->last_sent + replica_.context.random.jittered(idle);
  // The time is rounded to the voters' heartbeats, since each wake-up looks at every member.
  if (replica_.transport.is_large_call())
    member->due += kHeartbeatInterval - (member->due - replica_.started) % kHeartbeatInterval;
}

void Replication::take_progress(Progress& member, const AppendReply& reply) {
  const Time now = replica_.now();
  if (reply.matched > member.matched) {
    member.matched = member.resume_after = reply.matched;
    member.sent_through = std::max(member.sent_through, member.matched);
    member.resend_at = kNever;
    const bool window_was_full =
        replica_.store.bytes_between(member.matched, sendable_through(member)) > kEntriesBudget;
    if (member.close && window_was_full && member.sent_through < sendable_through(member)) {
      member.due = now;
    }
    if (member.run == taking_over_) prod(member);
  } else if (reply.rejected == member.resume_after && reply.rejected > member.matched &&
             member.close && !far_behind(member, reply.try_after)) {
    member.resume_after = std::clamp(reply.try_after, member.matched, reply.rejected - 1);
    member.sent_through = member.resume_after;
    member.resend_at = kNever;
    member.due = now;
  }
  if (member.sent_through > member.resume_after && member.resend_at == kNever) {
    member.resend_at = now + replica_.post.timeout(member.run.member);
  }
}

// A member that has lost its seat must not hold entries that the council lacks: it could block
// every candidate without being able to stand itself.
Position Replication::sendable_through(const Progress& member) const {
  const LogStore& store = replica_.store;
  if (store.council().contains(member.run)) {
    const Position safe = std::max(store.durable(), replica_.commit());
    return safe < member.deposed_through ? safe : store.last();
  }
  return std::max(replica_.commit(), member.forewarned_through);
}

bool Replication::far_behind(const Progress& member, Position held) const {
  return held < replica_.snapshots.meeting_began() ||
         held < replica_.ledger().withheld_from(member.run.member) ||
         replica_.store.bytes_between(held, replica_.commit()) > kMostBytesBehind ||
         (held < replica_.commit() && !TextGate(replica_, member.run.member).passes_all(held));
}

void Replication::poll(Alarm& alarm) {
  if (const std::optional<PublicKey> key = keeper_.take_key_to_confirm()) {
    Entry same{.kind = EntryKind::kCouncil, .seating = replica_.store.seating()};
    same.seating.keeper = *key;
    append(same);
  }
  if (const std::optional<Rules> rules = rules_to_raise_to(replica_, *this))
    append({.kind = EntryKind::kCouncil, .seating = replica_.store.seating(), .rules = *rules});
  keeper_.poll(sendable_to_keeper(), alarm);
  if (is_end_in_doubt()) replica_.store.hold_back_uncommitted();
  const Position was_durable = std::exchange(durable_at_last_poll_, replica_.store.durable());
  for (Progress& member : members_) {
    const bool waited = was_durable < member.deposed_through;
    if (waited && was_durable < durable_at_last_poll_ && member.close &&
        member.sent_through < sendable_through(member)) {
      prod(member);
    }
    if (!member.close && notice_ == 0) continue;  // the others hear of a leader once it hosts
    if (member.due <= replica_.now()) serve(member);
    alarm.no_later_than(member.due);
  }
}

Append Replication::heading_for(const Progress& member) const {
  Append append{.term = term_,
                .stamp = replica_.stamp(),
                .close = member.close,
                .majority_age = replica_.host.age(),
                .host_root = replica_.host.root(),
                .begun = notice_ > 0,
                .take_over = member.run == taking_over_ && member.matched == replica_.store.last(),
                .commit = replica_.commit(),
                .regard = member.needed ? Regard::kNeeded : Regard::kNone,
                .released = member.released};
  if (append.regard == Regard::kNone && keeper().view().full) append.regard = Regard::kNoChat;
  if (member.silent_since <
      replica_.now() - (replica_.store.is_kept() ? kUnheardUnderKeeperAfter : kUnheardAfter))
    append.regard = Regard::kUnheard;
  // A member that hears this host but was not heard by it is in the other part of the split, even
  // once it is heard again.
  if (const Time since = replica_.host.minority_since();
      member.shares_minority && member.last_heard > since)
    append.minority_for = replica_.now() - since;
  if (member.notice < notice_) {
    append.notice = notice_;
    append.succession = replica_.host.succession();
  }
  if (member.commit < append.commit) {
    const Device* device = replica_.ledger().present(member.run);
    const Position joined = device ? device->incarnation : 0;
    if (member.commit < joined && joined <= append.commit) append.incarnation = joined;
  }
  return append;
}

// Sends one datagram, with as many of the entries as fit, and gives the last one's position.
Position Replication::send_entries(const Progress& member, Position after, Position through) {
  const LogStore& store = replica_.store;
  std::array<uint8_t, kEntriesBudget> buffer;
  Writer entries(buffer);
  const Position position = store.pack(after, through, entries);
  Append append = heading_for(member);
  append.previous = {store.term_at(after), after};
  append.earlier_tag = store.tag_at(after);
  append.entries = entries.written();
  const bool is_short = entries.size() < kShortEntries;
  if (member.close && is_short) append.absences = absences();
  if (is_short) append.servers = replica_.keeper.unnamed_servers();
  const MemberId id = member.run.member;
  replica_.post.send(id, append, member.urgent && is_short ? replica_.post.copies_for(id) : 1);
  return position;
}

// After a timeout, all that is unconfirmed goes again. False if there was nothing to send.
bool Replication::send_window(Progress& member, Position through) {
  const LogStore& store = replica_.store;
  if (replica_.now() >= member.resend_at) {
    member.sent_through = member.resume_after;
    member.resend_at = kNever;
  }
  // While all that is unconfirmed fits in one datagram, each carries all of it. No commit waits
  // for a deputy, so it is not sent long ones over and over.
  const size_t most = through > replica_.commit() ? kEntriesBudget : kShortEntries;
  const bool small = store.bytes_between(member.resume_after, through) <= most;
  bool sent = false;
  while (member.sent_through < through &&
         store.bytes_between(member.resume_after, member.sent_through) < kWindowBytes) {
    member.sent_through =
        send_entries(member, small ? member.resume_after : member.sent_through, through);
    sent = true;
  }
  if (sent) {
    const Duration timeout = replica_.post.timeout(member.run.member) / (small ? 3 : 1);
    member.resend_at = std::min(member.resend_at, replica_.now() + timeout);
  }
  return sent;
}

void Replication::serve(Progress& member) {
  const LogStore& store = replica_.store;
  const Time now = replica_.now();
  const MemberId id = member.run.member;
  // A join's position must never reach a later run of the member.
  if (const Contact* contact = replica_.transport.find(id)) find_run(*contact);
  const Duration timeout = replica_.post.timeout(member.run.member);
  const Duration silence = now - std::min(member.silent_since, now);
  if (!member.close || far_behind(member, member.resume_after)) {
    member.resume_after = member.sent_through = replica_.commit();
  }
  const bool listening = member.close && silence < kEntriesUnwantedAfter + timeout;
  const Position through = listening ? sendable_through(member) : 0;
  // A path that drops long datagrams must not cost the heartbeats too.
  const bool long_resend =
      now >= member.resend_at && store.bytes_between(member.resume_after, through) > kShortEntries;
  if (!send_window(member, through) || long_resend) {
    send_entries(member, member.resume_after, member.resume_after);
  }
  member.urgent = false;
  member.last_sent = now;
  member.silent_since = std::min(member.silent_since, now);
  if (!member.close) {
    // A member that this host does not hear must be told so in time to replace the host, even if
    // some messages are lost.
    const Duration longest = silence < kUnheardAfter ? kPatience / 2 : kIdleInterval;
    member.due = now + std::max(timeout, std::min(silence / 2, longest));
    return;
  }
  // All heartbeats are sent at the same moments, so that they cost the host one wake-up.
  const Time beat = now + kHeartbeatInterval - (now - replica_.started) % kHeartbeatInterval;
  member.due = std::min(beat, std::max(member.resend_at, now + kHeartbeatInterval / 4));
}

}  // namespace lanternhall::control
