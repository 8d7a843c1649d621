#include "check/meters/paths.h"

#include <array>

namespace lanternhall::check {
namespace {

constexpr std::array kAbortReasons = {"refused",        "grant_timed_out",  "probe_timed_out",
                                      "lease_ended",    "parent_recovered", "superseded",
                                      "candidate_gone", "too_far_behind"};
constexpr std::array kAttemptKinds = {"planned", "repair", "standby"};
constexpr std::array kTransferPhases = {"prepare", "probe", "commit", "drain", "aborted"};

std::string name_in(std::span<const char* const> names, uint64_t value) {
  return value < names.size() ? names[value] : std::to_string(value);
}

}  // namespace

std::string path_of(const Trace& step) {
  switch (step.kind) {
    case TraceKind::kAttemptBegan:
      return "attempt." + name_in(kAttemptKinds, step.detail);
    case TraceKind::kAttemptAborted:
      return "abort." + name_in(kAbortReasons, step.detail);
    case TraceKind::kSwapped:
      return step.detail == 1 ? "swap.rollback" : "swap.forward";
    case TraceKind::kTransferPhase:
      return "transfer." + name_in(kTransferPhases, step.detail);
    case TraceKind::kHostBegan:
      return "host.began";
    case TraceKind::kHostEnded:
      return "host.ended";
    case TraceKind::kRootBegan:
      return "root.began";
    case TraceKind::kVotersChanged:
      return "voters.changed";
    default:
      return {};
  }
}

}  // namespace lanternhall::check
