// AES-256-GCM for WebAssembly, which has no AES instructions: BearSSL's constant-time code.
#ifdef __wasm__

#include <bearssl.h>

#include "core/crypto/gcm.h"

namespace lanternhall {
namespace {

class BearsslGcm final : public Gcm {
 public:
  explicit BearsslGcm(const Secret& key) {
    br_aes_ct64_ctr_init(&aes_, key.data(), key.size());
    br_gcm_init(&mode_, &aes_.vtable, br_ghash_ctmul64);
  }

  void seal(const Nonce& nonce, ByteView header, ByteView plain, uint8_t* out, Tag tag) override {
    std::memmove(out, plain.data(), plain.size());
    run(nonce, true, header, {out, plain.size()});
    br_gcm_get_tag(&mode_, tag.data());
  }

  bool open(const Nonce& nonce, ByteView header, std::span<uint8_t> text, Tag tag) override {
    run(nonce, false, header, text);
    return br_gcm_check_tag(&mode_, tag.data()) == 1;
  }

  void outline(Footprint& footprint) const override { footprint.add(*this); }

 private:
  void run(const Nonce& nonce, bool encrypt, ByteView header, std::span<uint8_t> text) {
    br_gcm_reset(&mode_, nonce.data(), nonce.size());
    br_gcm_aad_inject(&mode_, header.data(), header.size());
    br_gcm_flip(&mode_);
    br_gcm_run(&mode_, encrypt, text.data(), text.size());
  }

  br_aes_ct64_ctr_keys aes_;
  br_gcm_context mode_;
};

}  // namespace

std::unique_ptr<Gcm> bearssl_gcm(const Secret& key) { return std::make_unique<BearsslGcm>(key); }

}  // namespace lanternhall

#endif
