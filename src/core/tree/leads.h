#pragma once

#include <optional>
#include <span>
#include <vector>

#include "core/tree/planning/planner.h"
#include "core/tree/surroundings.h"

namespace lanternhall::tree {

// What this peer has recently learned about other members as possible parents, by asking them for a
// slot or by hailing them. A hail takes no slot, and shows within one round trip who is dead, who
// has no feed and who is full.
class Leads {
 public:
  struct Lead {
    MemberId member = kNobody;
    Time first_called = kNever;
    Time hailed_at = kLongAgo;
    Time asked_at = kLongAgo;
    Time rests_until = kLongAgo;
    uint32_t hails = 0;
    HailReply reply;  // its last reply, until that has been acted on
  };

  explicit Leads(Surroundings& around) : around_(around) {}

  // Returns a blank lead for a member that has not been tried.
  Lead of(MemberId member) const;
  bool rests(MemberId member) const { return around_.now() < of(member).rests_until; }
  // Those that have had time to answer, and have said nothing.
  std::vector<MemberId> silent() const;

  // Hails the few best candidates that are due. With `widely`, it also hails as many of those that
  // have gone unhailed for longest.
  void hail(const Hail& hail, std::span<const Candidate> ranked, bool widely);
  void on_reply(MemberId member, const HailReply& reply) { entry(member).reply = reply; }
  void forget_the_living();
  void on_asked(MemberId member);
  void on_failed(MemberId member, Duration rest);
  void clear() { leads_.clear(); }

 private:
  Lead& entry(MemberId member);
  bool is_silent(const Lead& lead) const;

  Surroundings& around_;
  std::vector<Lead> leads_;
};

}  // namespace lanternhall::tree
