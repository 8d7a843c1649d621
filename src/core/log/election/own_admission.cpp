#include "core/log/election/own_admission.h"

#include <utility>

namespace lanternhall::control {

// Adds what has been read from the keeper to this peer's own log. Returns nothing if that falls
// short of `end` or is of another branch, or if members may have committed more.
std::optional<Ledger> OwnAdmission::keepers_ledger(Position end) const {
  const LogStore& store = replica_.store;
  const KeeperLink::Reading& reading = replica_.keeper.reading();
  Ledger ledger = reading.snapshot ? replica_.ledger_of_reading() : replica_.ledger();
  if (!reading.snapshot) {
    const Position own = std::min(store.last(), reading.entries.empty() ? end : reading.after);
    while (ledger.applied() < own) ledger.apply(store.entry_at(ledger.applied() + 1));
    Position position = reading.after;
    for (const keeper::Entry& read : reading.entries) {
      const std::optional<Entry> entry = decode(read.body);
      if (!entry || (++position <= replica_.settled() && !store.holds({read.term, position})))
        return std::nullopt;
      if (position == ledger.applied() + 1) ledger.apply(*entry);
    }
  }
  const bool is_current = ledger.applied() >= std::max(end, replica_.settled());
  return is_current && ledger.seating().is_kept() ? std::optional(std::move(ledger)) : std::nullopt;
}

// A new host ends a meeting that has been silent for long, or whose members have all said goodbye,
// and so frees every name and account on its roster.
Verdict OwnAdmission::judge_company(const Ledger& ledger, const Entry& join) const {
  if (doorkeeper_.judge_name(ledger, join) == Verdict::kNameKept) return Verdict::kNameKept;
  const Member* rival = doorkeeper_.rival_of(ledger, join);
  if (!rival || !ledger.in_session() || ledger.has_said_goodbye(rival->id) ||
      replica_.store.all_left_at() != 0 ||
      replica_.keeper.open().view().meeting_silence >= keeper::kMeetingEndsAfter)
    return Verdict::kAccepted;
  return is_same_account(*ledger.device(rival->id), join) ? Verdict::kAccountPresent
                                                          : Verdict::kNameTaken;
}

bool OwnAdmission::holds_keepers_log() const {
  const keeper::LogEnd end = replica_.keeper.open().view().end;
  return end.position <= replica_.store.last() && replica_.store.holds({end.term, end.position});
}

bool OwnAdmission::begins_by_catching_up() {
  if (stage_ == Stage::kPassed) return false;
  const bool begins =
      stage_ == Stage::kUnjudged && replica_.store.last() > 0 && !holds_keepers_log();
  stage_ = begins ? Stage::kCatchingUp : Stage::kJudging;
  return begins;
}

void OwnAdmission::on_read_ended() {
  if (is_catching_up()) stage_ = Stage::kJudging;
}

std::optional<Verdict> OwnAdmission::before_standing() {
  if (stage_ == Stage::kPassed) return Verdict::kAccepted;
  keeper::Client& client = replica_.keeper.open();
  if (!reads_to_) {
    replica_.keeper.take_reading();
    reads_to_ = client.view().end.position;
    if (!holds_keepers_log())
      client.read_without_text(std::max<Position>(replica_.settled(), 1) - 1);
  }
  if (client.is_reading()) return std::nullopt;
  Verdict verdict = Verdict::kAccepted;
  if (const std::optional<Ledger> ledger = keepers_ledger(*reads_to_)) {
    const Knock knock = knock_();
    const Entry join = join_for(*ledger, replica_.transport.self(), knock);
    verdict = doorkeeper_.judge_right(*ledger, join, knock);
    if (verdict == Verdict::kAccepted) verdict = judge_company(*ledger, join);
  }
  replica_.keeper.take_reading();
  if (verdict == Verdict::kAccepted) stage_ = Stage::kPassed;
  return verdict;
}

Verdict OwnAdmission::before_taking_office(Position end) const {
  if (replica_.attendance.has_joined() && replica_.isolation.absence() == Duration{})
    return Verdict::kAccepted;
  const std::optional<Ledger> ledger = keepers_ledger(end);
  if (!ledger) return Verdict::kAccepted;
  const Knock knock = knock_();
  return doorkeeper_.judge_right(*ledger, join_for(*ledger, replica_.transport.self(), knock),
                                 knock);
}

}  // namespace lanternhall::control
