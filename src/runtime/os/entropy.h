#pragma once

#include "core/base/ids.h"
#include "runtime/os/descriptor.h"

namespace lanternhall {

inline Secret random_secret() {
  Secret secret{};
  checked(getentropy(secret.data(), secret.size()), "cannot get random bytes");
  return secret;
}

}  // namespace lanternhall
