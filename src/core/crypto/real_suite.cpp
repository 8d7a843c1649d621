#include <sodium.h>

#include "core/base/lasting.h"
#include "core/crypto/gcm.h"

namespace lanternhall {
namespace {

Gcm::Nonce nonce_of(uint64_t number) {
  Gcm::Nonce nonce{};
  std::memcpy(nonce.data(), &number, sizeof number);
  return nonce;
}

Gcm& gcm_of(TrafficKey& key) {
#ifdef __wasm__
  if (!key.schedule) key.schedule = bearssl_gcm(key.secret);
#else
  if (!key.schedule) key.schedule = ipsec_mb_gcm(key.secret);
  if (!key.schedule) key.schedule = blockwise_gcm(key.secret);
  if (!key.schedule) key.schedule = openssl_gcm(key.secret);
#endif
  return static_cast<Gcm&>(*key.schedule);
}

template <Cipher kQuickest>
class RealSuite final : public CipherSuite {
 public:
  RealSuite() { LANTERNHALL_REQUIRE(sodium_init() >= 0); }

  SigningKey signing_key(const Secret& seed) const override {
    SigningKey pair{seed, {}};
    std::array<uint8_t, crypto_sign_SECRETKEYBYTES> joined;
    crypto_sign_seed_keypair(pair.key.data(), joined.data(), seed.data());
    return pair;
  }

  Signature sign(const SigningKey& key, ByteView bytes) const override {
    // libsodium's secret key is the seed followed by the public key.
    const auto joined = std::bit_cast<std::array<uint8_t, crypto_sign_SECRETKEYBYTES>>(key);
    Signature signature;
    crypto_sign_detached(signature.data(), nullptr, bytes.data(), bytes.size(), joined.data());
    return signature;
  }

  bool verify(const PublicKey& key, ByteView bytes, const Signature& signature) const override {
    return crypto_sign_verify_detached(signature.data(), bytes.data(), bytes.size(), key.data()) ==
           0;
  }

  PublicKey exchange_key(const Secret& mine) const override {
    PublicKey key;
    crypto_scalarmult_base(key.data(), mine.data());
    return key;
  }

  std::optional<Secret> agree(const Secret& mine, const PublicKey& theirs) const override {
    Secret shared;
    if (crypto_scalarmult(shared.data(), mine.data(), theirs.data()) != 0) return std::nullopt;
    return shared;
  }

  std::optional<Secret> agree_as_identity(const Secret& seed,
                                          const PublicKey& theirs) const override {
    const auto joined =
        std::bit_cast<std::array<uint8_t, crypto_sign_SECRETKEYBYTES>>(signing_key(seed));
    Secret mine;
    PublicKey other;
    crypto_sign_ed25519_sk_to_curve25519(mine.data(), joined.data());
    if (crypto_sign_ed25519_pk_to_curve25519(other.data(), theirs.data()) != 0) return std::nullopt;
    return agree(mine, other);
  }

  Secret hash(const Secret& key, ByteView bytes) const override {
    Secret digest;
    crypto_generichash(digest.data(), digest.size(), bytes.data(), bytes.size(), key.data(),
                       key.size());
    return digest;
  }

  Cipher quickest_cipher() const override { return kQuickest; }

  void seal(TrafficKey& key, uint64_t number, ByteView header, ByteView plain,
            std::span<uint8_t> out) const override {
    if (key.cipher == Cipher::kChaChaPoly) {
      crypto_aead_chacha20poly1305_ietf_encrypt(out.data(), nullptr, plain.data(), plain.size(),
                                                header.data(), header.size(), nullptr,
                                                nonce_of(number).data(), key.secret.data());
      return;
    }
    gcm_of(key).seal(nonce_of(number), header, plain, out.data(),
                     out.subspan(plain.size()).first<kTagBytes>());
  }

  bool open(TrafficKey& key, uint64_t number, ByteView header,
            std::span<uint8_t> sealed) const override {
    if (sealed.size() < kTagBytes) return false;
    if (key.cipher == Cipher::kChaChaPoly) {
      return crypto_aead_chacha20poly1305_ietf_decrypt(
                 sealed.data(), nullptr, nullptr, sealed.data(), sealed.size(), header.data(),
                 header.size(), nonce_of(number).data(), key.secret.data()) == 0;
    }
    return gcm_of(key).open(nonce_of(number), header, sealed.first(sealed.size() - kTagBytes),
                            sealed.last<kTagBytes>());
  }
};

}  // namespace

const CipherSuite& real_suite() {
#ifdef __wasm__
  return pages_suite();
#else
  static const Lasting<RealSuite<Cipher::kAesGcm>> suite;
  return suite.value;
#endif
}

const CipherSuite& pages_suite() {
  static const Lasting<RealSuite<Cipher::kChaChaPoly>> suite;
  return suite.value;
}

}  // namespace lanternhall
