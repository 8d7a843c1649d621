#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "core/base/time.h"

namespace lanternhall::swarm {

// Whether one thread hears each server. Probes keep an idle path warm, and show when it is silent.
class ServerPaths {
 public:
  static constexpr Duration kProbeInterval = 250ms;

  explicit ServerPaths(size_t servers) : paths_(servers) {}

  void hear(size_t server) { paths_[server].quiet = {}; }
  bool is_silent(size_t server) const { return paths_[server].silent; }
  // Call every kProbeInterval. True if a server has fallen silent, or is heard again.
  template <class Probe>
  bool review(Probe probe) {
    bool changed = false;
    for (size_t server = 0; server < paths_.size(); ++server) {
      Path& path = paths_[server];
      const bool silent = path.quiet >= kSilentAfter;
      changed |= std::exchange(path.silent, silent) != silent;
      if (path.quiet > 0s) probe(server);
      path.quiet += kProbeInterval;
    }
    return changed;
  }

 private:
  static constexpr Duration kSilentAfter = 1s;

  struct Path {
    Duration quiet{};  // while this thread was listening
    bool silent = false;
  };

  std::vector<Path> paths_;
};

}  // namespace lanternhall::swarm
