#include "core/link/identity.h"

#include "core/rendezvous/protocol.h"

namespace lanternhall::link {

namespace {

// Starts a note of every version but the first, so that all can tell each other apart.
constexpr std::array<uint8_t, 3> kVersionFollows{'L', 'H', 'v'};

}  // namespace

Identity::Identity(const PeerConfig& config)
    : suite_(*config.suite),
      signing_(suite_.signing_key(config.identity)),
      exchange_secret_(suite_.derive(config.entropy, "lanternhall 1 exchange key")),
      is_set_aside_(config.is_set_aside),
      invite_(key_for(config.call_secret)) {
  const auto boot = Reader(suite_.derive(config.entropy, "lanternhall 1 boot id")).fixed<BootId>();
  card_.credentials =
      make_credentials(suite_, signing_, boot, suite_.exchange_key(exchange_secret_));
  contact_ = {.id = suite_.member_id(signing_.key),
              .boot = boot,
              .key = signing_.key,
              .path = Path::kDirect,
              .round_trip = {},
              .round_trip_spread = {}};
}

InviteKey Identity::key_for(const Secret& call_secret) const {
  return {suite_,
          is_set_aside_ ? suite_.derive(call_secret, "lanternhall 1 set aside") : call_secret};
}

bool Identity::revise(Details details) {
  const Details& old = card_.details;
  details.pass = invite_.pass_for(signing_.key);
  if (details.pass == old.pass && details.profile == old.profile &&
      details.outside == old.outside && details.locals == old.locals &&
      details.devices == old.devices) {
    return false;
  }
  details.version = old.version + 1;
  card_.details = details;
  contact_.profile = details.profile;
  return true;
}

void Identity::also_accept(const std::optional<Secret>& call_secret) {
  also_accepted_.reset();
  if (call_secret) also_accepted_ = key_for(*call_secret);
}

void Identity::set_retired(std::span<const Secret> call_secrets) {
  retired_.clear();
  for (const Secret& secret : call_secrets) retired_.push_back(key_for(secret));
}

const InviteKey& Identity::invite_of(const Card& card) const {
  if (retired_.empty() || is_invited(card)) return invite_;
  const auto held = std::ranges::find_if(retired_, [&](auto& key) { return is_under(key, card); });
  return held == retired_.end() ? invite_ : *held;
}

std::optional<Identity::Note> Identity::read_retired_note(ByteView note) const {
  for (const InviteKey& invite : retired_) {
    if (const std::optional<Note> read = read_note(note, invite)) return read;
  }
  return std::nullopt;
}

bool Identity::is_invited(const Card& card) const {
  return is_under(invite_, card) || (also_accepted_ && is_under(*also_accepted_, card));
}

void Identity::write_note(Writer& out, Standing standing) {
  seal_card(out, invite_, card_, standing);
}

void Identity::write_note(Writer& out, const InviteKey& invite) {
  seal_card(out, invite, card_under(invite), {});
}

Card Identity::card_under(const InviteKey& invite) const {
  Card card = card_;
  if (also_accepted_ && also_accepted_->call() == invite.call())
    card.details.pass = invite.pass_for(signing_.key);
  return card;
}

void Identity::seal_card(Writer& out, const InviteKey& invite, const Card& card,
                         Standing standing) {
  std::array<uint8_t, kMaxNoteBytes> buffer;
  Writer text(buffer);
  Encoder{text}(card);
  if (standing.kind != Standing::kMember) text.fixed(standing);
  seal(out, invite, text.written());
}

void Identity::seal(Writer& out, const InviteKey& invite, ByteView text) {
  std::array<uint8_t, rendezvous::kMaxLetterBytes> buffer;
  Writer whole(buffer);
  Encoder{whole}(kVersionFollows, kWireVersion);
  whole.raw(text);
  invite.seal({contact_.boot, notes_written_++}, whole.written(), out);
}

// Every release has begun a note with its writer's key.
PublicKey Identity::Opened::older_key() const {
  return version < kWireVersion ? Reader(text).fixed<PublicKey>() : PublicKey{};
}

std::optional<Identity::Opened> Identity::open(ByteView sealed, const InviteKey& invite,
                                               std::span<uint8_t> scratch) {
  const std::optional<ByteView> whole = invite.open(sealed, scratch);
  if (!whole) return std::nullopt;
  Reader in(*whole);
  if (in.fixed<std::array<uint8_t, 3>>() != kVersionFollows) return Opened{1, *whole};
  const Opened opened{in.fixed<uint8_t>(), in.rest()};
  return in.ok() ? std::optional(opened) : std::nullopt;
}

std::optional<Identity::Note> Identity::read_note(ByteView note) const {
  const std::optional<Note> read = read_note(note, invite_);
  return read || !also_accepted_ ? read : read_note(note, *also_accepted_);
}

std::optional<Identity::Note> Identity::read_note(ByteView note, const InviteKey& invite) {
  std::array<uint8_t, rendezvous::kMaxNoteBytes> scratch;
  const std::optional<Opened> opened = open(note, invite, scratch);
  if (!opened) return std::nullopt;
  Reader in(opened->text);
  Note read{.version = opened->version};
  read.card.credentials.key = opened->older_key();
  if (read.version == kWireVersion) {
    read.card = read_as<Card>(in);
    if (in.remaining() > 0) read.standing = in.fixed<Standing>();
  }
  return in.ok() ? std::optional(read) : std::nullopt;
}

std::optional<Session> Identity::session_with(const Credentials& other,
                                              uint64_t first_number) const {
  if (!is_genuine(suite_, other)) return std::nullopt;
  const std::optional<Secret> shared = suite_.agree(exchange_secret_, other.exchange);
  if (!shared) return std::nullopt;
  // Both credentials go into each key, so that a key belongs to two runs and one direction.
  const auto key = [&](const Credentials& from, const Credentials& to) {
    using Both = std::array<uint8_t, 2 * sizeof(Credentials)>;
    return suite_.hash(*shared, std::bit_cast<Both>(std::array{from, to}));
  };
  return Session(suite_, key(card_.credentials, other), key(other, card_.credentials),
                 tag_of(contact_.boot), first_number);
}

}  // namespace lanternhall::link
