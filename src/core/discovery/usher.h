#pragma once

#include "core/link/paths.h"

namespace lanternhall::discovery {

// A member's part in letting pages in when the anchors cannot. Three anchors have neither the
// processors nor the slots for a crowd. So members with free slots take turns on the rendezvous's
// list, and a newcomer's first connection is then to its parent. See journal/ushers.md.
class Usher {
 public:
  // A page that has no connection by then probably cannot reach those whom it has called.
  static constexpr Duration kStrandedAfter = 2s;

  Usher(Context& context, const link::Identity& identity, link::Directory& directory,
        link::Sender& sender, link::Paths& paths)
      : context_(context),
        identity_(identity),
        directory_(directory),
        sender_(sender),
        paths_(paths),
        dials_(paths.dials()) {}

  // A newcomer is calling. One that is not taken asks the rendezvous again, and is shown others.
  bool takes(const link::Identity::Note& newcomer);
  // That run has been introduced as looking for the call.
  void on_caller(const link::Link& caller);
  // A page cannot tell that it has no NAT, so anyone may be the one that the caller can reach.
  void on_stranded();

  // Call a few times a second. True if this peer is to list itself now.
  bool begins_turn(bool is_host);
  bool has_turn() const;
  bool looks_for_stranded() const { return has_turn() && is_for_stranded_; }

 private:
  size_t callers() const;
  bool is_wanted_by_crowd(bool is_host);
  Duration between_turns() const;
  void on_crowd(link::Crowd crowd);

  Context& context_;
  const link::Identity& identity_;
  link::Directory& directory_;
  link::Sender& sender_;
  link::Paths& paths_;
  const link::Dials& dials_;
  Time turn_began_ = kLongAgo;
  bool is_for_stranded_ = false;
  Time crowds_turn_ = kNever;
  Time strandeds_turn_ = kNever;
  Time told_of_crowd_at_ = kLongAgo;
  Time told_of_stranded_at_ = kLongAgo;
  Duration longest_wait_{};  // of the recent callers
  Time longest_wait_seen_at_ = kLongAgo;
};

}  // namespace lanternhall::discovery
