#include "check/base/wiretap.h"

#include <cstring>
#include <utility>

namespace lanternhall::check {

LinkId Wiretap::link_of(const TrafficKey& key, bool sends) const {
  const LinkId link = Reader(key.secret).fixed<uint64_t>() | 1;
  if (told_.insert(link).second) listener_.overhear(LinkEnd{link, sends});
  return link;
}

void Wiretap::seal(TrafficKey& key, uint64_t number, ByteView header, ByteView plain,
                   std::span<uint8_t> out) const {
  const std::span<uint8_t> text = out.first(plain.size());
  if (!plain.empty() && plain.data() != out.data()) {
    std::memmove(text.data(), plain.data(), plain.size());
  }
  found_.clear();
  nested_.clear();
  const size_t opaque = find_packets(text, 1, found_, nested_);
  if (!nested_.empty() && std::exchange(holds_sealed_, false)) {
    const LinkId link = link_of(key, true);
    for (const Sighting& packet : nested_) listener_.overhear(Sealed{link, packet, 0, true});
  }
  if (opaque >= kOpaqueBytes || !found_.empty()) {
    const LinkId link = link_of(key, true);
    for (const Sighting& packet : found_) listener_.overhear(Sealed{link, packet, handling_});
  }
  ForwardingSuite::seal(key, number, header, text, out);
}

bool Wiretap::open(TrafficKey& key, uint64_t number, ByteView header,
                   std::span<uint8_t> sealed) const {
  if (!ForwardingSuite::open(key, number, header, sealed)) return false;
  found_.clear();
  const std::span<uint8_t> text = sealed.first(sealed.size() - kTagBytes);
  nested_.clear();
  const size_t opaque = find_packets(text, -1, found_, nested_);
  holds_sealed_ = !nested_.empty();
  if (holds_sealed_) link_of(key, false);
  if (opaque < kOpaqueBytes && found_.empty()) return true;
  handling_ = link_of(key, false);
  if (opaque >= kOpaqueBytes) listener_.overhear(Opened{handling_, std::nullopt});
  for (const Sighting& packet : found_) listener_.overhear(Opened{handling_, packet});
  cut_heads_.clear();
  find_cut_heads(text, cut_heads_);
  for (const uint32_t check : cut_heads_)
    listener_.overhear(Opened{handling_, std::nullopt, check});
  return true;
}

}  // namespace lanternhall::check
