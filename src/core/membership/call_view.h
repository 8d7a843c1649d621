#pragma once

#include <vector>

#include "core/base/log_ids.h"
#include "core/base/succession.h"
#include "core/base/time.h"
#include "core/membership/foreseen_limit.h"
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
  // This run knows every order that could silence it. Either it has applied its own join, and so
  // every earlier order and any mute of its name, or no host can admit it and it has applied
  // everything that another member has. In both cases it has had no reason since to doubt that.
  bool may_send = false;
  Generation generations_after;          // empty until this run may ask for a parent
  bool waits = false;                    // in the lobby
  Intent own_intent = Intent::kStaying;  // what it intends itself, apart from any kick
  Time dismissed_until = kLongAgo;       // until this time, a kick of this member is waiting
  Time unmuted_at = kLongAgo;            // a time by which its last mute had ended
  Time chat_waits_since = kNever;        // since when its chat has waited with no line answered
  // The number of this run's last transfer request that was carried out.
  uint64_t transfer_done = 0;

  // ---- The newest host that this peer knows to have begun.
  MemberId host = kNobody;
  MemberId likely_host = kNobody;  // where a newcomer has been told to knock
  Term term = 0;
  bool hosting = false;           // this peer leads, and has committed an entry of its term
  bool host_is_changing = false;  // a later term has begun, but its leader is not yet the host
  // The voters that would follow the host, best first.
  std::vector<MemberId> succession;
  // When this peer last knew of a host that can acknowledge, and whose events reach it. A member
  // without a seat learns that every 2 s.
  Time hosted_at = kLongAgo;
  MemberId host_root = kNobody;  // the root that fed the host at that time
  // Like `hosted_at`, but counting only times by which this peer has applied that host's events.
  Time current_at = kLongAgo;
  // Since when that host has been cut off from a larger part of the call, or kNever.
  Time minority_since = kNever;
  // The host itself has confirmed that this peer has applied all that was committed by this time.
  Time complete_at = kLongAgo;

  // ---- The log.
  control::Position last_position = 0;
  control::Position applied_position = 0;
  const control::Ledger* ledger = nullptr;
  // False while a newcomer or a restarted peer is catching up, since its roster then shows the
  // past.
  bool shows_roster = false;
  // Members who are muted or kicked by an order that this peer holds or has heard of, but has not
  // applied. Such an order may already have been acknowledged.
  std::vector<MemberId> silenced_ahead;
  ForeseenLimit speech_ahead;
  ForeseenLimit sharing_ahead;
  MemberId speech_limited_ahead_by = kNobody;

  bool is_present() const { return run_number != 0; }
  Intent intent(Time now) const { return now < dismissed_until ? Intent::kGoing : own_intent; }
  // Empty unless `shows_roster` is set.
  const Roster& roster() const;
  control::Position last_answer() const;
  // The names of those who are kicked.
  std::vector<std::string> banned() const;
  // That run is on the roster, and it joined before the latest join of `member`.
  bool joined_before(const control::RunId& run, MemberId member) const;
  // A member keeps its rights while it is off the roster, as after it has been dropped. So this
  // gives it even then. Null unless it is a moderator or the stand-in, and `shows_roster` is set.
  const Member* moderator(MemberId member) const;
  bool may_share(MemberId member) const;
  // Speaking is limited to moderators and to guests who have the floor, and the member is neither.
  bool is_in_audience(MemberId member) const;
  MemberId speech_limited_by() const;
  // The log knows that run's member, but only by another run.
  bool awaits_join(const control::RunId& run) const;
  // Muted or kicked.
  bool silences(MemberId member) const;
  // The speaker has not yet come back from an earlier meeting than the listener's, so its media is
  // meant for that earlier meeting.
  bool is_of_earlier_meeting(MemberId speaker, MemberId listener) const;
  // Media names a run by the low half of its boot id.
  Succession succession_of(MemberId member, uint32_t run) const;
  // The position at which that run of the member was last muted, or 0. A mute of its microphone
  // counts only for its sound.
  control::Position last_mute(MemberId member, uint32_t run, bool of_sound) const;

  friend bool operator==(const CallView&, const CallView&) = default;
};

}  // namespace lanternhall
