#include "session/invite.h"

#include <fmt/format.h>
#include <isa-l/crc.h>
#include <strings.h>

#include <algorithm>
#include <cctype>
#include <charconv>

#include "core/base/wire.h"
#include "core/crypto/cipher_suite.h"
#include "core/crypto/spelling.h"
#include "core/keeper/wire/authority.h"
#include "session/pasted_text.h"

namespace lanternhall {
namespace {

constexpr std::string_view kPrefix = "lh";
constexpr std::string_view kBeforeIdentity = "0key0";  // base32 has no 0
constexpr size_t kMaxBytes = 2400;  // kMaxRendezvous of the longest names, and the rest
constexpr size_t kMaxLetters = 2 * kMaxBytes;
constexpr size_t kMaxPastedBytes = 16'384;
constexpr size_t kMostBeginnings = 16;
constexpr const char* kDamaged = "the invite is damaged: it was cut short or mistyped";

// Those of RFC 4648, with no padding.
struct Alphabet {
  char mark;  // between the version and the letters
  unsigned bits;
  std::string_view letters;
};
constexpr Alphabet kBase64{'-', 6,
                           "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"};
constexpr Alphabet kBase32{'b', 5, "abcdefghijklmnopqrstuvwxyz234567"};

std::string spell(ByteView bytes, const Alphabet& alphabet) {
  std::string text(1, alphabet.mark);
  const unsigned mask = (1U << alphabet.bits) - 1;
  unsigned pending = 0;
  unsigned bits = 0;
  for (const uint8_t byte : bytes) {
    pending = pending << 8 | byte;
    for (bits += 8; bits >= alphabet.bits; bits -= alphabet.bits)
      text += alphabet.letters[pending >> (bits - alphabet.bits) & mask];
  }
  if (bits > 0) text += alphabet.letters[pending << (alphabet.bits - bits) & mask];
  return text;
}

// As far as the text is in that alphabet.
Bytes bytes_of(std::string_view text, const Alphabet& alphabet) {
  Bytes bytes;
  if (!text.starts_with(alphabet.mark)) return bytes;
  unsigned pending = 0;
  unsigned bits = 0;
  for (const char letter : text.substr(1)) {
    const size_t value = alphabet.letters.find(letter);
    if (value == std::string_view::npos) break;
    pending = pending << alphabet.bits | static_cast<unsigned>(value);
    bits += alphabet.bits;
    if (bits >= 8) bytes.push_back(static_cast<uint8_t>(pending >> (bits -= 8)));
  }
  return bytes;
}

uint32_t checksum(ByteView bytes) { return crc32_gzip_refl(0, bytes.data(), bytes.size()); }

std::string text_of(const Invite& invite, const Alphabet& alphabet) {
  std::array<uint8_t, kMaxBytes> bytes{};
  Writer writer(bytes);
  writer.fixed(invite.call);
  writer.fixed(invite.secret);
  const bool is_owned = invite.deed != DeedId::kNone;
  if (is_owned) writer.fixed(invite.deed);
  writer.varint(invite.rendezvous.size());
  for (const HostPort& server : invite.rendezvous) writer.text(to_string(server));
  if (invite.code) writer.fixed(*invite.code);
  writer.fixed(checksum(writer.written()));
  return fmt::format("{}{}{}", kPrefix, is_owned ? kOwnedInviteVersion : invite.version,
                     spell(writer.written(), alphabet));
}

// Other words may follow it. Its fields and its checksum show where it ends.
std::optional<Invite> decode(unsigned version, std::string_view text, const Alphabet& alphabet) {
  const Bytes bytes = bytes_of(text, alphabet);
  Reader reader(bytes);
  Invite invite{
      reader.fixed<uint64_t>(), reader.fixed<Secret>(), {}, std::min(version, kInviteVersion)};
  if (version == kOwnedInviteVersion) invite.deed = reader.fixed<DeedId>();
  for (size_t count = reader.varint_up_to(kMaxRendezvous); count > 0; --count) {
    const Result<HostPort> server = read_host_port(reader.text());
    if (!server) return std::nullopt;
    invite.rendezvous.push_back(*server);
  }
  const auto ends_at = [&](Reader rest) {
    const ByteView fields = ByteView(bytes).first(bytes.size() - rest.remaining());
    return rest.fixed<uint32_t>() == checksum(fields) && rest.ok() &&
           text.starts_with(spell({fields.data(), fields.size() + sizeof(uint32_t)}, alphabet));
  };
  if (invite.rendezvous.empty()) return std::nullopt;
  if (ends_at(reader)) return invite;
  invite.code = reader.fixed<Secret>();
  return ends_at(reader) ? std::optional(invite) : std::nullopt;
}

std::string joined(std::string_view letters) {
  std::string text(letters);
  std::erase(text, ' ');
  return text;
}

// What follows so many letters, not counting spaces.
std::string_view after(std::string_view letters, size_t count) {
  for (; count > 0 && !letters.empty(); letters.remove_prefix(1)) count -= letters.front() != ' ';
  return letters;
}

struct Beginning {
  unsigned version = 0;
  std::string_view rest;  // from its alphabet's mark on
};

bool is_readable(unsigned version) { return version > 0 && version <= kOwnedInviteVersion; }

// Wherever the prefix, a number and an alphabet's mark follow each other.
std::vector<Beginning> beginnings_in(std::string_view letters) {
  constexpr size_t kLongestHead = 12;
  std::vector<Beginning> found;
  for (; !letters.empty() && found.size() < kMostBeginnings; letters.remove_prefix(1)) {
    const std::string head = joined(letters.substr(0, kLongestHead));
    if (letters.front() == ' ' || strncasecmp(head.c_str(), kPrefix.data(), kPrefix.size()) != 0)
      continue;
    unsigned version = 0;
    const auto [mark, error] =
        std::from_chars(&head[kPrefix.size()], head.data() + head.size(), version);
    if (error != std::errc{}) continue;
    const std::string_view rest = after(letters, mark - head.data()).substr(0, kMaxLetters);
    if (std::tolower(*mark) == kBase32.mark || readings_of({mark, 1})[0][0] == kBase64.mark)
      found.push_back({version, rest});
  }
  return found;
}

struct Found {
  Invite invite;
  bool runs_on = false;  // into more letters, so it was mistyped or pasted into another
};

std::string small_letters_and_digits(std::string_view letters) {
  std::string plain;
  for (const char letter : letters) {
    if (std::isalnum(letter) != 0) plain += static_cast<char>(std::tolower(letter));
  }
  return plain;
}

std::optional<Found> invite_at(const Beginning& beginning) {
  if (!is_readable(beginning.version)) return std::nullopt;
  const std::string plain = small_letters_and_digits(beginning.rest);
  if (const auto invite = decode(beginning.version, plain, kBase32)) return Found{*invite};
  for (const std::string& reading : readings_of(beginning.rest)) {
    const std::optional<Invite> invite = decode(beginning.version, joined(reading), kBase64);
    if (!invite) continue;
    const std::string text = text_of(*invite, kBase64);
    const std::string_view next = after(reading, text.size() - text.find(kBase64.mark));
    return Found{*invite, !next.empty() && std::isalnum(next.front()) != 0};
  }
  return std::nullopt;
}

// A chat program shows _these_ in italics, and without the underscores. The checksum finds their
// places.
std::optional<Invite> with_emphasis_undone(const Beginning& beginning) {
  constexpr size_t kMostLetters = 300;  // the time grows with the cube
  if (!is_readable(beginning.version)) return std::nullopt;
  const std::string word = readings_of(beginning.rest.substr(0, beginning.rest.find(' '))).front();
  if (!word.starts_with(kBase64.mark) || word.size() > kMostLetters) return std::nullopt;
  for (size_t closes = 2; closes <= word.size(); ++closes) {
    for (size_t opens = 1; opens < closes; ++opens) {
      const std::string text = std::string(word).insert(closes, "_").insert(opens, "_");
      if (auto invite = decode(beginning.version, text, kBase64)) return invite;
    }
  }
  return std::nullopt;
}

// A meeting's link is its invite without the code.
bool agree(const Invite& one, const Invite& other) {
  return one.code && other.code ? one == other : meeting_fragment(one) == meeting_fragment(other);
}

Failure no_invite_in(std::string_view text) {
  if (text.find("://") != std::string_view::npos)
    return {"this link holds no invite: copy all of it, with the part after the '#'"};
  return {fmt::format("this is not an invite: an invite starts with '{}{}-'", kPrefix,
                      kOwnedInviteVersion)};
}

}  // namespace

Result<Invite> new_invite(std::string_view rendezvous, const Secret& for_id, const Secret& secret) {
  const Result<std::vector<HostPort>> servers = read_host_ports(rendezvous);
  if (!servers) return Failure{servers.why()};
  Invite invite{Reader(for_id).fixed<uint64_t>(), secret};
  for (const HostPort& server : *servers) {
    if (server.port == 0) {
      return Failure{
          fmt::format("the rendezvous {} needs its real port, not 0", to_string(server))};
    }
    if (std::ranges::count(invite.rendezvous, server) == 0) invite.rendezvous.push_back(server);
  }
  if (invite.rendezvous.empty()) return Failure{"a call needs a rendezvous"};
  if (invite.rendezvous.size() > kMaxRendezvous) {
    return Failure{fmt::format("a call takes at most {} rendezvous addresses", kMaxRendezvous)};
  }
  return invite;
}

std::string to_string(const Invite& invite) { return text_of(invite, kBase64); }

std::string link_fragment(const Invite& invite) { return text_of(invite, kBase32); }

std::string meeting_fragment(Invite invite) {
  invite.code.reset();
  return link_fragment(invite);
}

std::string moderators_fragment(Invite invite, const Secret& identity) {
  invite.version = kInviteVersion;
  std::array<uint8_t, sizeof(Secret) + sizeof(uint32_t)> bytes{};
  Writer writer(bytes);
  writer.fixed(identity);
  writer.fixed(checksum(identity));
  return fmt::format("{}{}{}", link_fragment(invite), kBeforeIdentity, spell(bytes, kBase32));
}

Result<std::optional<Secret>> identity_in(std::string_view text) {
  const std::string plain = small_letters_and_digits(letters_in(text.substr(0, kMaxPastedBytes)));
  const auto find_link = [&](unsigned version) {
    return plain.find(fmt::format("{}{}{}", kPrefix, version, kBase32.mark));
  };
  const size_t link = std::min(find_link(kInviteVersion), find_link(kOwnedInviteVersion));
  const size_t mark = plain.find(kBeforeIdentity, link);
  if (mark == std::string::npos) return std::optional<Secret>();
  const Bytes bytes = bytes_of(plain.substr(mark + kBeforeIdentity.size()), kBase32);
  Reader reader(bytes);
  const auto identity = reader.fixed<Secret>();
  if (reader.fixed<uint32_t>() != checksum(identity) || !reader.ok())
    return Failure{"the moderator's link is damaged: it was cut short or mistyped"};
  return std::optional(identity);
}

bool has_invite_prefix(std::string_view text) { return !beginnings_in(letters_in(text)).empty(); }

std::string call_id_of(const Invite& invite) {
  if (invite.deed == DeedId::kNone) return {};
  const keeper::RecordId salt = keeper::record_of(real_suite(), beacon_of(invite));
  return to_hex(keeper::owned_record(real_suite(), invite.deed, salt));
}

Secret beacon_of(const Invite& invite) {
  Secret call{};
  Writer(call).fixed(invite.call);
  return real_suite().derive(call, "lanternhall 1 beacon");
}

Result<Invite> read_invite(std::string_view text) {
  if (text.size() > kMaxPastedBytes) return Failure{"this is too long for an invite"};
  const std::string letters = letters_in(text);
  if (joined(letters).empty()) return Failure{"the invite is empty"};
  const std::vector<Beginning> beginnings = beginnings_in(letters);
  if (beginnings.empty()) return no_invite_in(text);
  std::optional<Invite> found;
  for (const Beginning& beginning : beginnings) {
    const std::optional<Found> one = invite_at(beginning);
    if (!one) continue;
    if (one->runs_on) return Failure{kDamaged};
    if (found && !agree(one->invite, *found)) {
      return Failure{"this holds more than one invite: give only the newest"};
    }
    if (!found || one->invite.code) found = one->invite;
  }
  for (const Beginning& beginning : beginnings) {
    if (!found) found = with_emphasis_undone(beginning);
  }
  if (found) return *found;
  if (std::ranges::any_of(beginnings, is_readable, &Beginning::version)) {
    return Failure{kDamaged};
  }
  return Failure{fmt::format(
      "the invite is of version {}, and this program reads up to version {}: upgrade Lanternhall",
      beginnings.front().version, kOwnedInviteVersion)};
}

}  // namespace lanternhall
