#include "scenario/director/saboteur.h"

#include <fmt/format.h>

#include "scenario/file/words.h"

namespace lanternhall::scenario {
namespace {

// A move that has not reached its phase by now never will.
constexpr Duration kPatience = 10s;

template <class Choice>
Choice settle(Choice choice, Random& draws) {
  const auto drawn = static_cast<Choice>(draws.below(static_cast<uint64_t>(Choice::kAny)));
  return choice == Choice::kAny ? drawn : choice;
}

}  // namespace

void Saboteur::begin(Occasion occasion, const Incident& incident, NodeId mover, Random draws) {
  const bool of_host = incident.who == Who::kHost;
  const Plot plot{.occasion = occasion,
                  .mover = mover,
                  .of_host = of_host,
                  .phase = settle(incident.phase, draws),
                  .blow = settle(incident.strike, draws),
                  .id = draws.next(),
                  .request = cast_[mover].last_request + 1,
                  .old_parent = mover};
  plots_.push_back(plot);
  agenda_.after(kPatience, [this, id = plot.id] {
    std::erase_if(plots_, [&](const Plot& other) { return other.id == id; });
  });
  stage_.narrate(fmt::format("sabotage of {}: {} at {}", cast_.name(mover),
                             word(kBlowWords, plot.blow), word(kPhaseWords, plot.phase)));
  cast_.submit(mover, {.kind = of_host ? RequestKind::kTransferHost : RequestKind::kMove});
}

void Saboteur::on_refused(NodeId node, RequestId request) {
  std::erase_if(plots_,
                [&](const Plot& plot) { return plot.mover == node && plot.request == request; });
}

std::optional<Phase> Saboteur::phase_reached(Plot& plot, const Trace& step) const {
  if (plot.of_host) {
    if (step.kind != TraceKind::kTransferPhase) return std::nullopt;
    switch (static_cast<TransferPhase>(step.detail)) {
      case TransferPhase::kPrepare:
        return Phase::kPrepare;
      case TransferPhase::kProbe:
        return Phase::kProbe;
      case TransferPhase::kCommit:
        return Phase::kCommit;
      case TransferPhase::kDrain:
        return Phase::kDrain;
      default:
        return std::nullopt;
    }
  }
  if (step.kind == TraceKind::kAttemptBegan && step.detail == 0) {
    plot.attempt = step.generation;
    plot.old_parent = stage_.parent_of(plot.mover);
    return Phase::kPrepare;
  }
  if (plot.attempt != step.generation) return std::nullopt;
  if (step.kind == TraceKind::kAttemptProbing) return Phase::kProbe;
  if (step.kind == TraceKind::kAttemptCommitting) return Phase::kCommit;
  if (step.kind == TraceKind::kSwapped) return Phase::kDrain;
  return std::nullopt;
}

void Saboteur::on_trace(Time now, NodeId node, const Trace& step) {
  for (auto plot = plots_.begin(); plot != plots_.end(); ++plot) {
    if (plot->mover != node) continue;
    const std::optional<Phase> phase = phase_reached(*plot, step);
    if (!phase || *phase < plot->phase) continue;
    agenda_.at(now, [this, due = *plot, candidate = stage_.node_of(step.other)] {
      strike(due, candidate);
    });
    plots_.erase(plot);
    return;
  }
}

void Saboteur::strike(const Plot& plot, NodeId candidate) {
  std::vector<NodeId> doomed;
  if (plot.blow == Blow::kKillCandidate || plot.blow == Blow::kKillBoth) {
    doomed.push_back(candidate);
  }
  if (plot.blow == Blow::kKillOldParent || plot.blow == Blow::kKillBoth) {
    doomed.push_back(plot.old_parent);
  }
  std::erase_if(doomed, [this](NodeId node) { return node == kNoNode || !cast_[node].is_up(); });

  if (cast_[plot.mover].is_up() && std::ranges::find(doomed, plot.mover) == doomed.end()) {
    stage_.struck(plot.occasion, plot.mover, check::Blow::kDisturbs);
  }
  for (const NodeId node : doomed) stage_.struck(plot.occasion, node, check::Blow::kRemoves);
  for (const NodeId node : doomed) cast_.kill(node);
  if (plot.blow == Blow::kDropAcks && candidate != kNoNode) {
    cast_.block(candidate, plot.id, plot.mover, kDeafness);
  }
}

}  // namespace lanternhall::scenario
