#include "sim/transcript/names.h"

#include <initializer_list>

namespace lanternhall::sim {
namespace {

template <class Enum>
std::string_view among(Enum value, std::initializer_list<std::string_view> words) {
  const auto position = static_cast<size_t>(value);
  return position < words.size() ? words.begin()[position] : "other";
}

}  // namespace

std::string_view name_of(TraceKind kind) {
  return among(kind, {"prepares with",
                      "probes",
                      "commits to",
                      "aborts with",
                      "swaps to",
                      "drops its parent",
                      "admits from",
                      "grants a slot to",
                      "frees the slot of",
                      "feeds",
                      "withholds video from",
                      "restores video to",
                      "BEGINS HOSTING",
                      "ends hosting",
                      "originates",
                      "transfers to",
                      "voters are now",
                      "may vote",
                      "suspects the host",
                      "stands for",
                      "is elected for",
                      "proposes voters",
                      "BECOMES THE ROOT",
                      "ends as the root",
                      "renews its lease with",
                      "renews the slot of",
                      "stands by for",
                      "stops standing by for",
                      "pulses",
                      "uploads to"});
}

std::string_view name_of(AbortReason reason) {
  return among(reason, {"refused", "grant timed out", "probe timed out", "lease ended",
                        "parent recovered", "superseded", "candidate gone", "too far behind"});
}

std::string_view name_of(TransferPhase phase) {
  return among(phase, {"prepare", "probe", "commit", "drain", "aborted"});
}

std::string_view name_of(RequestKind kind) {
  return among(kind, {"chat",
                      "mute",
                      "unmute",
                      "kick",
                      "promote",
                      "replace invite",
                      "move",
                      "transfer host",
                      "reopen",
                      "unban",
                      "delete chat",
                      "set council",
                      "post",
                      "recording",
                      "raise hand",
                      "lower hand",
                      "mute microphone",
                      "mute all",
                      "who may chat",
                      "who may share",
                      "end",
                      "door",
                      "admit",
                      "turn away"});
}

std::string_view name_of(EventKind kind) { return word_for(kind); }

std::string_view name_of(PeerState state) {
  return among(state,
               {"joining", "connected", "recovering", "disconnected", "left", "kicked", "waiting"});
}

}  // namespace lanternhall::sim
