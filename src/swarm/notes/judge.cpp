#include "swarm/notes/judge.h"

#include <utility>

namespace lanternhall::swarm {

void NoteReader::show(NodeId node, const Added& fact) {
  check::grown(nodes_, node).access = fact.member.access;
  observer.add_member(node, fact.member);
  observer.identify(node, fact.id);
}

void NoteReader::show(NodeId node, const Started& fact) {
  if (nodes_[node].running) observer.stopped(now_, node);
  nodes_[node].running = true;
  observer.started(now_, node, fact.disk);
}

void NoteReader::show(NodeId node, const Stopped& /*fact*/) {
  nodes_[node].running = false;
  observer.stopped(now_, node);
}

void NoteReader::show(NodeId node, const Lost& /*fact*/) {
  nodes_[node].running = false;
  observer.lost(now_, node);
}

void NoteReader::show(NodeId node, const check::Access& fact) {
  nodes_[node].access = fact;
  show(node, Unheard{nodes_[node].unheard});
}

void NoteReader::show(NodeId node, const Unheard& fact) {
  nodes_[node].unheard = fact.unheard;
  check::Access access = nodes_[node].access;
  access.offline |= fact.unheard;
  observer.set_access(now_, node, access);
}

void NoteReader::show(NodeId node, const Struck& fact) {
  observer.struck(now_, fact.event, node, fact.blow, fact.round);
}

void NoteReader::show(NodeId /*node*/, const Tick& fact) {
  observer.on_send(now_, fact.bytes_sent);
  observer.tick(now_);
}

Judge::Judge(const check::CallTruth& truth, check::Results& results, bool spans_machines,
             uint32_t outside_event)
    : results_(results), outside_event_(outside_event), checker_(truth, results) {
  if (!spans_machines) return;
  unused_results_ = std::make_unique<check::Results>();
  roles_ = std::make_unique<NoteReader>(truth, *unused_results_);
}

void Judge::hear(Note note) { heard_.emplace(note.time, std::move(note)); }

void Judge::follow(const Note& note) {
  if (!roles_ || std::holds_alternative<Struck>(note.fact)) return;
  if (const auto* added = std::get_if<Added>(&note.fact)) {
    roles_->read(note.time, note.node,
                 Added{{added->member.name, added->member.access, false}, added->id});
  } else {
    roles_->read(note);
  }
}

void Judge::on_silence(std::span<const NodeId> nodes, Time from, Time until) {
  for (const NodeId node : nodes) hear({from, node, Struck{outside_event_}});
  for (const NodeId node : nodes) {
    if (until == kNever) {
      hear({from, node, Lost{}});
    } else {
      hear({from, node, Unheard{true}});
      hear({until, node, Unheard{false}});
    }
  }
}

void Judge::read_heard_until(Time time) {
  for (; !heard_.empty() && heard_.begin()->first <= time; heard_.erase(heard_.begin())) {
    const Note& note = heard_.begin()->second;
    const auto* struck = std::get_if<Struck>(&note.fact);
    if (struck != nullptr && struck->event == outside_event_) {
      if (!checker_.is_running(note.node)) continue;
      hosts_struck_ += checker_.observer.host() == note.node ? 1 : 0;
    }
    checker_.read(note);
  }
}

void Judge::check_until(Time horizon) {
  backlog_.take_before(horizon, [&](Time time, NodeId node, const auto& fact) {
    read_heard_until(time - 1us);
    checker_.read(time, node, fact);
  });
  checked_until_ = std::max(checked_until_, horizon);
}

void Judge::finish(Time end, bool counts_call) {
  check_until(kNever);
  read_heard_until(end);
  checker_.observer.finish(end, counts_call);
  if (counts_call && hosts_struck_ > 0) results_.paths["outside.hosts_struck"] += hosts_struck_;
}

}  // namespace lanternhall::swarm
