#pragma once

#include <string>

#include "core/base/deed.h"
#include "core/base/result.h"
#include "core/base/time.h"
#include "core/crypto/cipher_suite.h"

namespace lanternhall {

// So that a join, a knock and a ballot each still fit in one datagram.
inline constexpr size_t kMaxGrantBytes = 720;

// The owner's statement of who is using one device, as a JSON Web Token (RFC 7519) signed with
// EdDSA (RFC 8037). It is useless without that device's private key, so every member may see it.
struct Grant {
  CallId call{};
  PublicKey device{};
  std::string account;
  std::string name;
  bool moderates = false;
  Duration expires{};  // these two are Unix times
  Duration issued{};   // 0 if it does not say

  std::string signed_text;
  Signature signature{};

  bool is_for(const CallId& its_call, const PublicKey& key, std::string_view its_name) const {
    return call == its_call && device == key && name == its_name;
  }
  ByteView signed_part() const { return bytes_of_text(signed_text); }
};

// Does not check the signature. Stored logs hold grants, so what this accepts must never change.
Result<Grant> read_grant(std::string_view token);
std::string sign_grant(const CipherSuite& suite, const SigningKey& owner, const Grant& grant);

}  // namespace lanternhall
