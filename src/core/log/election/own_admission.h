#pragma once

#include <functional>

#include "core/log/replica/doorkeeper.h"

namespace lanternhall::control {

// Judges this run as its own door would, before it becomes the host. A host that then refused
// itself would have stored the log, kept others waiting for it, and made the keeper count the
// absence of everyone on the roster afresh. So the log is only read into memory for this.
class OwnAdmission {
 public:
  using OwnKnock = std::function<Knock()>;

  OwnAdmission(Replica& replica, OwnKnock knock) : replica_(replica), knock_(std::move(knock)) {}

  // These are for a run that has yet to join. A former member first catches up, so that it need
  // not read the log twice. This is true at most once.
  bool begins_by_catching_up();
  bool is_catching_up() const { return stage_ == Stage::kCatchingUp; }
  void on_read_ended();
  // Returns nothing while it reads the keeper's log, without text.
  std::optional<Verdict> before_standing();
  // The keeper has elected this run, and has given it the log up to that position.
  Verdict before_taking_office(Position end) const;

 private:
  enum class Stage : uint8_t { kUnjudged, kCatchingUp, kJudging, kPassed };

  bool holds_keepers_log() const;
  std::optional<Ledger> keepers_ledger(Position end) const;
  Verdict judge_company(const Ledger& ledger, const Entry& join) const;

  Replica& replica_;
  OwnKnock knock_;
  Doorkeeper doorkeeper_{replica_};
  std::optional<Position> reads_to_;  // set once the read has begun
  Stage stage_ = Stage::kUnjudged;
};

}  // namespace lanternhall::control
