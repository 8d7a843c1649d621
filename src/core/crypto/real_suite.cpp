#include <openssl/evp.h>
#include <sodium.h>

#include "core/crypto/cipher_suite.h"

namespace lanternhall {
namespace {

using Nonce = std::array<uint8_t, 12>;

Nonce nonce_of(uint64_t number) {
  Nonce nonce{};
  std::memcpy(nonce.data(), &number, sizeof number);
  return nonce;
}

// Expanding the key costs more than sealing a datagram, so each key keeps its context.
class GcmSchedule final : public TrafficKey::Schedule {
 public:
  GcmSchedule(const EVP_CIPHER* cipher, const Secret& key) {
    LANTERNHALL_REQUIRE(context_ &&
                        EVP_EncryptInit_ex2(context(), cipher, key.data(), nullptr, nullptr) == 1);
  }
  EVP_CIPHER_CTX* context() const { return context_.get(); }

 private:
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free};
};

class RealSuite final : public CipherSuite {
 public:
  RealSuite() { LANTERNHALL_REQUIRE(sodium_init() >= 0 && cipher_); }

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

  Secret hash(const Secret& key, ByteView bytes) const override {
    Secret digest;
    crypto_generichash(digest.data(), digest.size(), bytes.data(), bytes.size(), key.data(),
                       key.size());
    return digest;
  }

  void seal(TrafficKey& key, uint64_t number, ByteView header, ByteView plain,
            std::span<uint8_t> out) const override {
    EVP_CIPHER_CTX* context = run(key, number, true, header, plain, out.data());
    uint8_t* tag = out.data() + plain.size();
    int size = 0;
    LANTERNHALL_REQUIRE(EVP_CipherFinal_ex(context, tag, &size) == 1);
    auto parameters = tag_parameters(tag);
    LANTERNHALL_REQUIRE(EVP_CIPHER_CTX_get_params(context, parameters.data()) == 1);
  }

  bool open(TrafficKey& key, uint64_t number, ByteView header,
            std::span<uint8_t> sealed) const override {
    if (sealed.size() < kTagBytes) return false;
    const auto body = sealed.first(sealed.size() - kTagBytes);
    EVP_CIPHER_CTX* context = run(key, number, false, header, body, body.data());
    uint8_t* tag = sealed.data() + body.size();
    int size = 0;
    return EVP_CIPHER_CTX_set_params(context, tag_parameters(tag).data()) == 1 &&
           EVP_CipherFinal_ex(context, tag, &size) == 1;
  }

 private:
  static std::array<OSSL_PARAM, 2> tag_parameters(uint8_t* tag) {
    return {OSSL_PARAM_construct_octet_string("tag", tag, kTagBytes), OSSL_PARAM_construct_end()};
  }

  // Everything up to the tag.
  EVP_CIPHER_CTX* run(TrafficKey& key, uint64_t number, bool encrypt, ByteView header, ByteView in,
                      uint8_t* out) const {
    if (!key.schedule) key.schedule = std::make_unique<GcmSchedule>(cipher_.get(), key.secret);
    EVP_CIPHER_CTX* context = static_cast<GcmSchedule&>(*key.schedule).context();
    int size = 0;
    LANTERNHALL_REQUIRE(
        EVP_CipherInit_ex2(context, nullptr, nullptr, nonce_of(number).data(), encrypt, nullptr) &&
        EVP_CipherUpdate(context, nullptr, &size, header.data(), header.size()) &&
        EVP_CipherUpdate(context, out, &size, in.data(), in.size()));
    return context;
  }

  std::unique_ptr<EVP_CIPHER, decltype(&EVP_CIPHER_free)> cipher_{
      EVP_CIPHER_fetch(nullptr, "AES-256-GCM", nullptr), EVP_CIPHER_free};
};

}  // namespace

const CipherSuite& real_suite() {
  static const RealSuite suite;
  return suite;
}

}  // namespace lanternhall
