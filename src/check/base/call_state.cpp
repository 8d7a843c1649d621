#include "check/base/call_state.h"

#include <algorithm>
#include <utility>

namespace lanternhall::check {
namespace {

// 50 packets a second, each with 28 bytes of IP and UDP headers.
constexpr double kAudioHeadersKbps = 11.2;

template <class Value, class Field>
NodeId find_node(const std::vector<Member>& members, const Value& value, Field field) {
  const auto found = std::ranges::find(members, value, field);
  return found == members.end() ? kNoNode : static_cast<NodeId>(found - members.begin());
}

template <class Counts>
bool has_majority(const std::vector<MemberId>& council, Counts counts) {
  return council.empty() ||
         2 * static_cast<size_t>(std::ranges::count_if(council, counts)) > council.size();
}

}  // namespace

NodeId CallState::node_of(MemberId id) const {
  return id == kNobody ? kNoNode : find_node(members, id, &Member::id);
}

NodeId CallState::node_named(std::string_view name) const {
  return find_node(members, name, &Member::name);
}

std::string_view CallState::name_of(NodeId node) const {
  return node < nodes() ? std::string_view{members[node].name} : "nobody";
}

NodeId CallState::host() const {
  const auto newest = std::ranges::max_element(members, {}, [](const Member& member) {
    return std::tuple{member.hosting != 0, member.history, member.hosting};
  });
  if (newest == members.end() || newest->hosting == 0) return kNoNode;
  return static_cast<NodeId>(newest - members.begin());
}

NodeId CallState::root() const {
  const auto newest = std::ranges::max_element(members, {}, &Member::reign);
  if (newest == members.end() || !newest->reign) return kNoNode;
  return static_cast<NodeId>(newest - members.begin());
}

NodeId CallState::parent_of(NodeId node) const {
  const Member& child = members[node];
  if (child.parent == kNoNode) return kNoNode;
  const Member& parent = members[child.parent];
  return parent.running && parent.run == child.parent_run ? child.parent : kNoNode;
}

bool CallState::descends_from(NodeId node, NodeId ancestor) const {
  for (NodeId hops = 0; hops < nodes(); ++hops) {
    node = parent_of(node);
    if (node == kNoNode) return false;
    if (node == ancestor) return true;
  }
  return false;
}

const Council& CallState::council_of(NodeId node) const {
  static const Council kNone;
  const auto found = councils.find(members[node].history);
  return found == councils.end() ? kNone : found->second;
}

bool CallState::is_voter(NodeId node) const {
  const std::vector<MemberId>& voters = council_of(node).voters;
  return std::ranges::find(voters, members[node].id) != voters.end();
}

bool CallState::holds_floor(NodeId node) const {
  return std::ranges::find(holders, node) != holders.end();
}

double CallState::audio_feed_kbps() const {
  return truth.floors * (truth.audio_kbps + kAudioHeadersKbps);
}

// Room for audio is enough: a peer that could attach without video has no excuse.
uint32_t CallState::audio_room(NodeId parent) const {
  return static_cast<uint32_t>(
      std::min<double>(truth.max_children, members[parent].access.up_kbps / audio_feed_kbps()));
}

bool CallState::has_room(NodeId parent, NodeId child) const {
  uint32_t children = 1;
  for (NodeId other = 0; other < nodes(); ++other) {
    if (other != child && members[other].live() && parent_of(other) == parent) ++children;
  }
  return children <= audio_room(parent);
}

bool CallState::fits_one_tree(NodeId node) const {
  int64_t spare = 1;
  for (NodeId other = 0; other < nodes(); ++other) {
    if (members[other].live() && has_path(node, other)) spare += int64_t{audio_room(other)} - 1;
  }
  return spare >= 0;
}

bool CallState::is_kept_by_servers() const {
  if (truth.council == CouncilPolicy::kServers || councils.empty()) return true;
  const auto is_kept = [](const std::vector<MemberId>& voters) {
    return std::ranges::all_of(voters, [](MemberId id) { return id == kKeeperId; });
  };
  const Council& council = councils.rbegin()->second;
  return is_kept(council.voters) && std::ranges::all_of(council.proposed, is_kept);
}

bool CallState::can_acknowledge(NodeId host) const {
  if (host == kNoNode || members[host].hosting == 0 || !members[host].awake()) return false;
  if (is_kept_by_servers()) return !awaits_reopening && network.reaches_keeper(host);
  return is_backed(host, [&](NodeId voter) { return has_path(host, voter); });
}

bool CallState::is_backed(NodeId host, const std::function<bool(NodeId)>& counts) const {
  const auto backs = [&](const std::vector<MemberId>& council) {
    return has_majority(council, [&](MemberId id) {
      if (id == kKeeperId) return network.reaches_keeper(host);
      const NodeId voter = node_of(id);
      return voter != kNoNode && counts(voter);
    });
  };
  return backs(council_of(host).voters) || std::ranges::any_of(council_of(host).proposed, backs);
}

bool CallState::has_host(NodeId node) const {
  const NodeId host = members[node].named_host;
  return can_acknowledge(host) && has_path(node, host);
}

// A moderator who hosts, and reaches all members, must reopen unasked after a short outage. The
// server first awaits receipts. An old or empty folder cannot answer for the one that was lost.
bool CallState::needs_moderator_to_reopen() const {
  constexpr Duration kReceiptsWithin = 4s;
  if (!awaits_reopening) return false;
  if (now < forgot_at + kReceiptsWithin) return true;
  if (last_host == kNoNode || !members[last_host].live() ||
      members[last_host].run != last_hosts_run || (last_host != 0 && !members[last_host].promoted))
    return true;
  for (NodeId node = 0; node < nodes(); ++node) {
    const Member& member = members[node];
    const bool answers =
        member.awake() && member.joined && !member.lacks_its_folder && has_path(last_host, node);
    if (!member.departed && !answers) return true;
  }
  return false;
}

// The servers learn of joins but not of admissions, so behind a closed door they elect no visitor.
bool CallState::reaches_candidate(NodeId node, Paths paths) const {
  if (!door_is_closed) return true;
  for (NodeId other = 0; other < nodes(); ++other) {
    if (members[other].has_been_in && has_path(node, other, paths)) return true;
  }
  return false;
}

// Any member may host. But parts that all reach the servers share one host, which stays where it is
// unless another part is larger.
bool CallState::is_owed_host_by_keeper(NodeId node, Paths paths) const {
  const auto size_of_part = [&](NodeId within) {
    int size = 0;
    for (NodeId other = 0; other < nodes(); ++other)
      size += members[other].live() && has_path(within, other, paths) ? 1 : 0;
    return size;
  };
  if (needs_moderator_to_reopen() || !network.reaches_keeper(node)) return false;
  const NodeId sitting = host();
  if (!can_acknowledge(sitting)) return reaches_candidate(node, paths);
  return has_path(node, sitting, paths) || size_of_part(node) > size_of_part(sitting);
}

bool CallState::could_have_host(NodeId node, Paths paths) const {
  if (is_kept_by_servers()) return is_owed_host_by_keeper(node, paths);
  const auto can_go_on = [&](const std::pair<const HistoryId, Council>& history) {
    const auto elects = [&](const std::vector<MemberId>& council) {
      return has_majority(council, [&](MemberId id) {
        if (id == kKeeperId) return !awaits_reopening && network.reaches_keeper(node);
        const NodeId voter = node_of(id);
        return voter != kNoNode && members[voter].may_vote &&
               members[voter].history == history.first && has_path(node, voter, paths);
      });
    };
    return elects(history.second.voters) && std::ranges::all_of(history.second.proposed, elects);
  };
  return councils.empty() || std::ranges::any_of(councils, can_go_on);
}

// A restarted voter cannot tell an old disk from a good one, so it takes one more than a majority
// to outvote one bad disk.
Quorum CallState::quorum_at(NodeId node, HistoryId history,
                            const std::vector<MemberId>& council) const {
  size_t met = 0;
  size_t unrestarted = 0;
  for (const MemberId id : council) {
    if (id == kKeeperId && !awaits_reopening && network.reaches_keeper(node)) {
      ++met;
      ++unrestarted;
    }
    const NodeId voter = node_of(id);
    if (voter == kNoNode || !members[voter].live() || !has_path(node, voter)) continue;
    if (members[voter].has_log && members[voter].history != history) continue;
    ++met;
    unrestarted += members[voter].may_vote ? 1 : 0;
  }
  const size_t majority = council.size() / 2 + 1;
  if (met < majority) return Quorum::kNone;
  return unrestarted >= majority || met > majority ? Quorum::kSure : Quorum::kInDoubt;
}

Quorum CallState::best_quorum() const {
  Quorum best = Quorum::kNone;
  for (const auto& [history, council] : councils) {
    for (NodeId node = 0; node < nodes(); ++node) {
      if (!members[node].live()) continue;
      Quorum least = quorum_at(node, history, council.voters);
      for (const std::vector<MemberId>& voters : council.proposed) {
        least = std::min(least, quorum_at(node, history, voters));
      }
      best = std::max(best, least);
    }
  }
  return best;
}

// Only a peer that has yet to join needs a host.
bool CallState::takes_part(NodeId node, Paths paths) const {
  return members[node].live() && (members[node].joined || could_have_host(node, paths));
}

// A peer that is alone and could host has to be its own root.
bool CallState::lacks_parent(NodeId node, Paths paths) const {
  if (members[node].reign) return false;
  bool alone = true;
  for (NodeId other = 0; other < nodes(); ++other) {
    if (other == node || !has_path(node, other, paths) || !takes_part(other, paths)) continue;
    if (has_room(other, node)) return false;
    alone = false;
  }
  return !alone || !(is_voter(node) || is_kept_by_servers()) || !could_have_host(node, paths);
}

bool CallState::is_cut_off(NodeId node, Paths paths) const {
  return !takes_part(node, paths) || lacks_parent(node, paths) || reaches_no_floor(node, paths);
}

bool CallState::must_keep_silent(NodeId node, Paths paths) const {
  if (members[node].unvouched_since == kNever || could_have_host(node, paths)) return false;
  for (NodeId other = 0; other < nodes(); ++other) {
    const Member& member = members[other];
    const bool moderates = (other == 0 || member.promoted) && !member.kicked;
    if (member.has_been_in && (moderates || !member.departed) && !has_path(node, other, paths))
      return true;
  }
  return false;
}

bool CallState::has_root(NodeId node) const {
  for (NodeId hops = 0; hops < nodes() && !members[node].reign; ++hops) {
    const NodeId parent = parent_of(node);
    if (parent == kNoNode || !has_path(node, parent)) return false;
    node = parent;
  }
  return members[node].reign.has_value();
}

bool CallState::reaches_no_floor(NodeId node, Paths paths) const {
  const auto is_vacant = [](NodeId holder) { return holder == kNoNode; };
  const auto is_within_reach = [&](NodeId holder) {
    return holder != kNoNode && has_path(node, holder, paths) && takes_part(holder, paths);
  };
  return !std::ranges::all_of(holders, is_vacant) && std::ranges::none_of(holders, is_within_reach);
}

// Of equal parts, the one that no partition holds comes first, and then that of the lowest node.
bool CallState::is_apart(NodeId node) const {
  std::map<NodeId, std::pair<int, bool>> parts;
  for (NodeId other = 0; other < nodes(); ++other) {
    if (!members[other].live() || !members[other].joined) continue;
    auto& [size, is_open] = parts[network.part_of(other)];
    ++size;
    is_open = members[other].access.side == 0 && !members[other].access.offline;
  }
  const auto largest =
      std::ranges::max_element(parts, {}, [](const auto& part) { return part.second; });
  if (largest == parts.end() || largest->first != network.part_of(node)) return true;
  return largest->second.first > 1 && lacks_parent(node, Paths::kTrue);
}

void CallState::count(Violation kind, NodeId culprit, fmt::string_view reason,
                      fmt::format_args args) {
  const auto index = static_cast<size_t>(kind);
  const auto example = [&] {
    return Example{truth.number, (now - truth.measured_from).count(),
                   members[culprit].name + " " + fmt::vformat(reason, args)};
  };
  if (!members[culprit].local) {
    ViolationTally& tally = of_remote_peers_[{culprit, kind}];
    if (tally.count++ == 0) tally.keep(example());
    return;
  }
  ++results.violations[index].count;
  if (!std::exchange(exemplified_[index], true)) results.violations[index].keep(example());
  if (listener) listener(kind, example().reason);
}

void CallState::excuse_orphan(NodeId node) {
  ++results
        .excused[members[node].joined ? "orphaned, with no way to learn the others' addresses"
                                      : "orphaned, while joining with no way to learn an address"];
}

void CallState::excuse_missed_floor() {
  ++results.excused["orphaned of one floor, with no way to learn its holder's address"];
}

void CallState::count_violations_of_lost_peers() {
  for (const auto& [key, tally] : of_remote_peers_) {
    if (members[key.first].lost) results.violations[static_cast<size_t>(key.second)].merge(tally);
  }
}

}  // namespace lanternhall::check
