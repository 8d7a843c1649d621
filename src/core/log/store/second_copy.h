#pragma once

#include <map>
#include <vector>

#include "core/log/store/log_store.h"

namespace lanternhall::control {

// A host that takes away its last companion's seat commits from one disk, while the companion's
// disk may still hold their council of two. Were the host's disk lost, that council would resume
// without those entries. So the host acts on them, which lets newcomers in, but neither its
// application nor any member learns that they are committed until a second disk has caught up.
class SecondCopy {
 public:
  SecondCopy(LogStore& store, Driver& driver) : store_(store), driver_(driver) {}

  bool awaited() const { return store_.unshared_from() != 0; }
  bool holds_back(Position position) const {
    return awaited() && position >= store_.unshared_from();
  }
  // The part of the committed log that may be made known.
  Position shared(Position commit) const {
    return holds_back(commit) ? store_.unshared_from() - 1 : commit;
  }

  // Requests that wait here count against the limit on those that wait for an answer.
  size_t held_answers() const { return held_answers_; }

  void await(Position from);
  void on_stored();
  // Tells the application of what the entry at `position` did, now or once that is safe.
  void notify(Position position, const Event& event);
  // An unmute lets no media through while the application knows only of the mute.
  void before_order(MemberId target, bool muted) { known_muted_.try_emplace(target, muted); }
  void add_muted_to(std::vector<MemberId>& silenced) const {
    for (const auto& [member, muted] : known_muted_) {
      if (muted) silenced.push_back(member);
    }
  }

 private:
  LogStore& store_;
  Driver& driver_;
  std::vector<Event> held_;
  size_t held_answers_ = 0;
  std::map<MemberId, bool> known_muted_;  // as things stood when events began to wait
};

}  // namespace lanternhall::control
