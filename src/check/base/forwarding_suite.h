#pragma once

#include "core/crypto/cipher_suite.h"

namespace lanternhall::check {

// Does what another suite does. Whoever watches a suite overrides only the calls that it watches.
class ForwardingSuite : public CipherSuite {
 public:
  explicit ForwardingSuite(const CipherSuite& inner) : inner_(inner) {}

  SigningKey signing_key(const Secret& seed) const override { return inner_.signing_key(seed); }
  Signature sign(const SigningKey& key, ByteView bytes) const override {
    return inner_.sign(key, bytes);
  }
  bool verify(const PublicKey& key, ByteView bytes, const Signature& signature) const override {
    return inner_.verify(key, bytes, signature);
  }
  PublicKey exchange_key(const Secret& mine) const override { return inner_.exchange_key(mine); }
  std::optional<Secret> agree(const Secret& mine, const PublicKey& theirs) const override {
    return inner_.agree(mine, theirs);
  }
  std::optional<Secret> agree_as_identity(const Secret& mine,
                                          const PublicKey& theirs) const override {
    return inner_.agree_as_identity(mine, theirs);
  }
  Secret hash(const Secret& key, ByteView bytes) const override { return inner_.hash(key, bytes); }
  void seal(TrafficKey& key, uint64_t number, ByteView header, ByteView plain,
            std::span<uint8_t> out) const override {
    inner_.seal(key, number, header, plain, out);
  }
  bool open(TrafficKey& key, uint64_t number, ByteView header,
            std::span<uint8_t> sealed) const override {
    return inner_.open(key, number, header, sealed);
  }

 private:
  const CipherSuite& inner_;
};

}  // namespace lanternhall::check
