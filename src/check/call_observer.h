#pragma once

#include <functional>
#include <memory>

#include "check/base/results.h"
#include "check/base/synthetic.h"
#include "check/base/truth.h"
#include "check/base/wiretap.h"
#include "core/boundary/driver.h"

namespace lanternhall::check {

// The checker of one call. It is told the truth and shown what each peer hands to its Driver, and
// adds its counts to `results`, which calls on one thread may share. Times never go back.
class CallObserver {
 public:
  static constexpr Duration kTickInterval = 100ms;

  CallObserver(const CallTruth& call, Results& results);
  ~CallObserver();

  // Hears each violation as it is counted, with its reason.
  void listen(std::function<void(Violation, std::string_view)> listener);
  // An orphan whose only paths lead to addresses that it has no way to learn then counts as
  // excused.
  void excuse_lost_addresses();

  // ---- The truth. Tell it before the peer acts on it.
  // Once for each node, before anything else names it.
  void add_member(NodeId node, const MemberTruth& member);
  // Before each run's Peer is constructed. A first run's disk is kIntact.
  void started(Time now, NodeId node, Disk disk);
  // As soon as the Peer exists.
  void identify(NodeId node, MemberId id);
  // Told to leave: no longer a live member, though its steps are still checked.
  void leaving(Time now, NodeId node);
  // The process is gone: killed, or ended after leaving or a kick.
  void stopped(Time now, NodeId node);
  // Stopped with its whole machine, whose result is lost and whose last words may be missing.
  void lost(Time now, NodeId node);
  void set_paused(Time now, NodeId node, bool paused);
  void set_access(Time now, NodeId node, const Access& access);
  // With kNoNode the floor is vacant: it has no source, so nothing is due from it.
  void floor_passed(Time now, uint32_t floor, NodeId holder);
  // Whether any server is up, and whether enough are for the keeper to answer.
  void set_rendezvous_up(Time now, bool up, bool has_quorum = true, uint8_t sound = 0b111);
  void on_keeper_forgot(Time now);
  void on_server_lost_disk(Time now, size_t server, size_t servers);
  // Once for each audio packet and each video frame, before its speaker gets it.
  void published(Time now, const Stamp& stamp);
  // For each victim, before the blow lands and its floor passes; for a join, after add_member.
  // `event` indexes RunPlan::events, and `round` counts its repeats: one round gives each affected
  // peer one sample. With kNoNode the whole call is affected and nobody is a victim.
  void struck(Time now, uint32_t event, NodeId victim, Blow blow, uint32_t round = 0);
  // Before Peer::submit. Ids are unique for the node, across its runs.
  void requested(Time now, NodeId node, const Request& request);

  // ---- What peers do.
  void on_trace(Time now, NodeId node, const Trace& step);
  void on_event(Time now, NodeId node, const Event& event);
  void on_deliver(Time now, NodeId node, const Delivery& delivery);
  // All that the peer's Wiretap overhears.
  void overhear(Time now, NodeId node, const LinkEnd& fact);
  void overhear(Time now, NodeId node, const Opened& fact);
  void overhear(Time now, NodeId node, const Sealed& fact);
  // Each Driver::send, whatever becomes of the datagram.
  void on_send(Time now, size_t udp_payload_bytes);
  // All that has been offered to the node's uplink so far, and how many datagrams of it met a long
  // or full queue. Call before each tick, if it is known.
  void on_uplink_load(Time now, NodeId node, uint64_t total_bytes, uint64_t held_up);
  // Each datagram that reaches a peer and was sent as Cargo::kControl, or by a rendezvous.
  // `from` is who put it on the wire, and is no node for a server.
  void on_control_received(Time now, NodeId node, NodeId from = kNoNode);

  // A datagram has reached a peer on another machine, where it is counted.
  void on_arrival(Time now, NodeId node, NodeId from);
  // About every kTickInterval.
  void tick(Time now);
  // After the measured time, run on with media and no new faults for kRunOut, so that the last
  // packets can arrive, and then until settled() or kLongestRunOut, so that late gaps can end.
  static constexpr Duration kRunOut = 500ms;
  static constexpr Duration kLongestRunOut = 6500ms;
  bool settled() const;
  // Once, last. Where several machines watch one call, only one of them counts the call itself,
  // and the violations of its lost peers.
  void finish(Time now, bool counts_call = true);

  // ---- The call as its trace shows it, for choosing victims.
  NodeId host() const;  // the running host of the newest term, or kNoNode
  NodeId root() const;  // the running root of the newest epoch, or kNoNode
  NodeId parent_of(NodeId node) const;
  bool has_children(NodeId node) const;
  bool relays_for_others(NodeId node) const;  // media, in the last second
  std::string_view name_of(NodeId node) const;
  bool is_voter(NodeId node) const;
  bool is_kept_by_servers() const;
  NodeId node_of(MemberId member) const;
  Quorum best_quorum() const;
  bool has_path(NodeId from, NodeId to) const;  // two-way, direct or relayed
  bool can_acknowledge(NodeId host) const;
  bool is_cut_off(NodeId node) const;
  bool is_apart(NodeId node) const;  // from the largest part of the call, where the floors belong

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace lanternhall::check
