#pragma once

#include <vector>

#include "core/base/id_index.h"
#include "core/tree/map_rows.h"
#include "core/tree/planning/tree_map.h"
#include "core/tree/slots.h"

namespace lanternhall::tree {

// Each member reports at least this often, which sets the pace of all planning.
inline constexpr Duration kReportInterval = 1s;
// Two roots that have met become one within this time.
inline constexpr Duration kLongestOverlap = 3s;

// Keeps a map of the tree at every member. Members report to the root, and the root's map flows
// down the edges, so a peer that loses its parent or its root already knows where to go.
class Survey {
 public:
  Survey(Surroundings& around, const Upstream& upstream, const Slots& slots)
      : around_(around), upstream_(upstream), slots_(slots) {}

  void on(MemberId from, const Report& report);
  void on(MemberId from, const MapUpdate& update);
  void on(MemberId from, const MapChanges& changes);
  void on(MemberId from, const Hail& hail);
  void on(MemberId from, const CrownRefusal& refusal);
  void on_child_has(MemberId child, MapVersion version);
  void on_became_root();
  // The crown shows who is handing over to this peer, in case the map that said so was lost.
  void on_crowned(MemberId by);
  void tick();

  // For the root: tells every member whom it is handing over to, or kNobody.
  void announce_successor(MemberId successor);
  void send_map(MemberId to);
  MemberId successor() const { return successor_; }
  // The root that has handed over to this peer's, while it may still feed some members.
  MemberId predecessor() const;
  // This peer has handed over, and its successor has not yet shown that it knows the transfer to be
  // finished.
  bool awaited_by_successor() const;
  bool in_transfer() const { return successor_ != kNobody || predecessor() != kNobody; }

  // This peer hosts, and its role should not follow the root for now.
  bool host_stays() const;
  // Only a root can hand over, so a request for a transfer first brings the two roles together
  // again.
  void on_transfer_asked() { transfer_asked_at_ = around_.now(); }

  // The member that the root has named to take over from it.
  MemberId backup() const { return backup_; }
  // The members that may succeed the present root, in their order, including this peer.
  std::vector<MemberId> line(size_t most = kMaxMembers) const;

  // These are for the root.
  bool is_listed(MemberId member) const { return entry_of(member) != nullptr; }
  bool has_reported(MemberId member) const;
  bool pinned(MemberId member) const { return report_of(member).pinned; }
  bool has_children(MemberId member) const;
  MemberId parent_of(MemberId member) const { return report_of(member).parent; }
  bool capped(MemberId member) const { return report_of(member).reluctance.capped; }
  bool stays_host(MemberId member) const { return report_of(member).reluctance.stays; }
  Intent intent_of(MemberId member) const;
  // The best of the members that could be the root but are about to sleep. Returns kNobody while
  // any such member is staying awake.
  MemberId last_resort() const;
  // The delay of the member's own access link, estimated as half of its shortest round trip to
  // anyone.
  Duration access_of(MemberId member) const { return 1ms * report_of(member).access_ms; }
  // It hears from a member that is near, so its own link adds little to a path.
  bool has_neighbour(MemberId member) const {
    return has_reported(member) && !report_of(member).reluctance.apart;
  }
  uint32_t room_of(MemberId member) const { return report_of(member).most; }

  MapVersion version() const { return {newest_.epoch, rows_.number()}; }
  // The map of every member that this peer has a path to. Those that the root has not placed are
  // detached.
  TreeMap map() const;

 private:
  struct Entry {
    MemberId member = kNobody;
    Report report;
    Time heard_at;
    bool inherited = false;  // from the last root's map
    uint8_t domain = 0;
    BootId boot{};  // of the run that reported
    uint16_t row = MapRow::kNoParent;
  };

  const Entry* entry_of(MemberId member) const;
  Entry* entry_of(MemberId member);
  Report own_report();
  uint32_t measure_edge() const;
  BootId run_of(MemberId member) const;
  Report report_of(MemberId member) const;
  void label_domains();
  uint32_t measure_domain_gap() const;
  void ask_for_first_map();
  void report_to_root();
  void record(MemberId member, const Report& report);
  void doubt(MemberId member);
  void forget_predecessor();
  void name_backup();
  void publish();
  void assign_rows();
  bool follows(const MapVersion& version) const;
  void take_heading(const MapUpdate& update);
  MapUpdate heading() const;
  void send_map(MemberId to, uint64_t since);
  void send_map_to_children(uint64_t since);
  std::vector<Entry> unpack() const;
  std::vector<Contact> substitutes_for_relays(std::vector<Entry>& entries) const;
  bool map_shows(const Report& report) const;

  Surroundings& around_;
  const Upstream& upstream_;
  const Slots& slots_;

  MapVersion newest_;  // the newest version that this peer has heard of
  MapRows rows_;
  uint64_t sent_since_ = 0;  // where the last changes sent to the children began
  uint32_t domain_gap_ms_ = 0;
  MemberId backup_ = kNobody;
  Time backup_named_at_ = kLongAgo;
  MemberId successor_ = kNobody;
  MemberId predecessor_ = kNobody;
  Time predecessor_until_ = kLongAgo;
  Time awaited_until_ = kLongAgo;
  Time transfer_asked_at_ = kLongAgo;

  uint32_t access_ms_ = 0;
  bool apart_ = true;
  Time access_measured_at_ = kLongAgo;
  Report reported_;
  Epoch reported_in_;
  Time next_map_ask_ = kLongAgo;
  int64_t map_asks_ = 0;
  Time reported_at_ = kLongAgo;

  std::vector<Entry> entries_;  // the root's own, newer than what it has published
  IdIndex index_;
  bool changed_ = false;
  Time published_at_ = kLongAgo;
};

}  // namespace lanternhall::tree
