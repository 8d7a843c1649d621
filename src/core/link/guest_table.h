#pragma once

#include <optional>
#include <vector>

#include "core/base/ids.h"
#include "core/base/log_ids.h"
#include "core/base/time.h"
#include "core/boundary/meeting.h"

namespace lanternhall {

enum class Trust : uint8_t {
  kFull,
  kUnsure,    // is left out of gossip, and has nothing relayed
  kStranger,  // it gets no media either, and bans that it reports are ignored
};

// What the log says of one run of a member.
enum class RunStatus : uint8_t { kUnknown, kNewest, kReplaced };

// What the log says of an identity. Only a peer that has caught up can tell a stranger.
enum class Acquaintance : uint8_t { kUnknown, kStranger, kMember, kKicked };

// The call's secrets other than the one that this peer holds.
struct OtherSecrets {
  std::optional<Secret> likely;  // may be the call's, until the log tells
  std::vector<Secret> retired;   // members who are away may still hold them
  // Its own secret is a retired one, and not merely newer than its log.
  bool own_is_retired = false;
  friend bool operator==(const OtherSecrets&, const OtherSecrets&) = default;
};

// How far this run has come at the call's door.
enum class Reception : uint8_t {
  kUnasked,   // nobody has told it to wait
  kWaiting,   // in the lobby, where it has no links
  kAdmitted,  // a member has offered it a link
  kInside,    // it has applied its own join
};

// What strangers who hold no code are told. Those who are admitted have rows, as members do.
struct DoorTable {
  DoorState state = DoorState::kOpen;
  bool lobby_is_full = false;
  std::vector<MeetingState::Visitor> waiting;
  std::vector<control::RunId> turned_away;
};

// Who may connect, and what each may be given. Membership writes it, and the links only read it.
struct GuestTable {
  struct Row {
    MemberId member = kNobody;
    Acquaintance acquaintance = Acquaintance::kUnknown;
    // Its kick is committed. It is told so whenever it calls, and gets nothing else.
    bool banned = false;
    // It gets a link by its identity, whichever invite it holds.
    bool may_be_back = false;
    Trust trust = Trust::kFull;
    // The links can hear of a ban before the log does, and any stranger may then be the banned
    // person. This is the trust that applies in that case.
    Trust trust_after_a_ban = Trust::kFull;
    std::optional<BootId> newest_run;
    // The position of its last join. A ban names the join that it ended, so a later join outdates
    // the ban.
    control::Position last_join = 0;
    bool is_present = false;  // on the roster
    friend bool operator==(const Row&, const Row&) = default;
  };

  std::vector<Row> rows;  // in the order of their members
  Row anyone_else;
  std::vector<control::RunId> replaced_runs;
  OtherSecrets secrets;
  DoorTable door;
  Reception reception = Reception::kUnasked;
  bool has_waited = false;  // in this run
  // Their kicks wait to be saved. Meanwhile they get no media, and nothing is taken from them.
  std::vector<MemberId> shunned;
  // Every kick that was committed by then is in the table.
  Time kicks_known_at = kLongAgo;
  // As of this time, the room of this peer's invite was the right one to be listed in.
  Time door_known_at = kNever;
  // The code of a door whose closing is in this peer's log, and may be stored already. The peer
  // moves to that room at once, since it could be cut off before it hears the servers' answer.
  std::optional<Secret> coming_code;
  // This peer has been away or out of touch, and neither a host nor a keeper has answered since.
  bool is_uninformed = false;
  bool is_behind = false;  // the keeper has committed entries that this peer lacks
  // It ignores bans that others report, since they follow a branch that this peer disputes.
  bool doubts_hearsay = false;

  // Proves to members who missed it that this peer was unbanned. It is needed while no host can
  // tell them.
  std::vector<uint8_t> own_unban;

  bool shuns(MemberId member) const { return std::ranges::count(shunned, member) > 0; }

  const Row& of(MemberId member) const {
    const auto row = std::ranges::lower_bound(rows, member, {}, &Row::member);
    return row != rows.end() && row->member == member ? *row : anyone_else;
  }
  // A ban may have been lifted without this peer knowing. So only the run that was kicked is told
  // of the ban at once. A later run is told only once the table is newer than that run's first
  // call.
  bool is_sure_of_ban(MemberId member, BootId boot, Time calling_since) const {
    return of(member).newest_run == boot || kicks_known_at >= calling_since;
  }
  RunStatus status_of(MemberId member, BootId boot) const {
    if (of(member).newest_run == boot) return RunStatus::kNewest;
    const bool replaced = std::ranges::count(replaced_runs, control::RunId{member, boot}) > 0;
    return replaced ? RunStatus::kReplaced : RunStatus::kUnknown;
  }
};

}  // namespace lanternhall
