#pragma once

#include <fmt/core.h>

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "check/base/results.h"
#include "check/base/topology.h"
#include "core/base/ids.h"

namespace lanternhall::check {

// A packet is worth nothing later than this after its capture.
inline constexpr Duration kOnTime = 400ms;
// The promised bound on a recovery, and the length of a gap's window.
inline constexpr Duration kRecoveryLimit = 6s;

// Terms and epochs can be compared only within one history.
using HistoryId = uint64_t;

struct Council {
  std::vector<MemberId> voters;
  // While the council is changing, nobody can know whether `voters` or one of these is in force.
  std::vector<std::vector<MemberId>> proposed;
};

struct Member : MemberTruth {
  MemberId id = kNobody;
  uint32_t run = 0;  // counts its starts
  bool running = false;
  bool paused = false;
  bool departed = false;  // told to leave, or kicked
  bool kicked = false;
  bool promoted = false;
  bool shunned = false;  // its kick waits, and was given by someone who has no working host
  Time shunned_until = kLongAgo;
  bool outside = false;    // a stranger whom the door keeps out
  bool lost = false;       // with its machine
  bool lost_disk = false;  // it has ever started from an old or empty one
  bool may_vote = false;
  bool has_log = false;       // it has applied an event since its disk was last empty
  bool joined = false;        // it has had a place in the tree, in this run
  bool disconnected = false;  // by its own report

  Seat parent = kNoSeat;
  uint32_t parent_run = 0;  // an edge dies with the parent's run
  HistoryId history = 0;    // the last that it named, in any run
  Term hosting = 0;
  Seat named_host = kNoSeat;   // by its own report
  std::optional<Epoch> reign;  // while it is a root
  Time admitted_at = kLongAgo;
  Time originated_at = kLongAgo;

  bool awake() const { return running && !paused; }
  bool live() const { return awake() && !departed && !shunned && !outside; }
};

// What every rule and meter knows of the call: the truth, and the shape that the trace shows.
class CallState {
 public:
  CallState(const CallTruth& call, Results& totals)
      : truth(call), results(totals), holders(call.floors, kNoSeat) {}

  const CallTruth truth;
  Results& results;
  Time now;
  std::vector<Member> members;
  std::vector<Seat> holders;  // of each floor
  std::map<HistoryId, Council> councils;
  Topology network;
  bool excuses_lost_addresses = false;
  // A lone server has lost events, and nobody has reopened the call since.
  bool awaits_reopening = false;
  Time forgot_at = kLongAgo;
  // A bit for each server.
  unsigned emptied_servers = 0;
  unsigned servers_that_know_the_host = 0;  // it reached them, and they have kept their disks
  Time host_forgotten_at = kLongAgo;        // a lost disk left a quorum of others
  Time down_since = kNever;                 // every server
  Seat last_host = kNoSeat;                 // at that loss, unless the outage was long
  uint32_t last_hosts_run = 0;
  std::function<void(Violation, std::string_view)> listener;

  Seat seats() const { return static_cast<Seat>(members.size()); }
  Seat seat_of(MemberId id) const;
  Seat seat_named(std::string_view name) const;
  std::string_view name_of(Seat seat) const;
  bool measuring() const { return now >= truth.measured_from && now < truth.measured_until; }

  // The keeper is the whole council, and no other has been proposed.
  bool is_kept_by_servers() const;
  Seat host() const;
  Seat root() const;  // of the newest epoch
  // kNoSeat also if the parent's run has ended.
  Seat parent_of(Seat seat) const;
  bool descends_from(Seat seat, Seat ancestor) const;
  const Council& council_of(Seat seat) const;
  bool is_voter(Seat seat) const;
  bool holds_floor(Seat seat) const;
  bool is_cut_off(Seat seat, Paths paths = Paths::kTrue) const;
  bool reaches_no_floor(Seat seat, Paths paths = Paths::kTrue) const;
  // It is a root, or parents that it reaches lead to one.
  bool has_root(Seat seat) const;
  // It is outside the largest part of the call, or has no room there.
  bool is_apart(Seat seat) const;
  bool has_path(Seat from, Seat to, Paths paths = Paths::kTrue) const {
    return network.has_path(from, to, paths);
  }
  bool shares_lan(Seat a, Seat b) const {
    return members[a].access.household != 0 &&
           members[a].access.household == members[b].access.household;
  }
  double audio_feed_kbps() const;
  // Whether all whom the peer reaches have room for each other's audio.
  bool fits_one_tree(Seat seat) const;

  bool can_acknowledge(Seat host) const;
  // Those voters are a majority of one of its councils.
  bool is_backed(Seat host, const std::function<bool(Seat)>& counts) const;
  // It names a host that it reaches, and that can acknowledge.
  bool has_host(Seat seat) const;
  // It reaches a majority of every council that may be in force, of voters who may vote. Or the
  // servers are the council, and its part of the call is owed the host.
  bool could_have_host(Seat seat, Paths paths = Paths::kTrue) const;
  // Restarted voters count here too.
  Quorum best_quorum() const;

  // Counts a violation by `culprit`, unless another machine does. The reason follows its name.
  template <class... Args>
  void violated(Violation kind, Seat culprit, fmt::format_string<Args...> reason, Args&&... args) {
    count(kind, culprit, reason, fmt::make_format_args(args...));
  }
  // Whether a peer is excused for what it lacks only because it cannot learn an address. One that
  // has yet to join knows only the rendezvous, and is always excused.
  bool needs_addresses(Seat seat) const { return excuses_lost_addresses || !members[seat].joined; }
  void excuse_orphan(Seat seat);
  void excuse_missed_floor();
  void count_violations_of_lost_peers();

 private:
  void count(Violation kind, Seat culprit, fmt::string_view reason, fmt::format_args args);
  Quorum quorum_at(Seat seat, HistoryId history, const std::vector<MemberId>& council) const;
  bool needs_moderator_to_reopen() const;
  bool is_owed_host_by_keeper(Seat seat, Paths paths) const;
  bool takes_part(Seat seat, Paths paths) const;
  bool lacks_parent(Seat seat, Paths paths) const;
  uint32_t audio_room(Seat parent) const;
  bool has_room(Seat parent, Seat child) const;

  std::array<bool, kViolationNames.size()> exemplified_{};
  std::map<std::pair<Seat, Violation>, ViolationTally> of_remote_peers_;
};

}  // namespace lanternhall::check
