#include "core/link/letters.h"

namespace lanternhall::link {
namespace {

constexpr Duration kUpToDateFor = 5s;

}  // namespace

uint64_t Letters::pass_for(const PublicKey& key) const {
  const SigningKey listing = identity_.invite().listing_key(context_.config.invite_code);
  return context_.config.suite->short_hash(listing.key, key);
}

Bytes Letters::write(const InviteKey& invite, uint64_t token, Word word) {
  word.key = identity_.contact().key;
  word.boot = identity_.contact().boot;
  word.pass = pass_for(word.key);
  word.lacks_log = !context_.holds_log;
  if (word.kind != Word::Kind::kGone) word.log_in_waiting = listener_.log_in_waiting();
  return seal_word(*context_.config.suite, identity_, invite, token, word);
}

Bytes Letters::veil(const InviteKey& invite, uint64_t token) { return write(invite, token, {}); }

Bytes Letters::last_veil(uint64_t token, Bytes last_word) {
  return write(identity_.invite(), token,
               {.kind = Word::Kind::kGone, .postscript = std::move(last_word)});
}

void Letters::send(const Envelope& envelope, Word::Kind kind, Bytes postscript) {
  Word word{.kind = kind, .to = envelope.origin.handle, .postscript = std::move(postscript)};
  if (kind == Word::Kind::kOffer || kind == Word::Kind::kAnswer)
    word.card = identity_.card_under(envelope.invite);
  const Bytes sealed = write(envelope.invite, envelope.token, word);
  std::array<uint8_t, rendezvous::kMaxBytes> buffer;
  Writer out(buffer);
  rendezvous::write(out, rendezvous::Letter{envelope.token, envelope.cookie, envelope.origin.ticket,
                                            word.card.has_value(), sealed});
  courier_.send_raw(envelope.server, out.written(), Priority::kControl);
}

std::optional<Word> Letters::open(const Envelope& envelope, ByteView sealed) const {
  const CipherSuite& suite = *context_.config.suite;
  std::optional<Word> word = open_word(suite, envelope.invite, envelope.origin.handle, sealed);
  if (!word || word->kind == Word::Kind::kVeil) return word;
  const bool is_for_this_peer = word->kind == Word::Kind::kGone
                                    ? word->key == identity_.contact().key
                                    : word->to == rendezvous::handle_of(suite, envelope.token);
  if (!is_for_this_peer) word.reset();
  return word;
}

bool Letters::is_up_to_date() const {
  return listener_.kicks_known_at() > context_.now - kUpToDateFor;
}

bool Letters::is_kicked(const PublicKey& key) const {
  const MemberId member = context_.config.suite->member_id(key);
  return directory_.ban_of(member) != nullptr ||
         listener_.acquaintance(member) == Acquaintance::kKicked;
}

// As at the host's door: it has been a member, or holds the code, or the call has none.
bool Letters::is_welcome(const Word& word) const {
  const Acquaintance known = listener_.acquaintance(sender_of(word));
  return known == Acquaintance::kMember || word.pass == pass_for(word.key) ||
         (known == Acquaintance::kStranger && !context_.config.invite_code && is_up_to_date());
}

void Letters::offer(const Envelope& envelope, const Word& veil) {
  if (!is_kicked(veil.key)) send(envelope, Word::Kind::kOffer);
}

void Letters::answer_twin(const Envelope& envelope, const Word& word, Bytes postscript) {
  if (word.kind == Word::Kind::kVeil)
    send(envelope, Word::Kind::kOffer, std::move(postscript));
  else if (word.kind == Word::Kind::kOffer)
    send(envelope, Word::Kind::kAnswer, std::move(postscript));
}

void Letters::on_veil(const Envelope& envelope, const Word& veil) {
  if (const Ban* ban = directory_.ban_of(sender_of(veil))) {
    if (ban->ground == Ban::Ground::kLog) send(envelope, Word::Kind::kKicked);
  } else if (is_welcome(veil)) {
    offer(envelope, veil);
  } else if (listener_.acquaintance(sender_of(veil)) == Acquaintance::kStranger) {
    // A refusal is final, and the code that it holds may be one that this peer has yet to learn.
    if (calling_since_.size() >= kMaxMembers) calling_since_.clear();
    const Time since = calling_since_.emplace(envelope.origin.handle, context_.now).first->second;
    if (context_.config.invite_code && listener_.kicks_known_at() >= since)
      send(envelope, Word::Kind::kOldInvite);
  }
}

bool Letters::on_word(const Envelope& envelope, const Word& word) {
  if (word.kind == Word::Kind::kVeil) {
    on_veil(envelope, word);
    return false;
  }
  // One that is behind must trust those who have joined since.
  if (is_kicked(word.key) || (is_up_to_date() && !is_welcome(word))) return false;
  if (word.kind == Word::Kind::kKicked) listener_.on_banned();
  if (word.kind == Word::Kind::kOldInvite) listener_.on_old_invite();
  if (word.kind == Word::Kind::kOffer && word.card) send(envelope, Word::Kind::kAnswer);
  return word.card.has_value();
}

}  // namespace lanternhall::link
