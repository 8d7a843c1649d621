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
  // Once for each seat, before anything else names it.
  void add_member(Seat seat, const MemberTruth& member);
  // Before each run's Peer is constructed. A first run's disk is kIntact.
  void started(Time now, Seat seat, Disk disk);
  // As soon as the Peer exists.
  void identify(Seat seat, MemberId id);
  // Told to leave: no longer a live member, though its steps are still checked.
  void leaving(Time now, Seat seat);
  // The process is gone: killed, or ended after leaving or a kick.
  void stopped(Time now, Seat seat);
  // Stopped with its whole machine, whose result is lost and whose last words may be missing.
  void lost(Time now, Seat seat);
  void set_paused(Time now, Seat seat, bool paused);
  void set_access(Time now, Seat seat, const Access& access);
  // With kNoSeat the floor is vacant: it has no source, so nothing is due from it.
  void floor_passed(Time now, uint32_t floor, Seat holder);
  // Whether any server is up, and whether enough are for the keeper to answer.
  void set_rendezvous_up(Time now, bool up, bool has_quorum = true, uint8_t sound = 0b111);
  void on_keeper_forgot(Time now);
  void on_server_lost_disk(Time now, size_t server, size_t servers);
  // Once for each audio packet and each video frame, before its speaker gets it.
  void published(Time now, const Stamp& stamp);
  // For each victim, before the blow lands and its floor passes; for a join, after add_member.
  // `event` indexes RunPlan::events, and `round` counts its repeats: one round gives each affected
  // peer one sample. With kNoSeat the whole call is affected and nobody is a victim.
  void struck(Time now, uint32_t event, Seat victim, Blow blow, uint32_t round = 0);
  // Before Peer::submit. Ids are unique for the seat, across its runs.
  void requested(Time now, Seat seat, const Request& request);

  // ---- What peers do.
  void on_trace(Time now, Seat seat, const Trace& step);
  void on_event(Time now, Seat seat, const Event& event);
  void on_deliver(Time now, Seat seat, const Delivery& delivery);
  // All that the peer's Wiretap overhears.
  void overhear(Time now, Seat seat, const LinkEnd& fact);
  void overhear(Time now, Seat seat, const Opened& fact);
  void overhear(Time now, Seat seat, const Sealed& fact);
  // Each Driver::send, whatever becomes of the datagram.
  void on_send(Time now, size_t udp_payload_bytes);
  // All that has been offered to the seat's uplink so far, and how many datagrams of it met a long
  // or full queue. Call before each tick, if it is known.
  void on_uplink_load(Time now, Seat seat, uint64_t total_bytes, uint64_t held_up);
  // Each datagram that reaches a peer and was sent as Cargo::kControl, or by a rendezvous.
  // `from` is who put it on the wire, and is no seat for a server.
  void on_control_received(Time now, Seat seat, Seat from = kNoSeat);

  // A datagram has reached a peer on another machine, where it is counted.
  void on_arrival(Time now, Seat seat, Seat from);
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
  Seat host() const;  // the running host of the newest term, or kNoSeat
  Seat root() const;  // the running root of the newest epoch, or kNoSeat
  Seat parent_of(Seat seat) const;
  bool has_children(Seat seat) const;
  bool relays_for_others(Seat seat) const;  // media, in the last second
  std::string_view name_of(Seat seat) const;
  bool is_voter(Seat seat) const;
  bool is_kept_by_servers() const;
  Seat seat_of(MemberId member) const;
  Quorum best_quorum() const;
  bool has_path(Seat from, Seat to) const;  // two-way, direct or relayed
  bool can_acknowledge(Seat host) const;
  bool is_cut_off(Seat seat) const;
  bool is_apart(Seat seat) const;  // from the largest part of the call, where the floors belong

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace lanternhall::check
