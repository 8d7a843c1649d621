#pragma once

#include <set>

#include "core/crypto/cipher_suite.h"

namespace lanternhall {

// The real suite, but it does not repeat work whose result it knows. A server sees no difference,
// and gets more of the machine that it shares with its load. It is for one thread.
class ThriftySuite final : public CipherSuite {
 public:
  SigningKey signing_key(const Secret& seed) const override {
    if (seed != last_key_.seed) last_key_ = real_.signing_key(seed);
    return last_key_;
  }
  bool verify(const PublicKey& key, ByteView bytes, const Signature& signature) const override {
    const std::pair claim(real_.hash(key, bytes), signature);
    if (!true_.contains(claim) && real_.verify(key, bytes, signature)) true_.insert(claim);
    return true_.contains(claim);
  }

  Signature sign(const SigningKey& key, ByteView bytes) const override {
    return real_.sign(key, bytes);
  }
  PublicKey exchange_key(const Secret& mine) const override { return real_.exchange_key(mine); }
  std::optional<Secret> agree(const Secret& mine, const PublicKey& theirs) const override {
    return real_.agree(mine, theirs);
  }
  std::optional<Secret> agree_as_identity(const Secret& mine,
                                          const PublicKey& theirs) const override {
    return real_.agree_as_identity(mine, theirs);
  }
  Secret hash(const Secret& key, ByteView bytes) const override { return real_.hash(key, bytes); }
  void seal(TrafficKey& key, uint64_t number, ByteView header, ByteView plain,
            std::span<uint8_t> out) const override {
    real_.seal(key, number, header, plain, out);
  }
  bool open(TrafficKey& key, uint64_t number, ByteView header,
            std::span<uint8_t> sealed) const override {
    return real_.open(key, number, header, sealed);
  }

 private:
  const CipherSuite& real_ = real_suite();
  mutable SigningKey last_key_ = real_.signing_key({});
  mutable std::set<std::pair<Secret, Signature>> true_;
};

}  // namespace lanternhall
