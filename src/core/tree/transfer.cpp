#include "core/tree/transfer.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace lanternhall::tree {
namespace {

// A host that has not heard its voters for longer may have been replaced.
constexpr Duration kHostIsCurrentFor = 800ms;
// Another member must be the better root in several reports running, unless this one falls short.
constexpr Duration kOutclassedFor = 5 * kReportInterval / 2;
// The host's role follows a root well within this, if it can.
constexpr Duration kHostFollowsWithin = 6 * kReportInterval;
// The rest after a failed transfer is one report's interval, doubled for each further failure.
constexpr int kMostDoublings = 3;
// Audio passes the root's link twice, so this much delay on that link leaves no time for the rest
// of its way.
constexpr Duration kTooFar = media::kPlayable / 2;
constexpr Duration kTooFarFor = 3 * kReportInterval / 2;
// In ms for each member. A tree that is worse by this much halves a successor's merit.
constexpr double kCostThatHalvesMerit = kMapNoise;

// This goes by what the application has said. A page that depends on TURN does not hand over for
// that alone.
int own_frailty(const Context& context) {
  return frailty_of({.last_resort = context.last_resort, .saves_data = context.saves_data()});
}

}  // namespace

std::optional<TransferRefusal> Transfer::consider(const control::RunId& from,
                                                  const TransferAsk& ask) {
  const CallView& call = around_.call;
  const Term term = call.term;
  if (!call.hosting || ask.term > term) return std::nullopt;
  // A moderator who has been dropped is about to join again, and goes on asking until then.
  if (call.moderator(from.member) && !call.roster().find(from.member)) return std::nullopt;
  survey_.on_transfer_asked();
  // A transfer that an earlier host began is over only once a working host has no other root left
  // to follow.
  const bool settled = (role_.reigning() || around_.host_role.root_declines_to_host()) &&
                       around_.now() - call.hosted_at < kHostIsCurrentFor;
  if (ask.term < term && !settled) return std::nullopt;
  if (std::exchange(verdicts_in_, term) != term) verdicts_.clear();
  std::erase_if(verdicts_, [&](const Verdict& old) {
    const MemberId member = old.ticket.asker.member;
    return member == from.member ? old.ticket.asker != from : !call.roster().find(member);
  });
  auto verdict = std::ranges::find_if(
      verdicts_, [&](const Verdict& other) { return other.ticket.asker == from; });
  if (verdict == verdicts_.end()) verdict = verdicts_.insert(verdict, {.ticket = {.asker = from}});
  if (ask.number < verdict->ticket.number) return std::nullopt;
  if (ask.number > verdict->ticket.number) {
    *verdict = {.ticket = {from, ask.number}};
    verdict->failure = start_for(verdict->ticket, ask);
    verdict->begun = !verdict->failure || ask.term < term;
  }
  if (around_.host_role.root_declines_to_host()) fail_asks(TransferFailure::kRootCannotHost);
  if (!verdict->failure || (verdict->begun && !is_called_off(*verdict))) return std::nullopt;
  return TransferRefusal{ask.number, *verdict->failure, call.last_position};
}

std::optional<TransferFailure> Transfer::start_for(const control::TransferTicket& ticket,
                                                   const TransferAsk& ask) {
  const Member* asker = around_.call.roster().find(ticket.asker.member);
  if (ticket.asker.member != around_.self() && (asker == nullptr || !asker->moderator)) {
    return TransferFailure::kNotModerator;
  }
  if (!role_.reigning() && !around_.host_role.root_declines_to_host()) {
    // If the transfer that was asked for is already under way, the next host will find that it is
    // the one that was wanted.
    const MemberId next = upstream_.is_root() ? role_.successor() : upstream_.newest_root();
    const bool under_way = ask.to != kNobody && ask.to == next;
    return under_way ? std::nullopt : std::optional(TransferFailure::kBusy);
  }
  if (ask.to == around_.self()) {
    around_.host_role.record_transfer(ticket);
    return std::nullopt;
  }
  if (!role_.reigning()) return TransferFailure::kRootCannotHost;
  if (ask.term != verdicts_in_) return TransferFailure::kOvertaken;
  const MemberId to = ask.to != kNobody ? ask.to : choose_successor();
  if (around_.path_to(to) == Path::kNone) return TransferFailure::kNoSuccessor;
  if (around_.transport.find(to)->profile.max_children == 0 || survey_.capped(to)) {
    return TransferFailure::kTakesNoChildren;
  }
  asked_successor_ = to;
  role_.hand_over(to, false, ticket);
  return std::nullopt;
}

// A successor whose answer to the crown was lost may still win against this root, and then become
// the host.
bool Transfer::outcome_in_doubt() const {
  return crowned_in_vain_ != kNobody &&
         (upstream_.newest_root() == crowned_in_vain_ ||
          (around_.now() < doubt_until_ && !survey_.has_reported(crowned_in_vain_)));
}

void Transfer::doubt(MemberId crowned) {
  crowned_in_vain_ = crowned;
  doubt_until_ = around_.now() + kLongestOverlap;
}

bool Transfer::is_called_off(Verdict& verdict) {
  if (!verdict.called_off && !outcome_in_doubt())
    verdict.called_off = around_.host_role.call_off_transfer(verdict.ticket);
  return verdict.called_off && around_.call.applied_position >= *verdict.called_off;
}

void Transfer::fail_asks(TransferFailure why) {
  for (Verdict& verdict : verdicts_) {
    if (!verdict.failure) verdict.failure = why;
  }
}

void Transfer::on_failed(MemberId successor, bool crowned) {
  const bool departs =
      survey_.intent_of(successor) != Intent::kStaying || dismissal_.is_target(successor);
  for (Verdict& verdict : verdicts_) {
    if (!verdict.failure) verdict.begun = crowned;
  }
  fail_asks(departs ? TransferFailure::kDeparting : TransferFailure::kTimedOut);
  doubt(crowned ? successor : kNobody);
  watch_ = {around_.now() + kReportInterval * (1 << std::min(failures_++, kMostDoublings))};
}

void Transfer::on_became_root() {
  // The root has come back before the host's role could follow it.
  if (asked_successor_ != kNobody) doubt(std::exchange(asked_successor_, kNobody));
  fail_asks(TransferFailure::kOvertaken);
  watch_ = {};
  failures_ = 0;
  passed_over_.clear();
  if (survey_.successor() != around_.self()) return;
  for (const Member& member : around_.call.roster().members()) passed_over_.push_back(member.id);
  uplink_when_chosen_ = around_.media.uplink_kbps();
}

bool Transfer::may_succeed(MemberId member) const {
  const Contact* contact = around_.transport.find(member);
  return contact != nullptr && contact->profile.max_children > 0 &&
         survey_.intent_of(member) == Intent::kStaying && !dismissal_.is_target(member);
}

MemberId Transfer::choose_successor() const {
  const MemberId best = around_.call.hosting ? best_placed() : survey_.backup();
  if (may_succeed(best)) return best;
  const MemberId last = around_.intent() == Intent::kGoing ? survey_.last_resort() : kNobody;
  return dismissal_.is_target(last) ? kNobody : last;
}

// The log knows who can host, and the planner what tree each would have.
MemberId Transfer::best_placed() const {
  const TreeMap map = departure_.present_map();
  const int present = map.total_cost();
  std::vector<int> heirs;
  for (int node = 0; node < map.size(); ++node) {
    if (may_succeed(map[node].id) && !survey_.capped(map[node].id)) heirs.push_back(node);
  }
  heirs = likeliest_heirs(map, std::move(heirs));
  return around_.host_role.best_successor([&](MemberId member) {
    constexpr double kMostHalvings = 500;
    // More than any thinning of pictures comes to, so that a phone's fast link does not win.
    constexpr double kHalvingsOfALastResort = 200;
    if (!may_succeed(member)) return 0.;
    const int node = map.index_of(member);
    if (survey_.capped(member)) return std::exp2(-kMostHalvings - kMostHalvings / 2);
    if (std::ranges::count(heirs, node) == 0 || map.root() == TreeMap::kNone) {
      return std::exp2(-kMostHalvings);
    }
    const int added = plan_replacement(map, map.root(), node, !role_.hurried()).cost - present;
    const int upload = map.remoteness(node) + map[node].profile.lag_ms;
    const double halvings = (1.0 * added / map.size() + upload) / kCostThatHalvesMerit +
                            frailty_of(map[node].profile) * kHalvingsOfALastResort;
    return std::exp2(-std::clamp(halvings, -kMostHalvings, kMostHalvings));
  });
}

// A root that was chosen is not replaced by a member that could have been chosen then, as long as
// its link holds up. Once that link has a queue, everyone's media waits in it, so the log counts
// any equal member without one as better.
bool Transfer::is_better(MemberId member) const {
  const bool holds = around_.transport.self().profile.lag_ms == 0 && !falls_short() &&
                     2 * around_.media.uplink_kbps() > uplink_when_chosen_;
  const Contact* contact = around_.transport.find(member);
  if (contact == nullptr || contact->profile.guessed || survey_.capped(member)) return false;
  if (would_make_audio_late(member)) return false;
  if ((is_frailer(*contact) || upstream_.is_fickle(member)) && !falls_short()) return false;
  if (falls_short() && !would_do_better(*contact)) return false;
  if (!falls_short() && would_deepen_large_tree(member)) return false;
  return !(holds && std::ranges::count(passed_over_, member) > 0) &&
         around_.host_role.outclassed_by(member);
}

// A new root keeps its own children. Each of this root's for which it then has no slot takes dozens
// of members two hops deeper, and pages need many seconds to climb back.
bool Transfer::would_deepen_large_tree(MemberId member) const {
  constexpr int kMostWithoutASlot = 2;
  if (!around_.transport.is_large_call() || !around_.transport.self().profile.page) return false;
  const TreeMap map = survey_.map();
  const int node = map.index_of(member);
  if (node == TreeMap::kNone || map.root() == TreeMap::kNone) return false;
  return map[node].load + map[map.root()].load - 1 >
         map[node].profile.max_children + kMostWithoutASlot;
}

// Whether this root has no room for even one picture, or loses what the speakers send.
bool Transfer::falls_short() const {
  return survey_.room_of(around_.self()) == 0 ||
         !around_.can_take_in_the_call(around_.transport.self().profile);
}

// In these cases everyone's audio is being lost already, so a gap during the transfer costs nothing
// more.
bool Transfer::must_hurry() const { return falls_short() || around_.transport.budget().hears_late; }

// Whether the member would do better than a root that falls short. With an equal link, the call's
// queue would only move there.
bool Transfer::would_do_better(const Contact& member) const {
  const Profile& own = around_.transport.self().profile;
  return 2 * uint64_t{narrowest_kbps(own)} < narrowest_kbps(member.profile);
}

bool Transfer::is_frailer(const Contact& member) const {
  return frailty_of(member.profile) > own_frailty(around_.context);
}

bool Transfer::is_far(MemberId member) const { return survey_.access_of(member) >= kTooFar; }

bool Transfer::would_make_audio_late(MemberId member) const {
  return is_far(member) && !is_far(around_.self());
}

// Whether the member can carry the call about as well as this root does, or as well as its children
// need.
bool Transfer::can_carry_the_call(const Contact& member) const {
  const uint64_t needed =
      uint64_t{around_.media.feed_kbps()} * around_.context.place.children.size();
  return !survey_.capped(member.id) && !is_frailer(member) && !would_make_audio_late(member.id) &&
         around_.can_take_in_the_call(member.profile) &&
         (member.profile.lag_ms == 0 || around_.transport.self().profile.lag_ms > 0) &&
         2 * uint64_t{member.profile.uplink_kbps} >=
             std::min<uint64_t>(around_.media.uplink_kbps(), needed);
}

void Transfer::tick() {
  const Time now = around_.now();
  const MemberId successor = role_.successor();
  if (dismissal_.is_target(successor) || survey_.intent_of(successor) == Intent::kGoing) {
    role_.call_off(successor);
  }
  if (!role_.reigning() || survey_.predecessor() != kNobody) return;
  MemberId to = kNobody;
  if (role_.hurried()) {
    to = choose_successor();
  } else if (now >= watch_.next_look) {
    watch_.next_look = now + kReportInterval / 2;
    to = host_is_due() ? around_.call.host : lasting_better();
  }
  if (to != kNobody) role_.hand_over(to, must_hurry() || is_far(around_.self()));
}

// Whether the root should go back to the host. That moves everyone a second time, to a link that
// has just failed. So a host that stalled gets the root back only if it would soon outclass this
// root anyway. Any other host's role follows the root, unless this peer cannot host or that host
// says that it stays.
bool Transfer::host_is_due() {
  const Time now = around_.now();
  const Contact* host = around_.transport.find(around_.call.host);
  const bool apart = host != nullptr && survey_.has_reported(host->id) && may_succeed(host->id) &&
                     can_carry_the_call(*host);
  watch_.hostless_since = apart ? std::min(watch_.hostless_since, now) : kNever;
  const bool stalled = passed_over_.empty() && around_.call.term == upstream_.epoch().term;
  const uint64_t own_kbps = around_.transport.self().profile.uplink_kbps;
  const bool returns = apart && stalled && host->profile.uplink_kbps > 2 * own_kbps &&
                       (!upstream_.is_fickle(host->id) || falls_short());
  // On slow disks the host's role may still be on its way here, and the two would change places.
  if (around_.call.host_is_changing) return false;
  if (apart && !returns && survey_.stays_host(host->id)) watch_.hostless_since = now;
  return watch_.hostless_since <= now - (returns ? kReportInterval : kHostFollowsWithin);
}

// Without the host's role, this root knows no successor but its backup.
MemberId Transfer::stronger_backup() const {
  const Contact* backup = around_.transport.find(survey_.backup());
  const bool stronger = backup != nullptr && may_succeed(backup->id) && !backup->profile.guessed &&
                        would_do_better(*backup) && !survey_.capped(backup->id);
  return stronger ? backup->id : kNobody;
}

// When every path grows longer at once, the others take a while to report that too.
MemberId Transfer::lasting_nearer() {
  const Time now = around_.now();
  const Contact* next =
      is_far(around_.self()) ? around_.transport.find(choose_successor()) : nullptr;
  const bool near = next != nullptr && survey_.has_neighbour(next->id) && can_carry_the_call(*next);
  watch_.too_far_since = near ? std::min(watch_.too_far_since, now) : kNever;
  return near && watch_.too_far_since <= now - kTooFarFor ? next->id : kNobody;
}

// No plan is consulted, since a member that outclasses the root soon has all its slots taken for
// that very reason.
MemberId Transfer::lasting_better() {
  if (around_.context.capped) {
    const Contact* next = around_.transport.find(choose_successor());
    if (next != nullptr && can_carry_the_call(*next)) return next->id;
  }
  const Contact* backup = around_.transport.find(survey_.backup());
  if (backup != nullptr && frailty_of(backup->profile) < own_frailty(around_.context) &&
      survey_.room_of(backup->id) > 0 && may_succeed(backup->id) && can_carry_the_call(*backup)) {
    return backup->id;
  }
  if (const MemberId nearer = lasting_nearer(); nearer != kNobody) return nearer;
  if (!around_.call.hosting && falls_short()) return stronger_backup();
  // A crowded link spoils everyone's figures, and a transfer would have to feed two trees through
  // its queue.
  if (around_.transport.budget().wary && !falls_short()) return kNobody;
  const Time now = around_.now();
  const TreeMap map = survey_.map();
  const MemberId best = around_.host_role.best_successor([&](MemberId member) {
    const int node = map.index_of(member);
    if (node == TreeMap::kNone || !may_succeed(member) || !is_better(member)) return 0.;
    return std::exp2(-map.remoteness(node) / kCostThatHalvesMerit);
  });
  watch_.outclassed_since = best != kNobody ? std::min(watch_.outclassed_since, now) : kNever;
  return must_hurry() || watch_.outclassed_since <= now - kOutclassedFor ? best : kNobody;
}

}  // namespace lanternhall::tree
