#include "core/discovery/letters.h"

namespace lanternhall::discovery {
namespace {

constexpr Duration kUpToDateFor = 5s;

}  // namespace

uint64_t Letters::pass_for(const PublicKey& key) const {
  const SigningKey listing = identity_.invite().listing_key(context_.config.invite_code);
  return context_.config.suite->short_hash(listing.key, key);
}

Bytes Letters::write(const InviteKey& invite, uint64_t token, LetterBody letter) {
  letter.key = identity_.contact().key;
  letter.boot = identity_.contact().boot;
  letter.pass = pass_for(letter.key);
  letter.lacks_log = !context_.holds_log;
  return seal_letter(*context_.config.suite, identity_, invite, token, letter);
}

Bytes Letters::sealed_identity(const InviteKey& invite, uint64_t token) {
  return write(invite, token, {});
}

void Letters::send(const Envelope& envelope, LetterBody letter) {
  letter.to = envelope.origin.handle;
  if (letter.kind == LetterBody::Kind::kOffer || letter.kind == LetterBody::Kind::kAnswer)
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
  if (!letter || letter->kind == LetterBody::Kind::kIdentity) return letter;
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

// As at the host's door: it has been a member, or holds the code, or the call has none.
bool Letters::is_welcome(const LetterBody& letter) const {
  const Acquaintance known = directory_.guests().of(sender_of(letter)).acquaintance;
  return known == Acquaintance::kMember || letter.pass == pass_for(letter.key) ||
         (known == Acquaintance::kStranger && !context_.config.invite_code && is_up_to_date());
}

void Letters::offer(const Envelope& envelope, const LetterBody& sealed_identity) {
  if (!is_kicked(sealed_identity.key)) send(envelope, {.kind = LetterBody::Kind::kOffer});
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
      send(envelope, {.kind = LetterBody::Kind::kKicked, .kicked_join = ban->join});
  } else if (is_welcome(sealed_identity)) {
    offer(envelope, sealed_identity);
  } else if (directory_.guests().of(sender_of(sealed_identity)).acquaintance ==
             Acquaintance::kStranger) {
    // A refusal is final, and the code that it holds may be one that this peer has yet to learn.
    const Time since = calling_since(envelope);
    if (context_.config.invite_code && directory_.guests().kicks_known_at >= since)
      send(envelope, {.kind = LetterBody::Kind::kOldInvite});
  }
}

bool Letters::on_letter(const Envelope& envelope, const LetterBody& letter) {
  if (letter.kind == LetterBody::Kind::kIdentity) {
    on_identity(envelope, letter);
    return false;
  }
  // One that is behind must trust those who have joined since.
  if (is_kicked(letter.key) || (is_up_to_date() && !is_welcome(letter))) return false;
  if (letter.kind == LetterBody::Kind::kKicked)
    listener_.on_rejected({Rejection::Why::kKicked, letter.kicked_join});
  if (letter.kind == LetterBody::Kind::kOldInvite)
    listener_.on_rejected({Rejection::Why::kOldInvite});
  if (letter.kind == LetterBody::Kind::kOffer && letter.card)
    send(envelope, {.kind = LetterBody::Kind::kAnswer});
  return letter.card.has_value();
}

}  // namespace lanternhall::discovery
