#include "demo/story/verdict.h"

#include <fmt/format.h>

#include <set>

namespace lanternhall::demo {
namespace {

using Log = std::map<uint64_t, nlohmann::json>;

template <class... Values>
void expect(Verdict& verdict, bool fact, fmt::format_string<Values...> fault, Values&&... values) {
  if (!fact) verdict.faults.push_back(fmt::format(fault, std::forward<Values>(values)...));
}

uint64_t index_of(const nlohmann::json& event) { return event.at("index"); }

// A second feed, or a superseded one that got through, shows outside as a repeated packet or as a
// generation with two parents.
Verdict one_parent(const Evidence& evidence) {
  Verdict verdict{"Media comes from one parent at a time"};
  uint64_t packets = 0;
  for (const Record* record : evidence.records) {
    const MediaTally& tally = record->reception.tally();
    packets += tally.delivered;
    expect(verdict, tally.duplicates == 0, "{} got {} packets twice", record->name,
           tally.duplicates);
    expect(verdict, tally.altered == 0, "{} got {} packets that were never sent", record->name,
           tally.altered);
    std::map<Generation, std::string> parents;
    for (const Edge& edge : record->edges) {
      expect(verdict, parents.emplace(edge.generation, edge.parent).first->second == edge.parent,
             "{} had two parents under generation {}", record->name, to_string(edge.generation));
    }
  }
  expect(verdict, packets > 0, "no media was delivered");
  verdict.checked = fmt::format("{} delivered packets, for repeats and altered bytes", packets);
  return verdict;
}

Log agreed_log(const Records& records, Verdict& verdict) {
  Log log;
  for (const Record* record : records) {
    for (size_t i = 0; i < record->applied.size(); ++i) {
      const uint64_t index = index_of(record->applied[i]);
      expect(verdict, i == 0 || index == index_of(record->applied[i - 1]) + 1,
             "{} jumped to event {}", record->name, index);
      expect(verdict, log.emplace(index, record->applied[i]).first->second == record->applied[i],
             "{} applied a different event {}", record->name, index);
    }
  }
  return log;
}

// Returns the indexes under which the sender's chats were acknowledged.
std::vector<uint64_t> check_chats(const Record& sender, const Log& log, Verdict& verdict) {
  std::vector<uint64_t> acknowledged;
  for (const std::string& text : sender.chats) {
    std::vector<uint64_t> places;
    for (const auto& [index, event] : log) {
      if (event.value("text", "") == text) places.push_back(index);
    }
    const auto answer = sender.answers.find(text);
    if (answer == sender.answers.end()) {
      expect(verdict, !sender.alive, "\"{}\" was never answered", text);
      expect(verdict, places.size() <= 1, "\"{}\" was applied twice", text);
    } else if (answer->second.acked) {
      acknowledged.push_back(answer->second.index);
      expect(verdict, places == std::vector{answer->second.index},
             "\"{}\" was not applied exactly once, where acknowledged", text);
    } else {
      expect(verdict, places.empty(), "\"{}\" was refused, yet applied", text);
    }
  }
  return acknowledged;
}

Verdict events_survive(const Evidence& evidence) {
  Verdict verdict{"Acknowledged events survive, in one order, with no gaps"};
  const Log log = agreed_log(evidence.records, verdict);
  std::set<uint64_t> acknowledged;
  for (const Record* sender : evidence.records) {
    for (const uint64_t index : check_chats(*sender, log, verdict)) acknowledged.insert(index);
  }
  expect(verdict, !acknowledged.empty(), "no chat was acknowledged");
  for (const Record* record : evidence.records) {
    if (!record->alive || acknowledged.empty()) continue;
    const uint64_t last = *acknowledged.rbegin();
    expect(verdict, !record->applied.empty() && index_of(record->applied.back()) >= last,
           "{} never applied event {}", record->name, last);
  }
  verdict.checked = fmt::format("{} events at every peer, {} of them acknowledged chats",
                                log.size(), acknowledged.size());
  return verdict;
}

Verdict rolls_back(const Evidence& evidence) {
  Verdict verdict{"A failed handoff leaves a usable parent, and revives nothing"};
  const FailedMove& move = evidence.failed_move;
  expect(verdict, move.refused, "the move to a frozen peer was not refused");
  expect(verdict, move.before.parent == move.after.parent, "the mover left {}, which was usable",
         move.before.parent);
  const Record* host = find_host(evidence.records);
  size_t edges = 0;
  for (const Record* record : evidence.records) {
    edges += record->edges.size();
    const auto revived =
        std::ranges::adjacent_find(record->edges, std::greater_equal{}, &Edge::generation);
    expect(verdict, revived == record->edges.end(), "{} reused a generation", record->name);
    const bool attached =
        record == host || (host != nullptr && is_below(evidence.records, *record, host->name));
    expect(verdict, attached || !record->alive, "{} ended with no way to the host", record->name);
  }
  verdict.checked = fmt::format("the aborted move, {} generations, and the final tree", edges);
  return verdict;
}

Verdict short_gaps(const Evidence& evidence) {
  Verdict verdict{"Planned gaps stay under 300 ms, and recovery within 6 s"};
  Duration planned{};
  Duration unplanned{};
  for (const Step& step : evidence.steps) {
    Duration& worst = step.planned ? planned : unplanned;
    worst = std::max(worst, step.worst_gap());
    expect(verdict, !step.listeners.empty(), "{}: nobody was listening", step.title);
    for (const Listener& listener : step.listeners) {
      const bool kept = step.planned
                            ? listener.gap < kPlannedGapLimit
                            : listener.gap <= kRecoveryLimit || listener.reported_disconnected;
      expect(verdict, kept, "{}: {} heard nothing for {:.0f} ms", step.title, listener.name,
             to_ms(listener.gap));
    }
  }
  expect(verdict, evidence.planned_moves > 0, "no planned move was completed");
  verdict.checked = fmt::format("worst gaps: {:.0f} ms with no crash, {:.0f} ms after one",
                                to_ms(planned), to_ms(unplanned));
  return verdict;
}

}  // namespace

Duration Step::worst_gap() const {
  return listeners.empty() ? Duration{} : std::ranges::max(listeners, {}, &Listener::gap).gap;
}

std::vector<Verdict> judge(const Evidence& evidence) {
  return {one_parent(evidence), events_survive(evidence), rolls_back(evidence),
          short_gaps(evidence)};
}

}  // namespace lanternhall::demo
