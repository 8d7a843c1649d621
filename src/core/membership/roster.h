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
  bool stand_in = false;  // a moderator only among guests, and only while no other attends
  // It only lends its machine: it is never seen or heard, has no say, and keeps no meeting open. An
  // identity is that for good, or never.
  bool relay_only = false;

  // The creator, or promoted.
  bool appointed() const { return moderator && !stand_in; }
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
  // Anyone who does more than relay.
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
