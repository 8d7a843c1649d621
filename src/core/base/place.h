#pragma once

#include <vector>

#include "core/base/ids.h"

namespace lanternhall {

// Where this peer stands in the tree. The tree alone writes it, and the other parts take their
// routes from it. An id is kNobody where there is no such member.
struct Place {
  MemberId parent = kNobody;
  std::vector<MemberId> children;
  uint32_t vacancies = 0;  // for more children, with video
  uint32_t depth = 0;      // in hops from the root
  // Would feed this peer if its parent died. The path to it is direct.
  MemberId standby = kNobody;

  // The root whose packets are arriving now.
  MemberId source = kNobody;
  Epoch epoch;
  // Where speakers send their media: the source, or else the newest root that is known.
  MemberId root = kNobody;
  // May be the root next, and gets the speakers' audio meanwhile.
  MemberId backup = kNobody;
  // Comes after the backup in the line of succession. The root, the backup and this member are the
  // hubs.
  MemberId next_in_turn = kNobody;

  bool is_root = false;
  bool may_originate = false;  // a root that hears nobody may not
  bool is_successor = false;   // the root is handing over to this peer
  bool in_transfer = false;    // so the backup is a root too, or is about to be

  bool is_hub(MemberId member) const {
    return member == root || member == backup || member == next_in_turn;
  }
};

}  // namespace lanternhall
