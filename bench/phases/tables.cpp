#include "tables.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <set>

namespace lanternhall::phases {
namespace {

constexpr std::array<std::string_view, kPhases> kPhaseNames{
    "A child has noticed", "A new root", "A child has a new parent", "First sound", "First picture",
    "A new host",          "Events flow"};
constexpr std::array<std::string_view, 2> kKindNames{"sound", "picture"};
constexpr double kLeastShareShown = 0.025;

void print_spread(std::string_view name, std::vector<Duration> times, size_t fewest) {
  if (times.size() < std::max<size_t>(fewest, 1)) return;
  std::ranges::sort(times);
  const auto at = [&](size_t percent) { return to_ms(times[(times.size() - 1) * percent / 100]); };
  fmt::print("| {} | {} | {:.0f} | {:.0f} | {:.0f} | {:.0f} |\n", name, times.size(), at(50),
             at(90), at(99), at(100));
}

// Each listener counts alike, however long its gap, so that one call cannot fill a row.
std::string shares_of(std::span<const Passage> passages, size_t kind) {
  std::map<std::string, double> shares;
  for (const Passage& passage : passages) {
    const Gap& gap = passage.gaps[kind];
    Duration charged{};
    for (const auto& [cause, time] : gap.causes) charged += time;
    for (const auto& [cause, time] : gap.causes)
      shares[cause] += to_ms(time) / to_ms(charged) / static_cast<double>(passages.size());
  }
  std::vector<std::pair<double, std::string>> ranked;
  for (const auto& [cause, share] : shares) {
    if (share >= kLeastShareShown) ranked.emplace_back(share, cause);
  }
  std::ranges::sort(ranked, std::greater{});
  std::vector<std::string> words;
  words.reserve(ranked.size());
  for (const auto& [share, cause] : ranked)
    words.push_back(fmt::format("{} {:.0f}%", cause, 100 * share));
  return fmt::to_string(fmt::join(words, ", "));
}

void print_causes(std::vector<Passage>& passages, size_t kind, size_t worst) {
  std::ranges::sort(passages, {}, [&](const Passage& one) {
    return std::tie(one.gaps[kind].length, one.call, one.listener);
  });
  const auto print = [&](size_t from, size_t to) {
    const size_t first = passages.size() * from / 100;
    const auto part = std::span(passages).subspan(first, passages.size() * to / 100 - first);
    fmt::print("- Without {}, listeners {} to {}%: {}\n", kKindNames[kind], from, to,
               shares_of(part, kind));
  };
  print(0, 90);
  print(90, 98);
  print(98, 100);
  std::set<std::string> named;
  for (auto one = passages.rbegin(); one != passages.rend() && named.size() < worst; ++one) {
    if (!named.insert(one->call).second) continue;
    const Gap& gap = one->gaps[kind];
    const auto alike = std::ranges::count_if(passages, [&](const Passage& other) {
      return other.call == one->call && 2 * other.gaps[kind].length > gap.length;
    });
    fmt::print("  - {}, {} and {} more, {:.0f} ms from {:.2f} s: {}\n", one->call, one->listener,
               alike - 1, to_ms(gap.length), to_seconds(gap.began), shares_of({&*one, 1}, kind));
  }
}

}  // namespace

void print_tables(std::string_view label, std::vector<Passage> passages, size_t worst) {
  fmt::print("\n| {}, in ms | listeners | half | 90% | 99% | all |\n", label);
  fmt::print("| --- | --- | --- | --- | --- | --- |\n");
  for (size_t phase = 0; phase < kPhases; ++phase) {
    std::vector<Duration> times;
    for (const Passage& passage : passages) {
      if (passage.through[phase]) times.push_back(*passage.through[phase]);
    }
    // One that so few pass is not this event's doing.
    print_spread(kPhaseNames[phase], std::move(times), passages.size() / 5);
  }
  for (size_t kind = 0; kind < kKindNames.size(); ++kind) {
    std::vector<Duration> times;
    times.reserve(passages.size());
    for (const Passage& passage : passages) times.push_back(passage.gaps[kind].length);
    print_spread(fmt::format("Longest gap in {}", kKindNames[kind]), std::move(times), 1);
  }
  fmt::print("\n");
  for (size_t kind = 0; kind < kKindNames.size(); ++kind) print_causes(passages, kind, worst);
}

}  // namespace lanternhall::phases
