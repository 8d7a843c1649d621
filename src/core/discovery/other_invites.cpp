#include "core/discovery/other_invites.h"

namespace lanternhall::discovery {
namespace {

// The wait between two rounds grows with the time since the secrets changed.
constexpr Duration kShortestWait = 500ms;
constexpr Duration kLongestWait = 2s;
constexpr int kWaitsInTheTimeSoFar = 20;
// Each round asks under the newest secrets, and under a few of the rest in turn.
constexpr size_t kAskedEachRound = 4;
constexpr size_t kAskedInTurn = 4;

bool is_due(size_t place, size_t all, uint32_t round) {
  if (place < kAskedEachRound) return true;
  const size_t turns = (all - kAskedEachRound + kAskedInTurn - 1) / kAskedInTurn;
  return (place - kAskedEachRound) / kAskedInTurn == round % turns;
}

// A reply repeats only the token and the serial, so the serial tells which server was asked.
uint32_t serial_of(uint32_t round, size_t server, size_t servers) {
  return static_cast<uint32_t>(round * servers + server);
}

}  // namespace

void OtherInvites::take(OtherSecrets secrets) {
  const CipherSuite& suite = *context_.config.suite;
  const Secret token_key = suite.derive(context_.config.entropy, "lanternhall 1 other tokens");
  const auto add = [&](const Secret& secret, bool members_only) {
    const InviteKey invite = identity_.key_for(secret);
    lookups_.push_back({invite, suite.short_hash(token_key, invite.call()), members_only});
  };
  secrets_ = std::move(secrets);
  lookups_.clear();
  if (secrets_.likely) add(*secrets_.likely, false);
  for (size_t left = secrets_.retired.size(); left > 0; --left)
    add(secrets_.retired[left - 1], true);
  identity_.also_accept(secrets_.likely);
  identity_.set_retired(secrets_.retired);
  due_ = since_ = context_.now;
}

void OtherInvites::review(bool look) {
  if (directory_.guests().secrets != secrets_) take(directory_.guests().secrets);
  if (!look || lookups_.empty()) return;
  if (context_.now >= due_) begin_round();
}

void OtherInvites::begin_round() {
  const Time now = context_.now;
  const size_t secrets = lookups_.size();
  ++round_;
  introduced_.clear();
  for (size_t place = 0; place < secrets; ++place) {
    if (!is_due(place, secrets, round_)) continue;
    for (size_t server = 0; server < context_.config.rendezvous.size(); ++server)
      ask(lookups_[place], server, false);
  }
  due_ = now + context_.random.jittered(
                   std::clamp((now - since_) / kWaitsInTheTimeSoFar, kShortestWait, kLongestWait));
}

// A server stores no request that lacks its cookie, and answers it with no more than it was sent.
// With no key it shows only sealed identities, unless it is of an earlier release.
void OtherInvites::ask(const Lookup& lookup, size_t server, bool introduce) {
  const std::vector<Address>& servers = context_.config.rendezvous;
  if (!is_known(servers[server])) return;
  std::array<uint8_t, link::Identity::kMaxNoteBytes> storage;
  Writer note(storage);
  identity_.write_note(note, lookup.invite);
  const Bytes sealed_identity = letters_.sealed_identity(lookup.invite, lookup.token);
  std::array<uint8_t, rendezvous::kMaxBytes> buffer{};
  Writer out(buffer);
  write(out, rendezvous::Request{.call = lookup.invite.call(),
                                 .token = lookup.token,
                                 .serial = serial_of(round_, server, servers.size()),
                                 .seeking = introduce,
                                 .note = note.written(),
                                 .warrant = rendezvous::Warrant{.sealed_identity = sealed_identity},
                                 .moved_to = identity_.call()});
  sender_.send_raw(servers[server], buffer, Priority::kRoutine);
}

bool OtherInvites::on_reply(ByteView datagram) {
  const auto reply = lookups_.empty() ? std::nullopt : rendezvous::read_reply(datagram);
  if (!reply) return false;
  const auto lookup = std::ranges::find(lookups_, reply->token, &Lookup::token);
  if (lookup == lookups_.end()) return false;
  const size_t servers = context_.config.rendezvous.size();
  const std::pair place(reply->token, reply->serial % servers);
  // The last round's answer may be late, but an older one could be a replay.
  if (reply->serial / servers + 1 < round_ || std::ranges::count(introduced_, place) > 0)
    return true;
  bool found = false;
  const Address& server = context_.config.rendezvous[place.second];
  for (const auto& entry : std::span(reply->entries).first(reply->count)) {
    if (!is_known(entry.address)) {
      write_to(*lookup, {lookup->invite, server, lookup->token, reply->cookie, entry.origin},
               entry.note);
    } else if (const auto note = link::Identity::read_note(entry.note, lookup->invite);
               note && note->version == kWireVersion) {
      found |= meet(*lookup, note->card, as_seen_from_here(entry.address, server, reply->seen_at));
    }
  }
  if (!found) return true;
  // It needs this peer's card, and has to open its NAT.
  introduced_.push_back(place);
  ask(*lookup, place.second, true);
  return true;
}

bool OtherInvites::may_pass_on(const link::Card& card, const link::Link& to) const {
  const InviteKey& own = identity_.invite();
  const bool is_own = is_under(own, card);
  if (is_own && is_under(own, to.card)) return true;
  const auto fits = [&](const Lookup& lookup) { return is_under(lookup.invite, card); };
  const bool is_logged =
      is_own ? !secrets_.likely || secrets_.own_is_retired : std::ranges::any_of(lookups_, fits);
  const InviteKey& newest_logged = secrets_.likely ? lookups_.front().invite : own;
  return is_logged &&
         (is_under(newest_logged, to.card) || directory_.guests().of(to.id).may_be_back);
}

bool OtherInvites::is_sought(const Lookup& lookup, const PublicKey& key) const {
  return !lookup.members_only ||
         directory_.guests().of(context_.config.suite->member_id(key)).may_be_back;
}

std::optional<LetterBody> OtherInvites::open(const Letters::Envelope& envelope, ByteView sealed) {
  std::optional<LetterBody> letter = letters_.open(envelope, sealed);
  if (letter && letter->version == kWireVersion && letter->key == identity_.contact().key) {
    finder_.hear_duplicate(*letter);
    letter.reset();
  }
  return letter;
}

void OtherInvites::write_to(const Lookup& lookup, const Letters::Envelope& envelope,
                            ByteView sealed_identity) {
  const std::optional<LetterBody> letter = open(envelope, sealed_identity);
  if (!letter || letter->version != kWireVersion) return;
  // The likely secret may be a replaced one, so a newcomer there is shown no address.
  const bool may_have_log = !lookup.members_only && !letter->lacks_log;
  if (may_have_log ||
      directory_.guests().of(context_.config.suite->member_id(letter->key)).may_be_back)
    letters_.offer(envelope, *letter);
}

bool OtherInvites::on_delivery(const Address& server, const rendezvous::Delivery& delivery) {
  const auto lookup = std::ranges::find(lookups_, delivery.token, &Lookup::token);
  if (lookup == lookups_.end()) return false;
  const std::optional<LetterBody> letter = open(
      {lookup->invite, server, delivery.token, delivery.cookie, delivery.origin}, delivery.body);
  if (letter && letter->card && is_known(delivery.address))
    meet(*lookup, *letter->card,
         as_seen_from_here(delivery.address, server, identity_.details().outside));
  return true;
}

bool OtherInvites::meet(const Lookup& lookup, const link::Card& card, const Address& address) {
  if (card.credentials.key == identity_.contact().key) return false;
  if (!is_sought(lookup, card.credentials.key)) return false;
  link::Link* link = directory_.enter(card);
  if (link == nullptr || link->stage == link::Stage::kBanned) return false;
  if (directory_.in_touch(*link) && link->unanswered == 0 && address == link->route.address)
    return false;
  directory_.update(*link, card.details);
  link->hint = address;
  link->listed_at = context_.now;
  paths_.on_introduced(*link);
  paths_.search(*link);
  return true;
}

}  // namespace lanternhall::discovery
