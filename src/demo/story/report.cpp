#include "demo/story/report.h"

#include <fmt/format.h>
#include <unistd.h>

namespace lanternhall::demo {
namespace {

constexpr size_t kFaultsShown = 8;
constexpr std::string_view kIndent = "         ";

// Shorter delays are everyday scheduling.
constexpr Duration kNotableStall = 50ms;

struct TreeDrawing {
  std::string change_of(const Record& record) const {
    const auto earlier = before.find(record.name);
    if (earlier == before.end()) return before.empty() ? "" : "  ← new";
    if (earlier->second == record.edge().parent) return "";
    return earlier->second.empty() ? "  ← was the host" : "  ← was under " + earlier->second;
  }

  void add(const Record& record, const std::string& branch, const std::string& trunk) {
    const auto member = std::ranges::find_if(
        call.members(), [&](const Member& other) { return &other.record == &record; });
    text += fmt::format("{}{:<22}", kIndent, branch + record.name);
    text += paint(Tone::kQuiet, fmt::format("{}  generation {:<6}", member->access.name,
                                            to_string(record.edge().generation)));
    if (record.hosts()) text += paint(Tone::kHeading, fmt::format("  host, term {}", record.term));
    if (&record == call.speaker()) text += paint(Tone::kGood, "  speaking");
    text += paint(Tone::kChanged, change_of(record)) + '\n';

    const Records children = children_of(call.records(), record.name);
    for (const Record* child : children) {
      const bool last = child == children.back();
      add(*child, trunk + (last ? "└─ " : "├─ "), trunk + (last ? "   " : "│  "));
    }
  }

  const Call& call;
  const Parents& before;
  std::string text;
};

}  // namespace

std::string paint(Tone tone, std::string_view text) {
  static const bool colour = isatty(STDOUT_FILENO) != 0 && std::getenv("NO_COLOR") == nullptr;
  constexpr std::array kStyles{"1", "2", "33", "32", "1;31"};
  if (!colour || text.empty()) return std::string(text);
  return fmt::format("\x1b[{}m{}\x1b[0m", kStyles[static_cast<size_t>(tone)], text);
}

Parents parents_in(const Call& call) {
  Parents parents;
  for (const Record* record : call.records()) {
    if (record->alive) parents[record->name] = record->edge().parent;
  }
  return parents;
}

std::string draw_tree(const Call& call, const Parents& before) {
  TreeDrawing drawing{call, before};
  const Records records = call.records();
  for (const Record* record : records) {
    if (!record->alive || find_alive(records, record->edge().parent) != nullptr) continue;
    drawing.add(*record, record->hosts() ? "" : "(cut off) ", "");
  }
  return drawing.text;
}

std::string draw_gaps(const std::vector<Step>& steps) {
  std::string text = fmt::format("{:<34}{:>10}{:>10}{:>14}\n", "Media gap (20 ms is no gap at all)",
                                 "median", "worst", "packets lost");
  for (const Step& step : steps) {
    if (step.listeners.empty()) continue;
    std::vector<Listener> listeners = step.listeners;
    std::ranges::sort(listeners, {}, &Listener::gap);
    size_t missing = 0;
    for (const Listener& listener : listeners) missing += listener.missing_packets;
    text +=
        fmt::format("  {:<32}{:>7.0f} ms{:>7.0f} ms{:>14}\n", step.title,
                    to_ms(listeners[listeners.size() / 2].gap), to_ms(step.worst_gap()), missing);
    if (step.stall < kNotableStall) continue;
    text += paint(Tone::kQuiet, fmt::format("    this machine stalled the demo for {:.0f} ms\n",
                                            to_ms(step.stall)));
  }
  return text;
}

std::string draw_verdicts(const std::vector<Verdict>& verdicts) {
  std::string text;
  int number = 0;
  for (const Verdict& verdict : verdicts) {
    const std::string outcome =
        verdict.held() ? paint(Tone::kGood, "held  ") : paint(Tone::kBad, "BROKEN");
    text += fmt::format("Promise {} {} {}\n", ++number, outcome, verdict.promise);
    text += paint(Tone::kQuiet, fmt::format("{:17}checked {}\n", "", verdict.checked));
    for (size_t i = 0; i < std::min(verdict.faults.size(), kFaultsShown); ++i) {
      text += fmt::format("{:17}! {}\n", "", verdict.faults[i]);
    }
  }
  return text;
}

}  // namespace lanternhall::demo
