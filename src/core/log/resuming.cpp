// The part of ControlLog that begins a history, or goes over to another.

#include "core/log/control_log.h"

namespace lanternhall {

using namespace control;

// A new history keeps the council that elected its host, so a pair commits nothing until both
// follow it.
void ControlLog::take_office(const Mandate& mandate) {
  const Council& council = replica_.store.council();
  const Seat* seat = seat_of(council, replica_.id());
  if (is_small(council) && seat && *seat != replica_.seat()) {
    histories_.begin();
    forget_hosts();
  }
  lead(mandate);
}

void ControlLog::lead_alone() {
  Mandate mandate;
  mandate.council.push_back(replica_.seat());
  lead(mandate);
}

// Terms and positions of one history say nothing of another's.
void ControlLog::forget_hosts() {
  replica_.leader.forget();
  replica_.leader.suspect_no_later_than(replica_.now());
  replica_.host.forget_term();
  reported_term_ = 0;
  replica_.attendance.on_new_history();
  follower_.forget_leader();
  joiner_.forget_history();
  election_.on_leader_heard();
}

// It names the history that it has followed, which may be later than that of its last entry.
Bytes ControlLog::log_in_waiting() const {
  const LogStore& store = replica_.store;
  if (store.last() == 0 || replica_.attendance.has_joined() || replica_.leader.is_heard())
    return {};
  std::array<uint8_t, 2 * sizeof(Reach)> storage;
  Writer out(storage);
  Encoder{out}(store.lineage().id(), store.end());
  return {out.written().begin(), out.written().end()};
}

bool ControlLog::holds_all_of(ByteView log_in_waiting) const {
  Reader in(log_in_waiting);
  const HistoryId history = in.varint();
  const auto end = read_as<LogEnd>(in);
  const auto parting = replica_.store.lineage().parting_from({.id = history, .next = history});
  return in.ok() && parting && parting->fits(end) && end <= replica_.store.end();
}

void ControlLog::stop_as_replaced() {
  if (stopped()) return;
  replica_.store.cede();
  stop(Standing::kRefused, explain(Verdict::kStaleIncarnation), false);
}

void ControlLog::act_on(Histories::Outcome outcome) {
  if (outcome == Histories::Outcome::kStop)
    stop(Standing::kRefused, explain(Verdict::kForked), false);
  if (outcome == Histories::Outcome::kOtherName)
    stop(Standing::kRefused, explain(Verdict::kOtherName), false);
  if (outcome == Histories::Outcome::kCede) stop_as_replaced();
  if (outcome == Histories::Outcome::kFollowed) forget_hosts();
  publish();
}

void ControlLog::write_to_twins(Writer& out) const { Encoder{out}(histories_.own_word()); }

bool ControlLog::on_twin(BootId boot, Reader& in) {
  const auto twin = read_as<TwinWord>(in);
  if (!in.ok()) return true;
  act_on(histories_.on_twin(boot, twin));
  const TwinWord own = histories_.own_word();
  return twin.hosts || !(twin.answers(own) || own.has(twin.shared));
}

void ControlLog::write_last_word(Leaving leaving, Writer& out) const {
  if (histories_.owes_a_word(leaving)) histories_.last_word().write(out);
}

void ControlLog::on_last_word(BootId boot, Reader& in) {
  if (const auto twin = LastWord::read(in); in.ok()) histories_.on_last_word(boot, twin);
}

bool ControlLog::handle(const Contact& from, const Ancestry& ancestry) {
  act_on(histories_.on_ancestry(from, ancestry));
  return true;
}

}  // namespace lanternhall
