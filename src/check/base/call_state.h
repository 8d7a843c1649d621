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
  bool outside = false;           // a stranger whom the door keeps out
  bool lost = false;              // with its machine
  bool lost_disk = false;         // it has ever started from an old or empty one
  bool lacks_its_folder = false;  // and has named no host since
  bool may_vote = false;
  bool has_log = false;       // it has applied an event since its disk was last empty
  bool joined = false;        // it has had a place in the tree, in this run
  bool disconnected = false;  // by its own report
  bool has_been_in = false;   // the log has a join of it
  // When it restarted, until this run has had a host or has been heard.
  Time unvouched_since = kNever;

  NodeId parent = kNoNode;
  uint32_t parent_run = 0;  // an edge dies with the parent's run
  HistoryId history = 0;    // the last that it named, in any run
  Term hosting = 0;
  NodeId named_host = kNoNode;  // by its own report
  std::optional<Epoch> reign;   // while it is a root
  Time admitted_at = kLongAgo;
  Time originated_at = kLongAgo;

  bool awake() const { return running && !paused; }
  bool live() const { return awake() && !departed && !shunned && !outside; }
};

// What every rule and meter knows of the call: the truth, and the shape that the trace shows.
class CallState {
 public:
  CallState(const CallTruth& call, Results& totals)
      : truth(call), results(totals), holders(call.floors, kNoNode) {}

  const CallTruth truth;
  Results& results;
  Time now;
  std::vector<Member> members;
  std::vector<NodeId> holders;  // of each floor
  std::map<HistoryId, Council> councils;
  Topology network;
  bool excuses_lost_addresses = false;
  bool door_is_closed = false;  // by a moderator
  // A lone server has lost events, and nobody has reopened the call since.
  bool awaits_reopening = false;
  Time forgot_at = kLongAgo;
  // A bit for each server.
  unsigned emptied_servers = 0;
  unsigned servers_that_know_the_host = 0;  // it reached them, and they have kept their disks
  Time host_forgotten_at = kLongAgo;        // a lost disk left a quorum of others
  Time down_since = kNever;                 // every server
  NodeId last_host = kNoNode;               // at that loss, unless the outage was long
  uint32_t last_hosts_run = 0;
  std::function<void(Violation, std::string_view)> listener;

  NodeId nodes() const { return static_cast<NodeId>(members.size()); }
  NodeId node_of(MemberId id) const;
  NodeId node_named(std::string_view name) const;
  std::string_view name_of(NodeId node) const;
  bool measuring() const { return now >= truth.measured_from && now < truth.measured_until; }

  // The keeper is the whole council, and no other has been proposed.
  bool is_kept_by_servers() const;
  NodeId host() const;
  NodeId root() const;  // of the newest epoch
  // kNoNode also if the parent's run has ended.
  NodeId parent_of(NodeId node) const;
  bool descends_from(NodeId node, NodeId ancestor) const;
  const Council& council_of(NodeId node) const;
  bool is_voter(NodeId node) const;
  bool holds_floor(NodeId node) const;
  bool is_cut_off(NodeId node, Paths paths = Paths::kTrue) const;
  // It has restarted, can have no host, and cannot ask someone who may hold an order against it.
  bool must_keep_silent(NodeId node, Paths paths) const;
  bool reaches_no_floor(NodeId node, Paths paths = Paths::kTrue) const;
  // It is a root, or parents that it reaches lead to one.
  bool has_root(NodeId node) const;
  // It is outside the largest part of the call, or has no room there.
  bool is_apart(NodeId node) const;
  bool has_path(NodeId from, NodeId to, Paths paths = Paths::kTrue) const {
    return network.has_path(from, to, paths);
  }
  bool shares_lan(NodeId a, NodeId b) const {
    return members[a].access.household != 0 &&
           members[a].access.household == members[b].access.household;
  }
  double audio_feed_kbps() const;
  // Whether all whom the peer reaches have room for each other's audio.
  bool fits_one_tree(NodeId node) const;

  bool can_acknowledge(NodeId host) const;
  // Those voters are a majority of one of its councils.
  bool is_backed(NodeId host, const std::function<bool(NodeId)>& counts) const;
  // It names a host that it reaches, and that can acknowledge.
  bool has_host(NodeId node) const;
  // It reaches a majority of every council that may be in force, of voters who may vote. Or the
  // servers are the council, and its part of the call is owed the host.
  bool could_have_host(NodeId node, Paths paths = Paths::kTrue) const;
  // Restarted voters count here too.
  Quorum best_quorum() const;

  // Counts a violation by `culprit`, unless another machine does. The reason follows its name.
  template <class... Args>
  void violated(Violation kind, NodeId culprit, fmt::format_string<Args...> reason,
                Args&&... args) {
    count(kind, culprit, reason, fmt::make_format_args(args...));
  }
  // Whether a peer is excused for what it lacks only because it cannot learn an address. One that
  // has yet to join knows only the rendezvous, and is always excused.
  bool needs_addresses(NodeId node) const {
    return excuses_lost_addresses || !members[node].joined;
  }
  void excuse_orphan(NodeId node);
  void excuse_missed_floor();
  void count_violations_of_lost_peers();

 private:
  void count(Violation kind, NodeId culprit, fmt::string_view reason, fmt::format_args args);
  Quorum quorum_at(NodeId node, HistoryId history, const std::vector<MemberId>& council) const;
  bool needs_moderator_to_reopen() const;
  bool reaches_candidate(NodeId node, Paths paths) const;
  bool is_owed_host_by_keeper(NodeId node, Paths paths) const;
  bool takes_part(NodeId node, Paths paths) const;
  bool lacks_parent(NodeId node, Paths paths) const;
  uint32_t audio_room(NodeId parent) const;
  bool has_room(NodeId parent, NodeId child) const;

  std::array<bool, kViolationNames.size()> exemplified_{};
  std::map<std::pair<NodeId, Violation>, ViolationTally> of_remote_peers_;
};

}  // namespace lanternhall::check
