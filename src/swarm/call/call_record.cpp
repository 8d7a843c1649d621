#include "swarm/call/call_record.h"

namespace lanternhall::swarm {
namespace {

// Of one kind. A broken fence can be found again with every packet.
constexpr ptrdiff_t kMostFindings = 64;

std::optional<std::string_view> milestone_of(const Fact& fact) {
  const auto* step = std::get_if<Step>(&fact);
  if (step == nullptr) return std::nullopt;
  switch (step->trace.kind) {
    case TraceKind::kRootBegan:
      return "root";
    case TraceKind::kStood:
      return "stood";
    case TraceKind::kElected:
      return "elected";
    case TraceKind::kHostBegan:
      return "hosts";
    default:
      return std::nullopt;
  }
}

}  // namespace

CallRecord::CallRecord(const check::CallTruth& truth, std::vector<MachineIndex> machines)
    : truth_(truth), machines_(std::move(machines)) {}

void CallRecord::open(Notebook& notebook, bool is_restart) {
  notebook_ = &notebook;
  is_restart_ = is_restart;
  story_ = notebook.take_earlier(truth_.number);
  earlier_notes_ = story_.notes.size();
  earlier_findings_ = story_.findings.size();
}

void CallRecord::add(const Note& note) {
  if (const auto name = milestone_of(note.fact)) milestones_.push_back({note.time, *name});
  // Where a call spans machines, each of the others has its notes.
  if (machines_.size() > 1) return;
  notebook_->add(truth_.number, note);
  if (is_restart_) story_.notes.push_back(note);
}

void CallRecord::add(check::Violation kind, Time now, std::string_view reason) {
  const Notebook::Finding finding{
      kind, {truth_.number, (now - truth_.measured_from).count(), std::string(reason)}};
  if (std::ranges::count(story_.findings, kind, &Notebook::Finding::kind) == kMostFindings) return;
  story_.findings.push_back(finding);
  notebook_->add(finding);
}

uint64_t CallRecord::last_index(size_t first_note, size_t end) const {
  uint64_t last = 0;
  for (const Note& note : std::span(story_.notes).subspan(first_note, end - first_note)) {
    if (const auto* applied = std::get_if<Applied>(&note.fact))
      last = std::max(last, applied->index);
    if (const auto* acked = std::get_if<Acked>(&note.fact))
      last = std::max(last, acked->index.value_or(0));
  }
  return last;
}

void CallRecord::close(Time end) {
  for (const auto& [kind, example] : std::span(story_.findings).first(earlier_findings_))
    results.violations[static_cast<size_t>(kind)].merge({1, {example}});
  if (story_.notes.empty()) return;
  for (const Note& note : std::span(story_.notes).first(earlier_notes_)) {
    const auto* acked = std::get_if<Acked>(&note.fact);
    if (acked == nullptr || !acked->index) continue;
    ++results.events_requested;
    ++results.events_acked;
  }
  // The audit finds again what each run's own checker found, so its counts are not added.
  const check::Results audited = audit(truth_, story_.notes, end);
  for (size_t kind = 0; kind < results.violations.size(); ++kind) {
    if (audited.violations[kind].count > results.violations[kind].count)
      results.violations[kind] = audited.violations[kind];
  }
}

}  // namespace lanternhall::swarm
