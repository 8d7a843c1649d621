#include "core/crypto/gcm.h"

#ifdef LANTERNHALL_HAS_IPSEC_MB

#include <cpuid.h>
#include <intel-ipsec-mb.h>
#include <sodium.h>

namespace lanternhall {
namespace {

// The library's routines for this processor. They keep no state, so threads may share them.
struct Routines {
  aes_gcm_pre_t expand = nullptr;
  aes_gcm_enc_dec_t encrypt = nullptr;
  aes_gcm_enc_dec_t decrypt = nullptr;
};

// The library goes by what the processor has, even where the system has switched that off, and
// takes some instructions for granted. The compiler's own check asks the system too.
bool runs_its_avx2_code() {
  unsigned unused = 0;
  unsigned features = 0;
  __get_cpuid(1, &unused, &unused, &features, &unused);
  __builtin_cpu_init();
  return __builtin_cpu_supports("avx2") && (features & bit_MOVBE) != 0;
}

Routines choose_routines() {
  if (!runs_its_avx2_code()) return {};
  const std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> manager{alloc_mb_mgr(0), free_mb_mgr};
  if (!manager || (manager->features & IMB_CPUFLAGS_AVX2) != IMB_CPUFLAGS_AVX2) return {};
  __builtin_cpu_supports("avx512f") ? init_mb_mgr_auto(manager.get(), nullptr)
                                    : init_mb_mgr_avx2(manager.get());
  if (imb_get_errno(manager.get()) != 0) return {};
  return {manager->gcm256_pre, manager->gcm256_enc, manager->gcm256_dec};
}

class IpsecMbGcm final : public Gcm {
 public:
  IpsecMbGcm(const Routines& routines, const Secret& key) : routines_(routines) {
    routines_.expand(key.data(), &key_);
  }
  ~IpsecMbGcm() override { sodium_memzero(&key_, sizeof key_); }

  void seal(const Nonce& nonce, ByteView header, ByteView plain, uint8_t* out, Tag tag) override {
    gcm_context_data scratch;
    routines_.encrypt(&key_, &scratch, out, plain.data(), plain.size(), nonce.data(), header.data(),
                      header.size(), tag.data(), tag.size());
  }

  bool open(const Nonce& nonce, ByteView header, std::span<uint8_t> text, Tag tag) override {
    gcm_context_data scratch;
    // The library only computes the tag, and does not compare it. The buffer starts as the tag's
    // complement, so that it cannot match if the library refuses the call.
    std::array<uint8_t, kTagBytes> expected;
    std::ranges::transform(tag, expected.begin(), std::bit_not{});
    routines_.decrypt(&key_, &scratch, text.data(), text.data(), text.size(), nonce.data(),
                      header.data(), header.size(), expected.data(), expected.size());
    return crypto_verify_16(expected.data(), tag.data()) == 0;
  }

  void outline(Footprint& footprint) const override { footprint.add(*this); }

 private:
  const Routines& routines_;
  // The header aligns this type only where LINUX is defined, and the routines rely on it.
  alignas(64) gcm_key_data key_;
};

}  // namespace

std::unique_ptr<Gcm> ipsec_mb_gcm(const Secret& key) {
  static const Routines routines = choose_routines();
  return routines.expand == nullptr ? nullptr : std::make_unique<IpsecMbGcm>(routines, key);
}

}  // namespace lanternhall

#else

std::unique_ptr<lanternhall::Gcm> lanternhall::ipsec_mb_gcm(const Secret& /*key*/) {
  return nullptr;
}

#endif
