#pragma once

#include <functional>

#include "swarm/fleet/envelope.h"

namespace lanternhall::swarm {

// Packs the datagrams for one machine into as few real packets as its path allows. A packet costs
// the kernel, and any tunnel, much the same whatever its size.
class Bundler {
 public:
  using Send = std::function<void(ByteView bundle)>;

  // A datagram that does not fit in `most_bytes` goes alone.
  Bundler(size_t most_bytes, Send send) : most_bytes_(most_bytes), send_(std::move(send)) {}

  void add(const Envelope& envelope, ByteView datagram) {
    if (bundle_.size() + sizeof envelope + datagram.size() > most_bytes_) flush();
    const auto head = std::bit_cast<std::array<uint8_t, sizeof envelope>>(envelope);
    bundle_.insert(bundle_.end(), head.begin(), head.end());
    bundle_.insert(bundle_.end(), datagram.begin(), datagram.end());
  }
  void flush() {
    if (!bundle_.empty()) send_(bundle_);
    bundle_.clear();
  }

 private:
  size_t most_bytes_;
  Send send_;
  Bytes bundle_;
};

// Calls `each(envelope, datagram)` for those that are whole.
template <class Each>
void unbundle(ByteView bundle, Each each) {
  for (Reader in(bundle); in.remaining() > 0;) {
    const auto envelope = in.fixed<Envelope>();
    const ByteView datagram = in.raw(envelope.bytes);
    if (!in.ok() || datagram.size() > kMaxDatagramBytes) return;
    each(envelope, datagram);
  }
}

}  // namespace lanternhall::swarm
