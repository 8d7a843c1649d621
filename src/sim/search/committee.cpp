#include "sim/search/committee.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/membership/ledger.h"

namespace lanternhall::sim {

Committee::Committee(SimulatedCall& call) : call_(call) {
  call.listen([this](Seat seat, const Event& event) { on_event(seat, event); });
}

scenario::Cast& Committee::cast() {
  call_.director().run(call_.now());
  return call_.director().cast();
}

Committee::Seats Committee::members() const {
  Seats seats;
  for (Seat seat = 0; seat < call_.cast().size(); ++seat) {
    if (!call_.cast()[seat].kicked && std::ranges::count(uninvited_, seat) == 0)
      seats.push_back(seat);
  }
  return seats;
}

Seat Committee::add_stranger(const scenario::MemberPlan& plan, bool is_invited) {
  const Seat seat = cast().add(plan);
  if (is_invited && !secrets_.empty()) cast().give_invite(seat, secrets_.back());
  cast().start(seat);
  if (is_invited) return seat;
  uninvited_.push_back(seat);
  call_.observer().leaving(call_.now(), seat);  // it is owed neither a host nor media
  return seat;
}

Committee::Ticket Committee::ask(Seat seat, RequestKind kind, std::string_view target) {
  return {seat, cast().submit(seat, {.kind = kind, .target = std::string(target)})};
}

Committee::Ticket Committee::chat(Seat seat) {
  return {seat, cast().submit(seat, {.text = fmt::format("line {}", ++lines_)})};
}

bool Committee::has_seen_last_line(Seat seat) const {
  return fates_.contains({seat, call_.cast()[seat].runs, fmt::format("line {}", lines_)});
}

void Committee::reload(const Seats& seats) {
  for (const Seat seat : seats) {
    run_for(4s);
    cast().kill(seat);
    cast().start(seat);
    run_for(6s);
  }
}

void Committee::cut_off(const Seats& seats, Duration length) {
  ++troubles_;
  for (const Seat seat : seats) cast().partition(seat, troubles_, false, length);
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

void Committee::await_exit(Seat seat) {
  expect(run_until([&] { return !call_.cast()[seat].is_up(); }, 21s), "does not exit", seat);
}

Seat Committee::straggler() const {
  for (const Seat seat : members()) {
    const scenario::Actor& actor = call_.cast()[seat];
    if (!actor.is_active() || actor.unanswered > 0 || actor.last_applied != last_index_ ||
        call_.machine(seat).peer()->state() != PeerState::kConnected)
      return seat;
  }
  return kNoSeat;
}

// A run that slept through `end` stops as it learns of that, and is started in the second round.
void Committee::gather() {
  for (int round = 0; round < 2; ++round) {
    for (const Seat seat : members()) {
      if (cast()[seat].is_up()) continue;
      if (!secrets_.empty()) cast().give_invite(seat, secrets_.back());
      cast().start(seat);
      run_for(Random(scenario::derive(lines_, {seat})).between({}, 500ms));
    }
    run_for(8s);
  }
  expect(await(chat(kChair)) == Answer::kAcked, "the chair's line is refused");
  run_until([this] { return straggler() == kNoSeat; }, 30s);
  expect(straggler() == kNoSeat, "does not settle", straggler());
  expect_true_fates();
}

void Committee::expect_true_fates() {
  using enum UnsavedLine::Fate;
  for (const auto& [key, line] : fates_) {
    const auto& [seat, run, text] = key;
    const bool is_applied = applied_lines_.contains(text);
    const bool runs_on = call_.cast()[seat].is_active() && call_.cast()[seat].runs == run;
    expect(line.fate != kSaved || is_applied, "calls a lost line saved", seat);
    expect(line.fate != kLost || !is_applied || line.why == UnsavedLine::Loss::kForgotten,
           "calls a saved line lost", seat);
    expect(!runs_on || (line.fate != kWaiting && !(line.fate == kUnknown && is_applied)),
           "leaves a line open", seat);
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

Time Committee::switched_off_at(Seat seat) const {
  const auto found = switched_off_at_.find(seat);
  return found == switched_off_at_.end() ? kLongAgo : found->second;
}

void Committee::expect(bool holds, std::string_view flaw, Seat whose) {
  if (holds || flaw_) return;
  flaw_ = fmt::format("{}: {}, {:.1f} s after the first join", flaw, call_.cast().name(whose),
                      to_seconds(call_.now().time_since_epoch()));
}

void Committee::on_event(Seat seat, const Event& event) {
  if (const auto* applied = std::get_if<Applied>(&event)) {
    meetings_ += applied->index > last_index_ && applied->begins_meeting;
    if (applied->kind == EventKind::kChat) applied_lines_.insert(applied->text);
    last_index_ = std::max(last_index_, applied->index);
    expect(std::ranges::count(uninvited_, seat) == 0, "a replaced invite admits", seat);
  } else if (std::holds_alternative<HistoryBegan>(event)) {
    expect(std::ranges::count(uninvited_, seat) == 0, "a replaced invite admits", seat);
  } else if (const auto* line = std::get_if<UnsavedLine>(&event)) {
    fates_[{seat, call_.cast()[seat].runs, line->text}] = *line;
  } else if (const auto* acked = std::get_if<Acked>(&event)) {
    answers_[{seat, acked->request}] = Answer::kAcked;
  } else if (const auto* refused = std::get_if<Refused>(&event)) {
    answers_[{seat, refused->request}] =
        refused->may_have_applied ? Answer::kUnknown : Answer::kRefused;
    // Nobody here loses a folder, so only a run that is shut out or has no host cannot know.
    expect(!refused->may_have_applied || refused->why == kMayHaveBeenObeyed ||
               refused->why == explain(control::Verdict::kKicked) ||
               !call_.observer().can_acknowledge(call_.observer().host()),
           "answers `unknown` under a working host", seat);
  } else if (const auto* invite = std::get_if<InviteReplaced>(&event)) {
    call_.director().cast().give_invite(seat, invite->call_secret);
    if (std::ranges::count(secrets_, invite->call_secret) == 0)
      secrets_.push_back(invite->call_secret);
  } else if (const auto* mute = std::get_if<MicrophoneMuted>(&event)) {
    if (mute->is_by_absence()) switched_off_at_[seat] = call_.now();
  }
}

}  // namespace lanternhall::sim
