#include "webrtc/ice.h"

#include <isa-l/crc.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include "webrtc/big_endian.h"

namespace lanternhall::webrtc {
namespace {

using gateway::add_attribute;

constexpr uint16_t kUserName = 0x0006;
constexpr uint16_t kIntegrity = 0x0008;
constexpr uint16_t kPriority = 0x0024;
constexpr uint16_t kFingerprint = 0x8028;
constexpr uint16_t kControlled = 0x8029;
constexpr size_t kAttributeHeaderBytes = 4;
constexpr uint32_t kFingerprintMask = 0x5354554e;
constexpr uint32_t kPeerReflexivePriority = 110U << 24 | 0xffffff;

using Digest = std::array<uint8_t, SHA_DIGEST_LENGTH>;

// It covers what comes before it, under a length that includes it (RFC 8489, section 14.5).
Digest integrity_after(ByteView before, std::string_view password) {
  Bytes message(before.begin(), before.end());
  Digest digest{};
  add_attribute(message, kIntegrity, digest);
  HMAC(EVP_sha1(), password.data(), static_cast<int>(password.size()), message.data(),
       before.size(), digest.data(), nullptr);
  return digest;
}

// Of a message that ends with that attribute.
std::array<uint8_t, 4> fingerprint_of(ByteView message) {
  return big_endian(crc32_gzip_refl(0, message.data(), message.size() - kAttributeHeaderBytes - 4) ^
                    kFingerprintMask);
}

Bytes signed_with(Bytes message, std::string_view password) {
  add_attribute(message, kIntegrity, integrity_after(message, password));
  add_attribute(message, kFingerprint, big_endian(0));
  std::ranges::copy(fingerprint_of(message), message.end() - 4);
  return message;
}

}  // namespace

std::optional<Check> read_check(ByteView datagram) {
  std::optional<gateway::BindingRequest> request = gateway::read_binding_request(datagram);
  if (!request || request->attributes.empty()) return std::nullopt;
  const auto last = request->attributes.back();
  if (last.type != kFingerprint || !std::ranges::equal(last.value, fingerprint_of(datagram))) {
    return std::nullopt;
  }
  Check check{std::move(*request)};
  for (const auto& [type, value] : check.request.attributes) {
    if (type == kUserName) {
      const std::string_view users(reinterpret_cast<const char*>(value.data()), value.size());
      check.receiver = users.substr(0, users.find(':'));
    } else if (type == kIntegrity) {
      check.signed_part = ByteView(datagram.data(), value.data() - kAttributeHeaderBytes);
      check.integrity = value;
      break;
    }
  }
  if (check.receiver.empty() || check.integrity.size() != sizeof(Digest)) return std::nullopt;
  return check;
}

bool is_signed_with(const Check& check, std::string_view password) {
  const Digest digest = integrity_after(check.signed_part, password);
  return CRYPTO_memcmp(digest.data(), check.integrity.data(), digest.size()) == 0;
}

Bytes answer_check(const Check& check, const Address& from, std::string_view password) {
  return signed_with(gateway::binding_success(check.request, from), password);
}

Bytes make_check(std::string_view users, std::string_view receivers_password, Random& random) {
  std::array<uint8_t, 16> transaction{};
  Writer out(transaction);
  out.fixed(gateway::kStunCookie);
  while (out.room() > 0) out.fixed(static_cast<uint32_t>(random.next()));
  Bytes message = gateway::begin_stun(gateway::kBindingRequest, transaction);
  add_attribute(message, kUserName, Bytes(users.begin(), users.end()));
  add_attribute(message, kPriority, big_endian(kPeerReflexivePriority));
  add_attribute(message, kControlled, Bytes(8));
  return signed_with(std::move(message), receivers_password);
}

}  // namespace lanternhall::webrtc
