#pragma once

#include <map>
#include <set>

#include "core/link/guest_table.h"
#include "core/log/replica/replica.h"

namespace lanternhall::control {

// Decides whom this peer will serve. Once the door is not open or the invite has been replaced, a
// stranger may be the very person who was to be kept out. A stranger can then do nothing but knock,
// until it has shown the new invite or has been let in. Members are recognised by their identities,
// whatever invite they hold.
class GuestList {
 public:
  explicit GuestList(Replica& replica);

  void on_knock(const Contact& from, const Knock& knock);
  // Unless this peer has caught up, its ledger lacks most members.
  Trust trust_in(MemberId member) const;
  // Strangers are not trusted at present, and the member is one: no join of it has been applied, or
  // it has lapsed.
  bool is_unknown(MemberId member) const;
  // Returns true if the proof is a moderator's signed unban that this peer lacks. Its target then
  // gets a link for a moment. It is given nothing over that link, but can use it to send the log.
  bool on_unban(MemberId member, Reader& proof);
  bool is_on_trial(MemberId member) const { return trials_.contains(member); }
  OtherSecrets other_secrets(bool has_joined);

  // Brings the links' table up to date. It is cheap while nothing has changed.
  void publish();
  const GuestTable& table() const { return table_; }
  void shun(std::vector<MemberId> members) { table_.shunned = std::move(members); }
  void doubt_hearsay(bool doubts) { table_.doubts_hearsay = doubts; }

  // These record what this peer has been told at the door, before it has caught up.
  void on_told_to_wait();
  void on_welcomed();
  bool waits() const { return reception_ == Reception::kWaiting; }
  void on_keepers_door(bool is_locked) {
    locked_since_ = is_locked ? std::min(locked_since_, replica_.now()) : kNever;
  }
  bool has_been_locked_for(Duration time) const { return locked_since_ <= replica_.now() - time; }
  bool was_welcomed_within(Duration time) const { return replica_.now() - welcomed_at_ < time; }

 private:
  // All that the table's rows and secrets depend on.
  struct Inputs {
    uint64_t revision = 0;
    uint64_t knocks = 0;
    bool caught_up = false;
    LogEnd held;                    // where the log ends, before catching up
    std::vector<RunId> held_joins;  // joins that are in the log but not yet applied
    Secret secret{};
    std::optional<Secret> code;
    Reception reception = Reception::kUnasked;
    friend bool operator==(const Inputs&, const Inputs&) = default;
  };

  bool is_unknown(MemberId member, bool has_bans) const;
  Trust trust_in(MemberId member, bool has_bans) const;
  // Until this peer has caught up, this goes by its whole log, including entries that are not
  // applied.
  Acquaintance acquaintance(MemberId member) const;
  GuestTable::Row row_of(MemberId member) const;
  DoorTable door() const;
  void review_unbans();
  void fill_table();
  std::vector<Secret> retired_in(const Ledger& ledger) const;

  Replica& replica_;
  std::map<MemberId, std::pair<Secret, std::optional<Secret>>> invites_shown_;
  std::set<MemberId> joined_in_stored_log_;
  std::set<MemberId> claim_to_be_members_;
  std::map<MemberId, Time> trials_;  // when each member's trial link ends
  std::optional<OtherSecrets> stored_secrets_;
  GuestTable table_;
  Inputs table_inputs_{.revision = UINT64_MAX};
  std::pair<Position, LogEnd> held_in_;  // the stretch of the log that `held_joins` is from
  uint64_t knocks_ = 0;
  Reception reception_ = Reception::kUnasked;
  Time locked_since_ = kNever;
  Time welcomed_at_ = kLongAgo;
};

}  // namespace lanternhall::control
