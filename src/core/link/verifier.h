#pragma once

#include "core/crypto/cipher_suite.h"

namespace lanternhall {

class Verifier {
 public:
  virtual ~Verifier() = default;
  virtual bool verify(const PublicKey& key, ByteView bytes, const Signature& signature) const = 0;
  virtual MemberId id_of(const PublicKey& key) const = 0;
};

}  // namespace lanternhall
