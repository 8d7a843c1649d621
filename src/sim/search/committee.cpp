#include "sim/search/committee.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/membership/ledger.h"

namespace lanternhall::sim {

Committee::Committee(SimulatedCall& call) : call_(call) {
  call.listen([this](NodeId node, const Event& event) { on_event(node, event); });
}

scenario::Cast& Committee::cast() {
  call_.director().run(call_.now());
  return call_.director().cast();
}

Committee::Nodes Committee::members() const {
  Nodes nodes;
  for (NodeId node = 0; node < call_.cast().size(); ++node) {
    if (!call_.cast()[node].kicked && std::ranges::count(uninvited_, node) == 0)
      nodes.push_back(node);
  }
  return nodes;
}

NodeId Committee::add_stranger(const scenario::MemberPlan& plan, bool is_invited) {
  const NodeId node = cast().add(plan);
  if (is_invited && !secrets_.empty()) cast().give_invite(node, secrets_.back());
  cast().start(node);
  if (is_invited) return node;
  uninvited_.push_back(node);
  call_.observer().leaving(call_.now(), node);  // it is owed neither a host nor media
  return node;
}

Committee::Ticket Committee::ask(NodeId node, RequestKind kind, std::string_view target) {
  return {node, cast().submit(node, {.kind = kind, .target = std::string(target)})};
}

Committee::Ticket Committee::chat(NodeId node) {
  return {node, cast().submit(node, {.text = fmt::format("line {}", ++lines_)})};
}

bool Committee::has_seen_last_line(NodeId node) const {
  return fates_.contains({node, call_.cast()[node].runs, fmt::format("line {}", lines_)});
}

void Committee::reload(const Nodes& nodes) {
  for (const NodeId node : nodes) {
    run_for(4s);
    cast().kill(node);
    cast().start(node);
    run_for(6s);
  }
}

void Committee::cut_off(const Nodes& nodes, Duration length) {
  ++troubles_;
  for (const NodeId node : nodes) cast().partition(node, troubles_, false, length);
}

bool Committee::run_until(const std::function<bool()>& done, Duration within) {
  for (const Time limit = call_.now() + within; !done(); run_for(10ms)) {
    if (call_.now() >= limit) return false;
  }
  return true;
}

Committee::Answer Committee::answer(const Ticket& ticket) const {
  const auto found = answers_.find(ticket);
  return found == answers_.end() ? Answer::kNone : found->second;
}

Committee::Answer Committee::await(const Ticket& ticket) {
  const bool is_answered = run_until([&] { return answers_.contains(ticket); }, 10s);
  expect(is_answered, "request unanswered", ticket.first);
  return answer(ticket);
}

void Committee::await_exit(NodeId node) {
  expect(run_until([&] { return !call_.cast()[node].is_up(); }, 21s), "does not exit", node);
}

NodeId Committee::straggler() const {
  for (const NodeId node : members()) {
    const scenario::Actor& actor = call_.cast()[node];
    if (!actor.is_active() || actor.unanswered > 0 || actor.last_applied != last_index_ ||
        call_.machine(node).peer()->state() != PeerState::kConnected)
      return node;
  }
  return kNoNode;
}

// A run that slept through `end` stops as it learns of that, and is started in the second round.
void Committee::gather() {
  for (int round = 0; round < 2; ++round) {
    for (const NodeId node : members()) {
      if (cast()[node].is_up()) continue;
      if (!secrets_.empty()) cast().give_invite(node, secrets_.back());
      cast().start(node);
      run_for(Random(scenario::derive(lines_, {node})).between({}, 500ms));
    }
    run_for(8s);
  }
  expect(await(chat(kChair)) == Answer::kAcked, "the chair's line is refused");
  run_until([this] { return straggler() == kNoNode; }, 30s);
  expect(straggler() == kNoNode, "does not settle", straggler());
  expect_true_fates();
}

void Committee::expect_true_fates() {
  using enum UnsavedLine::Fate;
  for (const auto& [key, line] : fates_) {
    const auto& [node, run, text] = key;
    const bool is_applied = applied_lines_.contains(text);
    const bool runs_on = call_.cast()[node].is_active() && call_.cast()[node].runs == run;
    expect(line.fate != kSaved || is_applied, "calls a lost line saved", node);
    expect(line.fate != kLost || !is_applied || line.why == UnsavedLine::Loss::kForgotten,
           "calls a saved line lost", node);
    expect(!runs_on || (line.fate != kWaiting && !(line.fate == kUnknown && is_applied)),
           "leaves a line open", node);
  }
}

std::vector<std::string> Committee::orders() const {
  std::vector<std::string> standing;
  const Peer* chair = call_.machine(kChair).peer();
  if (chair == nullptr) return standing;
  for (const MemberSummary& member : chair->stats().members) {
    if (member.muted) standing.push_back(member.name);
  }
  if (chair->meeting().only_moderators_chat) standing.emplace_back("a limit");
  std::ranges::sort(standing);
  return standing;
}

Time Committee::switched_off_at(NodeId node) const {
  const auto found = switched_off_at_.find(node);
  return found == switched_off_at_.end() ? kLongAgo : found->second;
}

void Committee::expect(bool holds, std::string_view flaw, NodeId whose) {
  if (holds || flaw_) return;
  flaw_ = fmt::format("{}: {}, {:.1f} s after the first join", flaw, call_.cast().name(whose),
                      to_seconds(call_.now().time_since_epoch()));
}

void Committee::on_event(NodeId node, const Event& event) {
  if (const auto* applied = std::get_if<Applied>(&event)) {
    meetings_ += applied->index > last_index_ && applied->begins_meeting;
    if (applied->kind == EventKind::kChat) applied_lines_.insert(applied->text);
    last_index_ = std::max(last_index_, applied->index);
    expect(std::ranges::count(uninvited_, node) == 0, "a replaced invite admits", node);
  } else if (std::holds_alternative<HistoryBegan>(event)) {
    expect(std::ranges::count(uninvited_, node) == 0, "a replaced invite admits", node);
  } else if (const auto* line = std::get_if<UnsavedLine>(&event)) {
    fates_[{node, call_.cast()[node].runs, line->text}] = *line;
  } else if (const auto* acked = std::get_if<Acked>(&event)) {
    answers_[{node, acked->request}] = Answer::kAcked;
  } else if (const auto* refused = std::get_if<Refused>(&event)) {
    answers_[{node, refused->request}] =
        refused->may_have_applied ? Answer::kUnknown : Answer::kRefused;
    // Nobody here loses a folder, so only a run that is shut out or has no host cannot know.
    expect(!refused->may_have_applied || refused->cause == Cause::kMayHaveBeenObeyed ||
               refused->cause == Cause::kKicked ||
               !call_.observer().can_acknowledge(call_.observer().host()),
           "answers `unknown` under a working host", node);
  } else if (const auto* invite = std::get_if<InviteReplaced>(&event)) {
    call_.director().cast().give_invite(node, invite->call_secret);
    if (std::ranges::count(secrets_, invite->call_secret) == 0)
      secrets_.push_back(invite->call_secret);
  } else if (const auto* mute = std::get_if<MicrophoneMuted>(&event)) {
    if (mute->is_by_absence()) switched_off_at_[node] = call_.now();
  }
}

}  // namespace lanternhall::sim
