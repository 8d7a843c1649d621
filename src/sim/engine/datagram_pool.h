#pragma once

#include <memory>
#include <vector>

#include "core/boundary/driver.h"
#include "scenario/network/network.h"

namespace lanternhall::sim {

struct alignas(64) Datagram {
  scenario::Route route;
  uint16_t size = 0;
  Cargo cargo = Cargo::kControl;
  uint8_t storage[kMaxDatagramBytes];

  std::span<uint8_t> bytes() { return {storage, size}; }
};

// Datagrams in flight. The last one released is the next one used, while it is still in the cache.
class DatagramPool {
 public:
  Datagram* copy(const scenario::Route& route, ByteView bytes, Cargo cargo) {
    LANTERNHALL_REQUIRE(bytes.size() <= kMaxDatagramBytes);
    if (free_.empty()) {
      free_.push_back(all_.emplace_back(std::make_unique_for_overwrite<Datagram>()).get());
    }
    Datagram* datagram = free_.back();
    free_.pop_back();
    datagram->route = route;
    datagram->size = static_cast<uint16_t>(bytes.size());
    datagram->cargo = cargo;
    std::ranges::copy(bytes, datagram->storage);
    return datagram;
  }
  void release(Datagram* datagram) { free_.push_back(datagram); }

 private:
  std::vector<std::unique_ptr<Datagram>> all_;
  std::vector<Datagram*> free_;
};

}  // namespace lanternhall::sim
