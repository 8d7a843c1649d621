#pragma once

#include <vector>

#include "core/boundary/context.h"

namespace lanternhall::control {

// What the log knows of the tree. Events flow down it, requests go up it when the host is not
// reached, and the host's role follows its root.
class KnownTree {
 public:
  explicit KnownTree(const Context& context) : context_(context) {}

  MemberId parent() const { return context_.place.parent; }
  const std::vector<MemberId>& children() const { return context_.place.children; }
  MemberId root() const { return root_; }
  Time root_since() const { return root_since_; }
  uint64_t roots() const { return roots_; }  // that this peer has known
  bool host_stays() const { return host_stays_; }
  MemberId backup_root() const { return backup_root_; }

  void on_new_root(MemberId root) {
    root_ = root;
    root_since_ = context_.now;
    ++roots_;
  }
  void set_host_stays(bool stays) { host_stays_ = stays; }
  void expect_root(MemberId backup) { backup_root_ = backup; }

 private:
  const Context& context_;
  MemberId root_ = kNobody;
  Time root_since_ = kLongAgo;
  uint64_t roots_ = 0;
  MemberId backup_root_ = kNobody;
  bool host_stays_ = false;
};

}  // namespace lanternhall::control
