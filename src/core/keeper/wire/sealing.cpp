#include "core/keeper/wire/sealing.h"

namespace lanternhall::keeper {
namespace {

Bytes place_of(const Item& item) { return encode(item.kind, item.end, item.part, item.parts); }

}  // namespace

uint64_t tag_of_secret(const CipherSuite& suite, const Secret& secret) {
  return Reader(suite.derive(secret, "lanternhall 1 keeper tag")).fixed<uint64_t>();
}

Secret masked(const CipherSuite& suite, const Secret& secret, const Secret& key) {
  Secret mask = suite.derive(secret, "lanternhall 1 keeper mask");
  for (size_t at = 0; at < mask.size(); ++at) mask[at] ^= key[at];
  return mask;
}

void seal(const CipherSuite& suite, const Secret& key, uint64_t salt, ByteView text, Item& item) {
  item.sealed.resize(text.size() + kSealBytes);
  Writer out(item.sealed);
  out.fixed(salt);
  TrafficKey own{suite.hash(key, out.written()), {}};
  suite.seal(own, item.end.position, place_of(item), text, out.extend(text.size() + kTagBytes));
}

Bytes seal_text(const CipherSuite& suite, const Secret& key, ByteView text, const Item& item) {
  if (text.empty()) return {};
  Bytes sealed(text.size() + kTagBytes);
  TrafficKey own{suite.hash(key, item.sealed), {}};
  suite.seal(own, item.end.position, place_of(item), text, sealed);
  return sealed;
}

Bytes unseal_text(const CipherSuite& suite, const Secret& key, Bytes text, const Item& item) {
  if (text.size() <= kTagBytes) return {};
  TrafficKey own{suite.hash(key, item.sealed), {}};
  if (!suite.open(own, item.end.position, place_of(item), text)) return {};
  text.resize(text.size() - kTagBytes);
  return text;
}

std::optional<Bytes> unseal(const CipherSuite& suite, const Secret& key, const Item& item) {
  if (item.sealed.size() < kSealBytes) return std::nullopt;
  TrafficKey own{suite.hash(key, ByteView(item.sealed).first(sizeof(uint64_t))), {}};
  Bytes text(item.sealed.begin() + sizeof(uint64_t), item.sealed.end());
  if (!suite.open(own, item.end.position, place_of(item), text)) return std::nullopt;
  text.resize(text.size() - kTagBytes);
  return text;
}

}  // namespace lanternhall::keeper
