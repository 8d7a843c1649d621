#include "session/invite.h"

#include <fmt/format.h>
#include <isa-l/crc.h>
#include <sodium.h>
#include <strings.h>

#include <charconv>

#include "core/base/wire.h"
#include "core/crypto/cipher_suite.h"

namespace lanternhall {
namespace {

constexpr std::string_view kPrefix = "lh";
constexpr int kAlphabet = sodium_base64_VARIANT_URLSAFE_NO_PADDING;
constexpr size_t kMaxBytes = 4096;
constexpr size_t kMaxPastedBytes = 16'384;
constexpr size_t kMostBeginnings = 16;
// What editors and phones make of hyphens.
constexpr auto kDashes =
    std::to_array<std::pair<std::string_view, std::string_view>>({{"\u2010", "-"},
                                                                  {"\u2011", "-"},
                                                                  {"\u2012", "-"},
                                                                  {"\u2013", "-"},
                                                                  {"\u2212", "-"},
                                                                  {"\u2014", "--"}});

uint32_t checksum(ByteView bytes) { return crc32_gzip_refl(0, bytes.data(), bytes.size()); }

// Pasted text with only the characters that an invite can hold.
struct Letters {
  std::string text;
  std::vector<size_t> ends{0};  // where its words may end, and others begin

  explicit Letters(std::string_view pasted) {
    while (!pasted.empty()) {
      const auto* dash = std::ranges::find_if(
          kDashes, [&](const auto& one) { return pasted.starts_with(one.first); });
      const auto letter = static_cast<unsigned char>(pasted.front());
      if (dash != kDashes.end()) {
        add_mark(dash->second, true);
      } else if (letter == '-' || letter == '_') {
        add_mark(pasted.substr(0, 1), ends.back() == text.size());
      } else if (letter < 0x80 && std::isalnum(letter) != 0) {
        text += pasted.front();
      } else {
        end_word();
      }
      pasted.remove_prefix(dash != kDashes.end() ? dash->first.size() : 1);
    }
    end_word();
  }

  void end_word() {
    if (ends.back() != text.size()) ends.push_back(text.size());
  }

  // It may be part of an invite, or punctuation beside one.
  void add_mark(std::string_view mark, bool a_word_may_follow) {
    end_word();
    text += mark;
    if (a_word_may_follow) end_word();
  }
};

struct Beginning {
  unsigned version = 0;
  size_t encoded_at = 0;
};

bool is_readable(unsigned version) { return version > 0 && version <= kInviteVersion; }

std::optional<Invite> decode(unsigned version, std::string_view encoded) {
  std::array<uint8_t, kMaxBytes> bytes{};
  size_t size = 0;
  if (sodium_base642bin(bytes.data(), bytes.size(), encoded.data(), encoded.size(), nullptr, &size,
                        nullptr, kAlphabet) != 0 ||
      size < sizeof(uint32_t)) {
    return std::nullopt;
  }
  Reader whole(ByteView(bytes).first(size));
  const ByteView fields = whole.raw(size - sizeof(uint32_t));
  if (whole.fixed<uint32_t>() != checksum(fields)) return std::nullopt;

  Reader reader(fields);
  Invite invite{reader.fixed<uint64_t>(), reader.fixed<Secret>(), {}, version};
  for (size_t count = reader.varint_up_to(kMaxRendezvous); count > 0; --count) {
    const Result<HostPort> server = read_host_port(reader.text());
    if (!server) return std::nullopt;
    invite.rendezvous.push_back(*server);
  }
  if (reader.remaining() > 0) invite.code = reader.fixed<Secret>();
  if (!reader.ok() || reader.remaining() > 0 || invite.rendezvous.empty()) return std::nullopt;
  return invite;
}

// Wherever the prefix, a number and a dash begin a word or follow a mark. A mark that ends an
// invite does not count, or that one would be passed over for the next.
std::vector<Beginning> beginnings_in(const Letters& letters) {
  const std::string_view text = letters.text;
  std::vector<Beginning> found;
  const auto follows_mark = [&](size_t at) {
    return (text[at - 1] == '-' || text[at - 1] == '_') &&
           std::ranges::none_of(found, [&](const Beginning& one) {
             return decode(one.version, text.substr(one.encoded_at, at - one.encoded_at))
                 .has_value();
           });
  };
  for (size_t at = 0; at + kPrefix.size() < text.size() && found.size() < kMostBeginnings; ++at) {
    if (strncasecmp(&text[at], kPrefix.data(), kPrefix.size()) != 0) continue;
    if (!std::ranges::binary_search(letters.ends, at) && !follows_mark(at)) continue;
    unsigned version = 0;
    const char* const end = text.data() + text.size();
    const auto [dash, error] = std::from_chars(&text[at + kPrefix.size()], end, version);
    if (error == std::errc{} && dash != end && *dash == '-') {
      found.push_back({version, static_cast<size_t>(dash - text.data()) + 1});
    }
  }
  return found;
}

// Other words may follow it. The checksum shows where it ends.
std::optional<Invite> invite_at(const Letters& letters, Beginning beginning) {
  const auto [version, from] = beginning;
  for (const size_t end : letters.ends) {
    if (end <= from || !is_readable(version)) continue;
    if (auto invite = decode(version, std::string_view(letters.text).substr(from, end - from)))
      return invite;
  }
  return std::nullopt;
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

std::string to_string(const Invite& invite) {
  std::array<uint8_t, kMaxBytes> bytes{};
  Writer writer(bytes);
  writer.fixed(invite.call);
  writer.fixed(invite.secret);
  writer.varint(invite.rendezvous.size());
  for (const HostPort& server : invite.rendezvous) writer.text(to_string(server));
  if (invite.code) writer.fixed(*invite.code);
  writer.fixed(checksum(writer.written()));

  std::array<char, sodium_base64_ENCODED_LEN(kMaxBytes, kAlphabet)> text{};
  sodium_bin2base64(text.data(), text.size(), bytes.data(), writer.size(), kAlphabet);
  return fmt::format("{}{}-{}", kPrefix, invite.version, text.data());
}

bool has_invite_prefix(std::string_view text) { return !beginnings_in(Letters(text)).empty(); }

Secret beacon_of(const Invite& invite) {
  Secret call{};
  Writer(call).fixed(invite.call);
  return real_suite().derive(call, "lanternhall 1 beacon");
}

Result<Invite> read_invite(std::string_view text) {
  if (text.size() > kMaxPastedBytes) return Failure{"this is too long for an invite"};
  const Letters letters(text);
  if (letters.text.empty()) return Failure{"the invite is empty"};
  const std::vector<Beginning> beginnings = beginnings_in(letters);
  if (beginnings.empty()) {
    return Failure{fmt::format("this is not an invite: an invite starts with '{}{}-'", kPrefix,
                               kInviteVersion)};
  }
  std::optional<Invite> found;
  for (const Beginning& beginning : beginnings) {
    const std::optional<Invite> invite = invite_at(letters, beginning);
    if (invite && found && invite != found) {
      return Failure{"this holds more than one invite: give only the newest"};
    }
    if (invite) found = invite;
  }
  if (found) return *found;
  if (is_readable(beginnings.front().version)) {
    return Failure{"the invite is damaged: it was cut short or mistyped"};
  }
  return Failure{fmt::format(
      "the invite is of version {}, and this program reads up to version {}: upgrade Lanternhall",
      beginnings.front().version, kInviteVersion)};
}

}  // namespace lanternhall
