#include "runtime/session/invite.h"

#include <fmt/format.h>
#include <isa-l/crc.h>
#include <sodium.h>

#include <charconv>

#include "core/base/wire.h"

namespace lanternhall {
namespace {

constexpr std::string_view kPrefix = "lh";
constexpr int kAlphabet = sodium_base64_VARIANT_URLSAFE_NO_PADDING;
constexpr size_t kMaxBytes = 4096;
constexpr std::string_view kWrappers = "\"'`<>";

uint32_t checksum(ByteView bytes) { return crc32_gzip_refl(0, bytes.data(), bytes.size()); }

// An invite is ASCII, so this also removes the no-break and zero-width spaces that chat apps add.
std::string without_padding(std::string_view text) {
  std::string result(text);
  std::erase_if(result, [](unsigned char c) { return c <= ' ' || c >= 0x7f; });
  result.erase(0, result.find_first_not_of(kWrappers));
  result.erase(result.find_last_not_of(kWrappers) + 1);
  return result;
}

std::pair<unsigned, std::string_view> split_version(std::string_view text) {
  if (text.empty()) throw std::runtime_error("the invite is empty");
  unsigned version = 0;
  const size_t dash = text.find('-');
  if (!text.starts_with(kPrefix) || dash == std::string_view::npos ||
      std::from_chars(&text[kPrefix.size()], &text[dash], version).ptr != &text[dash]) {
    throw std::runtime_error(fmt::format("this is not an invite: an invite starts with '{}{}-'",
                                         kPrefix, kInviteVersion));
  }
  if (version == 0 || version > kInviteVersion) {
    throw std::runtime_error(fmt::format(
        "the invite is of version {}, and this program reads up to version {}: upgrade Lanternhall",
        version, kInviteVersion));
  }
  return {version, text.substr(dash + 1)};
}

}  // namespace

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

Invite parse_invite(std::string_view text) {
  const auto damaged = [] {
    return std::runtime_error("the invite is damaged: it was cut short or mistyped");
  };
  const std::string cleaned = without_padding(text);
  const auto [version, encoded] = split_version(cleaned);
  std::array<uint8_t, kMaxBytes> bytes{};
  size_t size = 0;
  if (sodium_base642bin(bytes.data(), bytes.size(), encoded.data(), encoded.size(), nullptr, &size,
                        nullptr, kAlphabet) != 0 ||
      size < sizeof(uint32_t)) {
    throw damaged();
  }
  Reader whole(ByteView(bytes).first(size));
  const ByteView fields = whole.raw(size - sizeof(uint32_t));
  if (whole.fixed<uint32_t>() != checksum(fields)) throw damaged();

  Reader reader(fields);
  Invite invite{reader.fixed<uint64_t>(), reader.fixed<Secret>(), {}, version};
  for (size_t count = reader.varint_up_to(kMaxRendezvous); count > 0; --count) {
    const std::string_view server = reader.text();
    if (reader.ok()) invite.rendezvous.push_back(parse_host_port(server));
  }
  if (reader.remaining() > 0) invite.code = reader.fixed<Secret>();
  if (!reader.ok() || reader.remaining() > 0 || invite.rendezvous.empty()) throw damaged();
  return invite;
}

}  // namespace lanternhall
