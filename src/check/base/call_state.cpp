#include "check/base/call_state.h"

#include <algorithm>
#include <utility>

namespace lanternhall::check {
namespace {

// 50 packets a second, each with 28 bytes of IP and UDP headers.
constexpr double kAudioHeadersKbps = 11.2;

template <class Value, class Field>
Seat find_seat(const std::vector<Member>& members, const Value& value, Field field) {
  const auto found = std::ranges::find(members, value, field);
  return found == members.end() ? kNoSeat : static_cast<Seat>(found - members.begin());
}

template <class Counts>
bool has_majority(const std::vector<MemberId>& council, Counts counts) {
  return council.empty() ||
         2 * static_cast<size_t>(std::ranges::count_if(council, counts)) > council.size();
}

}  // namespace

Seat CallState::seat_of(MemberId id) const {
  return id == kNobody ? kNoSeat : find_seat(members, id, &Member::id);
}

Seat CallState::seat_named(std::string_view name) const {
  return find_seat(members, name, &Member::name);
}

std::string_view CallState::name_of(Seat seat) const {
  return seat < seats() ? std::string_view{members[seat].name} : "nobody";
}

Seat CallState::host() const {
  const auto newest = std::ranges::max_element(members, {}, [](const Member& member) {
    return std::tuple{member.hosting != 0, member.history, member.hosting};
  });
  if (newest == members.end() || newest->hosting == 0) return kNoSeat;
  return static_cast<Seat>(newest - members.begin());
}

Seat CallState::root() const {
  const auto newest = std::ranges::max_element(members, {}, &Member::reign);
  if (newest == members.end() || !newest->reign) return kNoSeat;
  return static_cast<Seat>(newest - members.begin());
}

Seat CallState::parent_of(Seat seat) const {
  const Member& child = members[seat];
  if (child.parent == kNoSeat) return kNoSeat;
  const Member& parent = members[child.parent];
  return parent.running && parent.run == child.parent_run ? child.parent : kNoSeat;
}

bool CallState::descends_from(Seat seat, Seat ancestor) const {
  for (Seat hops = 0; hops < seats(); ++hops) {
    seat = parent_of(seat);
    if (seat == kNoSeat) return false;
    if (seat == ancestor) return true;
  }
  return false;
}

const Council& CallState::council_of(Seat seat) const {
  static const Council kNone;
  const auto found = councils.find(members[seat].history);
  return found == councils.end() ? kNone : found->second;
}

bool CallState::is_voter(Seat seat) const {
  const std::vector<MemberId>& voters = council_of(seat).voters;
  return std::ranges::find(voters, members[seat].id) != voters.end();
}

bool CallState::holds_floor(Seat seat) const {
  return std::ranges::find(holders, seat) != holders.end();
}

double CallState::audio_feed_kbps() const {
  return truth.floors * (truth.audio_kbps + kAudioHeadersKbps);
}

// Room for audio is enough: a peer that could attach without video has no excuse.
uint32_t CallState::audio_room(Seat parent) const {
  return static_cast<uint32_t>(
      std::min<double>(truth.max_children, members[parent].access.up_kbps / audio_feed_kbps()));
}

bool CallState::has_room(Seat parent, Seat child) const {
  uint32_t children = 1;
  for (Seat other = 0; other < seats(); ++other) {
    if (other != child && members[other].live() && parent_of(other) == parent) ++children;
  }
  return children <= audio_room(parent);
}

bool CallState::fits_one_tree(Seat seat) const {
  int64_t spare = 1;
  for (Seat other = 0; other < seats(); ++other) {
    if (members[other].live() && has_path(seat, other)) spare += int64_t{audio_room(other)} - 1;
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

bool CallState::can_acknowledge(Seat host) const {
  if (host == kNoSeat || members[host].hosting == 0 || !members[host].awake()) return false;
  if (is_kept_by_servers()) return !awaits_reopening && network.reaches_keeper(host);
  return is_backed(host, [&](Seat voter) { return has_path(host, voter); });
}

bool CallState::is_backed(Seat host, const std::function<bool(Seat)>& counts) const {
  const auto backs = [&](const std::vector<MemberId>& council) {
    return has_majority(council, [&](MemberId id) {
      if (id == kKeeperId) return network.reaches_keeper(host);
      const Seat voter = seat_of(id);
      return voter != kNoSeat && counts(voter);
    });
  };
  return backs(council_of(host).voters) || std::ranges::any_of(council_of(host).proposed, backs);
}

bool CallState::has_host(Seat seat) const {
  const Seat host = members[seat].named_host;
  return can_acknowledge(host) && has_path(seat, host);
}

// A moderator who hosts, and reaches all members, must reopen unasked after a short outage. The
// server first awaits receipts.
bool CallState::needs_moderator_to_reopen() const {
  constexpr Duration kReceiptsWithin = 4s;
  if (!awaits_reopening) return false;
  if (now < forgot_at + kReceiptsWithin) return true;
  if (last_host == kNoSeat || !members[last_host].live() ||
      members[last_host].run != last_hosts_run || (last_host != 0 && !members[last_host].promoted))
    return true;
  for (Seat seat = 0; seat < seats(); ++seat) {
    const Member& member = members[seat];
    const bool answers = member.awake() && member.joined && has_path(last_host, seat);
    if (!member.departed && !answers) return true;
  }
  return false;
}

// Any member may host. But parts that all reach the servers share one host, which stays where it is
// unless another part is larger.
bool CallState::is_owed_host_by_keeper(Seat seat, Paths paths) const {
  const auto size_of_part = [&](Seat within) {
    int size = 0;
    for (Seat other = 0; other < seats(); ++other)
      size += members[other].live() && has_path(within, other, paths) ? 1 : 0;
    return size;
  };
  if (needs_moderator_to_reopen() || !network.reaches_keeper(seat)) return false;
  const Seat sitting = host();
  return !can_acknowledge(sitting) || has_path(seat, sitting, paths) ||
         size_of_part(seat) > size_of_part(sitting);
}

bool CallState::could_have_host(Seat seat, Paths paths) const {
  if (is_kept_by_servers()) return is_owed_host_by_keeper(seat, paths);
  const auto can_go_on = [&](const std::pair<const HistoryId, Council>& history) {
    const auto elects = [&](const std::vector<MemberId>& council) {
      return has_majority(council, [&](MemberId id) {
        if (id == kKeeperId) return !awaits_reopening && network.reaches_keeper(seat);
        const Seat voter = seat_of(id);
        return voter != kNoSeat && members[voter].may_vote &&
               members[voter].history == history.first && has_path(seat, voter, paths);
      });
    };
    return elects(history.second.voters) && std::ranges::all_of(history.second.proposed, elects);
  };
  return councils.empty() || std::ranges::any_of(councils, can_go_on);
}

// A restarted voter cannot tell an old disk from a good one, so it takes one more than a majority
// to outvote one bad disk.
Quorum CallState::quorum_at(Seat seat, HistoryId history,
                            const std::vector<MemberId>& council) const {
  size_t met = 0;
  size_t unrestarted = 0;
  for (const MemberId id : council) {
    if (id == kKeeperId && !awaits_reopening && network.reaches_keeper(seat)) {
      ++met;
      ++unrestarted;
    }
    const Seat voter = seat_of(id);
    if (voter == kNoSeat || !members[voter].live() || !has_path(seat, voter)) continue;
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
    for (Seat seat = 0; seat < seats(); ++seat) {
      if (!members[seat].live()) continue;
      Quorum least = quorum_at(seat, history, council.voters);
      for (const std::vector<MemberId>& voters : council.proposed) {
        least = std::min(least, quorum_at(seat, history, voters));
      }
      best = std::max(best, least);
    }
  }
  return best;
}

// Only a peer that has yet to join needs a host.
bool CallState::takes_part(Seat seat, Paths paths) const {
  return members[seat].live() && (members[seat].joined || could_have_host(seat, paths));
}

// A peer that is alone and could host has to be its own root.
bool CallState::lacks_parent(Seat seat, Paths paths) const {
  if (members[seat].reign) return false;
  bool alone = true;
  for (Seat other = 0; other < seats(); ++other) {
    if (other == seat || !has_path(seat, other, paths) || !takes_part(other, paths)) continue;
    if (has_room(other, seat)) return false;
    alone = false;
  }
  return !alone || !(is_voter(seat) || is_kept_by_servers()) || !could_have_host(seat, paths);
}

bool CallState::is_cut_off(Seat seat, Paths paths) const {
  return !takes_part(seat, paths) || lacks_parent(seat, paths) || reaches_no_floor(seat, paths);
}

bool CallState::has_root(Seat seat) const {
  for (Seat hops = 0; hops < seats() && !members[seat].reign; ++hops) {
    const Seat parent = parent_of(seat);
    if (parent == kNoSeat || !has_path(seat, parent)) return false;
    seat = parent;
  }
  return members[seat].reign.has_value();
}

bool CallState::reaches_no_floor(Seat seat, Paths paths) const {
  const auto is_vacant = [](Seat holder) { return holder == kNoSeat; };
  const auto is_within_reach = [&](Seat holder) {
    return holder != kNoSeat && has_path(seat, holder, paths) && takes_part(holder, paths);
  };
  return !std::ranges::all_of(holders, is_vacant) && std::ranges::none_of(holders, is_within_reach);
}

// Of equal parts, the one that no partition holds comes first, and then that of the lowest seat.
bool CallState::is_apart(Seat seat) const {
  std::map<Seat, std::pair<int, bool>> parts;
  for (Seat other = 0; other < seats(); ++other) {
    if (!members[other].live() || !members[other].joined) continue;
    auto& [size, is_open] = parts[network.part_of(other)];
    ++size;
    is_open = members[other].access.side == 0 && !members[other].access.offline;
  }
  const auto largest =
      std::ranges::max_element(parts, {}, [](const auto& part) { return part.second; });
  if (largest == parts.end() || largest->first != network.part_of(seat)) return true;
  return largest->second.first > 1 && lacks_parent(seat, Paths::kTrue);
}

void CallState::count(Violation kind, Seat culprit, fmt::string_view reason,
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

void CallState::excuse_orphan(Seat seat) {
  ++results
        .excused[members[seat].joined ? "orphaned, with no way to learn the others' addresses"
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
