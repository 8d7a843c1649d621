#pragma once

#include <sys/resource.h>

#include <vector>

#include "runtime/os/descriptor.h"

namespace lanternhall {

// `ulimit -n`, while it lives.
class DescriptorLimit {
 public:
  explicit DescriptorLimit(rlim_t most) {
    getrlimit(RLIMIT_NOFILE, &before_);
    const rlimit lower{most, before_.rlim_max};
    checked(setrlimit(RLIMIT_NOFILE, &lower), "cannot limit descriptors");
  }
  DescriptorLimit(const DescriptorLimit&) = delete;
  ~DescriptorLimit() { setrlimit(RLIMIT_NOFILE, &before_); }

 private:
  rlimit before_{};
};

inline std::vector<Descriptor> use_up_descriptors() {
  std::vector<Descriptor> taken;
  for (int fd = 0; (fd = dup(STDERR_FILENO)) >= 0;) taken.emplace_back(fd);
  return taken;
}

}  // namespace lanternhall
