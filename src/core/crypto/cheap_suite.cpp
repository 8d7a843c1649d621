#include "core/base/lasting.h"
#include "core/base/random.h"
#include "core/crypto/cipher_suite.h"

namespace lanternhall {
namespace {

uint64_t mix(uint64_t state, uint64_t word) { return Random(state ^ word).next(); }

uint64_t absorb(uint64_t state, ByteView bytes) {
  for (; bytes.size() >= sizeof state; bytes = bytes.subspan(sizeof state)) {
    state = mix(state, Reader(bytes).fixed<uint64_t>());
  }
  uint64_t tail = 1;
  for (const uint8_t byte : bytes) tail = tail << 8 | byte;
  return mix(state, tail);
}

template <class Block>
Block squeeze(uint64_t state) {
  Block block;
  Random words(state);
  for (Writer out(block); out.room() > 0;) out.fixed(words.next());
  return block;
}

using Tag = std::array<uint8_t, kTagBytes>;

Tag tag_of(const TrafficKey& key, uint64_t number, ByteView header) {
  const uint64_t state = Reader(key.secret).fixed<uint64_t>() + number;
  return std::bit_cast<Tag>(std::array<uint64_t, 2>{absorb(state, header), number});
}

class CheapSuite final : public CipherSuite {
 public:
  SigningKey signing_key(const Secret& seed) const override { return {seed, hash({}, seed)}; }

  Signature sign(const SigningKey& key, ByteView bytes) const override {
    return squeeze<Signature>(absorb(absorb(0, key.key), bytes));
  }

  bool verify(const PublicKey& key, ByteView bytes, const Signature& signature) const override {
    return signature == sign({{}, key}, bytes);
  }

  PublicKey exchange_key(const Secret& mine) const override { return hash({}, mine); }

  std::optional<Secret> agree(const Secret& mine, const PublicKey& theirs) const override {
    return squeeze<Secret>(absorb(0, exchange_key(mine)) + absorb(0, theirs));
  }

  std::optional<Secret> agree_as_identity(const Secret& seed,
                                          const PublicKey& theirs) const override {
    return agree(seed, theirs);
  }

  Secret hash(const Secret& key, ByteView bytes) const override {
    return squeeze<Secret>(absorb(absorb(0, key), bytes));
  }

  void seal(TrafficKey& key, uint64_t number, ByteView header, ByteView plain,
            std::span<uint8_t> out) const override {
    if (!plain.empty()) std::memmove(out.data(), plain.data(), plain.size());
    Writer(out.last(kTagBytes)).fixed(tag_of(key, number, header));
  }

  bool open(TrafficKey& key, uint64_t number, ByteView header,
            std::span<uint8_t> sealed) const override {
    if (sealed.size() < kTagBytes) return false;
    const Tag tag = tag_of(key, number, header);
    return std::memcmp(sealed.last(kTagBytes).data(), tag.data(), kTagBytes) == 0;
  }
};

}  // namespace

const CipherSuite& cheap_suite() {
  static const Lasting<CheapSuite> suite;
  return suite.value;
}

}  // namespace lanternhall
