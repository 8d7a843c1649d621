#pragma once

#include <vector>

#include "core/tree/slots.h"

namespace lanternhall::tree {

// The standby's side. A grant promises a child a slot with audio if that child's present parent
// dies. A grant takes no slot, but all the grants that cover any one parent must fit beside the
// slots that are in use.
class StandbyGrants {
 public:
  StandbyGrants(Surroundings& around, Upstream& upstream, Slots& slots)
      : around_(around), upstream_(upstream), slots_(slots) {}

  void on(MemberId from, const Reserve& reserve);
  void on(MemberId from, const Release& release) { end(from, release.generation); }
  // The child claims its grant. If it has one of this generation, Slots may then accept that
  // generation.
  void honour(MemberId child, Generation generation);
  void on_member_gone(MemberId member);
  // Makes room for one more slot, by withdrawing the child's own grant and the newest grants that
  // would no longer fit.
  void make_way(MemberId child);
  // Ends the child's grant, if it is for this generation or an older one.
  void end(MemberId child, Generation generation);

  // `bridges`: this peer is the backup, and is about to take over from a silent root.
  void pulse(bool bridges);
  Time deadline() const;

 private:
  struct Held {
    MemberId child;
    Generation generation;
    MemberId covers;
    uint32_t ask = 0;
    Epoch epoch;
    bool wants_audio = false;
    bool lossy = false;
    bool sparing = false;
    Time expires;
  };

  void send_pulse(const Held& grant, ByteView audio = {}, bool bridges = false);
  void bridge();
  size_t bytes_for_a_pulse() const;
  bool fits(MemberId child, MemberId covers) const;

  Surroundings& around_;
  Upstream& upstream_;
  Slots& slots_;
  std::vector<Held> grants_;
  uint32_t beacons_ = 0;
  bool bridges_ = false;
  Time pulsed_at_ = kLongAgo;
};

}  // namespace lanternhall::tree
