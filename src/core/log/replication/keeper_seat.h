#pragma once

#include "core/log/election/election.h"
#include "core/log/recovery/gathering.h"

namespace lanternhall::control {

// The host's dealings with the keeper during one term, whether or not the keeper has a seat. It
// sends the keeper each entry, together with that entry's changes to the access list. If members
// elected the host, it first asks for the keeper's vote in the same term. If the keeper has lost
// the call, it sends it the whole log.
class KeeperSeat {
 public:
  enum class Wish : uint8_t {
    kNone,
    kStepDown,    // the call has another host, or has been or must be reopened
    kStandAgain,  // the keeper has voted in this term or a later one
  };

  // The term must have no entry yet.
  KeeperSeat(Replica& replica, const Mandate& mandate);

  // Returns the keeper's key if a council entry that names it must be appended now. Once the
  // members alone have committed that entry, it is certain that the keeper elected nobody else
  // before it lost the call.
  std::optional<PublicKey> take_key_to_confirm();
  // `sendable` is how far the log would be committed if the keeper stored all of it, or 0.
  void poll(Position sendable, Alarm& alarm);

  // Null unless this host is collecting entries for a keeper that has lost them.
  Gathering* gathering() { return gathering_ ? &*gathering_ : nullptr; }
  Wish wish() const;
  const keeper::Client& client() const { return client_; }
  // The keeper is storing this host's entries, as far as this host knows.
  bool is_responsive() const;

 private:
  void ask_for_vote(Alarm& alarm);
  std::optional<Ledger> ledger_no_later_than(Position position);
  void go_on_from_base();
  bool goes_on_from_base(const Salvaged& log) const;
  bool has_gathered(Alarm& alarm);
  void open_history(Position through);
  keeper::Entry next_entry(Ledger& ledger, std::span<const keeper::Entry> older) const;
  void send(Ledger& ledger, Position through);

  Replica& replica_;
  keeper::Client& client_;
  bool opens_;
  std::optional<Gathering> gathering_;
  std::optional<Position> confirmed_by_;  // the entry that must be committed before an opening
  std::optional<Ledger> ledger_;          // the ledger as far as the keeper has been sent the log
  bool lacks_entries_ = false;  // this peer lacks the entries that would continue the keeper's log
  bool reads_ = false;
  Time next_try_ = kLongAgo;
  bool recalls_ = false;
  Snapshot offered_;
};

}  // namespace lanternhall::control
