#pragma once

#include <map>
#include <vector>

#include "core/boundary/context.h"
#include "core/link/transport.h"
#include "core/membership/roster.h"

namespace lanternhall {

// Finds members that have stopped answering, long before the log takes them to have left. The list
// is for people to read: nothing is decided by it.
//
// The root hears from each member every second anyway. It hails a few of those who are overdue,
// and then asks for all of them at once down the tree, so its cost does not grow with their number.
// Whoever is asked for answers up the tree until it finds that the root hears it directly. The
// root's list flows down the tree too. A peer that hears nobody makes its own.
class SilentMembers {
 public:
  SilentMembers(Context& context, Transport& transport)
      : context_(context), transport_(transport) {}

  // This runs along with the other timers, and has a deadline of its own only while somebody is in
  // doubt.
  Time deadline() const { return in_doubt_ ? next_round_ : kNever; }
  bool due() const { return context_.now >= next_round_; }
  void run(const Roster& roster);
  void on_message(const Contact& from, Reader& body);

  const std::vector<MemberId>& list() const { return silent_; }
  // Rises when that changes.
  uint32_t revision() const { return revision_; }

 private:
  struct Overdue {
    MemberId member = kNobody;
    Time since;
    Time hailed_at = kLongAgo;
    bool silent = false;
  };

  Time last_heard() const;
  void judge(const Roster& roster);
  void hail_overdue();
  void follow_parent();
  void on_list(Reader& body);
  std::vector<MemberId> still_unheard(std::vector<MemberId> silent) const;
  void believe(std::vector<MemberId> silent);
  void tell(MemberId child);
  void tell_children();
  void answer_from_afar();
  void pass_up(MemberId member);

  Context& context_;
  Transport& transport_;
  Time next_round_ = kLongAgo;

  // These are used while this peer is the root, or is alone.
  Time watching_since_ = kNever;
  bool alone_ = false;
  std::vector<MemberId> silent_before_alone_;
  MemberId former_root_ = kNobody;
  std::vector<Overdue> overdue_;
  std::map<MemberId, Time> heard_afar_;  // by way of the tree, lately

  // These are used while the root has missed this peer.
  Time missed_at_ = kLongAgo;    // it last found itself on a list
  Time answered_at_ = kLongAgo;  // it last said that it is here
  Time reached_at_ = kLongAgo;   // the root last answered that

  std::vector<MemberId> silent_;
  std::vector<MemberId> asked_for_;  // overdue, but not silent yet
  bool in_doubt_ = false;
  uint32_t revision_ = 0;
  Time changed_at_ = kLongAgo;
  Time confirmed_at_ = kLongAgo;
  Time told_at_ = kLongAgo;
};

}  // namespace lanternhall
