#include "core/log/store/entry.h"

#include "core/boundary/config.h"
#include "core/boundary/requests.h"
#include "core/link/transport.h"

namespace lanternhall::control {
namespace {

// An entry's first byte holds these two flags, and its kind in the other six bits.
constexpr uint8_t kTimeFollows = 128;
constexpr uint8_t kTokenFollows = 64;
// In place of the kind: a byte with the kind follows the token, and then the extensions.
constexpr uint8_t kExtended = 63;
// A later release that needs more must raise the Rules, so that no earlier one is asked to host.
constexpr size_t kMostUnknownBytes = 64;

constexpr uint8_t kFollowsName = 1;
constexpr uint8_t kBeyondLimit = 2;
constexpr uint8_t kHasTargets = 4;
constexpr uint8_t kHasFirstSecret = 8;
constexpr uint8_t kHasUnseen = 16;
constexpr uint8_t kBinds = 32;
constexpr uint8_t kHasConsent = 64;
constexpr uint8_t kHasRejoin = 128;

Entry read_entry(Reader& in) {
  auto entry = read_as<Entry>(in);
  if (has_text(entry.kind)) {
    entry.is_blank = in.remaining() == 0;
    if (!entry.is_blank) entry.text = in.text();
  }
  const bool named = entry.kind == EntryKind::kJoin || entry.kind == EntryKind::kTransferred ||
                     entry.kind == EntryKind::kCrowned || is_order(entry.kind);
  if (!named || in.remaining() == 0) return entry;
  const auto flags = in.fixed<uint8_t>();
  entry.follows_name = (flags & kFollowsName) != 0;
  entry.beyond_limit = (flags & kBeyondLimit) != 0;
  entry.binds = (flags & kBinds) != 0;
  if ((flags & kHasTargets) != 0) entry.targets = read_as<Targets>(in);
  if ((flags & kHasFirstSecret) != 0) entry.first_secret = in.fixed<Secret>();
  if ((flags & kHasUnseen) != 0) entry.unseen = read_as<Targets>(in);
  if ((flags & kHasConsent) != 0) entry.consent = read_as<Consent>(in);
  if ((flags & kHasRejoin) != 0) entry.rejoin = read_as<Rejoin>(in);
  return entry;
}

void write_additions(Writer& out, const Entry& entry) {
  const uint8_t flags =
      (entry.follows_name ? kFollowsName : 0) | (entry.beyond_limit ? kBeyondLimit : 0) |
      (entry.targets.empty() ? 0 : kHasTargets) | (entry.first_secret ? kHasFirstSecret : 0) |
      (entry.unseen.empty() ? 0 : kHasUnseen) | (entry.consent ? kHasConsent : 0) |
      (entry.binds ? kBinds : 0) | (entry.rejoin ? kHasRejoin : 0);
  if (flags != 0) out.fixed(flags);
  if (!entry.targets.empty()) Encoder{out}(entry.targets);
  if (entry.first_secret) out.fixed(*entry.first_secret);
  if (!entry.unseen.empty()) Encoder{out}(entry.unseen);
  if (entry.consent) Encoder{out}(*entry.consent);
  if (entry.rejoin) Encoder{out}(*entry.rejoin);
}

bool has_extensions(const Entry& entry) {
  std::array<uint8_t, kMessageBudget> buffer;
  Writer out(buffer);
  Encoder codec(out);
  Entry::extensions(entry, codec);
  return out.size() > 1;
}

}  // namespace

void Entry::head(const Entry& self, Encoder& out) {
  const auto kind = static_cast<uint8_t>(self.kind);
  const bool is_extended = kind >= kExtended || has_extensions(self);
  out(static_cast<uint8_t>((is_extended ? kExtended : kind) | (self.time_ms ? kTimeFollows : 0) |
                           (self.token ? kTokenFollows : 0)));
  if (self.time_ms != 0) out(self.time_ms);
  if (self.token != 0) out.fixed(self.token);
  if (!is_extended) return;
  out(kind);
  extensions(self, out);
}

void Entry::head(Entry& self, Decoder& in) {
  uint8_t first = 0;
  in(first);
  if ((first & kTimeFollows) != 0) in(self.time_ms);
  if ((first & kTokenFollows) != 0) in.fixed(self.token);
  self.kind = static_cast<EntryKind>(first & kExtended);
  if ((first & kExtended) != kExtended) return;
  in(self.kind);
  extensions(self, in);
}

Rules rules_of(Release release) {
  return release >= Release::of(0, 6, 1) ? Rules::kFourth : Rules::kThird;
}

bool bears_on_orders(const Entry& entry) {
  return traits_of(entry.kind).standing == Standing::kChanged;
}

Bytes encode(const Entry& entry) {
  std::array<uint8_t, kMessageBudget> buffer;
  Writer out(buffer);
  Encoder{out}(entry);
  if (has_text(entry.kind) && !entry.is_blank) Encoder{out}(entry.text);
  write_additions(out, entry);
  return {out.written().begin(), out.written().end()};
}

std::optional<Entry> decode(ByteView bytes) {
  if (bytes.size() > kMessageBudget) return std::nullopt;
  Reader in(bytes);
  const Entry entry = read_entry(in);
  const bool valid = in.ok() && in.remaining() == 0 && entry.kind < EntryKind::kCount &&
                     entry.name.size() <= kMaxNameBytes && entry.text.size() <= kMaxChatBytes &&
                     (entry.kind != EntryKind::kCouncil || !entry.seating.council.empty()) &&
                     entry.seating.policy <= CouncilPolicy::kServers &&
                     entry.rules <= rules_of(this_release()) &&
                     entry.unknown_extensions.bytes.size() <= kMostUnknownBytes;
  // Padded numbers could make an entry too long to be sent on.
  if (!valid || encode(entry).size() != bytes.size()) return std::nullopt;
  return entry;
}

bool names_later_rules(ByteView bytes) {
  Reader in(bytes);
  return read_as<Entry>(in).rules > rules_of(this_release()) && in.ok();
}

Entry decode_trusted(ByteView bytes) {
  Reader in(bytes);
  return read_entry(in);
}

Bytes signed_part(Entry order) {
  constexpr std::string_view kPurpose = "lanternhall order";
  order.signature = {};
  order.unseen = {};
  order.is_carried = false;
  order.time_ms = 0;
  Bytes bytes = encode(order);
  bytes.insert(bytes.begin(), kPurpose.begin(), kPurpose.end());
  return bytes;
}

}  // namespace lanternhall::control
