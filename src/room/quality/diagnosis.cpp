#include "room/quality/diagnosis.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace lanternhall::room {
namespace {

using Way = Traffic RecentPath::*;

// Repair hides less than this.
constexpr double kHarmfulLoss = 0.05;
constexpr uint32_t kHarmfulQueueMs = 150;
constexpr uint32_t kHarmfulRoundTripMs = 400;
constexpr double kHarmfulFrozenS = 3;
// With fewer, neither their presence nor their absence is more than chance.
constexpr int kTellingLosses = 8;
constexpr int kTellingDatagrams = 20;
constexpr double kTellingDeviations = 3.5;

enum class End : uint8_t { kOwn, kTheirs, kEither };

bool loses(const Traffic& way) { return way.lost >= kTellingLosses && way.loss() >= kHarmfulLoss; }
bool queues(const Traffic& way) {
  return way.sent >= kTellingDatagrams && way.queue_ms >= kHarmfulQueueMs;
}

// In both of these, a path through a third member is no witness, since it may go by the suspect.
End end_that_queues(const RecentPaths& paths, const std::string& suspect, Way way) {
  int busy = 0;
  int queued = 0;
  for (const auto& [name, path] : paths) {
    if (name == suspect || !path.direct || !path.heard || (path.*way).sent < kTellingDatagrams)
      continue;
    ++busy;
    queued += (path.*way).queue_ms >= (paths.at(suspect).*way).queue_ms / 2 ? 1 : 0;
  }
  return busy == 0 ? End::kEither : 2 * queued > busy ? End::kOwn : End::kTheirs;
}

// Reading by reading, since what the others carried before the loss began proves nothing.
End end_that_loses(const std::deque<RecentPaths>& readings, const std::string& suspect, Way way) {
  double expected = 0;  // of the others, if the fault is this member's
  double lost = 0;
  for (const RecentPaths& reading : readings) {
    if (!reading.contains(suspect)) continue;
    for (const auto& [name, path] : reading) {
      if (name == suspect || !path.direct) continue;
      expected += (path.*way).sent * (reading.at(suspect).*way).loss();
      lost += (path.*way).lost;
    }
  }
  if (expected >= kTellingLosses && lost >= expected / 2) return End::kOwn;
  // This is asked every second, and chance must not accuse anyone even once.
  return lost < expected - kTellingDeviations * std::sqrt(expected) ? End::kTheirs : End::kEither;
}

Verdict blame(End end, const std::string& name, Way way, std::string_view fault) {
  if (end == End::kOwn) {
    const char* link = way == &RecentPath::in ? "download" : "upload";
    return {"own", {}, fmt::format("Your own connection ({}) {}.", link, fault)};
  }
  if (end == End::kTheirs) return {"theirs", name, fmt::format("{}'s connection {}.", name, fault)};
  return {"between", name, fmt::format("The connection between you and {} {}.", name, fault)};
}

std::optional<Verdict> by_silence(const Symptoms& symptoms) {
  const bool hears =
      std::ranges::any_of(symptoms.paths, [](const auto& entry) { return entry.second.heard; });
  if (hears || symptoms.members.size() < 2) return std::nullopt;
  if (symptoms.members.size() > 2) return Verdict{"own", {}, "Your own connection is down."};
  const std::string& other = symptoms.members[symptoms.members[0] == symptoms.self ? 1 : 0];
  return blame(End::kEither, other, &RecentPath::in, "is down");
}

std::optional<Verdict> by_paths(const Symptoms& symptoms) {
  std::optional<Verdict> of_another;
  for (const Way way : {&RecentPath::in, &RecentPath::out}) {
    for (const auto& [name, path] : symptoms.paths) {
      // A member that has just died still counts as heard, and its old losses are in the window.
      if (!path.heard || symptoms.window.readings().back().at(name).in.sent == 0) continue;
      if (!loses(path.*way) && !queues(path.*way)) continue;
      const End end = loses(path.*way) ? end_that_loses(symptoms.window.readings(), name, way)
                                       : end_that_queues(symptoms.paths, name, way);
      const char* fault = loses(path.*way) ? "is losing data" : "is overloaded";
      if (end == End::kOwn) return blame(end, name, way, fault);
      const bool carries_call = way == &RecentPath::out
                                    ? name == symptoms.root
                                    : name == symptoms.parent || symptoms.root == symptoms.self;
      if (carries_call && !of_another)
        of_another = blame(path.direct ? end : End::kEither, name, way, fault);
    }
  }
  return of_another;
}

std::optional<Verdict> by_stopped_video(const Symptoms& symptoms) {
  if (symptoms.stopped.empty()) return std::nullopt;
  const auto own = std::ranges::find(symptoms.stopped, symptoms.self, &StoppedTrack::of);
  const StoppedTrack& video = own != symptoms.stopped.end() ? *own : symptoms.stopped.front();
  if (video.link == "upstream") {
    return Verdict{"upstream", video.of,
                   fmt::format("A connection beyond {} is too slow for pictures.", video.of)};
  }
  return blame(video.of == symptoms.self ? End::kOwn : End::kTheirs, video.of,
               video.link == "uplink" ? &RecentPath::out : &RecentPath::in,
               "is too slow for pictures");
}

}  // namespace

Verdict diagnose(const Symptoms& symptoms) {
  for (const auto judge : {by_silence, by_paths, by_stopped_video}) {
    if (std::optional<Verdict> verdict = judge(symptoms)) return *verdict;
  }
  if (!symptoms.cut_off.empty()) return {"unknown", {}, symptoms.cut_off};
  const auto parent = symptoms.paths.find(symptoms.parent);
  if (parent != symptoms.paths.end() && parent->second.round_trip_ms >= kHarmfulRoundTripMs)
    return blame(End::kEither, symptoms.parent, &RecentPath::in, "has a long delay");
  if (symptoms.frozen_s >= kHarmfulFrozenS) {
    return {"upstream", symptoms.parent,
            "Pictures freeze because of someone else's connection, or of a busy device."};
  }
  return {.sentence = "Your connection is fine."};
}

}  // namespace lanternhall::room
