#pragma once

#include <memory>
#include <optional>

#include "core/base/footprint.h"
#include "core/base/ids.h"
#include "core/base/wire.h"

namespace lanternhall {

inline constexpr size_t kTagBytes = 16;

inline ByteView bytes_of_text(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

struct SigningKey {
  Secret seed{};
  PublicKey key{};
};

// With no AES instructions, as in WebAssembly, ChaCha20-Poly1305 takes a quarter of the time.
enum class Cipher : uint8_t { kAesGcm, kChaChaPoly };

// The key of one direction of one link, with whatever a suite has precomputed from it.
struct TrafficKey {
  struct Schedule {
    virtual ~Schedule() = default;
    virtual void outline(Footprint& footprint) const = 0;
  };
  Secret secret{};
  std::unique_ptr<Schedule> schedule;
  Cipher cipher = Cipher::kAesGcm;

  void outline(Footprint& footprint) const {
    if (schedule) schedule->outline(footprint);
  }
};

// Every cryptographic operation of a peer. Suites hold no state, so threads may share one.
class CipherSuite {
 public:
  virtual ~CipherSuite() = default;

  virtual SigningKey signing_key(const Secret& seed) const = 0;
  virtual Signature sign(const SigningKey& key, ByteView bytes) const = 0;
  virtual bool verify(const PublicKey& key, ByteView bytes, const Signature& signature) const = 0;

  virtual PublicKey exchange_key(const Secret& mine) const = 0;
  // Nothing if `theirs` would give a predictable result.
  virtual std::optional<Secret> agree(const Secret& mine, const PublicKey& theirs) const = 0;
  // The same between two identities: the seed of one's signing key, and the other's public key.
  virtual std::optional<Secret> agree_as_identity(const Secret& seed,
                                                  const PublicKey& theirs) const = 0;

  // A keyed hash, for authenticators and for deriving keys.
  virtual Secret hash(const Secret& key, ByteView bytes) const = 0;

  virtual Cipher quickest_cipher() const { return Cipher::kAesGcm; }
  // Writes the ciphertext and then the tag to `out`, which is kTagBytes longer than `plain` and may
  // begin where it does. A key must never seal twice under one number.
  virtual void seal(TrafficKey& key, uint64_t number, ByteView header, ByteView plain,
                    std::span<uint8_t> out) const = 0;
  // Decrypts in place. `sealed` ends with the tag, and holds garbage after a failure.
  virtual bool open(TrafficKey& key, uint64_t number, ByteView header,
                    std::span<uint8_t> sealed) const = 0;

  // A hash under a key of its own for each purpose.
  Secret derive(const Secret& key, std::string_view purpose) const {
    return hash(key, bytes_of_text(purpose));
  }
  // The first eight bytes of hash().
  uint64_t short_hash(const Secret& key, ByteView bytes) const {
    return Reader(hash(key, bytes)).fixed<uint64_t>();
  }
  MemberId member_id(const PublicKey& key) const { return MemberId{short_hash({}, key)}; }
  // The id of a peer that has this PeerConfig::identity.
  MemberId member_id_of_identity(const Secret& identity) const {
    return member_id(signing_key(identity).key);
  }
};

// Ed25519, X25519, BLAKE2b and both ciphers.
const CipherSuite& real_suite();
// What real_suite() is in a page.
const CipherSuite& pages_suite();

// For the simulator only: the same sizes, and wrong keys are rejected, but it hides nothing and
// anyone can forge it. Its tag covers only the header, so a fuzzer can edit the body.
const CipherSuite& cheap_suite();

}  // namespace lanternhall
