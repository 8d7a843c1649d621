#include "core/log/replica/doorkeeper.h"

#include "core/crypto/cipher_suite.h"

namespace lanternhall::control {
namespace {

bool is_owners(const Ledger& ledger, const Entry& join) {
  return ledger.deed() && join.key == ledger.deed()->owner;
}

// Release 0.6.0 says only whether a run stayed awake and on the roster until its meeting ended,
// which it never says of a service.
Duration absence_of(const Knock& knock) {
  if (knock.release > Release{}) return std::chrono::seconds(knock.absent_s);
  return knock.rejoin && !knock.rejoin->stayed && !knock.is_service ? keeper::kMeetingEndsAfter
                                                                    : Duration{};
}

}  // namespace

Secret pass_for(const CipherSuite& suite, const Secret& secret_or_code, const PublicKey& key) {
  return suite.hash(secret_or_code, key);
}

Entry join_for(const Ledger& ledger, const Contact& from, const Knock& knock) {
  const Device* device = ledger.device(from.id);
  // A run that was dropped may have missed its own last join.
  const bool same_run = device && device->boot == from.boot;
  Entry join{.kind = EntryKind::kJoin,
             .author = {from.id, from.boot},
             .number = same_run ? device->incarnation : knock.replaces,
             .name = knock.name.size() <= kMaxNameBytes ? knock.name : std::string_view{},
             .key = from.key,
             .rejoin = knock.rejoin};
  join.relay_only = knock.relay_only;
  join.beyond_limit = (device && device->member.appointed()) || is_owners(ledger, join);
  join.grant = knock.grant;
  join.is_service = knock.is_service || knock.relay_only;
  return join;
}

bool is_same_account(const Device& device, const Entry& join) {
  if (device.member.account.empty() || join.grant.empty()) return false;
  const Result<Grant> grant = read_grant(join.grant);
  return grant && grant->account == device.member.account;
}

// Having a link to this peer proves nothing about the invite, since the member who accepted that
// link may have slept through a change of invite. A former member needs the new secret only if it
// had said goodbye before the change. So a change locks out nobody who was only away.
bool Doorkeeper::shows_secret(const Ledger& ledger, const Entry& join, const Knock& knock) const {
  const Device* device = ledger.device(join.author.member);
  // The very run that has left is told so instead.
  const bool has_left =
      device && device->presence == Presence::kLeft && device->boot == join.author.boot;
  const bool needs_secret =
      device ? ledger.has_lapsed(join.author.member) && !has_left : !is_owners(ledger, join);
  return !ledger.secret() || !needs_secret ||
         knock.shows(pass_for(*replica_.context.config.suite, *ledger.secret(), join.key));
}

// The owner and former members pass any door.
Verdict Doorkeeper::judge_door(const Ledger& ledger, const Entry& join, const Knock& knock) const {
  const Visitor* admitted = ledger.lobby().admitted(join.author.member);
  const std::optional<Secret>& code = ledger.invite_code();
  if (!code || ledger.device(join.author.member) || is_owners(ledger, join) ||
      (admitted && admitted->name == join.name))
    return Verdict::kAccepted;
  if (ledger.ordered_door() == DoorState::kLocked) return Verdict::kLocked;
  const bool shows_code = knock.pass == pass_for(*replica_.context.config.suite, *code, join.key);
  return ledger.ordered_door() == DoorState::kOpen && shows_code ? Verdict::kAccepted
                                                                 : Verdict::kMustWait;
}

Verdict Doorkeeper::judge_right(const Ledger& ledger, const Entry& join, const Knock& knock) const {
  // A kicked run is told so by the keeper or the ledger, and may appeal against that.
  if (ledger.is_kicked(join.author.member)) return Verdict::kAccepted;
  if (!shows_secret(ledger, join, knock)) return Verdict::kReplacedInvite;
  const Verdict verdict =
      ledger.judge_grant_at_door(join, replica_.date_for_grants(), absence_of(knock));
  if (verdict != Verdict::kAccepted && verdict != Verdict::kAccountPresent) return verdict;
  // The ledger no longer knows which of that run's requests it has applied.
  const bool is_forgotten =
      knock.absent_s != 0 && !join.grant.empty() && !ledger.device(join.author.member);
  return is_forgotten ? Verdict::kDeviceForgotten : Verdict::kAccepted;
}

Verdict Doorkeeper::judge(const Ledger& ledger, const Entry& join, const Knock& knock) const {
  if (!shows_secret(ledger, join, knock)) return Verdict::kReplacedInvite;
  if (const Verdict door = judge_door(ledger, join, knock); door != Verdict::kAccepted) return door;
  const Verdict verdict = ledger.judge(join);
  if (verdict == Verdict::kLeft || verdict == Verdict::kStaleIncarnation) return verdict;
  // A run that is left over from an earlier meeting is out of turn until it has read of that
  // meeting's end. It must be refused before it reads any further.
  if (const Verdict right = judge_right(ledger, join, knock); right != Verdict::kAccepted)
    return right;
  if (verdict != Verdict::kAccepted) return verdict;
  // The account's last device may still be voting.
  const Device* other =
      join.grant.empty() ? nullptr : ledger.device_of(read_grant(join.grant)->account);
  if (other && other->member.id != join.author.member && replica_.has_seat(other->member.id))
    return Verdict::kAccountPresent;
  return judge_name(ledger, join);
}

// A guest's name is free once it is off the roster, since it may come back from another browser. A
// voter that was refused on its return would cost the council a seat.
bool Doorkeeper::holds_name(const Ledger& ledger, const Device& device) const {
  if (device.is_shut_out()) return false;
  return device.presence == Presence::kPresent || ledger.person_of(device).is_promoted() ||
         (device.presence == Presence::kExpired && replica_.has_seat(device.member.id));
}

const Member* Doorkeeper::rival_of(const Ledger& ledger, const Entry& join) const {
  const Result<Grant> grant = read_grant(join.grant);
  for (const Member& member : ledger.roster().members()) {
    if (member.id != join.author.member &&
        (look_alike_(member.name, join.name) || (grant && grant->account == member.account)))
      return &member;
  }
  return nullptr;
}

Verdict Doorkeeper::judge_name(const Ledger& ledger, const Entry& join) const {
  const Device* own = ledger.device(join.author.member);
  const bool has_it = own && holds_name(ledger, *own) && own->member.name == join.name;
  // One that was promoted while it was away may have lost its name before that.
  if (has_it && (own->presence == Presence::kPresent || replica_.has_seat(own->member.id)))
    return Verdict::kAccepted;
  if (!has_it && look_alike_(join.name, "")) return Verdict::kBadName;
  const auto is_alike = [&](std::string_view name) { return look_alike_(name, join.name); };
  for (const Member& member : ledger.roster().members()) {
    if (member.id != join.author.member && is_alike(member.name)) return Verdict::kNameTaken;
  }
  if (has_it || is_owners(ledger, join)) return Verdict::kAccepted;
  if (ledger.deed() && is_alike(kOwnersName)) return Verdict::kNameKept;
  // In a stored log, a name may have passed on from a member that was only away.
  const Device* last = ledger.last_holder(is_alike).device;
  if (!last || last == own || !holds_name(ledger, *last) || !is_alike(last->member.name) ||
      is_same_account(*last, join))
    return Verdict::kAccepted;
  return ledger.person_of(*last).is_promoted() ? Verdict::kNameKept : Verdict::kNameTaken;
}

}  // namespace lanternhall::control
