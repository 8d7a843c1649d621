#pragma once

#include "core/crypto/cipher_suite.h"

namespace lanternhall {

// AES-256-GCM under one key. Expanding the key costs more than sealing a datagram, so it is kept.
class Gcm : public TrafficKey::Schedule {
 public:
  using Nonce = std::array<uint8_t, 12>;
  using Tag = std::span<uint8_t, kTagBytes>;

  // `out` has room for `plain`, and may be the same bytes.
  virtual void seal(const Nonce& nonce, ByteView header, ByteView plain, uint8_t* out, Tag tag) = 0;
  virtual bool open(const Nonce& nonce, ByteView header, std::span<uint8_t> text, Tag tag) = 0;
};

std::unique_ptr<Gcm> openssl_gcm(const Secret& key);
// Only in WebAssembly, which has none of the others.
std::unique_ptr<Gcm> bearssl_gcm(const Secret& key);
// Null unless the build has Intel's ipsec-mb and the processor runs its AVX2 code.
std::unique_ptr<Gcm> ipsec_mb_gcm(const Secret& key);
// Null unless an emulated processor has AES without SSE4.1, which OpenSSL's own counter mode then
// takes for granted. This has OpenSSL encrypt one block at a time.
std::unique_ptr<Gcm> blockwise_gcm(const Secret& key);

}  // namespace lanternhall
