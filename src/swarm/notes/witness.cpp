#include "swarm/notes/witness.h"

#include <utility>

namespace lanternhall::swarm {

void NoteReader::show(Seat seat, const Seated& fact) {
  check::grown(seats_, seat).access = fact.member.access;
  observer.add_member(seat, fact.member);
  observer.identify(seat, fact.id);
}

void NoteReader::show(Seat seat, const Started& fact) {
  if (seats_[seat].running) observer.stopped(now_, seat);
  seats_[seat].running = true;
  observer.started(now_, seat, fact.disk);
}

void NoteReader::show(Seat seat, const Stopped& /*fact*/) {
  seats_[seat].running = false;
  observer.stopped(now_, seat);
}

void NoteReader::show(Seat seat, const Lost& /*fact*/) {
  seats_[seat].running = false;
  observer.lost(now_, seat);
}

void NoteReader::show(Seat seat, const check::Access& fact) {
  seats_[seat].access = fact;
  show(seat, Unheard{seats_[seat].unheard});
}

void NoteReader::show(Seat seat, const Unheard& fact) {
  seats_[seat].unheard = fact.unheard;
  check::Access access = seats_[seat].access;
  access.offline |= fact.unheard;
  observer.set_access(now_, seat, access);
}

void NoteReader::show(Seat seat, const Struck& fact) {
  observer.struck(now_, fact.event, seat, fact.blow, fact.round);
}

void NoteReader::show(Seat /*seat*/, const Tick& fact) {
  observer.on_send(now_, fact.bytes_sent);
  observer.tick(now_);
}

Witness::Witness(const check::CallTruth& truth, check::Results& results, bool spans_machines,
                 uint32_t outside_event)
    : results_(results), outside_event_(outside_event), checker_(truth, results) {
  if (!spans_machines) return;
  unused_results_ = std::make_unique<check::Results>();
  roles_ = std::make_unique<NoteReader>(truth, *unused_results_);
}

void Witness::hear(Note note) { heard_.emplace(note.time, std::move(note)); }

void Witness::follow(const Note& note) {
  if (!roles_ || std::holds_alternative<Struck>(note.fact)) return;
  if (const auto* seated = std::get_if<Seated>(&note.fact)) {
    roles_->read(note.time, note.seat,
                 Seated{{seated->member.name, seated->member.access, false}, seated->id});
  } else {
    roles_->read(note);
  }
}

void Witness::on_silence(std::span<const Seat> seats, Time from, Time until) {
  for (const Seat seat : seats) hear({from, seat, Struck{outside_event_}});
  for (const Seat seat : seats) {
    if (until == kNever) {
      hear({from, seat, Lost{}});
    } else {
      hear({from, seat, Unheard{true}});
      hear({until, seat, Unheard{false}});
    }
  }
}

void Witness::read_heard_until(Time time) {
  for (; !heard_.empty() && heard_.begin()->first <= time; heard_.erase(heard_.begin())) {
    const Note& note = heard_.begin()->second;
    const auto* struck = std::get_if<Struck>(&note.fact);
    if (struck != nullptr && struck->event == outside_event_) {
      if (!checker_.is_running(note.seat)) continue;
      hosts_struck_ += checker_.observer.host() == note.seat ? 1 : 0;
    }
    checker_.read(note);
  }
}

void Witness::check_until(Time horizon) {
  backlog_.take_before(horizon, [&](Time time, Seat seat, const auto& fact) {
    read_heard_until(time - 1us);
    checker_.read(time, seat, fact);
  });
  checked_until_ = std::max(checked_until_, horizon);
}

void Witness::finish(Time end, bool counts_call) {
  check_until(kNever);
  read_heard_until(end);
  checker_.observer.finish(end, counts_call);
  if (counts_call && hosts_struck_ > 0) results_.paths["outside.hosts_struck"] += hosts_struck_;
}

}  // namespace lanternhall::swarm
