#include "core/discovery/letters.h"

#include <utility>

#include "core/crypto/members_code.h"

namespace lanternhall::discovery {
namespace {

using Kind = LetterBody::Kind;

constexpr Duration kUpToDateFor = 5s;
// The lobby's knocks and answers then leave 40% of a server's letters to returning members.
constexpr Duration kBetweenLobbysKnocks = 35ms;

std::optional<Rejection::Why> rejection_in(Kind kind) {
  switch (kind) {
    case Kind::kKicked:
      return Rejection::Why::kKicked;
    case Kind::kMustWait:
      return Rejection::Why::kMustWait;
    case Kind::kLocked:
      return Rejection::Why::kLocked;
    case Kind::kLobbyFull:
      return Rejection::Why::kLobbyFull;
    case Kind::kNameWaits:
      return Rejection::Why::kNameWaits;
    case Kind::kTurnedAway:
      return Rejection::Why::kTurnedAway;
    default:
      return std::nullopt;
  }
}

}  // namespace

std::optional<Secret> Letters::code_of_room() const {
  const std::optional<Secret>& coming = directory_.guests().coming_code;
  return coming ? coming : context_.config.invite_code;
}

uint64_t Letters::pass_for(const PublicKey& key) const {
  const SigningKey listing = identity_.invite().listing_key(code_of_room());
  return context_.config.suite->short_hash(listing.key, key);
}

Bytes Letters::write(const InviteKey& invite, uint64_t token, LetterBody letter) {
  letter.key = identity_.contact().key;
  letter.boot = identity_.contact().boot;
  letter.pass = pass_for(letter.key);
  letter.lacks_log = !context_.holds_log;
  letter.is_inside = directory_.guests().reception == Reception::kInside;
  return seal_letter(*context_.config.suite, identity_, invite, token, letter);
}

Bytes Letters::sealed_identity(const InviteKey& invite, uint64_t token) {
  return write(invite, token, {});
}

void Letters::send(const Envelope& envelope, LetterBody letter) {
  letter.to = envelope.origin.handle;
  if (letter.kind == Kind::kOffer || letter.kind == Kind::kAnswer)
    letter.card = identity_.card_under(envelope.invite);
  const Bytes sealed = write(envelope.invite, envelope.token, letter);
  std::array<uint8_t, rendezvous::kMaxBytes> buffer;
  Writer out(buffer);
  rendezvous::write(out, rendezvous::Letter{envelope.token, envelope.cookie, envelope.origin.ticket,
                                            letter.card.has_value(), sealed});
  sender_.send_raw(envelope.server, out.written(), Priority::kControl);
}

std::optional<LetterBody> Letters::open(const Envelope& envelope, ByteView sealed) const {
  const CipherSuite& suite = *context_.config.suite;
  std::optional<LetterBody> letter =
      open_letter(suite, envelope.invite, envelope.origin.handle, sealed);
  if (!letter || letter->kind == Kind::kIdentity) return letter;
  if (letter->to != rendezvous::handle_of(suite, envelope.token)) letter.reset();
  return letter;
}

bool Letters::is_up_to_date() const {
  return directory_.guests().kicks_known_at > context_.now - kUpToDateFor;
}

bool Letters::is_kicked(const PublicKey& key) const {
  const MemberId member = context_.config.suite->member_id(key);
  return directory_.ban_of(member) != nullptr ||
         directory_.guests().of(member).acquaintance == Acquaintance::kKicked;
}

bool Letters::is_from_member(const LetterBody& letter) const {
  return directory_.guests().of(sender_of(letter)).acquaintance == Acquaintance::kMember;
}

// The same test as at the host's door: the sender has been a member or has been admitted, or it
// holds the code, or the call has no code.
bool Letters::is_welcome(const LetterBody& letter) const {
  const Acquaintance known = directory_.guests().of(sender_of(letter)).acquaintance;
  if (known == Acquaintance::kMember) return true;
  // The door has just been closed, and its code is on its way.
  const GuestTable& guests = directory_.guests();
  if (guests.coming_code || (guests.door.state != DoorState::kOpen && !context_.config.invite_code))
    return false;
  // The host has sent this knocker to the lobby, as it does with a former member whom the log has
  // forgotten.
  if (letter.kind == Kind::kKnock && is_members_code(context_.config.invite_code)) return false;
  return holds_own_code(letter) ||
         (known == Acquaintance::kStranger && !context_.config.invite_code && is_up_to_date());
}

void Letters::offer(const Envelope& envelope, const LetterBody& sealed_identity) {
  if (directory_.guests().reception == Reception::kWaiting) return;
  if (!is_kicked(sealed_identity.key)) send(envelope, {.kind = Kind::kOffer});
}

Time Letters::calling_since(const Envelope& envelope) {
  if (calling_since_.size() >= kMaxMembers) calling_since_.clear();
  return calling_since_.emplace(envelope.origin.handle, context_.now).first->second;
}

void Letters::on_identity(const Envelope& envelope, const LetterBody& sealed_identity) {
  if (const link::Ban* ban = directory_.ban_of(sender_of(sealed_identity))) {
    if (ban->ground == link::Ban::Ground::kLog &&
        directory_.guests().is_sure_of_ban(ban->member, sealed_identity.boot,
                                           calling_since(envelope)))
      send(envelope, {.kind = Kind::kKicked, .kicked_join = ban->join});
  } else if (is_welcome(sealed_identity)) {
    offer(envelope, sealed_identity);
  } else if (directory_.guests().of(sender_of(sealed_identity)).acquaintance ==
             Acquaintance::kStranger) {
    const uint64_t handle = envelope.origin.handle;
    callers_.erase(handle);
    Caller caller{envelope, sealed_identity, context_.now};
    attend_to(caller);
    if (callers_.size() < kMaxMembers) callers_.emplace(handle, std::move(caller));
  }
}

Kind Letters::answer_for(const control::RunId& run, std::string_view name) const {
  const DoorTable& door = directory_.guests().door;
  if (std::ranges::count(door.turned_away, run) > 0) return Kind::kTurnedAway;
  if (door.state == DoorState::kLocked) return Kind::kLocked;
  // A member's name is refused only at the join, or a stranger could ask who is inside.
  bool has_place = !door.lobby_is_full;
  for (const MeetingState::Visitor& visitor : door.waiting) {
    if (visitor.name == name && visitor.id != run.member) return Kind::kNameWaits;
    has_place |= visitor.id == run.member;
  }
  return has_place ? Kind::kMustWait : Kind::kLobbyFull;
}

void Letters::attend_to(Caller& caller) {
  const GuestTable& guests = directory_.guests();
  if (is_welcome(caller.letter)) {
    if (std::exchange(caller.told, Kind::kOffer) != Kind::kOffer)
      offer(caller.envelope, caller.letter);
    return;
  }
  // No answer is given until this peer's log is current. A refusal is final, and the caller may
  // hold a code that this peer has yet to learn.
  const Time since = calling_since(caller.envelope);
  if (guests.door.state == DoorState::kOpen || guests.kicks_known_at < since) return;
  const control::RunId run{sender_of(caller.letter), caller.letter.boot};
  const Kind answer = answer_for(run, caller.letter.name);
  if (std::exchange(caller.told, answer) == answer) return;
  // A crowd that has just come is not in the log yet.
  const auto calling = std::ranges::count_if(callers_, [&](const auto& each) {
    return each.second.envelope.server == caller.envelope.server;
  });
  const auto visitors = std::max(std::ssize(guests.door.waiting), calling);
  send(caller.envelope, {.kind = answer, .turn = visitors * kBetweenLobbysKnocks});
  if (answer == Kind::kMustWait && caller.letter.kind == Kind::kKnock)
    listener_.on_visitor(run, caller.letter.name);
}

void Letters::review() {
  std::erase_if(callers_, [this](const auto& each) {
    return context_.now - each.second.at >= rendezvous::kSeekerLifetime;
  });
  for (auto& [handle, caller] : callers_) attend_to(caller);
}

void Letters::knock(const Envelope& envelope) {
  send(envelope, {.kind = Kind::kKnock, .name = context_.config.name.substr(0, kMaxNameBytes)});
}

void Letters::say_goodbye(const Envelope& envelope) { send(envelope, {.kind = Kind::kGoodbye}); }

bool Letters::on_letter(const Envelope& envelope, const LetterBody& letter) {
  if (letter.kind == Kind::kIdentity || letter.kind == Kind::kKnock) {
    on_identity(envelope, letter);
    return false;
  }
  if (letter.kind == Kind::kGoodbye) {
    std::erase_if(callers_, [&](const auto& each) { return each.second.letter.key == letter.key; });
    listener_.on_visitor({sender_of(letter), letter.boot}, {});
    return false;
  }
  // A peer whose log is behind must trust members who may have joined since.
  if (is_kicked(letter.key) || (is_up_to_date() && !is_welcome(letter))) return false;
  if (const auto why = rejection_in(letter.kind)) listener_.on_rejected({*why, letter.kicked_join});
  if (letter.card && letter.is_inside) listener_.on_welcomed();
  if (directory_.guests().reception == Reception::kWaiting) return false;
  if (letter.kind == Kind::kOffer && letter.card) send(envelope, {.kind = Kind::kAnswer});
  return letter.card.has_value();
}

}  // namespace lanternhall::discovery
