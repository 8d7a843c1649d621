#include "core/crypto/spelling.h"

#include <sodium.h>

namespace lanternhall {
namespace {

constexpr int kAlphabet = sodium_base64_VARIANT_URLSAFE_NO_PADDING;

// libsodium reads some bytes above 127 as letters.
bool is_ascii(std::string_view text) {
  return std::ranges::all_of(text, [](unsigned char letter) { return letter < 128; });
}

}  // namespace

std::string to_hex(ByteView bytes) {
  std::vector<char> text(2 * bytes.size() + 1);
  return sodium_bin2hex(text.data(), text.size(), bytes.data(), bytes.size());
}

std::optional<Bytes> from_hex(std::string_view text) {
  Bytes bytes(text.size() + 1);
  size_t size = 0;
  if (text.empty() || sodium_hex2bin(bytes.data(), bytes.size(), text.data(), text.size(), nullptr,
                                     &size, nullptr) != 0)
    return std::nullopt;
  bytes.resize(size);
  return bytes;
}

std::string to_base64url(ByteView bytes) {
  std::vector<char> text(sodium_base64_encoded_len(bytes.size(), kAlphabet));
  return sodium_bin2base64(text.data(), text.size(), bytes.data(), bytes.size(), kAlphabet);
}

std::optional<Bytes> from_base64url(std::string_view text) {
  Bytes bytes(text.size() + 1);
  size_t size = 0;
  if (text.empty() || !is_ascii(text) ||
      sodium_base642bin(bytes.data(), bytes.size(), text.data(), text.size(), nullptr, &size,
                        nullptr, kAlphabet) != 0)
    return std::nullopt;
  bytes.resize(size);
  return bytes;
}

}  // namespace lanternhall
