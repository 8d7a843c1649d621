#pragma once

#include "core/base/ids.h"

namespace lanternhall {

// All that media knows of where the tree starts. Media::on_root_changed() follows each change.
class RootView {
 public:
  virtual ~RootView() = default;

  // Where speakers send their media. kNobody while this peer knows of no root.
  virtual MemberId root() const = 0;
  // Who may be the root next, and gets the speakers' audio meanwhile; or kNobody.
  virtual MemberId backup() const = 0;
  // The member that would feed this peer if its parent died, or kNobody. The path to it is direct.
  virtual MemberId standby() const = 0;
  virtual Epoch epoch() const = 0;
  virtual bool is_root() const = 0;
  // The root is handing over to this peer.
  virtual bool is_successor() const = 0;
  // The role is passing, so backup() is a root too, or is about to be.
  virtual bool in_transfer() const = 0;
  // This peer may put a packet into the tree now. Check at each use.
  virtual bool may_originate() const = 0;
};

}  // namespace lanternhall
