#pragma once

#include <vector>

#include "core/base/log_ids.h"
#include "core/base/succession.h"
#include "core/base/time.h"
#include "core/membership/roster.h"

namespace lanternhall {

// Whether a member means to stay. One that does not takes no new role, and gives up those it has.
enum class Intent : uint8_t {
  kStaying,
  kResting,  // about to sleep. It still serves a call that would otherwise end
  kGoing,    // leaving, or being kicked
};

// The call as this peer's log shows it. The log alone writes it, after each of its inputs, and the
// other parts read it.
struct CallView {
  // ---- This peer.
  // Rises with each join of this member, across runs and histories. 0 until this run's is
  // committed. The roster may still be catching up when it is first set.
  uint64_t incarnation = 0;
  // Names this run in its epochs. 0 until it has joined, or other members have vouched for it.
  uint64_t run_number = 0;
  // This run has applied its join, and so every order from before it, and any mute of its name.
  // Or no host can admit it, and it has applied all that another member has. And it has no
  // cause to doubt that it still knows them all.
  bool may_send = false;
  Generation generations_after;          // empty until this run may ask for a parent
  bool waits = false;                    // in the lobby
  Intent own_intent = Intent::kStaying;  // whatever a kick may make of it
  Time dismissed_until = kLongAgo;       // a kick of this member waits
  Time unmuted_at = kLongAgo;            // a time by which its last mute had ended
  Time chat_waits_since = kNever;        // without a line being answered
  uint64_t transfer_done = 0;            // this run's last request for one that was carried out

  // ---- The newest host that this peer knows to have begun.
  MemberId host = kNobody;
  MemberId likely_host = kNobody;  // where a newcomer has been told to knock
  Term term = 0;
  bool hosting = false;           // this peer leads, and has committed an entry of its term
  bool host_is_changing = false;  // a later term has begun, whose host has not
  // The voters that would follow the host, best first.
  std::vector<MemberId> succession;
  // When this peer last knew of a host that can acknowledge, and whose events reach it. A member
  // without a seat learns that every 2 s.
  Time hosted_at = kLongAgo;
  MemberId host_root = kNobody;  // that fed it then
  // The same time, but only as far as this peer has applied that host's events.
  Time current_at = kLongAgo;
  // Since when that host has been cut off from a larger part of the call, or kNever.
  Time minority_since = kNever;
  // This peer has applied all that was committed by then, by the word of the host itself.
  Time complete_at = kLongAgo;

  // ---- The log.
  control::Position last_position = 0;
  control::Position applied_position = 0;
  const control::Ledger* ledger = nullptr;
  // What a newcomer or a restarted peer goes through on its way is not the call as it is now.
  bool shows_roster = false;
  // Muted or kicked by an order that this peer holds or has heard of, though not by its ledger.
  // Such an order may have been acknowledged all the same.
  std::vector<MemberId> silenced_ahead;

  bool is_present() const { return run_number != 0; }
  Intent intent(Time now) const { return now < dismissed_until ? Intent::kGoing : own_intent; }
  // Empty while it is not shown.
  const Roster& roster() const;
  control::Position last_answer() const;
  // The names of those who are kicked.
  std::vector<std::string> banned() const;
  // That run is on the roster, by a join that is older than the member's latest.
  bool joined_before(const control::Seat& run, MemberId member) const;
  bool may_share(MemberId member) const;
  // Only moderators may speak, and those whom they give the floor, and it is neither.
  bool is_in_audience(MemberId member) const;
  // The log knows its member only by another run.
  bool awaits_join(const control::Seat& run) const;
  // Muted or kicked.
  bool silences(MemberId member) const;
  // It has yet to come back from an earlier meeting than `listener`'s, so its media is for that
  // one.
  bool is_of_earlier_meeting(MemberId speaker, MemberId listener) const;
  // Media names a run by the low half of its boot id.
  Succession succession_of(MemberId member, uint32_t run) const;
  // The position at which that run of the member was last muted, or 0. A mute of its microphone
  // counts only for its sound.
  control::Position last_mute(MemberId member, uint32_t run, bool of_sound) const;

  friend bool operator==(const CallView&, const CallView&) = default;
};

}  // namespace lanternhall
