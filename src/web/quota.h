#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "core/base/address.h"

namespace lanternhall::web {

// Bounds how many connections are open, in all and from any one home. Any thread may use it.
class Quota {
 public:
  // Holds one place for as long as it lives. The quota outlives it.
  using Place = std::shared_ptr<void>;

  Quota(size_t most, size_t most_from_one) : most_(most), most_from_one_(most_from_one) {}

  // Both give null if there is no room.
  Place take();
  Place take_for(const Address& source);

 private:
  size_t most_;
  size_t most_from_one_;
  std::mutex mutex_;
  size_t open_ = 0;
  std::map<Address, size_t> open_from_;
};

}  // namespace lanternhall::web
