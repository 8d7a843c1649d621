#include "core/tree/host_transfer.h"

#include <algorithm>

#include "core/tree/succession.h"

namespace lanternhall::tree {
namespace {

constexpr Duration kLookInterval = 500ms;
constexpr Duration kOutclassedFor = 2500ms;
constexpr Duration kSummonsInterval = 60ms;
constexpr Duration kNoticeInterval = 40ms;
constexpr int kNotices = 4;
constexpr Duration kRestAfterFailure = 15s;
constexpr Duration kPollInterval = 10ms;
constexpr Duration kPhaseTime = 1s;
constexpr Duration kEvacuationTime = 900ms;
constexpr Duration kUnnoticedWait = 70ms;
constexpr Duration kLongestEasing = 200ms;
constexpr int kPhaseRoundTrips = 6;

}  // namespace

std::optional<TransferFailure> HostTransfer::consider(MemberId from, const TransferAsk& ask) {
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

std::optional<TransferFailure> HostTransfer::start_for(MemberId from, MemberId to) {
  const Member* asker = around_.log.roster().find(from);
  if (from != around_.self() && (asker == nullptr || !asker->moderator)) {
    return TransferFailure::kNotModerator;
  }
  if (transfer_) {
    return to == kNobody || to == transfer_->to ? std::nullopt
                                                : std::optional(TransferFailure::kBusy);
  }
  if (to == kNobody) to = choose_successor(false);
  if (around_.path_to(to) == Path::kNone) return TransferFailure::kNoSuccessor;
  if (around_.transport.find(to)->profile.max_children == 0)
    return TransferFailure::kTakesNoChildren;
  enter(to, TransferPhase::kPrepare);
  return std::nullopt;
}

void HostTransfer::on_became_root() {
  if (transfer_) end(transfer_->to, TransferPhase::kAborted);
  around_.media.ease_playout({});
  fail_asks();
  outclassed_since_ = kNever;
  passed_over_.clear();
  if (survey_.successor() != around_.self()) return;
  for (const Member& member : around_.log.roster().members()) passed_over_.push_back(member.id);
  uplink_when_chosen_ = around_.media.uplink_kbps();
}

// A member that outclasses the host is soon full for that very reason, which must not count.
MemberId HostTransfer::choose_successor(bool optional) const {
  if (!around_.log.hosting()) return optional ? kNobody : survey_.backup();
  const TreeMap map = optional ? survey_.map() : present_map();
  return around_.log.best_successor([&](MemberId member) {
    if (optional) return centrality(map, member);
    return centrality(map, member) * readiness(map, member) * safety(plan_for(map, member));
  });
}

Succession HostTransfer::plan_for(const TreeMap& map, MemberId successor) const {
  return plan_succession(map, successor, !hurried());
}

// A host that was chosen is not replaced by someone who could have been, while its uplink holds.
bool HostTransfer::outclassed_by(MemberId member) const {
  const bool passed_over = std::ranges::count(passed_over_, member) > 0 && slots_.room().most > 0 &&
                           2 * around_.media.uplink_kbps() > uplink_when_chosen_;
  return !passed_over && around_.log.outclassed_by(member);
}

bool HostTransfer::hurried() const { return retiring_ || around_.log.must_hand_over(); }

void HostTransfer::fail_asks() {
  for (Verdict& verdict : verdicts_) {
    if (!verdict.failure) verdict.failure = TransferFailure::kTimedOut;
  }
}

void HostTransfer::tick(bool retiring) {
  retiring_ = retiring;
  hurried_since_ = hurried() ? std::min(hurried_since_, around_.now()) : kNever;
  if (transfer_) {
    advance(Transfer(*transfer_));
  } else if (upstream_.is_root() && !upstream_.yielding()) {
    watch_for_better_host();
  }
  if (!transfer_) return;
  tell_speakers();
  around_.alarm.no_later_than(around_.now() + kPollInterval);
}

// They must send to the successor before it begins, and the map may come down the tree too late.
void HostTransfer::tell_speakers() {
  if (around_.now() < notice_at_) return;
  notice_at_ = around_.now() + kNoticeInterval;
  for (const MemberId speaker : around_.media.uploaders()) {
    if (told(speaker)) continue;
    notified_.push_back(speaker);
    survey_.send_map(speaker);
  }
}

bool HostTransfer::told(MemberId speaker) const {
  return std::ranges::count(notified_, speaker) >= kNotices;
}

bool HostTransfer::ready_to_commit() const {
  return slots_.evacuated() && std::ranges::all_of(around_.media.uploaders(),
                                                   [&](MemberId speaker) { return told(speaker); });
}

void HostTransfer::watch_for_better_host() {
  const Time now = around_.now();
  const bool forced = hurried();
  if (!forced && now < next_look_) return;
  next_look_ = now + kLookInterval;
  // The host follows the root. If it has not, this peer cannot host, and the root goes back.
  const Contact* host = around_.transport.find(around_.log.host());
  const bool apart =
      host != nullptr && survey_.has_reported(host->id) && host->profile.max_children > 0;
  hostless_root_since_ = apart ? std::min(hostless_root_since_, now) : kNever;
  if (!forced && hostless_root_since_ <= now - kRestAfterFailure) {
    return enter(host->id, TransferPhase::kPrepare);
  }
  const MemberId best = choose_successor(!forced);
  if (best == kNobody || !(forced || outclassed_by(best))) {
    outclassed_since_ = kNever;
    return;
  }
  outclassed_since_ = std::min(outclassed_since_, now);
  if (forced || now - outclassed_since_ >= kOutclassedFor) enter(best, TransferPhase::kPrepare);
}

void HostTransfer::enter(MemberId to, TransferPhase phase) {
  Duration slowest = around_.round_trip(to);
  for (const Slot& slot : slots_.slots()) {
    slowest = std::max(slowest, around_.round_trip(slot.child));
  }
  const Duration allowance = phase == TransferPhase::kProbe ? kEvacuationTime : kPhaseTime;
  transfer_ = Transfer{to, phase, around_.now() + allowance + kPhaseRoundTrips * slowest};
  around_.trace(
      {.kind = TraceKind::kTransferPhase, .other = to, .detail = static_cast<uint64_t>(phase)});
  if (phase == TransferPhase::kPrepare) {
    around_.log.prepare_transfer(to);
    survey_.announce_successor(to);
    notified_.clear();
    summons_ = around_.context.random.next();
  } else if (phase == TransferPhase::kProbe) {
    plan_ = {.successor = to};
    replan(false);
  } else {
    if (!slots_.evacuated()) replan(true);
    slots_.evacuate({});
    asked_for_seat_.clear();
    ask_for_seat(to);
    const Duration wait = std::max(plan_.old_hosts_wait, around_.round_trip(to));
    around_.media.ease_playout(std::min(wait - kUnnoticedWait, kLongestEasing));
    around_.send(to, Crown{upstream_.epoch()});
  }
  around_.run_soon();
}

void HostTransfer::advance(const Transfer& transfer) {
  const bool late = around_.now() >= transfer.deadline;
  // A host in a hurry must commit before the log does so by itself, however long preparing took.
  const bool overdue = hurried_since_ <= around_.now() - kEvacuationTime;
  if (upstream_.is_root() && transfer.phase == TransferPhase::kPrepare && !late &&
      (!awaited_moves().empty() || summon(transfer.to)))
    return;
  const bool prepared = hurried() || !around_.log.hosting() || around_.log.transfer_prepared();
  if (!upstream_.is_root() || (upstream_.yielding() && transfer.phase != TransferPhase::kCommit)) {
    const bool committed = transfer.phase == TransferPhase::kCommit;
    end(transfer.to, committed ? TransferPhase::kDrain : TransferPhase::kAborted);
  } else if (transfer.phase == TransferPhase::kPrepare && prepared) {
    enter(transfer.to, TransferPhase::kProbe);
  } else if (transfer.phase == TransferPhase::kProbe && prepared &&
             (late || overdue || ready_to_commit())) {
    // A child that could not move stays below us, and sees a short gap.
    enter(transfer.to, TransferPhase::kCommit);
  } else if (late && !upstream_.yielding()) {
    fail_asks();
    end(transfer.to, TransferPhase::kAborted);
    if (transfer.phase == TransferPhase::kCommit) root_.revoke_crown();
  } else if (transfer.phase == TransferPhase::kProbe && survey_.version() != planned_on_) {
    replan(false);
  } else if (transfer.phase == TransferPhase::kCommit && !upstream_.yielding()) {
    around_.send(transfer.to, Crown{upstream_.epoch()});
    if (handoff_.attempts().empty()) ask_for_seat(transfer.to);
  }
}

// The next tree is planned on the map, which does not show a move until it is over.
std::vector<PlannedMove> HostTransfer::awaited_moves() const {
  return hurried() ? std::vector<PlannedMove>{} : advisor_.moves_under_way();
}

// Everyone's media will pass through the successor for a while, so a deep one first moves up under
// the host, unless the host is in a hurry. True while that is going on.
bool HostTransfer::summon(MemberId to) {
  const auto slots = slots_.slots();
  const auto slot = std::ranges::find(slots, to, &Slot::child);
  if (slot != slots.end()) return slot->state != Slot::State::kActive;
  const MemberId parent = survey_.parent_of(to);
  if (hurried() || parent == kNobody || around_.path_to(to) != Path::kDirect) {
    return false;
  }
  const bool room = slots_.free_one_slot();
  if (!room && !way_) way_ = make_way_for(to);
  if (!room && !(way_ && slots_.feeds(way_->child))) return false;
  if (around_.now() >= summon_at_) {
    summon_at_ = around_.now() + kSummonsInterval;
    const PlannedMove next = room ? PlannedMove{to, parent, around_.self()} : *way_;
    around_.send(next.child, Advice{summons_, next.from, next.to});
  }
  return true;
}

// Children that hold a seat keep it. At the commit the others stay below this peer, whose own seat
// may have been below one of them.
void HostTransfer::replan(bool committing) {
  const auto slots = slots_.slots();
  const auto unplaced = [&](MemberId child) {
    return slots_.feeds(child) && !std::ranges::find(slots, child, &Slot::child)->standing_by;
  };
  std::vector<PlannedMove> settled = plan_.moves;
  std::erase_if(settled, [&](const PlannedMove& move) { return unplaced(move.child); });
  for (const Slot& slot : slots) {
    if (committing && unplaced(slot.child) && slot.child != plan_.successor) {
      settled.push_back({slot.child, around_.self(), around_.self()});
    }
  }
  plan_ = plan_succession(present_map(), plan_.successor, !hurried(), settled);
  plan_.moves.insert(plan_.moves.end(), settled.begin(), settled.end());
  planned_on_ = survey_.version();
  slots_.evacuate(plan_);
}

// Our own slot, so that we are fed from the successor's first packet.
void HostTransfer::ask_for_seat(MemberId to) {
  auto ranked = rank_new_parents(survey_.map(), around_.self(), {}, to);
  // The planned parent may be one that is still below this peer on the map.
  ranked.insert(ranked.begin(), {.id = plan_.old_hosts_parent});
  const bool only_hope = std::ranges::count_if(ranked, &Candidate::has_room) <= 1;
  for (const Candidate& candidate : ranked) {
    if (around_.path_to(candidate.id) != Path::kDirect ||
        handoff_.attempt_at(candidate.id) != nullptr ||
        std::ranges::count(asked_for_seat_, candidate.id) > 0) {
      continue;
    }
    asked_for_seat_.push_back(candidate.id);
    // The successor's own slot here is about to come free, so we can trade places with a leaf.
    const uint32_t spare = slots_.room().most > 0 ? 1 : 0;
    return handoff_.begin_rescue(
        candidate.id,
        {.desperate = !candidate.has_room || only_hope, .spare = spare, .for_next_epoch = true});
  }
}

void HostTransfer::end(MemberId to, TransferPhase outcome) {
  transfer_.reset();
  way_.reset();
  around_.trace(
      {.kind = TraceKind::kTransferPhase, .other = to, .detail = static_cast<uint64_t>(outcome)});
  slots_.evacuate({});
  outclassed_since_ = kNever;
  if (outcome == TransferPhase::kDrain) return;
  around_.log.prepare_transfer(kNobody);
  around_.media.ease_playout({});
  survey_.announce_successor(kNobody);
  if (upstream_.is_root()) handoff_.abort_rescues(AbortReason::kSuperseded);
  next_look_ = around_.now() + kRestAfterFailure;
}

// A full host has to send a child down for that. Its subtree must still hear in time, and it must
// not take a seat that the next tree needs.
std::optional<PlannedMove> HostTransfer::make_way_for(MemberId to) const {
  const auto slots = slots_.slots();
  if (slots.empty() || slots.size() != slots_.room().most) return std::nullopt;
  const MemberId lightest = std::ranges::min_element(slots, {}, &Slot::descendants)->child;
  TreeMap map = present_map();
  const int child = map.index_of(lightest);
  const int successor = map.index_of(to);
  if (std::min(child, successor) == TreeMap::kNone || survey_.pinned(lightest)) return std::nullopt;
  const int seat =
      map.best_parent(child, [&](int parent) { return map.is_comfortable(parent, child); });
  if (seat == TreeMap::kNone) return std::nullopt;
  const double safety_without = safety(plan_for(map, to));
  map.move(child, seat);
  map.move(successor, map.root());
  if (safety(plan_for(map, to)) < safety_without) return std::nullopt;
  return PlannedMove{lightest, around_.self(), map[seat].id};
}

// The map may be a move behind. Awaited moves are taken as made, and the slots are the truth about
// this peer's own children.
TreeMap HostTransfer::present_map() const {
  TreeMap map = survey_.map();
  std::vector<PlannedMove> moves = awaited_moves();
  if (way_) moves.push_back(*way_);
  for (const PlannedMove& move : moves) {
    const int child = map.index_of(move.child);
    const int parent = map.index_of(move.to);
    if (child != TreeMap::kNone && parent != TreeMap::kNone && parent != map.root() &&
        map.may_adopt(parent, child)) {
      map.move(child, parent);
    }
  }
  for (int node = 0; node < map.size(); ++node) {
    // The last report of a member that has left stays for seconds.
    if (node != map.root() && around_.log.roster().find(map[node].id) == nullptr) {
      map.remove(node);
      map.move(node, TreeMap::kNone);
      continue;
    }
    const bool child = slots_.feeds(map[node].id);
    if (child != (map[node].parent == map.root()))
      map.move(node, child ? map.root() : TreeMap::kNone);
  }
  return map;
}

}  // namespace lanternhall::tree
