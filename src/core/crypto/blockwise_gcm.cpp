#include <openssl/evp.h>
#include <sodium.h>

#include "core/crypto/gcm.h"

namespace lanternhall {
namespace {

constexpr size_t kBlockBytes = 16;
using Block = std::array<uint8_t, kBlockBytes>;
using Number = unsigned __int128;

// Big-endian, and padded with zeros.
Number number_of(ByteView bytes) {
  Number number = 0;
  for (size_t at = 0; at < kBlockBytes; ++at)
    number = number << 8 | (at < bytes.size() ? bytes[at] : 0);
  return number;
}

Block block_of(Number number) {
  Block block;
  for (size_t at = kBlockBytes; at > 0; number >>= 8) block[--at] = static_cast<uint8_t>(number);
  return block;
}

// NIST SP 800-38D, algorithm 1. No branch or address depends on either factor.
Number product(Number x, Number y) {
  constexpr Number kPolynomial = Number{0xe1} << 120;
  Number sum = 0;
  for (size_t bit = 0; bit < 8 * kBlockBytes; ++bit, x <<= 1) {
    sum ^= y & -(x >> 127);
    y = y >> 1 ^ (kPolynomial & -(y & 1));
  }
  return sum;
}

class BlockwiseGcm final : public Gcm {
 public:
  explicit BlockwiseGcm(const Secret& key) {
    OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);  // a Call in a static may outlive main
    LANTERNHALL_REQUIRE(aes_ && EVP_EncryptInit_ex2(aes_.get(), EVP_aes_256_ecb(), key.data(),
                                                    nullptr, nullptr) == 1);
    hash_key_ = number_of(encrypt(0));
  }
  ~BlockwiseGcm() override { sodium_memzero(&hash_key_, sizeof hash_key_); }

  void seal(const Nonce& nonce, ByteView header, ByteView plain, uint8_t* out, Tag tag) override {
    apply_stream(nonce, plain, out);
    std::ranges::copy(tag_of(nonce, header, {out, plain.size()}), tag.begin());
  }

  bool open(const Nonce& nonce, ByteView header, std::span<uint8_t> text, Tag tag) override {
    if (crypto_verify_16(tag_of(nonce, header, text).data(), tag.data()) != 0) return false;
    apply_stream(nonce, text, text.data());
    return true;
  }

  void outline(Footprint& footprint) const override { footprint.add(*this); }

 private:
  Block encrypt(Number number) {
    Block block = block_of(number);
    int size = 0;
    LANTERNHALL_REQUIRE(
        EVP_EncryptUpdate(aes_.get(), block.data(), &size, block.data(), kBlockBytes) == 1);
    return block;
  }

  // The first count masks the tag.
  void apply_stream(const Nonce& nonce, ByteView in, uint8_t* out) {
    Block stream{};
    for (size_t at = 0; at < in.size(); ++at) {
      if (at % kBlockBytes == 0) stream = encrypt(number_of(nonce) + 2 + at / kBlockBytes);
      out[at] = in[at] ^ stream[at % kBlockBytes];
    }
  }

  Block tag_of(const Nonce& nonce, ByteView header, ByteView text) {
    Number hash = 0;
    for (const ByteView part : {header, text}) {
      for (size_t at = 0; at < part.size(); at += kBlockBytes)
        hash = product(hash ^ number_of(part.subspan(at)), hash_key_);
    }
    const Number bits = (Number{header.size()} << 64 | text.size()) * 8;
    return block_of(product(hash ^ bits, hash_key_) ^ number_of(encrypt(number_of(nonce) + 1)));
  }

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> aes_{EVP_CIPHER_CTX_new(),
                                                                       EVP_CIPHER_CTX_free};
  Number hash_key_ = 0;
};

}  // namespace

std::unique_ptr<Gcm> blockwise_gcm(const Secret& key) {
  return std::make_unique<BlockwiseGcm>(key);
}

}  // namespace lanternhall
