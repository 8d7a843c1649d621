#include "core/membership/ledger.h"

#include "core/boundary/config.h"

namespace lanternhall::control {
namespace {

constexpr size_t kMostDevices = 1024;
constexpr size_t kMostFormerNames = 1024;
constexpr size_t kMostReplacedRuns = 256;
constexpr size_t kMostRefusedRuns = 256;
constexpr uint8_t kRulesFollow = 128;  // in a snapshot's byte for the door

Reason explain_grant(Verdict verdict) {
  switch (verdict) {
    case Verdict::kNeedsGrant:
      return plainly("this meeting needs a grant. Sign in where you were invited to it");
    case Verdict::kBadGrant:
      return plainly("the grant was not signed by this call's owner");
    case Verdict::kGrantExpired:
      return plainly("the grant has expired. Sign in again");
    case Verdict::kGrantOutdated:
      return plainly(
          "this moderator's grant has no `iat` after the account's removal or demotion. Sign in "
          "again");
    case Verdict::kDeviceForgotten:
      return plainly("the call has forgotten this device while it was away. Join again");
    case Verdict::kOtherAccount:
      return plainly("this device has been in the call under another account");
    case Verdict::kAccountBanned:
      return plainly("a moderator has removed this account from the call");
    case Verdict::kAccountPresent:
      return plainly(
          "this account is in the meeting on another device. Leave there first, or wait half a "
          "minute if that one has stopped");
    default:
      return "refused by the host";
  }
}

// Why someone is not let in, or may not stay.
Reason explain_exclusion(Verdict verdict) {
  switch (verdict) {
    case Verdict::kLocked:
      return {Cause::kKeptOut, "the meeting is locked. Ask a moderator to unlock it"};
    case Verdict::kLobbyFull:
      return {Cause::kKeptOut, "the meeting's lobby is full. Try again in a few minutes"};
    case Verdict::kNameWaits:
      return {Cause::kNameTaken, "the name is taken by someone else who is waiting"};
    case Verdict::kTurnedAway:
      return {Cause::kKeptOut, "a moderator did not let you in"};
    case Verdict::kBadName:
      return plainly("a name must be visible, and 1 to 96 bytes long");
    case Verdict::kNameTaken:
      return {Cause::kNameTaken, "the name is taken by another member"};
    case Verdict::kNameKept:
      return {Cause::kNameKept,
              "the name is kept for a moderator who is away. Choose another, or use that "
              "moderator's link or state folder"};
    case Verdict::kMustWait:
      return {Cause::kKeptOut, "a moderator must let you in. Try again when the meeting has begun"};
    case Verdict::kReplacedInvite:
      return {Cause::kInviteReplaced, "the invite was replaced. Ask a member for the new one"};
    case Verdict::kOtherName:
      return {Cause::kOtherName, "this identity is still in the call under another name"};
    case Verdict::kNeedsToken:
      return plainly(
          "this server starts a call only with its operator's token, which was missing or wrong");
    case Verdict::kCallRemoved:
      return plainly("the server's operator has removed this call, so start a new one");
    case Verdict::kOtherPart:
      return "an identity either only relays or never does, so join with another name and state "
             "folder";
    case Verdict::kCallSuspended:
      return plainly("the server's operator has suspended this call");
    case Verdict::kOutdated:
      return plainly(
          "this call needs a later release of Lanternhall. Upgrade the program, or reload the "
          "page");
    case Verdict::kCallFull:
      return plainly("the call is full");
    case Verdict::kKicked:
      return {Cause::kKicked, "kicked from the call"};
    case Verdict::kLeft:
      return plainly("left the call");
    case Verdict::kForked:
      return {
          Cause::kForked,
          "the call has forked: it has gone on without events that are stored here. Nothing was "
          "deleted. Join again to set those aside, and take part in the call as it is now"};
    case Verdict::kDiskFails:
      return {Cause::kDiskFails, "the disk of the state folder is full or hung"};
    case Verdict::kReopened:
      return plainly(
          "the call was reopened while you were out of touch. No chat or order was lost, so "
          "just join again");
    case Verdict::kStaleIncarnation:
      return {Cause::kJoinedElsewhere,
              "another process has joined the call with this identity, and took its place"};
    default:
      return explain_grant(verdict);
  }
}

}  // namespace

Reason explain(Verdict verdict) {
  switch (verdict) {
    case Verdict::kNotModerator:
      return plainly("not a moderator");
    case Verdict::kBeyondStandIn:
      return plainly(
          "a stand-in moderator may only mute, unmute and kick guests, lower their hands and "
          "answer the lobby");
    case Verdict::kBadSignature:
      return plainly("the order's signature is wrong");
    case Verdict::kNoSuchMember:
      return plainly("no such member");
    case Verdict::kNamePassedOn:
      return plainly(
          "that member has been renamed, or has left and someone else has taken the name since");
    case Verdict::kOwnKick:
      return plainly("moderators cannot kick themselves");
    case Verdict::kOwnerStays:
      return plainly("the call's owner cannot be kicked or demoted");
    case Verdict::kBeyondGrant:
      return plainly(
          "a grant does not give that right, which needs the owner or a promoted moderator");
    case Verdict::kOnlyOwner:
      return plainly("only the call's owner may do that");
    case Verdict::kNoOwner:
      return plainly("that needs a call that was started with release 0.6 or later");
    case Verdict::kIsGuest:
      return plainly("that member is no moderator");
    case Verdict::kOnlyModeratorsRecord:
      return plainly("only moderators may record just now");
    case Verdict::kVoteIsOpen:
      return plainly("another vote is still open");
    case Verdict::kNoVote:
      return plainly("that vote is not open");
    case Verdict::kMayNotVote:
      return plainly("you have voted already, or came after the vote was opened");
    case Verdict::kMalformed:
      return plainly("the request is malformed, or wrongly signed");
    case Verdict::kOverruled:
      return plainly("another moderator ordered otherwise while this order waited");
    case Verdict::kOwnMute:
      return plainly("only another moderator can lift this mute");
    case Verdict::kNotBanned:
      return plainly("nobody of that name is banned");
    case Verdict::kOnlyModeratorsChat:
      return plainly("only moderators may chat just now");
    case Verdict::kNotWaiting:
      return plainly("nobody of that name is waiting");
    case Verdict::kOnlyRelays:
      return plainly("a member that only relays has no say in the meeting");
    case Verdict::kMeetingOver:
      return {Cause::kMeetingEnded, "the meeting has ended"};
    case Verdict::kRepeated:
      return plainly("it has taken effect before");
    default:
      return explain_exclusion(verdict);
  }
}

const Device* Ledger::device(MemberId member) const {
  const auto found = devices_.find(member);
  return found == devices_.end() ? nullptr : &found->second;
}

const Device* Ledger::present(const RunId& run) const {
  const Device* found = device(run.member);
  const bool in_call = found && found->presence == Presence::kPresent && found->boot == run.boot;
  return in_call ? found : nullptr;
}

const ReplacedRun* Ledger::replaced(const RunId& run) const {
  const auto found = std::ranges::find(replaced_, run, &ReplacedRun::run);
  return found == replaced_.end() ? nullptr : &*found;
}

const RefusedRun* Ledger::refused(const RunId& run) const {
  const auto found = std::ranges::find(refused_, run, &RefusedRun::run);
  return found == refused_.end() ? nullptr : &*found;
}

Succession Ledger::succession_of(MemberId member, uint32_t run) const {
  const Device* known = device(member);
  if (known && static_cast<uint32_t>(known->boot) == run) return Succession::kPresent;
  const bool is_replaced = std::ranges::any_of(replaced_, [&](const ReplacedRun& each) {
    return each.run.member == member && static_cast<uint32_t>(each.run.boot) == run;
  });
  return is_replaced ? Succession::kReplaced : Succession::kUnknown;
}

Position Ledger::last_mute(MemberId member) const {
  const auto found = last_mutes_.find(member);
  return found == last_mutes_.end() ? 0 : found->second;
}

std::optional<TransferTicket> Ledger::crown_of(MemberId member) const {
  const auto found = crowns_.find(member);
  return found == crowns_.end() ? std::nullopt : std::optional(found->second);
}

const Device* Ledger::target_of(const Entry& order) const {
  const Device* named = named_by(order);
  if (!named || !named->is_retired || rules_ < Rules::kFourth || order.kind == EntryKind::kUnban ||
      (order.kind == EntryKind::kDemote && named->member.appointed()))
    return named;
  // The person has changed device since the order was given. It follows them, unless the keeper
  // would need a signature that names the new one.
  const Device* latest = device_of(named->member.account);
  const bool changes_role = order.kind == EntryKind::kKick || order.kind == EntryKind::kDemote;
  const bool needs_signature =
      order.kind == EntryKind::kPromote || (changes_role && latest->member.appointed());
  return needs_signature || latest->presence == Presence::kKicked ? nullptr : latest;
}

const Device* Ledger::named_by(const Entry& order) const {
  if (order.names_account) {
    const Device* device = device_of(order.name);
    const bool fits =
        device && (device->presence == Presence::kKicked) == (order.kind == EntryKind::kUnban);
    // The keeper accepts these orders only for the exact identity that their author has signed.
    const bool is_endorsed =
        fits && (order.kind == EntryKind::kUnban || order.kind == EntryKind::kPromote ||
                 device->member.appointed());
    return fits && (!is_endorsed || order.targets.contains(device->member.id)) ? device : nullptr;
  }
  if (order.kind == EntryKind::kUnban) {
    const Device* meant = order.targets.empty() ? nullptr : device(order.targets[0]);
    return meant && meant->presence == Presence::kKicked ? meant : nullptr;
  }
  if (!order.targets.empty()) {
    const Device* meant = device(order.targets[0]);
    if (!meant || meant->presence == Presence::kKicked) return nullptr;
    return order.kind != EntryKind::kPromote || meant->presence == Presence::kPresent ? meant
                                                                                      : nullptr;
  }
  if (const Member* member = roster_.find(order.name)) return device(member->id);
  if (!order.follows_name || order.kind == EntryKind::kPromote) return nullptr;
  const Device* gone = last_named([&](std::string_view name) { return name == order.name; });
  return gone && gone->presence != Presence::kKicked ? gone : nullptr;
}

bool Ledger::is_owed_invite(MemberId member) const {
  const Device* found = device(member);
  if (is_owner(member)) return true;
  return found && !found->is_shut_out() &&
         (!found->is_former_guest() || present_at_replacement_.contains(member));
}

bool Ledger::has_lapsed(MemberId member) const {
  const Device* found = secret_ ? device(member) : nullptr;
  return found && found->is_former_guest() && !present_at_replacement_.contains(member) &&
         !gone_since_replacement_.contains(member);
}

bool Ledger::is_stranger(MemberId member) const {
  const Device* found = device(member);
  return !is_owner(member) && (!found || found->is_barred || has_lapsed(member));
}

bool Ledger::may_read(MemberId member) const {
  return device(member) && !is_stranger(member) && !is_kicked(member);
}

Position Ledger::left_to_keeper(MemberId member) const {
  const Device* found = device(member);
  return std::max(found ? found->reads_after : meeting_began_,
                  last_blank_ > deleted_through_ ? last_blank_ : 0);
}

Position Ledger::withheld_from(MemberId member) const {
  return std::max(left_to_keeper(member), deleted_through_);
}

bool Ledger::may_read_to_its_removal(MemberId member) const {
  return !secret_ || gone_since_replacement_.contains(member);
}

Verdict Ledger::judge_join(const Entry& join) const {
  const Device* known = device(join.author.member);
  if (known && known->presence == Presence::kKicked) return Verdict::kKicked;
  const bool is_owner = deed_ && (join.key == deed_->owner || join.author.member == deed_->founder);
  if (known ? known->member.relay_only != join.relay_only : join.relay_only && is_owner)
    return Verdict::kOtherPart;
  if (known && known->boot == join.author.boot) {
    if (known->presence == Presence::kLeft) return Verdict::kLeft;
    if (known->presence == Presence::kPresent) return Verdict::kOutOfTurn;
  }
  const bool knows_of_end = join.rejoin && join.rejoin->ended == meeting_ended_;
  if (!in_session() || ((join.rejoin || is_left_over(join.author)) && !knows_of_end))
    return Verdict::kOutOfTurn;
  if (known && join.number != known->incarnation) return Verdict::kStaleIncarnation;
  if (join.name.empty()) return Verdict::kBadName;
  if (const Verdict verdict = judge_grant(join, rules_); verdict != Verdict::kAccepted)
    return verdict;
  if (known && known->presence == Presence::kPresent) {
    return known->member.name == join.name ? Verdict::kAccepted : Verdict::kOtherName;
  }
  if (roster_.find(join.name)) return Verdict::kNameTaken;
  const size_t limit = kMemberLimit + (join.beyond_limit ? kPlacesForModerators : 0);
  return roster_.members().size() < limit ? Verdict::kAccepted : Verdict::kCallFull;
}

Verdict Ledger::judge(const Entry& entry) const {
  if (entry.kind == EntryKind::kJoin) return judge_join(entry);
  const Device* author = author_of(entry);
  if (!author) return Verdict::kOutOfTurn;
  if (entry.token == Entry::kRetry || (is_order(entry.kind) && judged_orders_.is_retry(entry)))
    return Verdict::kRepeated;
  if (!in_session() && entry.kind != EntryKind::kLeave) return Verdict::kMeetingOver;
  if (author->member.relay_only && entry.kind != EntryKind::kLeave) return Verdict::kOnlyRelays;
  if (entry.kind == EntryKind::kChat && !may_chat(author->member.id))
    return Verdict::kOnlyModeratorsChat;
  if (entry.kind == EntryKind::kRecording && entry.setting != 0 &&
      proceedings_.only_moderators_record && !author->member.chairs())
    return Verdict::kOnlyModeratorsRecord;
  if (entry.kind == EntryKind::kBallot) return judge_voting(entry, *author);
  if (!is_order(entry.kind)) return Verdict::kAccepted;
  if (!author->member.moderator) return Verdict::kNotModerator;
  if (!verifier_->verify(author->key, signed_part(entry), entry.signature)) {
    return Verdict::kBadSignature;
  }
  if (entry.is_carried && judged_orders_.is_overruled(entry)) return Verdict::kOverruled;
  if (const Verdict verdict = judge_rank(entry, author->member); verdict != Verdict::kAccepted)
    return verdict;
  if (is_of_vote(entry.kind)) return judge_voting(entry, *author);
  if (entry.payload.size() > kMaxTitleBytes) return Verdict::kMalformed;
  if (!has_target(entry.kind)) return Verdict::kAccepted;
  return answers_visitor(entry.kind) ? judge_answer(entry) : judge_target(entry, *author);
}

Verdict Ledger::judge_target(const Entry& order, const Device& author) const {
  using enum EntryKind;
  const Device* target = target_of(order);
  if (order.kind == kUnban) return target ? Verdict::kAccepted : Verdict::kNotBanned;
  if (!target) return Verdict::kNoSuchMember;
  if (order.kind == kPromote && target->member.relay_only) return Verdict::kOnlyRelays;
  if (!order.targets.empty() && !order.names_account) {
    // If the name has passed to someone else, the author may have meant the new holder, or the
    // event could be read as being about them. Only an author who saw the rename has made sure that
    // a former name had no new holder.
    const Member& named = named_by(order)->member;
    const bool in_doubt = order.name == named.name
                              ? lost_their_names_.contains(named.id)
                              : !order.follows_name || roster_.find(order.name) != nullptr;
    if (in_doubt) return Verdict::kNamePassedOn;
  }
  if (author.member.stand_in && target->member.chairs()) return Verdict::kBeyondStandIn;
  if (rules_ >= Rules::kFourth && order.kind == kGiveFloor)
    return judge_floor(author.member, *target);
  // Its author demotes the person's other devices first, and may not have known of them all.
  if (rules_ >= Rules::kFourth && (order.kind == kKick || order.kind == kDemote) &&
      !target->is_retired && (target != &author || order.kind == kDemote) &&
      !person_of(*target).promoted_besides(target).empty()) {
    const Verdict verdict = judge_other_devices(author.member, *target);
    return verdict == Verdict::kAccepted ? Verdict::kOverruled : verdict;
  }
  if (order.kind == kKick && author.member.by_grant && target->member.appointed())
    return Verdict::kBeyondGrant;
  if (order.kind == kDemote) {
    if (target->member.id == owner_) return Verdict::kOwnerStays;
    return target->member.chairs() ? Verdict::kAccepted : Verdict::kIsGuest;
  }
  if (order.kind == kKick && target != &author && target->member.id == owner_)
    return Verdict::kOwnerStays;
  if (target != &author) return Verdict::kAccepted;
  if (order.kind == kKick) return Verdict::kOwnKick;
  const bool frees_itself = order.kind == kUnmute && bound_.contains(author.member.id);
  return frees_itself ? Verdict::kOwnMute : Verdict::kAccepted;
}

Outcome Ledger::apply(const Entry& entry) {
  const bool was_in_session = in_session();
  const uint64_t index_before = last_index_;
  Outcome outcome = apply_undated(entry);
  // An entry is at most one event, and only a reopening leaves a gap between two indexes.
  const uint64_t skipped = entry.kind == EntryKind::kCouncil ? entry.skipped_indexes : 0;
  LANTERNHALL_REQUIRE(last_index_ == index_before + skipped + (outcome.event ? 1 : 0));
  if (!was_in_session && has_text(entry.kind)) meeting_began_ = applied_;
  if (outcome.event) outcome.event->after_meeting = !was_in_session;
  if (outcome.event && entry.time_ms != 0) {
    outcome.event->time_ms = entry.time_ms;
    outcome.event->begins_meeting = outcome.event->index == proceedings_.first_index;
  }
  return outcome;
}

Outcome Ledger::apply_undated(const Entry& entry) {
  ++applied_;
  if (entry.is_blank) last_blank_ = applied_;
  if (entry.kind == EntryKind::kCouncil) {
    apply_council(entry);
    return {};
  }
  if (entry.kind == EntryKind::kInviteCode) {
    invite_code_ = entry.secret;
    return {};
  }
  if (entry.kind == EntryKind::kChatDays) chat_days_ = static_cast<uint32_t>(entry.number);
  if (entry.kind == EntryKind::kKeeperApproval || entry.kind == EntryKind::kChatDays) return {};
  if (entry.kind == EntryKind::kWaiting || entry.kind == EntryKind::kStoppedWaiting) {
    if (entry.kind == EntryKind::kStoppedWaiting) {
      lobby_.give_up(entry.author);
    } else if (door() == DoorState::kLobby && !device(entry.author.member)) {
      lobby_.enter(entry.author, entry.name, entry.number == 1, entry.time_ms);
    }
    return {};
  }
  if (entry.kind == EntryKind::kMuteEnded) return apply_end_of_mute(entry.author.member);
  if (entry.kind == EntryKind::kMuteResumed)
    return apply_resumed_mute(entry.author.member, entry.number == 1);
  if (entry.kind == EntryKind::kGoodbye) return apply_goodbye(entry.author);
  if (entry.kind == EntryKind::kNextMeeting) return apply_next_meeting();
  if (entry.kind == EntryKind::kCrowned) return apply_crown(entry);
  if (entry.kind == EntryKind::kTransferred) return apply_transfer(entry);
  if (entry.kind == EntryKind::kJoin) return apply_join(entry);
  if (entry.kind == EntryKind::kSuccession) return apply_succession(entry);
  if (entry.kind == EntryKind::kStandIn) return apply_stand_in(entry);
  if (entry.kind == EntryKind::kRefusal) return apply_refusal(entry);
  if (entry.kind == EntryKind::kCarriedKick) return apply_carried_kick(entry.author.member);
  if (rules_ >= Rules::kThird && is_order(entry.kind)) return apply_order(entry);
  const Device* author = present(entry.author);
  if (!author) return {Verdict::kOutOfTurn};
  if (is_request(entry.kind)) {
    if (entry.number != author->last_request + 1) return {Verdict::kOutOfTurn};
    // The meeting has only timed out, so the request may still count if its author turns out to
    // have stayed with others.
    if (sitting_ == Sitting::kLapsed && entry.kind != EntryKind::kLeave)
      return {Verdict::kOutOfTurn};
    return apply_request(entry);
  }
  if (entry.number != author->incarnation) return {Verdict::kOutOfTurn};
  Device& expired = devices_[entry.author.member];
  if (rules_ >= Rules::kThird && in_session() && !has_said_goodbye(expired.member.id) &&
      !expired.member.is_service)
    owe_goodbye_.insert(expired.member.id);
  expired.gone_ms = entry.time_ms;
  expired.said_goodbye = has_said_goodbye(expired.member.id);
  remove(expired, Presence::kExpired);
  return {Verdict::kAccepted, expired.member.id, next_event(EventKind::kLeave, expired)};
}

void Ledger::apply_council(const Entry& entry) {
  const CouncilPolicy in_force = applied_ == 1 ? entry.seating.policy : policy();
  if (applied_ == 1) std::tie(deed_, call_) = std::tie(entry.deed, entry.call);
  if (applied_ == 1 && deed_) named_owner_ = verifier_->id_of(deed_->owner);
  if (proceedings_.first_index > last_index_) proceedings_.first_index += entry.skipped_indexes;
  last_index_ += entry.skipped_indexes;
  summary_.council_position = applied_;
  summary_.lineage.note(applied_, entry.seating.tag);
  summary_.seating = entry.seating;
  summary_.seating.policy = in_force;
  if (entry.rules > rules_) {
    if (rules_ < Rules::kThird && entry.rules >= Rules::kThird) begin_judging_orders();
    if (rules_ < Rules::kFourth && entry.rules >= Rules::kFourth) begin_fourth_rules();
    rules_ = entry.rules;
    suspended_.clear();
    end_meeting_if_empty();
  }
  if (entry.begins_meeting) apply_mark(entry);
}

// A peer that started from a snapshot of release 0.6.0 does not know where anyone left, so no other
// may go by that.
void Ledger::begin_fourth_rules() {
  for (auto& [id, device] : devices_) device.gone_at = device.incarnation;
  std::erase_if(proceedings_.floor, [this](MemberId member) { return !roster_.find(member); });
}

Outcome Ledger::apply_join(const Entry& join) {
  Outcome outcome{judge_join(join), join.author.member};
  if (outcome.verdict != Verdict::kAccepted) return outcome;
  if (deed_ && join.key == deed_->owner) owner_ = join.author.member;
  const bool is_first_join = !device(join.author.member);
  const bool creator =
      deed_ ? is_first_join && join.author.member == deed_->founder : devices_.empty();
  const bool restarted = roster_.find(join.author.member) != nullptr;
  // A meeting begins with its first person, since services may have been waiting for days.
  if (rules_ > Rules::kFirst &&
      (roster_.members().empty() || (!join.is_service && !restarted && !roster_.has_people())))
    proceedings_.first_index = last_index_ + 1;
  Device& joined = devices_[join.author.member];
  joined.member.id = join.author.member;
  joined.member.relay_only = join.relay_only;
  if (joined.member.name != join.name) rename(joined, join.name);
  for (const MemberId id : join.targets) {
    if (device(id) && !roster_.find(id)) lost_their_names_.insert(id);
  }
  lost_their_names_.erase(join.author.member);
  owe_goodbye_.erase(join.author.member);
  said_goodbye_.erase(join.author.member);
  joined.member.moderator |= creator || joined.member.id == owner_;
  joined.member.is_service = join.is_service;
  joined.is_barred = joined.was_barred = false;
  joined.has_resumed = is_left_over(join.author) && joined.gone_at > meeting_ended_;
  joined.known_rules = join.known_rules;
  orders_await_people_ &= join.is_service;
  const std::string last_account = joined.member.account;
  outcome.forgotten = apply_grant(join, joined);
  joined.member.muted |= join.follows_name;
  if (join.binds) bound_.insert(joined.member.id);
  if (join.binds && !join.targets.empty() && outdated_mutes_.contains(join.targets[0]))
    outdated_mutes_.insert(joined.member.id);
  lobby_.on_joined(joined.member.id);
  if (join.is_service ? joined.member.stand_in : joined.member.chairs()) end_stand_in();
  const bool recorded = std::ranges::count(proceedings_.recorders, joined.member.id) > 0;
  if (joined.boot != join.author.boot) begin_run(joined, join.author.boot);
  if (join.rejoin && is_left_over(join.author)) apply_rejoin(joined, *join.rejoin);
  if (joined.member.muted) last_mutes_[joined.member.id] = applied_;
  outcome.is_first_join = joined.incarnation == 0;
  if (outcome.is_first_join) joined.reads_after = meeting_began_;
  joined.key = join.key;
  joined.incarnation = applied_;
  joined.presence = Presence::kPresent;
  joined.is_retired = false;
  note_latest_device(joined.member.account);
  if (last_account != joined.member.account) note_latest_device(last_account);
  publish(joined);
  if (!restarted) {
    outcome.event = next_event(EventKind::kJoin, joined);
  } else if (recorded && rules_ > Rules::kFirst) {
    outcome.event = next_event(EventKind::kRecording, joined);
    outcome.event->text = kSwitchWords[0];
  }
  if (devices_.size() > kMostDevices && outcome.forgotten == kNobody)
    outcome.forgotten = forget_longest_gone();
  return outcome;
}

void Ledger::rename(Device& device, std::string_view name) {
  Member& member = device.member;
  std::erase_if(former_names_, [&](const FormerName& former) {
    return former.member == member.id && former.name == name;
  });
  if (!member.name.empty()) {
    if (former_names_.size() == kMostFormerNames) former_names_.erase(former_names_.begin());
    former_names_.push_back({member.id, device.incarnation, member.name, member.muted});
  }
  member.name = name;
}

void Ledger::begin_run(Device& device, BootId boot) {
  const RunId run{device.member.id, boot};
  std::erase_if(replaced_, [&](const ReplacedRun& each) { return each.run == run; });
  if (device.incarnation != 0) {
    if (replaced_.size() == kMostReplacedRuns) replaced_.erase(replaced_.begin());
    replaced_.push_back({{run.member, device.boot}, device.last_request});
  }
  last_mutes_.erase(run.member);
  if (!roster_.find(run.member)) proceedings_.floor.erase(run.member);
  proceedings_.set_recording(run.member, false);
  device.boot = boot;
  device.last_request = 0;
  device.lines = 0;
  device.microphone_muted = 0;
}

Outcome Ledger::apply_crown(const Entry& crown) {
  if (!crown.targets.empty() && device(crown.targets[0]))
    crowns_[crown.targets[0]] = {crown.author, crown.number};
  return {};
}

Outcome Ledger::apply_transfer(const Entry& record) {
  const TransferTicket ticket{record.author, record.number};
  std::erase_if(crowns_, [&](const auto& crown) { return crown.second == ticket; });
  last_answer_ = applied_;
  return {};
}

Outcome Ledger::apply_succession(const Entry& succession) {
  if (roster_.has_moderator() || !present(succession.author)) return {Verdict::kOutOfTurn};
  Device& successor = devices_[succession.author.member];
  successor.member.moderator = true;
  publish(successor);
  return {Verdict::kAccepted, successor.member.id};
}

Outcome Ledger::apply_stand_in(const Entry& entry) {
  end_stand_in();
  const Device* named = present(entry.author);
  if (!named || named->member.moderator || named->member.relay_only ||
      bound_.contains(named->member.id))
    return {};
  Device& guest = devices_[entry.author.member];
  guest.member.moderator = guest.member.stand_in = true;
  publish(guest);
  return {Verdict::kAccepted, guest.member.id};
}

void Ledger::end_stand_in() {
  const Member* sitting = roster_.stand_in();
  if (!sitting) return;
  Device& guest = devices_[sitting->id];
  guest.member.moderator = guest.member.stand_in = false;
  publish(guest);
}

void Ledger::remove(Device& device, Presence why) {
  if (device.member.stand_in) end_stand_in();
  if (secret_ && roster_.find(device.member.id)) gone_since_replacement_.insert(device.member.id);
  proceedings_.set_hand(device.member.id, false);
  // Release 0.6.0 keeps the floor for one who is dropped, and all must agree on who is heard. So
  // under its rules the floor ends only when another run takes that one's place.
  if (why != Presence::kExpired || rules_ >= Rules::kFourth || has_said_goodbye(device.member.id))
    proceedings_.floor.erase(device.member.id);
  if (why != Presence::kExpired) {
    proceedings_.set_recording(device.member.id, false);
    owe_goodbye_.erase(device.member.id);
  }
  said_goodbye_.erase(device.member.id);
  device.presence = why;
  device.gone_at = applied_;
  const bool was_present = roster_.find(device.member.id) != nullptr;
  publish(device);
  end_meeting_if_empty(was_present && !device.member.is_service);
}

// Applies a kick that was carried over from another history. No moderator of this history gave the
// order, so applications see a leave.
Outcome Ledger::apply_carried_kick(MemberId member) {
  Outcome outcome{Verdict::kAccepted, member};
  Device& kicked = devices_[member];
  kicked.member.id = member;
  if (roster_.find(member)) outcome.event = next_event(EventKind::kLeave, kicked);
  remove(kicked, Presence::kKicked);
  return outcome;
}

Outcome Ledger::apply_refusal(const Entry& refusal) {
  if (refused_.size() == kMostRefusedRuns) refused_.erase(refused_.begin());
  refused_.push_back({refusal.author, static_cast<Verdict>(refusal.number)});
  if (const Device* known = device(refusal.author.member);
      known && refused_.back().why == Verdict::kAccountBanned && !roster_.find(known->member.id))
    devices_[known->member.id].is_barred = true;
  return {};
}

Outcome Ledger::apply_request(const Entry& request) {
  Device& author = devices_[request.author.member];
  author.last_request = request.number;
  last_answer_ = applied_;
  if (request.kind == EntryKind::kChat) ++author.lines;
  const Verdict verdict = judge(request);
  return verdict == Verdict::kAccepted ? carry_out(request) : Outcome{verdict};
}

void Ledger::note_warrant(const Entry& order, const Device& author) {
  const bool changes_role = order.kind == EntryKind::kKick || order.kind == EntryKind::kPromote;
  warrants_.note(order, author.key, changes_role && target_of(order)->member.appointed());
  if (!warrants_.is_full()) return;
  std::set<MemberId> moderators;
  for (const auto& [id, device] : devices_) {
    if (device.is_appointed()) moderators.insert(id);
  }
  if (order.kind == EntryKind::kPromote) moderators.insert(target_of(order)->member.id);
  warrants_.make_room(std::move(moderators), *verifier_);
}

Outcome Ledger::carry_out(const Entry& request) {
  Device& author = devices_[request.author.member];
  Outcome outcome;
  orders_await_people_ |= traits_of(request.kind).lasts == Lasts::kAsLimitsDo &&
                          author.member.is_service && !roster_.has_people();
  note_warrant(request, author);
  if (request.kind >= EntryKind::kPost && request.kind != EntryKind::kDemote) {
    outcome.event = is_of_vote(request.kind) ? apply_voting(request, author)
                                             : apply_to_meeting(request, author);
    outcome.subject = outcome.event->subject;
    return outcome;
  }
  if (request.kind == EntryKind::kReplaceInvite) {
    replace_secret(request);
    return outcome;
  }
  if (request.kind == EntryKind::kSetCouncil) {
    summary_.seating.policy = request.seating.policy;
    return outcome;
  }
  if (request.kind == EntryKind::kDeleteChat) {
    const Position through = rules_ >= Rules::kThird ? request.seen : applied_;
    deleted_through_ = std::max(deleted_through_, std::min(through, applied_ - 1));
    return outcome;
  }
  Device& subject = is_order(request.kind) ? devices_[target_of(request)->member.id] : author;
  outcome.subject = subject.member.id;
  switch (request.kind) {
    case EntryKind::kChat:
      outcome.event = next_event(EventKind::kChat, author);
      break;
    case EntryKind::kLeave:
      remove(subject, Presence::kLeft);
      outcome.event = next_event(EventKind::kLeave, author);
      break;
    case EntryKind::kKick:
      outcome.event = next_event(EventKind::kKick, author);
      outcome.event->target_was_present = roster_.find(subject.member.id) != nullptr;
      ban(subject, request);
      break;
    case EntryKind::kPromote:
      subject.member.moderator = true;
      subject.member.stand_in = subject.member.by_grant = false;
      break;
    case EntryKind::kDemote:
      demote(subject, request);
      break;
    case EntryKind::kUnban:
      unban(subject);
      break;
    default:
      apply_muting(request, author, subject);
      outcome.event =
          next_event(subject.member.muted ? EventKind::kMute : EventKind::kUnmute, author);
  }
  if (outcome.event) {
    if (is_order(request.kind)) {
      const bool passed_on =
          lost_their_names_.contains(subject.member.id) && !request.names_account;
      outcome.event->target = passed_on ? request.name : std::string_view(subject.member.name);
      outcome.event->subject = subject.member.id;
      outcome.event->target_account = subject.member.account;
    }
    outcome.event->text = request.text;
  }
  publish(subject);
  return outcome;
}

void Ledger::apply_muting(const Entry& order, const Device& author, Device& subject) {
  Member& member = subject.member;
  member.muted = order.kind == EntryKind::kMute;
  if (member.muted) {
    last_mutes_[member.id] = applied_;
    if (&subject != &author) outdated_mutes_.erase(member.id);
    if (order.binds && &subject != &author) bound_.insert(member.id);
    if (order.binds && member.stand_in) end_stand_in();
  } else {
    unmute_namesakes(order, author);
  }
  for (FormerName& former : former_names_) {
    if (former.member == member.id && former.name == order.name) former.muted = member.muted;
  }
}

void Ledger::replace_secret(const Entry& order) {
  if (const std::optional<Secret> retired = secret_ ? secret_ : order.first_secret) {
    if (retired_secrets_.size() == kMostRetiredSecrets)
      retired_secrets_.erase(retired_secrets_.begin());
    retired_secrets_.push_back(*retired);
  }
  secret_ = order.secret;
  lobby_.clear();
  present_at_replacement_.clear();
  gone_since_replacement_.clear();
  for (const Member& member : roster_.members()) present_at_replacement_.insert(member.id);
}

void Ledger::unmute_namesakes(const Entry& order, const Device& author) {
  if (order.targets.empty()) return;
  for (auto& [id, device] : devices_) {
    if (!device.member.muted || device.presence == Presence::kPresent) continue;
    const bool listed = order.targets.contains(id) || order.unseen.contains(id);
    // Earlier rules take an account for a name too.
    const bool has_name =
        device.member.name == order.name && (!order.names_account || rules_ < Rules::kFourth);
    if (!listed && !has_name) continue;
    if (author.member.stand_in && device.member.chairs()) continue;
    device.member.muted = false;
    publish(device);
  }
}

Applied Ledger::next_event(EventKind kind, const Device& from) {
  last_answer_ = applied_;
  return {.index = ++last_index_,
          .kind = kind,
          .from = from.member.name,
          .author = from.member.id,
          .account = from.member.account,
          .by_service = from.member.is_service};
}

void Ledger::publish(const Device& device) {
  const MemberId id = device.member.id;
  for (FormerName& former : former_names_) {
    if (former.member == id) former.muted &= device.member.muted;
  }
  if (!device.member.muted) {
    bound_.erase(id);
    outdated_mutes_.erase(id);
  }
  std::erase(roster_.silenced_, id);
  if (device.member.muted || device.presence == Presence::kKicked) {
    roster_.silenced_.push_back(id);
  }
  std::vector<Member>& members = roster_.members_;
  const auto listed = std::ranges::find(members, id, &Member::id);
  if (listed == members.end()) {
    if (device.presence == Presence::kPresent) members.push_back(device.member);
    roster_.index_.extend(members, &Member::id);
  } else if (device.presence == Presence::kPresent) {
    *listed = device.member;
  } else {
    members.erase(listed);
    roster_.index_.rebuild(members, &Member::id);
  }
}

// Forgets one former member. It is never one whom an order still concerns, and it is the one who
// left first. Under earlier rules, all who said goodbye went before any who were dropped.
MemberId Ledger::forget_longest_gone() {
  const auto claim = [this](const auto& each) {
    const Device& device = each.second;
    const bool gone = device.presence == Presence::kLeft || device.presence == Presence::kExpired;
    const bool needed = !gone || device.member.muted || device.member.appointed() ||
                        (deed_ && each.first == deed_->founder);
    return rules_ >= Rules::kFourth ? std::tuple(needed, Presence::kLeft, device.gone_at)
                                    : std::tuple(needed, device.presence, device.incarnation);
  };
  const auto weakest = std::ranges::min_element(devices_, {}, claim);
  if (std::get<0>(claim(*weakest))) return kNobody;
  const MemberId member = weakest->first;
  forget(member);
  return member;
}

void Ledger::forget(MemberId member) {
  for (std::set<MemberId>* members :
       {&lost_their_names_, &present_at_replacement_, &gone_since_replacement_, &owe_goodbye_,
        &bound_, &outdated_mutes_, &proceedings_.floor})
    members->erase(member);
  last_mutes_.erase(member);
  crowns_.erase(member);
  proceedings_.set_recording(member, false);
  std::erase(roster_.silenced_, member);
  note_latest_device(devices_.extract(member).mapped().member.account);
}

StoredSnapshot Ledger::snapshot(Term term) const {
  constexpr size_t kRoomForEach = 2 * sizeof(Device) + kMaxNameBytes;
  size_t items = devices_.size() + former_names_.size() + lobby_.visitors().size() + 4;
  items += suspended_.size() + warrants().size() + judged_orders_.encode().size() / kRoomForEach;
  items += (encode_grants().size() + (vote_ ? vote_->encode().size() : 0) + title_.size() +
            proceedings_.floor.size() * sizeof(MemberId)) /
               kRoomForEach +
           1;
  items += (recent_orders_.encode().size() + encode_absences().size()) / kRoomForEach + 1;
  StoredSnapshot snapshot{
      applied_,
      Bytes(items * kRoomForEach + retired_secrets_.size() * sizeof(Secret) + sizeof(Lineage))};
  Writer out(snapshot.bytes);
  Summary summary = summary_;
  summary.end = {term, applied_};
  Encoder{out}(summary, last_index_, secret_, invite_code_);
  const auto put = [&](const Device& device) {
    Encoder{out}(device, std::string_view(device.member.name));
  };
  for (const Member& member : roster_.members()) put(devices_.at(member.id));
  for (const auto& [id, device] : devices_) {
    if (device.presence != Presence::kPresent) put(device);
  }
  write_additions(out);
  snapshot.bytes.resize(out.size());
  snapshot.bytes.shrink_to_fit();
  return snapshot;
}

// kNobody, with which no device can begin, marks the end of the devices. Older snapshots end
// there, after the stand-in, or before any of the last four lists.
void Ledger::write_additions(Writer& out) const {
  const Member* sitting = roster_.stand_in();
  Encoder{out}(kNobody, sitting ? sitting->id : kNobody, uint64_t{retired_secrets_.size()});
  for (const Secret& secret : retired_secrets_) Encoder{out}(secret);
  Encoder{out}(uint64_t{former_names_.size()});
  for (const FormerName& former : former_names_) {
    Encoder{out}(former.member, former.joined, former.muted, std::string_view(former.name));
  }
  const auto write = [&](const std::set<MemberId>& members) {
    out.varint(members.size());
    for (const MemberId member : members) out.fixed(member);
  };
  write(lost_their_names_);
  write(present_at_replacement_);
  write(gone_since_replacement_);
  out.varint(last_mutes_.size());
  for (const auto& [member, position] : last_mutes_) Encoder{out}(member, position);
  write(bound_);
  Encoder{out}(meeting_began_, deleted_through_, last_blank_);
  for (const auto& [id, device] : devices_) Encoder{out}(device.lines, device.reads_after);
  out.varint(crowns_.size());
  for (const auto& [member, ticket] : crowns_) Encoder{out}(member, ticket);
  write(outdated_mutes_);
  proceedings_.write(out);
  lobby_.write(out);
  if (rules_ == Rules::kFirst) return out.fixed(ordered_door_);
  out.fixed(static_cast<uint8_t>(static_cast<uint8_t>(ordered_door_) | kRulesFollow));
  Encoder{out}(rules_, sitting_, meeting_ended_, uint64_t{suspended_.size()});
  for (const SuspendedLimits& limits : suspended_) limits.write(out);
  warrants_.write(out);
  for (const auto& [id, device] : devices_) Encoder{out}(device.microphone_muted);
  Encoder{out}(chat_days_);
  if (rules_ < Rules::kThird) return;
  const Bytes orders = judged_orders_.encode();
  const Bytes keys = keys_of_absent_moderators();
  std::set<MemberId> relays;
  for (const auto& [id, device] : devices_) {
    if (device.member.relay_only) relays.insert(id);
  }
  const Bytes grants = encode_grants();
  const Bytes vote = vote_ ? vote_->encode() : Bytes{};
  const Bytes absences = encode_absences();
  const Bytes recent = recent_orders_.encode();
  const std::array<ByteView, 6> blobs{orders, keys, grants, vote, absences, recent};
  const std::string_view title = title_;
  Encoder{out}.extensions(
      extension<1>(deed_), extension<2>(owner_), extension<15>(owe_goodbye_),
      extension<16>(said_goodbye_), extension<25>(blobs[0]), extension<26>(blobs[1]),
      extension<55>(relays), extension<90>(call_), extension<91>(blobs[2]),
      extension<92>(demands_grants_), extension<93>(proceedings_.speech_limited_by),
      extension<94>(proceedings_.only_moderators_record), extension<95>(proceedings_.floor),
      extension<96>(title), extension<97>(blobs[3]), extension<98>(orders_await_people_),
      extension<100>(blobs[4]), extension<110>(blobs[5]));
}

void Ledger::read_additions(Reader& in) {
  in.fixed<MemberId>();
  if (const auto id = in.fixed<MemberId>(); id != kNobody) {
    const Member* sitting = roster_.find(id);
    if (!sitting || !sitting->moderator) return in.fail();
    devices_[id].member.stand_in = true;
    publish(devices_[id]);
  }
  if (in.remaining() == 0) return;
  retired_secrets_.resize(in.varint_up_to(kMostRetiredSecrets));
  for (Secret& secret : retired_secrets_) Decoder{in}(secret);
  former_names_.resize(in.varint_up_to(kMostFormerNames));
  for (FormerName& former : former_names_) {
    Decoder{in}(former.member, former.joined, former.muted);
    former.name = in.text();
    if (former.name.size() > kMaxNameBytes) in.fail();
  }
  const auto read = [&](std::set<MemberId>& members) {
    for (uint64_t left = in.varint_up_to(devices_.size()); left > 0; --left)
      members.insert(in.fixed<MemberId>());
  };
  read(lost_their_names_);
  read(present_at_replacement_);
  if (in.remaining() > 0) read(gone_since_replacement_);
  if (in.remaining() == 0) return;
  for (uint64_t left = in.varint_up_to(devices_.size()); left > 0; --left) {
    const auto member = in.fixed<MemberId>();
    Decoder{in}(last_mutes_[member]);
  }
  if (in.remaining() > 0) read(bound_);
  if (in.remaining() == 0) return;
  Decoder{in}(meeting_began_, deleted_through_, last_blank_);
  for (auto& [id, device] : devices_) Decoder{in}(device.lines, device.reads_after);
  if (in.remaining() == 0) return;
  for (uint64_t left = in.varint_up_to(devices_.size()); left > 0; --left) {
    const auto member = in.fixed<MemberId>();
    if (!device(member)) return in.fail();
    Decoder{in}(crowns_[member]);
  }
  if (in.remaining() == 0) return;
  read(outdated_mutes_);
  proceedings_.read(in);
  lobby_.read(in);
  const auto door = in.fixed<uint8_t>();
  ordered_door_ = static_cast<DoorState>(door & ~kRulesFollow);
  if (ordered_door_ > DoorState::kLocked) in.fail();
  if ((door & kRulesFollow) == 0) return;
  Decoder{in}(rules_, sitting_, meeting_ended_);
  if (rules_ == Rules::kFirst || rules_ > rules_of(this_release()) || sitting_ > Sitting::kLapsed)
    in.fail();
  suspended_.resize(in.varint_up_to(SuspendedLimits::kMostMeetings));
  for (SuspendedLimits& limits : suspended_) limits.read(in);
  warrants_.read(in);
  for (auto& [id, device] : devices_) Decoder{in}(device.microphone_muted);
  Decoder{in}(chat_days_);
  if (rules_ >= Rules::kThird) read_extensions(in);
}

void Ledger::read_extensions(Reader& in) {
  ByteView orders;
  ByteView keys;
  std::set<MemberId> relays;
  ByteView grants;
  ByteView vote;
  ByteView recent;
  ByteView absences;
  std::string_view title;
  Decoder{in}.extensions(
      extension<1>(deed_), extension<2>(owner_), extension<15>(owe_goodbye_),
      extension<16>(said_goodbye_), extension<25>(orders), extension<26>(keys),
      extension<55>(relays), extension<90>(call_), extension<91>(grants),
      extension<92>(demands_grants_), extension<93>(proceedings_.speech_limited_by),
      extension<94>(proceedings_.only_moderators_record), extension<95>(proceedings_.floor),
      extension<96>(title), extension<97>(vote), extension<98>(orders_await_people_),
      extension<100>(absences), extension<110>(recent));
  if (!recent_orders_.decode(recent)) in.fail();
  for (auto& [id, device] : devices_) {
    device.member.relay_only = relays.contains(id);
    if (device.member.relay_only) publish(device);
  }
  title_ = title;
  if (deed_) named_owner_ = verifier_->id_of(deed_->owner);
  if (!vote.empty()) vote_ = voting::Vote::decode(vote);
  if (!restore_absences(absences) || !restore_grants(grants) || vote.empty() == vote_.has_value())
    in.fail();
  if (!judged_orders_.decode(orders) || !restore_keys_of_absent_moderators(keys)) in.fail();
}

bool Ledger::read(const StoredSnapshot& snapshot) {
  Reader in(snapshot.bytes);
  Decoder{in}(summary_, last_index_, secret_, invite_code_);
  while (in.remaining() > 0 && Reader(in).fixed<MemberId>() != kNobody) {
    auto device = read_as<Device>(in);
    device.member.name = in.text();
    const bool fresh = devices_.emplace(device.member.id, device).second;
    if (!fresh || device.member.name.size() > kMaxNameBytes) in.fail();
    publish(device);
  }
  if (in.remaining() > 0) read_additions(in);
  applied_ = snapshot.covers;
  return in.ok() && in.remaining() == 0 && summary_.end.position == snapshot.covers &&
         !council().empty() && summary_.council_position > 0 &&
         summary_.council_position <= snapshot.covers;
}

bool Ledger::restore(const StoredSnapshot& snapshot) {
  Ledger restored(*verifier_);
  if (!restored.read(snapshot)) return false;
  *this = std::move(restored);
  return true;
}

bool Ledger::has_later_rules(const StoredSnapshot& snapshot, const Verifier& verifier) {
  Ledger partial(verifier);
  return !partial.read(snapshot) && partial.rules_ > rules_of(this_release());
}

}  // namespace lanternhall::control
