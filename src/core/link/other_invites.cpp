#include "core/link/other_invites.h"

#include "core/link/finder.h"

namespace lanternhall::link {
namespace {

// The wait between two rounds grows with the time since the secrets changed.
constexpr Duration kShortestWait = 500ms;
constexpr Duration kLongestWait = 10s;
constexpr int kWaitsInTheTimeSoFar = 20;

// A reply repeats only the token and the serial, so the serial tells which server was asked.
uint32_t serial_of(uint32_t round, size_t server, size_t servers) {
  return static_cast<uint32_t>(round * servers + server);
}

}  // namespace

void OtherInvites::take(OtherSecrets secrets) {
  const CipherSuite& suite = *context_.config.suite;
  const Secret token_key = suite.derive(context_.config.entropy, "lanternhall 1 other tokens");
  const auto add = [&](const Secret& secret, bool members_only) {
    const InviteKey invite(suite, secret);
    lookups_.push_back({invite, suite.short_hash(token_key, invite.call()), members_only});
  };
  secrets_ = std::move(secrets);
  lookups_.clear();
  if (secrets_.likely) add(*secrets_.likely, false);
  for (const Secret& secret : secrets_.retired) add(secret, true);
  identity_.also_accept(secrets_.likely);
  due_ = since_ = context_.now;
}

void OtherInvites::review(bool look) {
  if (OtherSecrets secrets = listener_.other_secrets(); secrets != secrets_)
    take(std::move(secrets));
  const Time now = context_.now;
  if (!look || lookups_.empty() || now < due_) return;
  ++round_;
  introduced_.clear();
  for (const Lookup& lookup : lookups_) {
    for (size_t server = 0; server < context_.config.rendezvous.size(); ++server)
      ask(lookup, server, false);
  }
  due_ = now + context_.random.jittered(
                   std::clamp((now - since_) / kWaitsInTheTimeSoFar, kShortestWait, kLongestWait));
}

// A server stores no request that lacks its cookie, and answers it with no more than it was sent.
void OtherInvites::ask(const Lookup& lookup, size_t server, bool introduce) {
  const std::vector<Address>& servers = context_.config.rendezvous;
  if (!is_known(servers[server])) return;
  std::array<uint8_t, Identity::kMaxNoteBytes> storage;
  Writer note(storage);
  identity_.write_note(note, lookup.invite);
  std::array<uint8_t, rendezvous::kMaxBytes> buffer{};
  Writer out(buffer);
  write(out, rendezvous::Request{.call = lookup.invite.call(),
                                 .token = lookup.token,
                                 .serial = serial_of(round_, server, servers.size()),
                                 .seeking = introduce,
                                 .note = note.written()});
  courier_.send_raw(servers[server], buffer, Priority::kRoutine);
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
  for (const auto& entry : std::span(reply->entries).first(reply->count))
    found |= meet(*lookup, as_seen_from_here(entry, context_.config.rendezvous[place.second]));
  if (!found) return true;
  // It needs this peer's card, and has to open its NAT.
  introduced_.push_back(place);
  ask(*lookup, place.second, true);
  return true;
}

bool OtherInvites::meet(const Lookup& lookup, const rendezvous::Entry& entry) {
  const std::optional<Identity::Note> note = Identity::read_note(entry.note, lookup.invite);
  if (!note || note->version != kWireVersion) return false;
  const MemberId member = context_.config.suite->member_id(note->card.credentials.key);
  if (lookup.members_only && !listener_.may_be_back(member)) return false;
  Link* link = directory_.enter(note->card);
  if (link == nullptr || link->stage == Stage::kBanned) return false;
  if (directory_.in_touch(*link) && link->unanswered == 0 && entry.address == link->route.address)
    return false;
  directory_.update(*link, note->card.details);
  link->hint = entry.address;
  link->hunt.listed_at = context_.now;
  link->puncher.on_introduced();
  paths_.search(*link);
  return true;
}

}  // namespace lanternhall::link
