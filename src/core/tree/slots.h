#pragma once

#include <span>
#include <vector>

#include "core/tree/succession.h"
#include "core/tree/upstream.h"

namespace lanternhall::tree {

// Either end gives up an edge when it has heard nothing from the other for this long.
inline constexpr Duration kSilentEdge = 2500ms;

struct Slot {
  enum class State : uint8_t { kReserved, kProbed, kCommitted, kActive, kDraining };

  MemberId child = kNobody;
  Generation generation;
  State state = State::kReserved;
  Time expires;
  uint64_t nonce = 0;
  uint8_t serial = 0;
  bool rescue = false;
  // What the child last said of itself.
  bool renewed = false;
  Position position;
  Bytes cursors;
  uint32_t descendants = 0;
  uint32_t room = 0;
  bool retiring = false;
  bool standing_by = false;
  // Set while the uplink cannot carry this child's video.
  Time surplus_since = kNever;
  // A latecomer to a change of host takes nobody's video before the tree has settled.
  Time yields_until = kLongAgo;
  Time evicted_at = kLongAgo;
};

// The parent's side. A peer alone hands out its slots, so no race can overbook it: reserved, active
// and draining slots all count, and each child holds at most one.
class Slots {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // Names another parent for a child that is turned away.
    virtual MemberId refer(MemberId child) = 0;
    virtual void before_slot_granted(MemberId child) = 0;
  };

  Slots(Surroundings& around, Upstream& upstream, Listener& listener)
      : around_(around), upstream_(upstream), listener_(listener) {}

  void on(MemberId from, const Prepare& prepare);
  void on(MemberId from, const Probe& probe);
  void on(MemberId from, const Commit& commit);
  void on(MemberId from, const Rescue& rescue);
  void on(MemberId from, const Hail& hail);
  void on(MemberId from, const Release& release);
  void on(MemberId from, const Renew& renew);
  void on_member_gone(MemberId member);
  void tick();

  // Each generation gets one chance here, so a late copy of an ask revives nothing.
  bool take_if_newest(MemberId child, Generation generation);
  // The generation's chance was a standby's grant, which its next ask may turn into a slot.
  void honour(MemberId child, Generation generation);
  bool holds(MemberId child, Generation generation) const;

  // Starts feeding each committed child that this peer's label has now passed.
  void open_committed();
  bool stamp(MemberId child, Message& message);

  // A retiring peer takes no children, and asks those that it has to move.
  void set_retiring(bool retiring);
  // Asks those children to move that the plan names, and tells them where.
  void evacuate(Succession plan) { evacuation_ = std::move(plan); }
  // True if a slot is free now, if need be by ending a drain.
  bool free_one_slot();
  void close_all();
  bool retiring() const { return retiring_; }

  Room room() const;
  std::span<const Slot> slots() const { return slots_; }
  bool feeds(MemberId member) const;
  uint32_t active_count() const;
  // With the children that only wait for their feed to open.
  uint32_t descendants() const;
  // No child that was asked to move still has nowhere to go.
  bool evacuated() const;

 private:
  struct Newest {
    MemberId child;
    Generation generation;
    bool honoured = false;
  };

  Slot* find(MemberId child);
  Slot* find(MemberId child, Generation generation);
  Slot* find_or_refuse(MemberId child, Generation generation);
  Slot* grant(MemberId child, Generation generation, Duration lease, const Rescue* rescue);
  void make_room_for(MemberId orphan, const Rescue& rescue);
  void trade_a_leaf_for(MemberId orphan);
  void commit(Slot& slot, const Position& position, ByteView cursors);
  void renew_lease(Slot& slot, Duration lease);
  void refuse(MemberId child, Generation generation, RefusalReason reason);
  void revoke(const Slot& slot, RefusalReason reason = RefusalReason::kNoSlot);
  void send_away(const Slot& slot, MemberId seat);
  void free(const Slot& slot);
  Duration silence_of(MemberId child) const;
  int claim_to_stay(const Slot& slot) const;
  void find_surplus();
  void evict(Slot& slot);
  MemberId planned_seat(const Slot& slot) const;
  bool must_leave(const Slot& slot) const;

  Surroundings& around_;
  Upstream& upstream_;
  Listener& listener_;
  std::vector<Slot> slots_;
  std::vector<Newest> newest_;
  bool any_committed_ = false;
  bool retiring_ = false;
  Succession evacuation_;
};

}  // namespace lanternhall::tree
