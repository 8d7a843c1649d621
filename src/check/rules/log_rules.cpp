#include "check/rules/log_rules.h"

#include <algorithm>
#include <utility>

namespace lanternhall::check {
namespace {

// Flags of NodeState::silenced.
constexpr uint8_t kMuted = 1;
constexpr uint8_t kKicked = 2;

// A host that has gone this long since an acknowledgement has had time to apply it.
constexpr Duration kApplyAllowance = 2s;

std::optional<EventKind> event_kind_of(RequestKind kind) {
  switch (kind) {
    case RequestKind::kChat:
      return EventKind::kChat;
    case RequestKind::kMute:
      return EventKind::kMute;
    case RequestKind::kUnmute:
      return EventKind::kUnmute;
    case RequestKind::kKick:
      return EventKind::kKick;
    case RequestKind::kPost:
      return EventKind::kPost;
    case RequestKind::kRecording:
      return EventKind::kRecording;
    case RequestKind::kRaiseHand:
      return EventKind::kHandRaised;
    case RequestKind::kLowerHand:
      return EventKind::kHandLowered;
    case RequestKind::kMuteMicrophone:
      return EventKind::kMuteMicrophone;
    case RequestKind::kMuteAll:
      return EventKind::kMuteAll;
    case RequestKind::kWhoMayChat:
      return EventKind::kWhoMayChat;
    case RequestKind::kWhoMayShare:
      return EventKind::kWhoMayShare;
    case RequestKind::kEnd:
      return EventKind::kEnd;
    case RequestKind::kDoor:
      return EventKind::kDoor;
    case RequestKind::kAdmit:
      return EventKind::kAdmit;
    case RequestKind::kTurnAway:
      return EventKind::kTurnAway;
    case RequestKind::kWhoMayJoin:
      return EventKind::kWhoMayJoin;
    case RequestKind::kWhoMaySpeak:
      return EventKind::kWhoMaySpeak;
    case RequestKind::kWhoMayRecord:
      return EventKind::kWhoMayRecord;
    case RequestKind::kGiveFloor:
      return EventKind::kGiveFloor;
    case RequestKind::kTakeFloor:
      return EventKind::kTakeFloor;
    case RequestKind::kSetTitle:
      return EventKind::kTitle;
    case RequestKind::kOpenVote:
      return EventKind::kVoteOpened;
    case RequestKind::kVote:
      return EventKind::kBallot;
    case RequestKind::kCloseVote:
      return EventKind::kVoteClosed;
    default:
      return std::nullopt;
  }
}

bool names_a_setting(EventKind kind) {
  return kind == EventKind::kRecording || kind == EventKind::kWhoMayChat ||
         kind == EventKind::kWhoMayShare || kind == EventKind::kDoor ||
         kind == EventKind::kBallot ||
         (kind >= EventKind::kWhoMayJoin && kind <= EventKind::kWhoMayRecord);
}

}  // namespace

void LogRules::on_started(NodeId node, Disk disk) {
  NodeState& state = nodes_[node];
  // An old disk from before the peer was in the call is as good as empty.
  if (disk == Disk::kEmpty ||
      (disk == Disk::kOld && state.first_applied_at > state.stopped_at - kOldDiskAge)) {
    state.highest_index.reset();
    state.first_applied_at = kNever;
  }
  if (disk != Disk::kIntact && state.stopped_as_voter) state.lost_disk_at = call_.now;
}

void LogRules::on_stopped(NodeId node) {
  NodeState& state = nodes_[node];
  state.stopped_at = call_.now;
  state.stopped_as_voter = call_.is_voter(node);
  state.last_index.reset();
  state.silenced.clear();
  state.notices_outlived += std::exchange(state.notice_in_doubt, false) || state.records ||
                            std::ranges::any_of(state.pending, [](const auto& one) {
                              return one.second.entry.kind == EventKind::kRecording;
                            });
  state.pending.clear();
  state.reopen_requests.clear();
  state.has_skipped = state.is_signed_off = false;
  state.given_up.reset();
}

bool LogRules::is_behind(NodeId node) const {
  const NodeState& state = nodes_[node];
  return !log_.empty() &&
         state.last_index.value_or(state.highest_index.value_or(0)) < log_.rbegin()->first;
}

void LogRules::on_request(NodeId node, const Request& request) {
  if (request.kind == RequestKind::kReopen) {
    nodes_[node].reopen_requests.insert(request.id);
    if (request.target == kForce) nodes_[node].forcing.insert(request.id);
    ++reopenings_due_;
  }
  const std::optional<EventKind> kind = event_kind_of(request.kind);
  if (!kind) return;
  Entry entry{*kind, call_.members[node].name, request.target, request.text};
  if (names_a_setting(*kind)) std::swap(entry.target, entry.text);
  if (kind == EventKind::kHandLowered && entry.target.empty()) entry.target = entry.from;
  ++balances_[entry].requested;
  nodes_[node].pending[request.id] = {entry, call_.now};
  if (call_.members[node].local) ++call_.results.events_requested;
}

void LogRules::on_applied(NodeId node, const Applied& applied, bool needs_no_request) {
  const Entry entry{applied.kind, applied.from, applied.target, applied.text};
  // A run that begins from a snapshot is bound by the orders that it stands for.
  if (!nodes_[node].last_index) {
    obey_unseen(node, 0, applied.index - 1);
    // Perhaps nobody has been shown the ends of the last meeting's mutes.
    for (const auto& [target, index] : muted_at_) {
      if (index < orders_ended_ && orders_ended_ <= applied.index)
        grown(nodes_[node].silenced, target) &= ~kMuted;
    }
  }
  check_sequence(node, applied.index);
  const auto [first, is_first] = log_.try_emplace(applied.index, entry);
  if (is_first) {
    record_first(node, applied.index, entry, needs_no_request);
    // Nobody is left to see a meeting's last events, which a newcomer's snapshot stands for.
    for (NodeId ahead = 0; ahead < call_.nodes(); ++ahead)
      obey_unseen(ahead, applied.index, nodes_[ahead].last_index.value_or(0));
  } else if (first->second != entry) {
    call_.violated(Violation::kOrder, node, "applied {} at index {}, where another applied {}",
                   describe(entry), applied.index, describe(first->second));
  }
  const auto acked = acked_.find(applied.index);
  if (acked != acked_.end() && acked->second.entry != entry) {
    report_lost(node, applied.index, describe(entry));
  }
  obey(node, entry);
  if (entry.from == call_.members[node].name)
    nodes_[node].is_signed_off = entry.kind == EventKind::kLeave && call_.members[node].joined;
}

void LogRules::on_forgotten(NodeId node, const Forgotten& forgotten) {
  NodeState& state = nodes_[node];
  if (forgotten.by_reopening) {
    // A reopening that was tried twice skips twice in a row.
    const bool is_first =
        skips_.insert(forgotten.last).second && !skips_.contains(forgotten.first - 1);
    const bool has_cause = !is_first || reopenings_due_ > 0;
    if (is_first && has_cause) --reopenings_due_;
    if (is_first) check_reopening(node, forgotten);
    // What it skips must have been lost, and no new event may take a lost one's index.
    if (const auto used = log_.lower_bound(std::max(forgotten.first, lost_through_ + 1));
        (used != log_.end() && used->first <= forgotten.last) || !has_cause)
      call_.violated(Violation::kGap, node, "skipped from index {} for no reopening",
                     forgotten.first);
    check_sequence(node, forgotten.first);
    state.last_index = state.highest_index = forgotten.last;
    return;
  }
  state.has_skipped = true;
  if (forgotten.last >
      std::max({deleted_through_, may_have_gaps() ? lost_through_ : 0, state.first_join_index})) {
    call_.violated(Violation::kGap, node, "was not given index {}, which it is owed",
                   forgotten.last);
  }
  obey_unseen(node, 0, forgotten.last);
  check_sequence(node, forgotten.first);
  state.last_index = forgotten.last;
  state.highest_index = std::max(forgotten.last, state.highest_index.value_or(0));
}

// The reopener reports a gap that it bridges before it reports the skip.
bool LogRules::may_have_gaps() const {
  return was_forced_ || !call_.is_kept_by_servers() ||
         std::ranges::any_of(nodes_,
                             [](const NodeState& state) { return !state.forcing.empty(); }) ||
         std::ranges::any_of(call_.members, [](const Member& one) { return one.kicked; });
}

void LogRules::check_reopening(NodeId node, const Forgotten& skip) {
  bool is_forced = false;
  for (NodeState& state : nodes_) is_forced |= !std::exchange(state.forcing, {}).empty();
  was_forced_ |= is_forced;
  for (NodeId holder = 0; holder < call_.nodes() && !is_forced; ++holder) {
    const NodeState& state = nodes_[holder];
    const Member& member = call_.members[holder];
    if (state.first_join_index >= skip.first || member.kicked || member.lacks_its_folder ||
        state.highest_index < skip.first || state.highest_index >= skip.last)
      continue;
    call_.violated(Violation::kAckedLost, node,
                   "reopened unforced without index {}, which {} holds",
                   state.highest_index.value_or(0), member.name);
  }
}

void LogRules::check_sequence(NodeId node, uint64_t index) {
  NodeState& state = nodes_[node];
  const std::optional<uint64_t> before = state.last_index ? state.last_index : state.highest_index;
  if (before && index > *before + 1) {
    call_.violated(Violation::kGap, node, "applied index {} after {}", index, *before);
  } else if (state.last_index && index <= *state.last_index) {
    call_.violated(Violation::kDuplicate, node, "applied index {} after {} in the same run", index,
                   *state.last_index);
  } else if (!before && index > state.join_index.value_or(index)) {
    call_.violated(Violation::kGap, node, "began at index {}, past its own join", index);
  }
  state.last_index = index;
  state.first_applied_at = std::min(state.first_applied_at, call_.now);
  state.highest_index = std::max(index, state.highest_index.value_or(0));
}

void LogRules::record_first(NodeId node, uint64_t index, const Entry& entry,
                            bool needs_no_request) {
  const NodeId author = call_.node_named(entry.from);
  if (entry.kind == EventKind::kJoin && author != kNoNode) {
    nodes_[author].join_index = index;
    nodes_[author].first_join_index = std::min(nodes_[author].first_join_index, index);
  }
  if (entry.kind == EventKind::kJoin || entry.kind == EventKind::kLeave) {
    // Nobody is answered for these, so being applied anywhere is their acknowledgement.
    acked_.try_emplace(index, Acknowledged{entry, call_.now});
    return;
  }
  if (const NodeId target =
          entry.kind == EventKind::kMute ? call_.node_named(entry.target) : kNoNode;
      target != kNoNode)
    muted_at_[target] = std::max(muted_at_[target], index);
  if (needs_no_request || (author != kNoNode && is_withdrawn_by_restart(author, entry))) return;
  // A machine that was lost may never have told of its peers' last requests.
  if (author != kNoNode && call_.members[author].lost) return;
  Balance& balance = balances_[entry];
  if (++balance.applied > balance.requested) {
    call_.violated(Violation::kDuplicate, author == kNoNode ? node : author,
                   "has {} applied {} times, last at index {}, for {} requests", describe(entry),
                   balance.applied, index, balance.requested);
  }
}

// A notice of recording ends with the run that gave it.
bool LogRules::is_withdrawn_by_restart(NodeId author, const Entry& entry) {
  if (entry.kind != EventKind::kRecording) return false;
  NodeState& state = nodes_[author];
  const bool was_seen = std::exchange(state.records, entry.text == "on");
  if (state.records || state.notices_outlived == 0) return false;
  // The servers may have stored it as everyone died, so that nobody has applied it yet.
  const Balance& notices = balances_[{entry.kind, entry.from, {}, "on"}];
  if (!was_seen && notices.applied >= notices.requested) return false;
  --state.notices_outlived;
  return true;
}

void LogRules::obey(NodeId node, const Entry& entry) {
  const NodeId target = entry.target.empty() ? kNoNode : call_.node_named(entry.target);
  if (target == kNoNode) return;
  uint8_t& silenced = grown(nodes_[node].silenced, target);
  if (entry.kind == EventKind::kMute) silenced |= kMuted;
  if (entry.kind == EventKind::kUnmute) silenced &= ~kMuted;
  if (entry.kind == EventKind::kKick) silenced |= kKicked;
}

void LogRules::obey_unseen(NodeId node, uint64_t first, uint64_t last) {
  for (auto at = log_.lower_bound(first); at != log_.end() && at->first <= last; ++at) {
    const Entry& entry = at->second;
    const auto lifts_it = [&](const auto& unban) {
      return unban.first >= at->first && unban.first <= last &&
             call_.name_of(unban.second) == entry.target;
    };
    if (entry.kind != EventKind::kKick || std::ranges::none_of(unbans_, lifts_it))
      obey(node, entry);
  }
}

void LogRules::on_unbanned(NodeId node, const std::string& name) {
  const NodeId target = call_.node_named(name);
  if (target == kNoNode) return;
  grown(nodes_[node].silenced, target) &= ~kKicked;
  if (const auto after = nodes_[node].last_index) unbans_.emplace(*after, target);
}

bool LogRules::may_be_silenced(NodeId speaker) const {
  for (NodeId node = 0; node < call_.nodes(); ++node) {
    if (has_silenced(node, speaker)) return true;
  }
  return std::ranges::any_of(balances_, [&](const std::pair<const Entry, Balance>& request) {
    const auto& [entry, balance] = request;
    return (entry.kind == EventKind::kMute || entry.kind == EventKind::kKick) &&
           balance.requested > balance.applied && entry.target == call_.members[speaker].name;
  });
}

std::vector<NodeId> LogRules::awaited_kicks(NodeId node) const {
  std::vector<NodeId> targets;
  for (const auto& [id, request] : nodes_[node].pending) {
    if (request.entry.kind != EventKind::kKick) continue;
    if (const NodeId target = call_.node_named(request.entry.target); target != kNoNode)
      targets.push_back(target);
  }
  return targets;
}

bool LogRules::has_kicked(NodeId node, NodeId target) const {
  return has_silenced(node, target) && (nodes_[node].silenced[target] & kKicked) != 0;
}

void LogRules::on_acked(NodeId node, const Acked& acked) {
  const auto request = nodes_[node].pending.extract(acked.request);
  if (request.empty() || !acked.index) return;
  const Entry& entry = request.mapped().entry;
  if (call_.members[node].local) {
    ++call_.results.events_acked;
    call_.results.ack_us.add((call_.now - request.mapped().at).count());
  }
  const uint64_t index = *acked.index;
  if (acked_.contains(index)) report_lost(node, index, "another acknowledged request");
  acked_[index] = {entry, call_.now};
  const auto applied = log_.find(index);
  if (applied != log_.end() && applied->second != entry) {
    report_lost(node, index, describe(applied->second));
  }
}

void LogRules::on_refused(NodeId node, const Refused& refused) {
  if (!refused.may_have_applied) nodes_[node].forcing.erase(refused.request);
  if (nodes_[node].reopen_requests.erase(refused.request) > 0 && !refused.may_have_applied &&
      reopenings_due_ > 0)
    --reopenings_due_;
  const auto request = nodes_[node].pending.extract(refused.request);
  if (request.empty()) return;
  // Such a mute is as sure to stay out of the log as any that is refused.
  const EventKind kind = request.mapped().entry.kind;
  const bool is_unstored = refused.cause == Cause::kMayHaveBeenObeyed &&
                           (kind == EventKind::kMute || kind == EventKind::kMuteMicrophone ||
                            kind == EventKind::kMuteAll);
  if (refused.may_have_applied && !is_unstored) {
    nodes_[node].notice_in_doubt |= kind == EventKind::kRecording;
    if (!nodes_[node].has_skipped) nodes_[node].given_up = request.mapped().entry;
    return;
  }
  Balance& balance = balances_[request.mapped().entry];
  if (--balance.requested < balance.applied) {
    call_.violated(Violation::kDuplicate, node, "was refused {}, which took effect",
                   describe(request.mapped().entry));
  }
}

void LogRules::on_exit(NodeId node) {
  NodeState& state = nodes_[node];
  if (const auto entry = std::exchange(state.given_up, {}); entry && state.is_signed_off) {
    call_.violated(Violation::kGap, node, "saw its own leave, yet was not told the fate of {}",
                   describe(*entry));
  }
  for (const auto& [id, request] : std::exchange(state.pending, {}))
    call_.violated(Violation::kGap, node, "ended with no answer to {}", describe(request.entry));
}

// Only a run that skips events, or ends before the log has signed it off, cannot know a fate.
void LogRules::tick() {
  for (NodeId node = 0; node < call_.nodes(); ++node) {
    std::optional<Entry>& entry = nodes_[node].given_up;
    if (entry && call_.members[node].local)
      call_.violated(Violation::kGap, node, "runs on, yet was not told the fate of {}",
                     describe(*entry));
    entry.reset();
  }
}

// An event can also be lost off the end of the log, with nothing applied in its place.
void LogRules::finish() {
  const NodeId host = call_.host();
  if (!call_.can_acknowledge(host)) return;
  const NodeState& state = nodes_[host];
  const uint64_t end = state.last_index.value_or(state.highest_index.value_or(0));
  for (auto next = acked_.upper_bound(end); next != acked_.end();) {
    const auto& [index, acked] = *next++;
    if (call_.now - acked.at > kApplyAllowance) report_lost(host, index, "nothing");
  }
}

bool LogRules::has_lost_two_disks(const Acknowledged& acked) const {
  return std::ranges::count_if(
             nodes_, [&](const NodeState& state) { return state.lost_disk_at >= acked.at; }) > 1;
}

void LogRules::report_lost(NodeId node, uint64_t index, std::string_view instead) {
  const Acknowledged acked = acked_.extract(index).mapped();
  if (has_lost_two_disks(acked)) return;
  call_.violated(Violation::kAckedLost, node, "has {} at index {}, where {} was acknowledged",
                 instead, index, describe(acked.entry));
}

std::string LogRules::describe(const Entry& entry) {
  return fmt::format("[{} from {}: {}{:.40}]", word_for(entry.kind), entry.from, entry.target,
                     entry.text);
}

}  // namespace lanternhall::check
