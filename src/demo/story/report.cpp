#include "demo/story/report.h"

#include <fmt/format.h>

namespace lanternhall::demo {
namespace {

constexpr size_t kFaultsShown = 8;
constexpr std::string_view kIndent = "         ";

void draw_subtree(const Call& call, const Record& record, const std::string& branch,
                  const std::string& trunk, std::string& text) {
  const auto member = std::ranges::find_if(
      call.members(), [&](const Member& other) { return &other.record == &record; });
  text += fmt::format("{}{:<30}{}  generation {}", kIndent, branch + record.name,
                      member->access.name, to_string(record.edge().generation));
  if (record.hosts()) text += fmt::format(", host of term {}", record.term);
  text += &record == call.speaker() ? ", speaking\n" : "\n";

  const Records children = children_of(call.records(), record.name);
  for (const Record* child : children) {
    const bool last = child == children.back();
    draw_subtree(call, *child, trunk + (last ? "└─ " : "├─ "), trunk + (last ? "   " : "│  "),
                 text);
  }
}

}  // namespace

std::string draw_tree(const Call& call) {
  std::string text;
  const Records records = call.records();
  for (const Record* record : records) {
    if (!record->alive || find_alive(records, record->edge().parent) != nullptr) continue;
    draw_subtree(call, *record, record->hosts() ? "" : "(cut off) ", "", text);
  }
  return text;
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
  }
  return text;
}

std::string draw_verdicts(const std::vector<Verdict>& verdicts) {
  std::string text;
  int number = 0;
  for (const Verdict& verdict : verdicts) {
    text += fmt::format("Promise {} {:<7}{}\n", ++number, verdict.held() ? "held" : "BROKEN",
                        verdict.promise);
    text += fmt::format("{:17}checked {}\n", "", verdict.checked);
    for (size_t i = 0; i < std::min(verdict.faults.size(), kFaultsShown); ++i) {
      text += fmt::format("{:17}! {}\n", "", verdict.faults[i]);
    }
  }
  return text;
}

}  // namespace lanternhall::demo
