#include "core/keeper/server/access_list.h"

namespace lanternhall::keeper {
namespace {

template <class T>
void push_within(std::vector<T>& items, const T& item, size_t most) {
  if (items.size() == most) items.erase(items.begin());
  items.push_back(item);
}

// When the list is full, the role with the lowest worth is forgotten first.
int worth_of(Role role) {
  return role == Role::kModerator ? 3 : role == Role::kBanned ? 2 : role == Role::kGuest ? 1 : 0;
}

}  // namespace

Role AccessList::role_of(MemberId member) const {
  const auto found = std::ranges::find(people_, member, &Person::member);
  return found == people_.end() ? Role::kStranger : found->role;
}

std::optional<Position> AccessList::reads_after(MemberId member) const {
  const auto found = std::ranges::find(people_, member, &Person::member);
  return found == people_.end() ? std::nullopt : std::optional(found->reads_after);
}

bool AccessList::has_moderator_in(const BanFilter& bans) const {
  return std::ranges::any_of(people_, [&](const Person& one) {
    return one.role == Role::kModerator && bans.may_hold(one.member);
  });
}

void AccessList::note_kick(const Change& order, const CipherSuite& suite) {
  if (!order.endorsement ||
      (order.kind != Change::Kind::kBan && order.kind != Change::Kind::kUnban))
    return;
  push_within(additions.kicks, {order.member, suite.member_id(order.endorsement->moderator)},
              kMostKicks);
}

MemberId AccessList::kicker_of(MemberId member) const {
  using Kick = Additions::Kick;
  const std::vector<Kick>& kicks = additions.kicks;
  const auto last = std::ranges::find(kicks.rbegin(), kicks.rend(), member, &Kick::member);
  const bool is_told =
      last != kicks.rend() && std::ranges::count(last, kicks.rend(), last->by, &Kick::member) == 0;
  return is_told ? last->by : kNobody;
}

AccessStatus AccessList::status_at_door(const PublicKey& secret,
                                        const std::optional<PublicKey>& code) const {
  if (secret != secret_) return AccessStatus::kShutOut;
  if (door_ == Door::kLocked) return AccessStatus::kLockedOut;
  const bool has_code = !code_ || (*code_ != PublicKey{} && code == code_);
  return door_ == Door::kOpen && has_code ? AccessStatus::kAdmitted : AccessStatus::kMustWait;
}

std::optional<WrappedKey> AccessList::key_for(const Credentials& shown) const {
  // The first matching key is used, so that a host cannot spoil one that an earlier host has
  // wrapped.
  const auto found = std::ranges::find_if(keys_, [&](const WrappedKey& key) {
    return shown.secret_tags.contains(Credentials::Tag{key.tag});
  });
  return found == keys_.end() ? std::nullopt : std::optional(*found);
}

bool AccessList::needs_endorsement(const Change& change) const {
  using enum Change::Kind;
  if (change.kind == kBan) return role_of(change.member) == Role::kModerator;
  if (change.kind == kDoor) return change.door < door_ || change.door == Door::kOpen;
  return change.kind == kPromote || change.kind == kUnban || change.kind == kLink ||
         change.kind == kDelete || change.kind == kDemote || change.kind == kDemandGrants ||
         change.kind == kWaiveGrants;
}

bool AccessList::use_endorsement(const Change& change, const CipherSuite& suite,
                                 const RecordId& record) {
  const std::optional<Endorsement>& by = change.endorsement;
  return by && role_of(suite.member_id(by->moderator)) == Role::kModerator &&
         is_endorsed(suite, record, change) && use_up(*by, suite);
}

void AccessList::apply(const Change& change, Position position, const CipherSuite& suite,
                       const RecordId& record) {
  if (change.kind == Change::Kind::kMeeting || change.kind == Change::Kind::kAdmit)
    additions.is_closed = change.kind == Change::Kind::kMeeting;
  if (needs_endorsement(change) && !use_endorsement(change, suite, record)) {
    if (demands_grants &&
        (change.kind == Change::Kind::kDoor || change.kind == Change::Kind::kUnban))
      apply_unchecked(change);
    return;
  }
  note_kick(change, suite);
  Change placed = change;
  placed.position = position;
  if (change.kind == Change::Kind::kDelete && change.position != 0)
    placed.position = std::max(deleted_through_, std::min(change.position, position));
  apply_unchecked(placed);
}

Position AccessList::may_recall_after(MemberId member) const {
  return role_of(member) == Role::kModerator ? 0 : reads_after(member).value_or(meeting_began_);
}

void AccessList::recall(const Change& change, const CipherSuite& suite, const RecordId& record) {
  if (!change.endorsement || !is_endorsed(suite, record, change)) return;
  const MemberId signer = suite.member_id(change.endorsement->moderator);
  if (role_of(signer) == Role::kStranger || role_of(signer) == Role::kBanned) return;
  const Position after = std::max(change.position, may_recall_after(signer));
  if (change.member == kNobody) {
    additions.recalled_after = std::min(additions.recalled_after.value_or(after), after);
  } else if (!reads_after(change.member)) {
    set_role(change.member, Role::kStranger);
  }
  for (Person& one : people_) {
    if (one.member == change.member) one.reads_after = std::min(one.reads_after, after);
  }
}

AccessList::EndorsementId AccessList::id_of(const Endorsement& endorsement,
                                            const CipherSuite& suite) {
  return EndorsementId{suite.short_hash(endorsement.moderator, encode(endorsement.nonce))};
}

bool AccessList::has_used(const Endorsement& endorsement, const CipherSuite& suite) const {
  return std::ranges::find(used_, id_of(endorsement, suite)) != used_.end();
}

bool AccessList::use_up(const Endorsement& endorsement, const CipherSuite& suite) {
  if (has_used(endorsement, suite)) return false;
  push_within(used_, id_of(endorsement, suite), kMostEndorsements);
  return true;
}

void AccessList::clear() {
  std::vector<EndorsementId> used = std::move(used_);
  *this = {};
  used_ = std::move(used);
}

void AccessList::apply_unchecked(const Change& change) {
  const Role role = role_of(change.member);
  switch (change.kind) {
    case Change::Kind::kAdmit:
      if (role < Role::kModerator) set_role(change.member, Role::kGuest);
      return;
    case Change::Kind::kLeave:
      if (role == Role::kGuest) set_role(change.member, Role::kFormerGuest);
      return;
    case Change::Kind::kBan:
      set_role(change.member, Role::kBanned);
      bans_.add(change.member);
      code_ = PublicKey{};
      return;
    case Change::Kind::kPromote:
      if (role != Role::kBanned) set_role(change.member, Role::kModerator);
      return;
    case Change::Kind::kUnban:
      if (role == Role::kBanned) set_role(change.member, Role::kStranger);
      bans_ = {};
      for (const Person& one : people_) {
        if (one.role == Role::kBanned) bans_.add(one.member);
      }
      return;
    case Change::Kind::kDoor:
      door_ = change.door;
      if (door_ == Door::kOpen) code_.reset();
      return;
    case Change::Kind::kLink:
      secret_ = change.key;
      push_within(keys_, change.wrapped, kMostSecrets);
      for (Person& one : people_) {
        if (one.role == Role::kFormerGuest) one.role = Role::kStranger;
      }
      return;
    case Change::Kind::kCode:
      code_ = change.key;
      return;
    case Change::Kind::kNoCode:
      if (door_ == Door::kOpen) code_.reset();
      return;
    case Change::Kind::kDemandGrants:
    case Change::Kind::kWaiveGrants:
      demands_grants = change.kind == Change::Kind::kDemandGrants;
      return;
    case Change::Kind::kDemote:
      if (role == Role::kModerator) set_role(change.member, Role::kGuest);
      return;
    case Change::Kind::kMeeting:
      meeting_began_ = change.position;
      return;
    case Change::Kind::kDelete:
      deleted_through_ = change.position;
      return;
    case Change::Kind::kRecall:
    case Change::Kind::kPresence:
      return;
    case Change::Kind::kForget:
      if (role < Role::kModerator)
        std::erase_if(people_, [&](const Person& one) { return one.member == change.member; });
      return;
  }
}

void AccessList::set_role(MemberId member, Role role) {
  const Position first = reads_after(member).value_or(meeting_began_);
  std::erase_if(people_, [member](const Person& one) { return one.member == member; });
  people_.push_back({member, role, first});
  if (people_.size() <= kMostPeople) return;
  people_.erase(
      std::ranges::min_element(people_, {}, [](const Person& one) { return worth_of(one.role); }));
}

}  // namespace lanternhall::keeper
