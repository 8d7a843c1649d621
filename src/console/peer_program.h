#pragma once

#include "core/boundary/council_policy.h"
#include "lanternhall/options.h"
#include "runtime/ports/rtp_ports.h"

namespace lanternhall {

struct PeerProgramOptions {
  CallOptions call;
  CouncilPolicy council = kDefaultCouncilPolicy;  // of a new call
  RtpOptions rtp;
  std::string metrics;
  bool json = false;
  bool is_unattended = false;     // nobody is there to switch its devices on again
  std::optional<uint64_t> after;  // the last index that its reader has
};

// Takes part in a call until the peer leaves, and returns the exit code. Throws std::runtime_error,
// naming the cause, if it cannot begin.
int run_peer(const PeerProgramOptions& options);

}  // namespace lanternhall
