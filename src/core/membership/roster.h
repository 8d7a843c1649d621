#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/id_index.h"

namespace lanternhall {

namespace control {
class Ledger;
}

struct Member {
  MemberId id = kNobody;
  std::string name;
  bool moderator = false;
  bool muted = false;
  bool stand_in = false;  // it moderates only guests, and only while no moderator attends
  bool by_grant = false;  // a moderator only for as long as its grants say so
  // A bot or a relay. It never stands in or votes, and the meeting ends without waiting for it.
  bool is_service = false;
  // A service that only lends its machine: it is never seen or heard, and has no say. An identity
  // is that for good, or never.
  bool relay_only = false;
  std::string account;  // as its grant names it

  bool chairs() const { return moderator && !stand_in; }
  // The call's creator, or a member that was promoted. The keeper knows only of these moderators.
  bool appointed() const { return chairs() && !by_grant; }
};

// Who is in the call, going by the events that this peer has applied.
class Roster {
 public:
  std::span<const Member> members() const { return members_; }
  const Member* find(MemberId member) const;
  const Member* find(std::string_view name) const;
  // The member that a person means by the name: the one who has it, or else one that looks alike.
  const Member* find_by_sight(std::string_view name) const;
  bool has_moderator() const;
  // Whether any member is not a service.
  bool has_people() const;
  const Member* stand_in() const;
  // Muted or kicked. False for a member whose join has not been applied yet.
  bool silenced(MemberId member) const;
  const std::vector<MemberId>& all_silenced() const { return silenced_; }

 private:
  friend class control::Ledger;

  std::vector<Member> members_;  // in order of joining
  IdIndex index_;
  std::vector<MemberId> silenced_;
};

}  // namespace lanternhall
