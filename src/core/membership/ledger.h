#pragma once

#include <map>
#include <set>

#include "core/base/succession.h"
#include "core/link/transport.h"
#include "core/log/store/entry.h"
#include "core/membership/grant.h"
#include "core/membership/judged_orders.h"
#include "core/membership/lobby.h"
#include "core/membership/person.h"
#include "core/membership/proceedings.h"
#include "core/membership/recent_orders.h"
#include "core/membership/roster.h"
#include "core/membership/vote.h"
#include "core/membership/warrants.h"

namespace lanternhall::control {

// This is below the limit on links, so that newcomers can still be told that the call is full.
inline constexpr size_t kMemberLimit = kMaxMembers - 10;
inline constexpr size_t kPlacesForModerators = 5;  // in addition to that limit
inline constexpr size_t kMostRetiredSecrets = 1024;

enum class Verdict : uint8_t {
  kAccepted,
  kOutOfTurn,  // a repeat, or its author is not in the call: it may yet be sent again
  kNotModerator,
  kBadSignature,
  kNoSuchMember,
  kOwnKick,
  kStaleIncarnation,
  kBadName,
  kNameTaken,
  kOtherName,
  kCallFull,
  kKicked,
  kLeft,
  kNameKept,
  kMustWait,  // in the lobby
  kBeyondStandIn,
  kReplacedInvite,
  kNamePassedOn,
  kForked,
  kOwnMute,
  kNotBanned,
  kOnlyModeratorsChat,
  kNotWaiting,
  kLocked,
  kLobbyFull,
  kTurnedAway,
  kNameWaits,
  kNeedsToken,
  kCallRemoved,
  kMeetingOver,
  kRepeated,
  kOwnerStays,
  kOverruled,
  kReopened,
  kOnlyRelays,
  kOtherPart,
  kOutdated,
  kCallSuspended,
  kNeedsGrant,
  kBadGrant,
  kGrantExpired,
  kOtherAccount,
  kAccountBanned,
  kAccountPresent,
  kBeyondGrant,
  kOnlyOwner,
  kNoOwner,
  kIsGuest,
  kOnlyModeratorsRecord,
  kVoteIsOpen,
  kNoVote,
  kMayNotVote,
  kMalformed,
  kDiskFails,
  kGrantOutdated,
  kDeviceForgotten,
};

Reason explain(Verdict verdict);

// Once a meeting is over its members can only leave, and nobody joins until all of them have.
enum class Sitting : uint8_t {
  kInSession,
  kEnded,   // by a moderator
  kLapsed,  // all have gone, or there has been no host for long
};

// A name that a member had before it came back under another.
struct FormerName {
  MemberId member = kNobody;
  Position joined = 0;  // where it last joined under that name
  std::string name;
  bool muted = false;  // it was muted when it gave the name up, and has been ever since
};

struct Holder {
  const Device* device = nullptr;
  bool muted_under_it = false;  // it was muted under that name
};

// A run whose place a later join of its member has taken.
struct ReplacedRun {
  RunId run;
  uint64_t last_request = 0;
};

// A run that a host has turned away.
struct RefusedRun {
  RunId run;
  Verdict why = Verdict::kAccepted;
};

struct Outcome {
  Verdict verdict = Verdict::kAccepted;
  MemberId subject = kNobody;  // whom it is about
  std::optional<Applied> event;
  bool is_first_join = false;
  MemberId forgotten = kNobody;  // which has made room for a newcomer
};

// The state that the committed entries add up to: the members and their rights, the orders in
// force, the lobby and the meeting.
//
// apply() judges each entry, and gives it a Verdict. That depends only on the earlier entries, so
// every peer reaches the same verdict, and a host decides nothing but the order of the entries. An
// accepted entry may give an event, which takes the next index.
class Ledger {
 public:
  explicit Ledger(const Verifier& verifier) : verifier_(&verifier) {}

  // The verdict that apply() would give a join or a request, if that came next.
  Verdict judge(const Entry& entry) const;
  Outcome apply(const Entry& entry);
  // Only for a copy that is made to look ahead: applies an order whose signature has been checked,
  // as if a host stored it now. The copy checks no signature from then on.
  Outcome foresee(Entry order);

  // `term` is that of the last entry applied.
  StoredSnapshot snapshot(Term term) const;
  // For a ledger that has applied nothing. False, with no change, if the snapshot is malformed.
  bool restore(const StoredSnapshot& snapshot);
  // It was made under rules that only a later release knows, so restore() refuses it.
  static bool has_later_rules(const StoredSnapshot& snapshot, const Verifier& verifier);
  // The events that a peer misses if it skips from this ledger to a later one.
  Forgotten gap_to(const Ledger& later) const {
    return {last_index_ + 1, later.last_index_, later.proceedings_.first_index > last_index_};
  }

  Position applied() const { return applied_; }
  Rules rules() const { return rules_; }
  uint64_t last_index() const { return last_index_; }
  // Where an event or the fate of a request was last applied. Not in snapshots.
  Position last_answer() const { return last_answer_; }
  Sitting sitting() const { return sitting_; }
  bool in_session() const { return sitting_ == Sitting::kInSession; }
  // A newcomer is given no chat from up to this position.
  Position meeting_began() const { return meeting_began_; }
  Position meeting_ended() const { return meeting_ended_; }
  // The meeting that this run last joined is over.
  bool is_left_over(const RunId& run) const;
  // The member went silent, or was removed at the end of a meeting, without saying goodbye. The
  // orders of that time still stand.
  bool owes_goodbye(MemberId member) const { return owe_goodbye_.contains(member); }
  // The same for a service too, which owes no goodbye because no order waits for it.
  bool is_only_silent(const Device& device) const {
    return owes_goodbye(device.member.id) ||
           (device.member.is_service && device.presence == Presence::kExpired &&
            !device.is_former_guest() && device.gone_ms != 0);
  }
  bool is_owed_goodbyes() const { return !owe_goodbye_.empty(); }
  // Mutes and limits stand only for the sake of such people, since nobody but services is here.
  bool keeps_orders_for_the_absent() const {
    return is_owed_goodbyes() && !roster_.has_people() && !orders_await_people_;
  }
  // The member has said goodbye, and is on the roster only because its tab may be reloading.
  bool has_said_goodbye(MemberId member) const { return said_goodbye_.contains(member); }
  Position deleted_through() const { return deleted_through_; }
  // This peer sends that member no entry up to this position. Such an entry may be chat that the
  // member must not read, or whose text this peer lacks. The keeper can send those entries without
  // their text.
  Position left_to_keeper(MemberId member) const;
  // The same limit for entries that are sent unasked, and so with their text. It also covers
  // deleted chat.
  Position withheld_from(MemberId member) const;
  // The number of days after which the keeper erases a line, or 0 for never.
  uint32_t chat_days() const { return chat_days_; }
  const Roster& roster() const { return roster_; }
  const Seating& seating() const { return summary_.seating; }
  const Council& council() const { return seating().council; }
  CouncilPolicy policy() const { return seating().policy; }
  const std::optional<Secret>& secret() const { return secret_; }
  // The latest secrets that have been replaced, oldest first.
  const std::vector<Secret>& retired_secrets() const { return retired_secrets_; }
  // None while the door is open.
  const std::optional<Secret>& invite_code() const { return invite_code_; }
  const std::map<MemberId, Device>& devices() const { return devices_; }
  const Device* device(MemberId member) const;
  bool is_kicked(MemberId member) const {
    const Device* found = device(member);
    return found && found->presence == Presence::kKicked;
  }
  // Nothing in a call from before release 0.6.
  const std::optional<Deed>& deed() const { return deed_; }
  // Nobody until the owner has joined.
  MemberId owner() const { return owner_; }
  // This holds from the first entry on.
  bool is_owner(MemberId member) const { return member != kNobody && member == named_owner_; }
  const std::optional<CallId>& call() const { return call_; }
  bool demands_grants() const { return demands_grants_; }
  // The call demands grants, so a kicked person cannot return under a new identity, and strangers
  // need no new code.
  bool kick_leaves_door_open() const { return demands_grants_ && !invite_code_; }
  Person person(std::string_view account) const;
  Person person_of(const Device& device) const;
  // The device on which that account is banned, or else the one with which it last joined.
  const Device* device_of(std::string_view account) const;
  // The part of a join's verdict that concerns its grant, under the latest rules.
  Verdict judge_grant(const Entry& join) const { return judge_grant(join, Rules::kLatest); }
  // What a host makes of that grant at `date`, if the run has been out of touch for `absence`. That
  // is stricter than any stored verdict, which may depend on no clock.
  Verdict judge_grant_at_door(const Entry& join, Duration date, Duration absence) const;
  // Whether that author may kick or demote the person on the other devices of that target too.
  Verdict judge_other_devices(const Member& author, const Device& target) const;
  const std::optional<voting::Vote>& vote() const { return vote_; }
  std::span<const Warrant> warrants() const { return warrants_.all(); }
  // The device, if this very run of the member is in the call.
  const Device* present(const RunId& run) const;
  // Knows only the latest replaced runs, and none from before a snapshot, so no verdict may depend
  // on it.
  const ReplacedRun* replaced(const RunId& run) const;
  std::span<const ReplacedRun> replaced_runs() const { return replaced_; }
  // This is as incomplete as replaced().
  const RefusedRun* refused(const RunId& run) const;
  // This is as incomplete as replaced(). Media names a run by the low half of its boot id.
  Succession succession_of(MemberId member, uint32_t run) const;
  // Where the member's latest run was last muted or its meeting ended, or 0. Not in older
  // snapshots, so no verdict rests on it.
  Position last_mute(MemberId member) const;
  // The request for which the member was last crowned, until it is carried out or called off.
  std::optional<TransferTicket> crown_of(MemberId member) const;
  // The member's device if it is a moderator or a stand-in, whether or not it is present.
  const Device* moderator(MemberId member) const;
  // The order can still get a verdict.
  bool awaits(const Entry& order) const { return !has_judged(order) && !is_too_late_for(order); }
  bool has_judged(const Entry& order) const { return judged_orders_.contains(order); }
  bool is_too_late_for(const Entry& order) const;
  // The order has waited, and would undo a newer one, so it is not to be stored. See RecentOrders.
  bool is_superseded(const Entry& order) const;
  // The member that the order applies to, or null.
  const Device* target_of(const Entry& order) const;
  // Among the members who have ever had a name that `matches`, the one who last joined under it.
  Holder last_holder(const auto& matches) const {
    const Device* named = last_named(matches);
    Holder last{named, named && named->member.muted};
    Position joined = named ? named->incarnation : 0;
    for (const FormerName& former : former_names_) {
      if (former.joined < joined || !matches(former.name)) continue;
      last = {device(former.member), former.muted};
      joined = former.joined;
    }
    return last;
  }
  // Among the kicked members who have ever had a name that `matches`, the one who joined last.
  const Device* last_banned(const auto& matches) const {
    const Device* last = nullptr;
    const auto consider = [&](const Device* one, std::string_view name) {
      if (one && one->presence == Presence::kKicked &&
          (!last || one->incarnation > last->incarnation) && matches(name)) {
        last = one;
      }
    };
    for (const auto& [id, each] : devices_) consider(&each, each.member.name);
    if (last) return last;
    for (const FormerName& former : former_names_) consider(device(former.member), former.name);
    return last;
  }
  // The member is entitled to the present invite, although it may hold an earlier one.
  bool is_owed_invite(MemberId member) const;
  // The member was a former guest when the invite was replaced.
  bool has_lapsed(MemberId member) const;
  // The member must show the invite as a newcomer does: it is unknown, has lapsed or is barred.
  bool is_stranger(MemberId member) const;
  // The member has been in the call, is not shut out and has not lapsed. A lapsed guest may not
  // read, because the log holds the new secret.
  bool may_read(MemberId member) const;
  // A member that has just been removed from the call may still be sent the log up to its removal.
  bool may_read_to_its_removal(MemberId member) const;

  // The door as strangers find it. After a kick, an open door acts as a lobby for everyone who
  // lacks the invite's new code.
  DoorState door() const;
  // The door as a moderator last set it.
  DoorState ordered_door() const { return ordered_door_; }
  const Lobby& lobby() const { return lobby_; }
  bool may_chat(MemberId member) const;
  bool may_share(MemberId member) const;
  bool may_speak(MemberId member) const;
  // Only a member on the roster holds the floor, and a stand-in may not take it for itself.
  static Verdict judge_floor(const Member& author, const Device& target);
  // The moderator who has limited speaking to moderators, or nobody.
  MemberId speech_limited_by() const { return proceedings_.speech_limited_by; }
  // The members whose mutes ended when all orders did. The host logs the end of each such mute.
  const std::set<MemberId>& outdated_mutes() const { return outdated_mutes_; }
  MeetingState meeting() const;

 private:
  // Like last_holder(), but it goes only by each member's latest name, as the orders in old logs
  // do.
  const Device* last_named(const auto& matches) const {
    const Device* last = nullptr;
    for (const auto& [id, device] : devices_) {
      if ((!last || device.incarnation > last->incarnation) && matches(device.member.name))
        last = &device;
    }
    return last;
  }
  Verdict judge_join(const Entry& join) const;
  Verdict judge_rank(const Entry& order, const Member& author) const;
  // Returns the grant only if the owner has signed it for this call, that device and that name.
  std::optional<Grant> grant_in(std::string_view token, const PublicKey& key,
                                std::string_view name) const;
  Verdict judge_grant(const Entry& join, Rules rules) const;
  bool may_go_on(const RunId& run, Duration absence) const;
  bool is_outdated(const Grant& grant, const Device* known) const;
  // Returns the device that the ledger has forgotten to make room, if any.
  MemberId apply_grant(const Entry& join, Device& joined);
  MemberId retire(Device& last, Device& joined);
  void note_latest_device(const std::string& account);
  void demote(Device& subject, const Entry& order);
  void ban(Device& subject, const Entry& order);
  void unban(Device& subject);
  void bar_other_devices(const Device& banned);
  // The device that the order names, even if its person has since gone on with another.
  const Device* named_by(const Entry& order) const;
  Verdict judge_target(const Entry& order, const Device& author) const;
  void begin_fourth_rules();
  Bytes encode_absences() const;
  bool restore_absences(ByteView bytes);
  Bytes encode_grants() const;
  bool restore_grants(ByteView bytes);
  bool may_vote(const Member& member) const;
  Verdict judge_voting(const Entry& request, const Device& author) const;
  Applied apply_voting(const Entry& request, const Device& author);
  std::optional<VoteState> vote_state() const;
  Verdict judge_answer(const Entry& order) const;
  Outcome apply_undated(const Entry& entry);
  void apply_council(const Entry& entry);
  Outcome apply_crown(const Entry& crown);
  Outcome apply_transfer(const Entry& record);
  Outcome apply_join(const Entry& join);
  Outcome apply_succession(const Entry& succession);
  Outcome apply_stand_in(const Entry& entry);
  Outcome apply_carried_kick(MemberId member);
  Outcome apply_refusal(const Entry& refusal);
  const Device* author_of(const Entry& request) const;
  Outcome apply_request(const Entry& request);
  Outcome apply_order(const Entry& order);
  void note_warrant(const Entry& order, const Device& author);
  Outcome carry_out(const Entry& request);
  Bytes keys_of_absent_moderators() const;
  bool restore_keys_of_absent_moderators(ByteView bytes);
  void begin_judging_orders();
  void apply_muting(const Entry& order, const Device& author, Device& subject);
  Applied apply_to_meeting(const Entry& request, const Device& author);
  void mute_microphones(const Device& author);
  void set_door(DoorState door);
  void apply_mark(const Entry& council);
  void end_meeting(Sitting how);
  void end_orders();
  // A service that came first may wait for people, but not once the last of them has gone.
  void end_meeting_if_empty(bool person_has_gone = false);
  void suspend_limits();
  void resume_limits(const Device& device);
  Outcome apply_goodbye(const RunId& run);
  Outcome apply_next_meeting();
  void apply_rejoin(Device& device, const Rejoin& rejoin);
  Outcome apply_end_of_mute(MemberId member);
  Outcome apply_resumed_mute(MemberId member, bool binds);
  Outcome set_muted_unasked(Device& device, bool muted);
  Applied next_event(EventKind kind, const Device& from);
  void begin_run(Device& device, BootId boot);
  void rename(Device& device, std::string_view name);
  void replace_secret(const Entry& order);
  void unmute_namesakes(const Entry& order, const Device& author);
  void end_stand_in();
  void remove(Device& device, Presence why);
  void publish(const Device& device);
  MemberId forget_longest_gone();
  void forget(MemberId member);
  void write_additions(Writer& out) const;
  void read_additions(Reader& in);
  void read_extensions(Reader& in);
  // False if it is malformed, and the ledger then holds a part of it.
  bool read(const StoredSnapshot& snapshot);

  const Verifier* verifier_;
  std::map<MemberId, Device> devices_;
  std::vector<ReplacedRun> replaced_;     // oldest first
  std::vector<RefusedRun> refused_;       // likewise
  std::vector<FormerName> former_names_;  // likewise
  // Members whose names a later join took while they were gone.
  std::set<MemberId> lost_their_names_;
  // Members who were present when the invite was last replaced.
  std::set<MemberId> present_at_replacement_;
  std::set<MemberId> gone_since_replacement_;  // not in older snapshots, so no verdict rests on it
  std::set<MemberId> bound_;           // members with a mute that only someone else can lift
  std::set<MemberId> outdated_mutes_;  // those of `bound_` whose mutes have ended with all orders
  std::map<MemberId, Position> last_mutes_;
  std::map<MemberId, TransferTicket> crowns_;
  Warrants warrants_;  // not in older snapshots, so no verdict rests on them
  JudgedOrders judged_orders_;
  RecentOrders recent_orders_;
  std::optional<Deed> deed_;
  MemberId owner_ = kNobody;
  MemberId named_owner_ = kNobody;  // by the deed
  std::optional<CallId> call_;
  bool demands_grants_ = false;
  bool orders_await_people_ = false;  // a service gave orders while no person was present
  std::string title_;
  std::optional<voting::Vote> vote_;
  Roster roster_;
  Proceedings proceedings_;
  std::vector<SuspendedLimits> suspended_;  // oldest first. Empty from Rules::kThird on
  // Those who have gone silent since the orders last ended. They may be meeting out of reach.
  std::set<MemberId> owe_goodbye_;
  std::set<MemberId> said_goodbye_;  // only those who are still on the roster
  Sitting sitting_ = Sitting::kInSession;
  Lobby lobby_;
  DoorState ordered_door_ = DoorState::kOpen;
  Summary summary_;  // its `end` is not kept up to date
  std::optional<Secret> secret_;
  std::vector<Secret> retired_secrets_;
  std::optional<Secret> invite_code_;
  Rules rules_ = Rules::kFirst;
  Position applied_ = 0;
  uint64_t last_index_ = 0;
  Position last_answer_ = 0;
  Position meeting_began_ = 0;
  Position meeting_ended_ = 0;
  Position deleted_through_ = 0;
  uint32_t chat_days_ = 0;
  Position last_blank_ = 0;  // differs between members, so no verdict rests on it
};

}  // namespace lanternhall::control
