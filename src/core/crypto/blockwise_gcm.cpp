#include "core/crypto/gcm.h"

#ifdef __x86_64__

#include <openssl/evp.h>
#include <openssl/modes.h>

namespace lanternhall {
namespace {

class BlockwiseGcm final : public Gcm {
 public:
  explicit BlockwiseGcm(const Secret& key) {
    OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);  // a Call in a static may outlive main
    LANTERNHALL_REQUIRE(aes_ && EVP_EncryptInit_ex2(aes_.get(), EVP_aes_256_ecb(), key.data(),
                                                    nullptr, nullptr) == 1);
    mode_.reset(CRYPTO_gcm128_new(this, encrypt_block));
    LANTERNHALL_REQUIRE(mode_ != nullptr);
  }

  void seal(const Nonce& nonce, ByteView header, ByteView plain, uint8_t* out, Tag tag) override {
    begin(nonce, header);
    LANTERNHALL_REQUIRE(CRYPTO_gcm128_encrypt(mode_.get(), plain.data(), out, plain.size()) == 0);
    CRYPTO_gcm128_tag(mode_.get(), tag.data(), tag.size());
  }

  bool open(const Nonce& nonce, ByteView header, std::span<uint8_t> text, Tag tag) override {
    begin(nonce, header);
    return CRYPTO_gcm128_decrypt(mode_.get(), text.data(), text.data(), text.size()) == 0 &&
           CRYPTO_gcm128_finish(mode_.get(), tag.data(), tag.size()) == 0;
  }

  void outline(Footprint& footprint) const override { footprint.add(*this); }

 private:
  static void encrypt_block(const uint8_t* in, uint8_t* out, const void* self) {
    constexpr int kBlockBytes = 16;
    EVP_CIPHER_CTX* aes = static_cast<const BlockwiseGcm*>(self)->aes_.get();
    int size = 0;
    LANTERNHALL_REQUIRE(EVP_EncryptUpdate(aes, out, &size, in, kBlockBytes) == 1);
  }

  void begin(const Nonce& nonce, ByteView header) {
    CRYPTO_gcm128_setiv(mode_.get(), nonce.data(), nonce.size());
    LANTERNHALL_REQUIRE(CRYPTO_gcm128_aad(mode_.get(), header.data(), header.size()) == 0);
  }

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> aes_{EVP_CIPHER_CTX_new(),
                                                                       EVP_CIPHER_CTX_free};
  std::unique_ptr<GCM128_CONTEXT, decltype(&CRYPTO_gcm128_release)> mode_{nullptr,
                                                                          CRYPTO_gcm128_release};
};

}  // namespace

std::unique_ptr<Gcm> blockwise_gcm(const Secret& key) {
  __builtin_cpu_init();
  const bool needed = __builtin_cpu_supports("aes") && !__builtin_cpu_supports("sse4.1");
  return needed ? std::make_unique<BlockwiseGcm>(key) : nullptr;
}

}  // namespace lanternhall

#else

std::unique_ptr<lanternhall::Gcm> lanternhall::blockwise_gcm(const Secret& /*key*/) {
  return nullptr;
}

#endif
