#include "core/membership/admission/join_policy.h"

#include "core/crypto/cipher_suite.h"
#include "core/crypto/members_code.h"
#include "core/log/council/voter_changes.h"
#include "core/membership/targets.h"

namespace lanternhall::control {
namespace {

constexpr Position kMostUncommitted = 1024;
constexpr Duration kSweepInterval = 1s;
// A tab cannot tell whether it is closing or reloading. If it is back within this time, it keeps
// its place.
constexpr Duration kReloadWithin = 5s;

}  // namespace

std::optional<TurnedAway> newest_run_for(const Ledger& ledger, const RunId& run) {
  const Device* device = ledger.device(run.member);
  if (!device || device->boot == run.boot) return std::nullopt;
  TurnedAway news{Verdict::kStaleIncarnation, device->incarnation};
  if (const ReplacedRun* replaced = ledger.replaced(run))
    news.last_request = replaced->last_request;
  return news;
}

bool JoinPolicy::has_room() const {
  return replica_.store.last() - replica_.commit() < kMostUncommitted;
}

bool JoinPolicy::any_uncommitted(EntryKind kind) const {
  return replica_.any_uncommitted([kind](const Entry& entry) { return entry.kind == kind; });
}

std::optional<TurnedAway> JoinPolicy::on_knock(const Contact& from, const Knock& knock) {
  const RunId run{from.id, from.boot};
  if (const RefusedRun* refused = replica_.ledger().refused(run)) return TurnedAway{refused->why};
  if (rules_of(knock.release) < replica_.whole_ledger().rules())
    return TurnedAway{Verdict::kOutdated};
  Progress* member = replication_.find(from.id);
  const bool is_known_run = member && member->run == run;
  if (is_known_run) member->due = member->knocked_at = replica_.now();
  const Device* device = replica_.ledger().device(from.id);
  Entry join = join_for(replica_.ledger(), from, knock);
  if (must_wait(join)) return std::nullopt;
  Verdict verdict = doorkeeper_.judge(replica_.ledger(), join, knock);
  if (!roll_call_.lets_answer(join, verdict)) return std::nullopt;
  if (verdict == Verdict::kAccepted && leaves_first(join)) return std::nullopt;
  // A join is judged again where it is applied, so it need not wait for the ledger to catch up.
  if (verdict == Verdict::kAccepted) {
    note_last_holder(join);
    // If this member goes silent, the rules can still be raised without it.
    if (rules_of(replication_.keeper().view().finalised) > replica_.whole_ledger().rules())
      join.known_rules = rules_of(knock.release);
    if (!has_room() || (takes_place_of_live_run(join) && !relieve_(from.id))) return std::nullopt;
    // A person who comes back as a service leaves first, since that may end the meeting.
    const bool becomes_service = join.is_service && device && !device->member.is_service &&
                                 device->presence == Presence::kPresent;
    becomes_service ? append_expiry(*device) : replication_.append(join);
    return std::nullopt;
  }
  // The answer that names the member's newest run need not wait either. A refusal is final, so it
  // does wait for a current ledger.
  if (verdict == Verdict::kStaleIncarnation) return newest_run_for(replica_.ledger(), run);
  if (verdict == Verdict::kOutOfTurn || !has_room() || !replication_.established())
    return std::nullopt;
  // A leader that has slept may have been replaced, and would judge by an old ledger.
  if (replication_.confirmed_at() < replica_.now() - kPatience - replica_.slowest_round_trip()) {
    replication_.ask_for_confirmation();
    return std::nullopt;
  }
  // The visitor was admitted under another name, so that admission is withdrawn.
  if (const Visitor* admitted = replica_.ledger().lobby().admitted(from.id);
      admitted && verdict == Verdict::kMustWait) {
    replication_.append({.kind = EntryKind::kStoppedWaiting, .author = admitted->run});
    return std::nullopt;
  }
  // A different name is accepted in two cases. The leader's own earlier run may have nobody else
  // who could lead and drop it. And a silent run need not keep out its own member, who has only
  // typed other capitals.
  if (device && verdict == Verdict::kOtherName &&
      (run == replica_.run() || (alike_but_for_case(device->member.name, join.name) &&
                                 !takes_place_of_live_run(join) && !replica_.has_seat(from.id)))) {
    verdict = doorkeeper_.judge_name(replica_.ledger(), join);
    if (verdict == Verdict::kAccepted) {
      append_expiry(*device);
      return std::nullopt;
    }
  }
  return refuse(run, verdict);
}

// A person who comes back as a service leaves first, which may end the meeting. So does a service
// that comes back as a person, who may begin one.
bool JoinPolicy::leaves_first(const Entry& join) {
  const Device* device = replica_.ledger().device(join.author.member);
  if (!device || device->presence != Presence::kPresent ||
      device->member.is_service == join.is_service)
    return false;
  if (replication_.established() && has_room() &&
      (join.author == replica_.run() || relieve_(join.author.member)))
    append_expiry(*device);
  return true;
}

// A run stops at its first refusal, so no host may later admit a knock of that run which is still
// on its way. A verdict that could change is therefore committed first, and is sent in answer to
// the next knock. Peers that lack the invite are refused without an entry, so they cannot make the
// log grow.
std::optional<TurnedAway> JoinPolicy::refuse(const RunId& run, Verdict why) {
  const bool may_change = why == Verdict::kNameTaken || why == Verdict::kNameKept ||
                          why == Verdict::kOtherName || why == Verdict::kCallFull ||
                          why == Verdict::kAccountPresent || why == Verdict::kGrantExpired;
  const Visitor* admitted = replica_.ledger().lobby().admitted(run.member);
  if ((!may_change && !admitted) || run == replica_.run()) return TurnedAway{why};
  replication_.append(
      Entry{.kind = EntryKind::kRefusal, .author = run, .number = static_cast<uint64_t>(why)});
  // The admission has been used, and must not open the door later, when the refusal's cause is
  // gone.
  if (admitted) replication_.append({.kind = EntryKind::kStoppedWaiting, .author = admitted->run});
  return std::nullopt;
}

// An entry that is on its way may change the verdict.
bool JoinPolicy::must_wait(const Entry& join) const {
  const Device* device = replica_.ledger().device(join.author.member);
  const bool has_its_name = device && doorkeeper_.holds_name(replica_.ledger(), *device) &&
                            device->member.name == join.name;
  const auto bears_on_it = [&](const Entry& entry) {
    if (entry.begins_meeting || entry.kind == EntryKind::kNextMeeting) return true;
    if (entry.kind == EntryKind::kInviteCode || entry.kind == EntryKind::kDoor)
      return device == nullptr;
    if (entry.kind == EntryKind::kWhoMayJoin || entry.names_account) return true;
    // It may be about another device of the same account.
    if (!join.grant.empty() &&
        (entry.kind == EntryKind::kKick || entry.kind == EntryKind::kDemote ||
         entry.kind == EntryKind::kUnban))
      return true;
    if (entry.kind == EntryKind::kReplaceInvite)
      return !device || device->is_former_guest() || device->is_shut_out();
    if (is_order(entry.kind)) {
      if (!has_target(entry.kind)) return false;
      const Device* target = replica_.ledger().target_of(entry);
      return entry.targets.contains(join.author.member) || look_alike_(entry.name, join.name) ||
             (target && look_alike_(target->member.name, join.name));
    }
    const bool changes_presence = !is_request(entry.kind) || entry.kind == EntryKind::kLeave;
    return (changes_presence && entry.author.member == join.author.member) ||
           (entry.kind == EntryKind::kJoin && !has_its_name && look_alike_(entry.name, join.name));
  };
  return replica_.any_uncommitted(bears_on_it) ||
         (!device && replica_.ledger().invite_code() == kDoorShut);
}

// The earlier run stops when this join is committed, which must not cost the call a voter or its
// host.
bool JoinPolicy::takes_place_of_live_run(const Entry& join) const {
  if (join.author.member == replica_.id()) return join.author != replica_.run();
  const Contact* current = replica_.transport.find(join.author.member);
  return current && current->boot != join.author.boot &&
         current->last_heard > replica_.now() - kPatience;
}

// The host notes in the join who last held this name. It must be the host, since the ledger's
// verdicts may not depend on which names look alike.
void JoinPolicy::note_last_holder(Entry& join) const {
  if (replica_.ledger().roster().find(join.author.member)) return;
  const auto is_alike = [&](std::string_view name) { return look_alike_(name, join.name); };
  const auto [last, muted] = replica_.ledger().last_holder(is_alike);
  if (!last || last->presence == Presence::kKicked) return;
  if (last->member.id != join.author.member && is_same_account(*last, join)) return;
  // The mute follows the name. Otherwise a guest could shed it by leaving, and coming back under
  // that name with a new identity.
  join.follows_name = muted;
  join.binds = muted && last->member.id != join.author.member;
  if (last->member.id != join.author.member && is_alike(last->member.name))
    join.targets.push_back(last->member.id);
}

// The kicked member is sent the log up to its kick, so the new invite code must come after that. If
// only some of these three entries outlive this host, the first keeps the door shut until the next
// host makes a code.
void JoinPolicy::append_kick(const Entry& kick) {
  for (const Entry& refusal : refusals_before(kick, replica_.ledger()))
    replication_.append(refusal);
  if (replica_.whole_ledger().kick_leaves_door_open()) return replication_.append(kick);
  replication_.append(Entry{.kind = EntryKind::kInviteCode, .secret = kDoorShut});
  replication_.append(kick);
  append_new_code();
}

void JoinPolicy::append_door(const Entry& order) {
  replication_.append(order);
  append_new_code();
}

void JoinPolicy::on_visit(const RunId& run, const Visit& visit) {
  if (!visit.name.empty() && !roll_call_.lets_wait_in_lobby()) return;
  if (replication_.established() && has_room()) waiting_list_.on_visit(run, visit);
}

void JoinPolicy::append_new_code() {
  const Ledger& ledger = replica_.whole_ledger();
  if (ledger.invite_code() != kDoorShut) return;
  const PeerConfig& config = replica_.context.config;
  const std::string purpose = "invite code " + std::to_string(replication_.term()) + " " +
                              std::to_string(replica_.store.last());
  const Secret code = config.suite->derive(config.entropy, purpose);
  const bool admits = ledger.ordered_door() == DoorState::kOpen;
  replication_.append(
      {.kind = EntryKind::kInviteCode, .secret = admits ? code : as_members_code(code)});
}

// Each gets an entry of its own, so that applications see an `unmute` for every `mute`.
void JoinPolicy::end_mutes(const std::set<MemberId>& members) {
  for (const MemberId member : members)
    replication_.append({.kind = EntryKind::kMuteEnded, .author = {member}});
}

// Drops the last meeting's members. A voter among them goes on voting, since being dropped does not
// stop a run.
void JoinPolicy::begin_meeting() {
  if (replica_.whole_ledger().in_session()) return;
  const Ledger last = replica_.whole_ledger();
  for (const Member& member : last.roster().members()) append_expiry(*last.device(member.id));
  end_mutes(last.outdated_mutes());
  replication_.append({.kind = EntryKind::kNextMeeting});
}

void JoinPolicy::on_goodbye(const RunId& run) {
  const Ledger& ledger = replica_.whole_ledger();
  if (ledger.present(run) && !ledger.has_said_goodbye(run.member))
    replication_.append({.kind = EntryKind::kGoodbye, .author = run});
}

void JoinPolicy::drop_leavers() {
  std::vector<Device> leavers;
  for (const Progress& member : replication_.members()) {
    const Device* device = replica_.whole_ledger().present(member.run);
    if (device && member.fitness == Fitness::kLeaving) leavers.push_back(*device);
  }
  for (const Device& device : leavers) {
    on_goodbye({device.member.id, device.boot});
    append_expiry(device);
  }
}

void JoinPolicy::expire(const Progress& member) {
  const MemberId id = member.run.member;
  const Device* device = replica_.ledger().device(id);
  const auto is_theirs = [&](const Entry& entry) { return entry.author.member == id; };
  if (!device || replica_.has_seat(id) || replica_.any_uncommitted(is_theirs)) return;
  append_expiry(*device);
}

void JoinPolicy::append_expiry(const Device& device) {
  replication_.append(Entry{.kind = EntryKind::kExpire,
                            .author = {device.member.id, device.boot},
                            .number = device.incarnation});
}

// A service may host for days, so the six hours count from the end of the last meeting too.
void JoinPolicy::end_orders_if_long_vacant() {
  const keeper::View& view = replication_.keeper().view();
  if (!view.is_long_vacant || view.end.position != replica_.store.last() ||
      replica_.ledger().applied() != replica_.store.last())
    return;
  replication_.append({.kind = EntryKind::kCouncil,
                       .seating = replica_.store.seating(),
                       .begins_meeting = true,
                       .ends_orders = true});
}

void JoinPolicy::poll(Alarm& alarm) {
  const Time now = replica_.now();
  const Ledger& ledger = replica_.ledger();
  if (!replication_.established() || !has_room()) return;
  if (ledger.invite_code() == kDoorShut && !any_uncommitted(EntryKind::kInviteCode))
    append_new_code();
  if (ledger.keeps_orders_for_the_absent()) end_orders_if_long_vacant();
  if (!ledger.outdated_mutes().empty() && !any_uncommitted(EntryKind::kMuteEnded))
    end_mutes(ledger.outdated_mutes());
  roll_call_.poll(alarm);
  if (ledger.in_session() && !roll_call_.misses_people() &&
      (now >= next_sweep_ || !ledger.roster().has_moderator()))
    acting_moderator_.review();
  if (now >= next_sweep_) {
    next_sweep_ = now + kSweepInterval;
    waiting_list_.review_silence();
    for (const Progress& member : replication_.members()) {
      const bool has_closed = ledger.has_said_goodbye(member.run.member);
      if (member.absence(now) <= (has_closed ? kReloadWithin : kExpireAfter)) continue;
      const Member* listed = ledger.roster().find(member.run.member);
      if (roll_call_.misses_people() && !has_closed && listed && !listed->is_service) continue;
      if (now - replication_.confirmed_at() >= kPatience) {
        replication_.ask_for_confirmation();
        next_sweep_ = now + kSweepInterval / 4;
      } else if (has_room()) {
        expire(member);
      }
    }
  }
  alarm.no_later_than(next_sweep_);
}

}  // namespace lanternhall::control
