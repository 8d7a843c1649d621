#include "core/tree/transfer.h"

#include <algorithm>
#include <cmath>

namespace lanternhall::tree {
namespace {

// Another member must be the better root in several reports running.
constexpr Duration kOutclassedFor = 5 * kReportInterval / 2;
constexpr Duration kRestAfterFailure = 15 * kReportInterval;
// In ms for each member. A tree that is worse by this much halves a successor's merit.
constexpr double kCostThatHalvesMerit = kMapNoise;

}  // namespace

std::optional<TransferFailure> Transfer::consider(MemberId from, const TransferAsk& ask) {
  if (!upstream_.is_root() || !around_.log.hosting() || ask.term != around_.log.term())
    return std::nullopt;
  if (std::exchange(verdicts_term_, ask.term) != ask.term) verdicts_.clear();
  auto verdict = std::find_if(verdicts_.begin(), verdicts_.end(),
                              [&](const Verdict& other) { return other.member == from; });
  if (verdict != verdicts_.end() && ask.number <= verdict->number) {
    return ask.number == verdict->number ? verdict->failure : std::nullopt;
  }
  if (verdict == verdicts_.end()) verdict = verdicts_.insert(verdict, {from});
  verdict->number = ask.number;
  verdict->failure = start_for(from, ask.to);
  return verdict->failure;
}

std::optional<TransferFailure> Transfer::start_for(MemberId from, MemberId to) {
  const Member* asker = around_.log.roster().find(from);
  if (from != around_.self() && (asker == nullptr || !asker->moderator)) {
    return TransferFailure::kNotModerator;
  }
  if (under_way()) {
    return to == kNobody || to == to_ ? std::nullopt : std::optional(TransferFailure::kBusy);
  }
  if (to == kNobody) to = choose_successor();
  if (around_.path_to(to) == Path::kNone) return TransferFailure::kNoSuccessor;
  if (around_.transport.find(to)->profile.max_children == 0)
    return TransferFailure::kTakesNoChildren;
  enter(to, TransferPhase::kPrepare);
  return std::nullopt;
}

void Transfer::rule_out(MemberId member) {
  ruled_out_ = member;
  ruled_out_until_ = around_.now() + kOutclassedFor;
  around_.run_soon();
}

void Transfer::fail_asks() {
  for (Verdict& verdict : verdicts_) {
    if (!verdict.failure) verdict.failure = TransferFailure::kTimedOut;
  }
}

void Transfer::on_became_root() {
  if (under_way()) end(TransferPhase::kAborted);
  fail_asks();  // the root has come back before the host's role could follow it
  outclassed_since_ = kNever;
  passed_over_.clear();
  if (survey_.successor() != around_.self()) return;
  for (const Member& member : around_.log.roster().members()) passed_over_.push_back(member.id);
  uplink_when_chosen_ = around_.media.uplink_kbps();
}

// The log knows who can host, and the planner what tree each would have.
MemberId Transfer::choose_successor() const {
  if (!around_.log.hosting()) return survey_.backup();
  const TreeMap map = departure_.present_map();
  const int present = map.total_cost();
  return around_.log.best_successor([&](MemberId member) {
    constexpr double kMostHalvings = 500;
    if (member == ruled_out_) return 0.;
    const int node = map.index_of(member);
    if (node == TreeMap::kNone || map.root() == TreeMap::kNone) return std::exp2(-kMostHalvings);
    const int added = plan_replacement(map, map.root(), node, !hurried()).cost - present;
    const int upload = map.remoteness(node) + map[node].profile.lag_ms;
    const double halvings = (1.0 * added / map.size() + upload) / kCostThatHalvesMerit;
    return std::exp2(-std::clamp(halvings, -kMostHalvings, kMostHalvings));
  });
}

// A root that was chosen is not replaced by someone who could have been, while its link holds.
// Everyone's media waits in a queue on that link, so the log takes any equal without one for
// better.
bool Transfer::is_better(MemberId member) const {
  const bool holds = around_.transport.self().profile.lag_ms == 0 &&
                     survey_.room_of(around_.self()) > 0 &&
                     2 * around_.media.uplink_kbps() > uplink_when_chosen_;
  return !(holds && std::ranges::count(passed_over_, member) > 0) &&
         around_.log.outclassed_by(member);
}

void Transfer::tick(bool retiring) {
  retiring_ = retiring;
  if (around_.now() >= ruled_out_until_) ruled_out_ = kNobody;
  if (under_way()) {
    advance();
  } else if (upstream_.is_root() && !upstream_.yielding() && survey_.predecessor() == kNobody) {
    watch_for_better_root();
  }
  if (under_way()) around_.alarm.no_later_than(around_.now() + kHeartbeatInterval / 2);
}

void Transfer::watch_for_better_root() {
  const Time now = around_.now();
  if (hurried()) {
    if (const MemberId to = choose_successor(); to != kNobody) enter(to, TransferPhase::kPrepare);
    return;
  }
  if (now < next_look_) return;
  next_look_ = now + kReportInterval / 2;
  // A host that only stalled gets the root back before it would follow it. Any other host follows
  // the root, unless this peer cannot host.
  const Contact* host = around_.transport.find(around_.log.host());
  const bool apart =
      host != nullptr && survey_.has_reported(host->id) && host->profile.max_children > 0;
  hostless_root_since_ = apart ? std::min(hostless_root_since_, now) : kNever;
  const bool stalled = passed_over_.empty() && around_.log.term() == upstream_.epoch().term;
  if (apart && hostless_root_since_ <= now - (stalled ? kReportInterval : kRestAfterFailure)) {
    return enter(host->id, TransferPhase::kPrepare);
  }
  // A member that outclasses the root is soon full for that very reason, so no plan is asked.
  const TreeMap map = survey_.map();
  const MemberId best = around_.log.best_successor([&](MemberId member) {
    const int node = map.index_of(member);
    if (node == TreeMap::kNone || member == ruled_out_ || !is_better(member)) return 0.;
    return std::exp2(-map.remoteness(node) / kCostThatHalvesMerit);
  });
  outclassed_since_ = best != kNobody ? std::min(outclassed_since_, now) : kNever;
  if (outclassed_since_ <= now - kOutclassedFor) enter(best, TransferPhase::kPrepare);
}

void Transfer::enter(MemberId to, TransferPhase phase) {
  to_ = to;
  phase_ = phase;
  repeat_at_ = around_.now();
  phase_ends_ = around_.now() + kReportInterval + 6 * around_.round_trip(to);
  around_.trace(
      {.kind = TraceKind::kTransferPhase, .other = to, .detail = static_cast<uint64_t>(phase)});
  if (phase == TransferPhase::kPrepare) around_.log.prepare_transfer(to);
  if (phase == TransferPhase::kProbe) {
    survey_.announce_successor(to);
    // Ahead of the crown, each speaker must hear of the successor, and be asked by it for video.
    Duration farthest{};
    for (const MemberId speaker : around_.media.uploaders()) {
      farthest = std::max(farthest, around_.round_trip(speaker));
    }
    const Duration wait = farthest + around_.answer_time(to);
    phase_ends_ =
        around_.now() + std::min(wait, hurried() ? media::kLongestTrip : media::kPlayable);
  }
  around_.run_soon();
}

void Transfer::advance() {
  const Time now = around_.now();
  const bool late = now >= phase_ends_;
  const bool crowned = phase_ == TransferPhase::kCommit;
  if (!upstream_.is_root() || (!crowned && (upstream_.yielding() || to_ == ruled_out_))) {
    return end(crowned ? TransferPhase::kDrain : TransferPhase::kAborted);
  }
  if (phase_ == TransferPhase::kPrepare) {
    // The last root must have gone first, or transfers in a row would keep two roots for good.
    if (survey_.predecessor() != kNobody) {
      phase_ends_ = std::max(phase_ends_, now + kReportInterval);
      return;
    }
    // The plan is made on the map, which does not show a move until it is over.
    const bool prepared = !around_.log.hosting() || around_.log.transfer_prepared();
    if (hurried() || (prepared && (late || !advisor_.moves_under_way()))) {
      return enter(to_, TransferPhase::kProbe);
    }
    if (late) end(TransferPhase::kAborted);
    return;
  }
  if (late && !crowned) return enter(to_, TransferPhase::kCommit);
  if (late && upstream_.rival() == kNobody) {
    end(TransferPhase::kAborted);
    return root_.revoke_crown();
  }
  if (now < repeat_at_ || upstream_.rival() != kNobody) return;
  repeat_at_ = now + kHeartbeatInterval;
  // The map may come down the tree too late.
  for (const MemberId speaker : around_.media.uploaders()) survey_.send_map(speaker);
  survey_.send_map(to_);
  if (crowned) around_.send(to_, Crown{upstream_.epoch()});
}

void Transfer::end(TransferPhase outcome) {
  around_.trace({.kind = TraceKind::kTransferPhase,
                 .other = std::exchange(to_, kNobody),
                 .detail = static_cast<uint64_t>(outcome)});
  outclassed_since_ = kNever;
  if (outcome == TransferPhase::kDrain) return;
  fail_asks();
  around_.log.prepare_transfer(kNobody);
  survey_.announce_successor(kNobody);
  next_look_ = around_.now() + kRestAfterFailure;
}

}  // namespace lanternhall::tree
