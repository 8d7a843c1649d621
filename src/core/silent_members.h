#pragma once

#include <map>
#include <vector>

#include "core/boundary/context.h"
#include "core/link/transport.h"
#include "core/membership/roster.h"

namespace lanternhall {

// Finds members that have stopped answering, long before the log takes them to have left. The root
// hears from each member every second anyway, so it hails only those who are overdue, and its
// list of the silent flows down the tree. A peer that hears nobody makes its own. One that finds
// itself on the list, and has no path to the root, answers up the tree. The list is for people to
// read: nothing is decided by it.
class SilentMembers {
 public:
  SilentMembers(Context& context, Transport& transport)
      : context_(context), transport_(transport) {}

  // It sets no timer of its own, and is run beside the others.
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
    int hails = 0;
  };

  Time last_heard() const;
  void judge(const Roster& roster);
  void hail(Overdue& overdue, bool silent);
  std::vector<MemberId> still_unheard(std::vector<MemberId> silent);
  void believe(std::vector<MemberId> silent);
  void tell_children();
  void answer_from_afar();
  void pass_up(MemberId member);

  Context& context_;
  Transport& transport_;
  Time next_round_ = kLongAgo;

  Time watching_since_ = kNever;
  bool alone_ = false;
  std::vector<MemberId> silent_before_alone_;
  MemberId former_root_ = kNobody;
  std::vector<Overdue> overdue_;
  size_t hails_left_ = 0;                // in this round
  std::map<MemberId, Time> heard_afar_;  // by way of the tree, lately

  bool blamed_ = false;  // and it has not heard the root since
  Time answered_at_ = kLongAgo;

  std::vector<MemberId> silent_;
  uint32_t revision_ = 0;
  Time changed_at_ = kLongAgo;
  Time confirmed_at_ = kLongAgo;
  Time told_at_ = kLongAgo;
};

}  // namespace lanternhall
