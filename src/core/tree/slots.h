#pragma once

#include <functional>
#include <span>
#include <vector>

#include "core/tree/planning/tree_map.h"
#include "core/tree/upstream.h"

namespace lanternhall::tree {

// Either end gives up an edge when it has heard nothing from the other for this long.
inline constexpr Duration kSilentEdge = 2500ms;
// A slot is kept this long after a planned move, in case of a rollback.
inline constexpr Duration kDrain = 500ms;

struct Slot {
  enum class State : uint8_t { kReserved, kProbed, kCommitted, kActive, kDraining };

  MemberId child = kNobody;
  Generation generation;
  State state = State::kReserved;
  Time expires;
  uint64_t nonce = 0;
  uint8_t serial = 0;
  Plea plea;
  // What the child last said of itself.
  bool renewed = false;
  Position position;
  Bytes cursors;
  std::vector<std::optional<Bytes>> pages;  // the parts of `cursors`, until the feed opens
  uint32_t descendants = 0;
  uint32_t room = 0;
  bool retiring = false;
  bool standing_by = false;
  // Set while the uplink cannot carry this child's video.
  Time surplus_since = kNever;
  Time evicted_at = kLongAgo;
};

// The parent's side of a handoff. A child's slot is reserved, probed, committed and then active,
// and it drains after the child has moved on. Only this peer hands out its slots, so no race can
// overbook it. Slots in every state count against its room, and each child holds at most one.
class Slots {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // Names another parent for a child that is turned away.
    virtual MemberId refer(MemberId child) = 0;
    // The child that should give its slot to this member, and move below it, or kNobody.
    virtual MemberId trade_for(MemberId member) const = 0;
    virtual void before_slot_granted(MemberId child) = 0;
    // This peer has just moved under that member or one of its descendants, or has been asked to.
    virtual bool will_be_above(MemberId member) const = 0;
  };

  Slots(Surroundings& around, Upstream& upstream, Listener& listener)
      : around_(around), upstream_(upstream), listener_(listener) {}

  void on(MemberId from, const Prepare& prepare);
  void on(MemberId from, const Probe& probe);
  void on(MemberId from, const Commit& commit);
  void on(MemberId from, const Rescue& rescue);
  void on(MemberId from, const Booking& booking);
  void on(MemberId from, const Hail& hail);
  void on(MemberId from, const Release& release);
  void on(MemberId from, const Renew& renew);
  void on_member_gone(MemberId member);
  void tick();

  // Each generation gets one chance here, so a late copy of a request revives nothing.
  bool take_if_newest(MemberId child, Generation generation);
  // The generation has used its one chance on a standby's grant. This lets its next request turn
  // that grant into a slot.
  void honour(MemberId child, Generation generation);
  bool holds(MemberId child, Generation generation) const;

  // Starts feeding each committed child that this peer's label has now passed.
  void open_committed();
  bool stamp(MemberId child, bool brisk, Message& message);

  // A retiring peer takes no children.
  void set_retiring(bool retiring) { retiring_ = retiring; }
  // Ends every edge, and tells each child where to go instead.
  void close_all(const std::function<MemberId(MemberId child)>& next_parent);
  bool retiring() const { return retiring_; }

  Room room() const;
  uint32_t vacancies() const;
  std::span<const Slot> slots() const { return slots_; }
  bool feeds(MemberId member) const;
  // Whether a planned move to this peer will bring that member below it. The map shows that only
  // later.
  bool draws_in(const TreeMap& map, MemberId member) const;
  uint32_t active_count() const { return around_.context.place.children.size(); }
  // This includes the children that are only waiting for their feed to open.
  uint32_t descendants() const;

 private:
  struct Newest {
    MemberId child;
    Generation generation;
    bool honoured = false;
  };

  bool is_above(MemberId member, const Plea& plea) const;
  Slot* find(MemberId child);
  Slot* find(MemberId child, Generation generation);
  Slot* find_or_refuse(MemberId child, Generation generation);
  Slot* grant(MemberId child, Generation generation, Duration lease, const Plea& plea);
  void grant_at_once(MemberId child, const auto& ask, const Plea& plea);
  void make_room_for(MemberId child, const Plea& plea);
  void trade_a_leaf_for(MemberId orphan);
  void commit(Slot& slot, const Position& position, ByteView cursors, Page page);
  void renew_lease(Slot& slot, Duration lease);
  void refuse(MemberId child, Generation generation, RefusalReason reason);
  void revoke(const Slot& slot, RefusalReason reason = RefusalReason::kNoSlot);
  void send_away(const Slot& slot, MemberId next_parent);
  void close_feed(MemberId child);
  void free(const Slot& slot);
  Duration silence_of(MemberId child) const;
  int claim_to_stay(const Slot& slot) const;
  void find_surplus();
  void shed_overload();
  void evict(Slot& slot);

  Surroundings& around_;
  Upstream& upstream_;
  Listener& listener_;
  std::vector<Slot> slots_;
  std::vector<Newest> newest_;
  Time overloaded_since_ = kNever;
  bool any_committed_ = false;
  bool retiring_ = false;
};

}  // namespace lanternhall::tree
