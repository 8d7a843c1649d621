#include "web/quota.h"

namespace lanternhall::web {
namespace {

// An IPv6 home has a whole /64.
Address home_of(const Address& source) {
  Address home{.ip = source.ip};
  if (!is_ipv4(source)) std::fill(home.ip.begin() + 8, home.ip.end(), 0);
  return home;
}

}  // namespace

Quota::Place Quota::take() {
  const std::lock_guard lock(mutex_);
  if (open_ == most_) return nullptr;
  ++open_;
  return {this, [this](void*) {
            const std::lock_guard again(mutex_);
            --open_;
          }};
}

Quota::Place Quota::take_for(const Address& source) {
  const std::lock_guard lock(mutex_);
  const auto home = open_from_.try_emplace(home_of(source)).first;
  if (home->second == most_from_one_) return nullptr;
  ++home->second;
  return {this, [this, home](void*) {
            const std::lock_guard again(mutex_);
            if (--home->second == 0) open_from_.erase(home);
          }};
}

}  // namespace lanternhall::web
