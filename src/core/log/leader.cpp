#include "core/log/leader.h"

#include <utility>

#include "core/log/replica/access_list.h"

namespace lanternhall::control {
namespace {

// Longer than any timer of a leader, and than the voters' patience on a path that has just grown.
constexpr Duration kOutOfTouchAfter = 2 * kPatience;
// The host's role follows the root only after this long, since a root that replaced a stalled one
// may soon give the role back.
constexpr Duration kFollowRootAfter = 2s;
// A host that must go waits this long for the tree to move its root, and then chooses a successor
// itself.
constexpr Duration kHandOverUnaskedAfter = 1s;
constexpr Duration kOutnumberedFor = 1500ms;
constexpr Duration kCandidateGoneAfter = 2s;
// Members that miss their host stand for election again at shorter intervals than this.
constexpr Duration kMissedFor = 3500ms;

}  // namespace

Leader::Leader(Replica& replica, const Mandate& mandate, const KickGate& may_kick)
    : replica_(replica),
      replication_(replica, mandate),
      voter_changes_(replica, replication_),
      admission_(replica, replication_, voter_changes_, may_kick),
      last_poll_(replica.now()),
      in_touch_at_(replica.now()),
      failed_at_(replica.now()) {
  replica_.leader.become_self();
  if (mandate.by_keeper == keeper::Purpose::kReopen) {
    const Transport& transport = replica_.transport;
    replication_.append(Entry{.kind = EntryKind::kKeeperApproval,
                              .key = transport.self().key,
                              .signature = transport.sign(keeper_approval_text(
                                  mandate.seating.keeper, replica_.context.config))});
  }
  log_chat_days();
  replica_.context.driver.trace({.kind = TraceKind::kElected, .term = term()});
}

// Writes the keeper's limit on the age of chat into the log. Most members never talk to the keeper,
// and none may pass on a line that has expired.
void Leader::log_chat_days() {
  const keeper::View& view = replication_.keeper().view();
  if (view.status != keeper::AccessStatus::kAdmitted) return;
  if (view.chat_days != replica_.ledger().chat_days() &&
      view.chat_days != replica_.whole_ledger().chat_days())
    replication_.append({.kind = EntryKind::kChatDays, .number = view.chat_days});
}

void Leader::on_reply(const Contact& from, const AppendReply& reply) {
  const Progress* known = replication_.find(from.id);
  const Fitness before = known ? known->fitness : Fitness::kFit;
  replication_.on_reply(from, reply);
  admission_.on_reply(from, reply.commit);
  if (known && known->fitness != before) voter_changes_.review_now();
  if (reply.rest != 0 && replica_.host.is_self()) voter_changes_.release(from.id, reply.rest);
}

std::optional<TurnedAway> Leader::on_knock(const Contact& from, const Knock& knock) {
  const LogStore& store = replica_.store;
  if (const auto& mark = knock.only_after;
      mark && (mark->position > store.last() || store.differs(mark->position, mark->tag)))
    return TurnedAway{Verdict::kForked};
  return handing_over() ? std::nullopt : admission_.on_knock(from, knock);
}

bool Leader::on_submit(const Contact& from, const Submit& submit) {
  return handing_over() || admission_.on_submit(from, submit);
}

void Leader::on_visit(const RunId& run, const Visit& visit) {
  if (!handing_over()) admission_.on_visit(run, visit);
}

void Leader::on_restart(MemberId member) {
  if (const Contact* contact = replica_.transport.find(member)) replication_.find_run(*contact);
  voter_changes_.review_now();
}

void Leader::on_applied(const Entry& entry, const Outcome& outcome) {
  const Position position = replica_.ledger().applied();
  if (outcome.verdict != Verdict::kAccepted || has_text(entry.kind)) return;
  // The admitted run may have been replaced by yet another while its join waited. Its silence
  // counts only from now.
  if (Progress* member =
          entry.kind == EntryKind::kJoin ? replication_.find(outcome.subject) : nullptr)
    member->admitted_run_missed_since = std::max(member->admitted_run_missed_since, replica_.now());
  if (replica_.store.term_at(position) != term()) return;
  replication_.update_members();
  voter_changes_.review_now();
  if (entry.kind == EntryKind::kCouncil)
    replica_.trace_council(TraceKind::kVotersChanged, entry.seating.council, position);
}

void Leader::record_transfer(const Entry& record) {
  replication_.append(record);
  recorded_through_ = replica_.store.last();
}

// After this host has slept, every member seems silent, which says nothing about them. So their
// silence is counted afresh.
void Leader::forgive_own_absence() {
  const Time now = replica_.now();
  if (now - last_poll_ > kOutOfTouchAfter) {
    in_touch_at_ = now;
    for (Progress& member : replication_.members()) member.silent_since = kNever;
  }
  last_poll_ = now;
}

// While the keeper is silent nobody else can be elected, so a host stays for any member's sake.
Time Leader::last_in_touch() {
  if (!replica_.store.is_kept()) return replication_.majority_heard_at();
  if (replication_.keeper().in_touch() || replication_.members().empty()) return replica_.now();
  return std::ranges::max(replication_.members(), {}, &Progress::last_heard).last_heard;
}

bool Leader::objects_to(const RunId& candidate, uint32_t supporters) {
  const bool is_successor = handing_over() && candidate.member == successor_;
  // The count of those who follow must be as fresh as that of the candidate's support.
  for (Progress& member : replication_.members()) {
    if (!is_successor && !member.close)
      member.due = std::min(member.due, member.last_sent + kPatience);
  }
  return !is_successor && outranks(candidate, supporters);
}

// Whether this host stays in office against a candidate. Parts of a call that cannot reach each
// other may all reach the keeper. The largest part gets the host, and a moderator breaks a tie.
bool Leader::outranks(const RunId& candidate, uint32_t supporters) {
  if (!replica_.store.is_kept()) return true;
  const Ledger& ledger = replica_.ledger();
  if (moderates(candidate.member, ledger) && !moderates(replica_.id(), ledger)) ++supporters;
  if (!replica_.host.is_self()) return true;
  const size_t followers = this->followers();
  // The meeting is over and nobody follows this host, so it gives way to a candidate that would
  // begin the next one.
  if (!replica_.ledger().in_session() && followers == 0) return false;
  // Two runs of one member have no link to each other. With nobody else to pass on its knock, the
  // new run can get in only by being elected.
  if (candidate.member == replica_.id() && followers == 0 && !replica_.ledger().replaced(candidate))
    return false;
  if (supporters <= followers) return true;
  rivals_support_ = supporters;
  if (replica_.host.minority_since() == kNever) enter_minority();
  const Time now = replica_.now();
  if (now - std::exchange(outnumbered_at_, now) > kCandidateGoneAfter) outnumbered_since_ = now;
  return now - outnumbered_since_ < kOutnumberedFor;
}

bool Leader::follows(const Progress& member) const {
  return member.has_answered() && voter_changes_.answering(member);
}

size_t Leader::followers() const {
  return std::ranges::count_if(replication_.members(),
                               [this](const Progress& member) { return follows(member); });
}

// The split is dated from when the silent members were last heard. Until this ballot they might
// have been dead. If none was ever heard, the ballot may only be a late one from the last election.
void Leader::enter_minority() {
  Time since = kLongAgo;
  for (const Progress& member : replication_.members()) {
    if (member.has_answered() && !follows(member)) since = std::max(since, member.last_heard);
  }
  announce_minority(since > replica_.now() - kHostIsGoneAfter ? since : replica_.now());
}

void Leader::review_minority() {
  if (replica_.host.minority_since() == kNever) return;
  if (followers() >= rivals_support_ || replica_.now() - outnumbered_at_ > kMissedFor)
    announce_minority(kNever);
}

void Leader::announce_minority(Time since) {
  replica_.host.set_minority_since(since);
  for (Progress& member : replication_.members()) {
    member.shares_minority = follows(member);
    if (member.shares_minority) replication_.prod(member);
  }
}

bool Leader::is_confirmed_by_council() {
  doubted_since_ = std::min(doubted_since_, replica_.now());
  return replica_.host.is_self() && !handing_over() && replication_.confirmed_at() > doubted_since_;
}

bool Leader::poll(Alarm& alarm) {
  const Time now = replica_.now();
  forgive_own_absence();
  review_minority();
  const bool must_rejoin = !replica_.ledger().in_session() && !replica_.attendance.is_leaving();
  if (!replica_.host.is_self() && replica_.ledger().present(replica_.run()) && !must_rejoin &&
      replication_.established() && replica_.ledger().applied() >= recorded_through_) {
    replica_.host.begin_hosting(replica_.run(), replica_.store.term());
    replication_.announce(voter_changes_.succession());
  }
  if (replica_.host.is_self())
    replica_.host.on_able(replication_.confirmed_at(), replica_.context.place.source,
                          replica_.ledger().applied());
  if (replica_.host.is_self()) see_to_hand_over(alarm);
  if (replica_.host.is_self() && !handing_over()) {
    voter_changes_.poll(alarm);
    admission_.poll(alarm);
    log_chat_days();
  }
  voter_changes_.detain_leavers();
  replication_.poll(alarm);
  in_touch_at_ = std::max(in_touch_at_, std::min(last_in_touch(), now));
  return now - in_touch_at_ <= kOutOfTouchAfter;
}

// A successor's log must stay as good as this one.
void Leader::on_stepping_down() {
  if (!handing_over()) voter_changes_.seats().withdraw_change();
  replica_.host.keep_absences(replication_.absences());
}

bool Leader::must_hand_over() const {
  return replica_.attendance.fitness() != Fitness::kFit ||
         (replica_.context.config.is_tab && voter_changes_.needs_native_host()) ||
         (replica_.context.config.max_children == 0 && voter_changes_.best_successor() != kNobody);
}

// Events and media are best served from one peer, so the host's role follows the root.
MemberId Leader::due_successor(Alarm& alarm) {
  const Time now = replica_.now();
  const auto may_host = [&](MemberId id) {
    const Progress* member = replication_.find(id);
    return member && voter_changes_.may_host(*member);
  };
  const bool must = must_hand_over();
  hand_over_at_ = must ? std::min(hand_over_at_, now + kHandOverUnaskedAfter) : kNever;
  // In a call of two, a host that is leaving moves both roles at once, which saves a round trip. In
  // a larger call it uses that time to take the seats of others who leave.
  if (replica_.attendance.intent() == Intent::kGoing && replication_.members().size() == 1 &&
      may_host(prepared_for_))
    return prepared_for_;
  if (may_host(replica_.tree.root())) {
    const bool planned =
        must || (replica_.tree.root() == prepared_for_ && failed_at_ < replica_.tree.root_since());
    const bool lasts = now >= std::max(replica_.tree.root_since(), failed_at_) + kFollowRootAfter;
    // A host that is outnumbered gives way to the larger part, and not to its own.
    const bool stays = replica_.tree.host_stays() || replica_.host.minority_since() != kNever;
    if (planned || (lasts && !stays)) return replica_.tree.root();
  }
  if (now >= hand_over_at_)
    return may_host(successor_) ? successor_ : voter_changes_.best_successor();
  alarm.no_later_than(hand_over_at_);
  return kNobody;
}

// If the order to take over arrives late, it only costs an election. So a transfer that fails is
// not cancelled.
void Leader::see_to_hand_over(Alarm& alarm) {
  const Time now = replica_.now();
  // A successor that says in this term that it is going has not stood, and never will.
  const Progress* ordered = handing_over() ? replication_.find(successor_) : nullptr;
  if (now >= resume_at_ || (ordered && ordered->fitness == Fitness::kLeaving)) {
    resume_at_ = kNever;
    failed_at_ = now;
    replication_.order_take_over(kNobody);
  }
  if (!handing_over()) {
    const MemberId due = due_successor(alarm);
    const MemberId successor = due != kNobody ? due : prepared_for_;
    if (std::exchange(successor_, successor) != successor) voter_changes_.require(successor);
    if (due != kNobody && is_ready(due)) {
      resume_at_ = now + kPatience + 2 * replica_.post.round_trip(due);
      replication_.order_take_over(due);
    }
  }
  alarm.no_later_than(resume_at_);
}

bool Leader::is_ready(MemberId id) const {
  const Progress* member = replication_.find(id);
  return replica_.host.is_self() && member && voter_changes_.may_host(*member) &&
         voter_changes_.prompt(*member) && voter_changes_.may_succeed(*member) &&
         replica_.ledger().present(member->run) && replication_.has_stored_term(*member) &&
         replica_.store.bytes_between(member->matched, replica_.commit()) <= kEntriesBudget;
}

}  // namespace lanternhall::control
