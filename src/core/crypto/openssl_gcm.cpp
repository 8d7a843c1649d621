#include <openssl/evp.h>

#include "core/crypto/gcm.h"

namespace lanternhall {
namespace {

// Neither it nor OpenSSL is cleaned up at exit, when a Call in a static may still run.
const EVP_CIPHER* cipher() {
  static const EVP_CIPHER* const fetched = [] {
    OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
    return EVP_CIPHER_fetch(nullptr, "AES-256-GCM", nullptr);
  }();
  return fetched;
}

class OpensslGcm final : public Gcm {
 public:
  explicit OpensslGcm(const Secret& key) {
    LANTERNHALL_REQUIRE(context_ && cipher() &&
                        EVP_EncryptInit_ex2(context(), cipher(), key.data(), nullptr, nullptr) ==
                            1);
  }

  void seal(const Nonce& nonce, ByteView header, ByteView plain, uint8_t* out, Tag tag) override {
    run(nonce, true, header, plain, out);
    int size = 0;
    LANTERNHALL_REQUIRE(EVP_CipherFinal_ex(context(), tag.data(), &size) == 1);
    LANTERNHALL_REQUIRE(EVP_CIPHER_CTX_get_params(context(), parameters(tag).data()) == 1);
  }

  bool open(const Nonce& nonce, ByteView header, std::span<uint8_t> text, Tag tag) override {
    run(nonce, false, header, text, text.data());
    int size = 0;
    return EVP_CIPHER_CTX_set_params(context(), parameters(tag).data()) == 1 &&
           EVP_CipherFinal_ex(context(), tag.data(), &size) == 1;
  }

  // The rest is OpenSSL's own secret.
  void outline(Footprint& footprint) const override { footprint.add(*this); }

 private:
  static std::array<OSSL_PARAM, 2> parameters(Tag tag) {
    return {OSSL_PARAM_construct_octet_string("tag", tag.data(), tag.size()),
            OSSL_PARAM_construct_end()};
  }

  EVP_CIPHER_CTX* context() const { return context_.get(); }

  // Everything up to the tag.
  void run(const Nonce& nonce, bool encrypt, ByteView header, ByteView in, uint8_t* out) {
    int size = 0;
    LANTERNHALL_REQUIRE(
        EVP_CipherInit_ex2(context(), nullptr, nullptr, nonce.data(), encrypt, nullptr) &&
        EVP_CipherUpdate(context(), nullptr, &size, header.data(), header.size()) &&
        EVP_CipherUpdate(context(), out, &size, in.data(), in.size()));
  }

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free};
};

}  // namespace

std::unique_ptr<Gcm> openssl_gcm(const Secret& key) { return std::make_unique<OpensslGcm>(key); }

}  // namespace lanternhall
