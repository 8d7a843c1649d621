#pragma once

#include "core/boundary/context.h"
#include "core/link/transport.h"
#include "core/log/roster.h"

namespace lanternhall {

enum class Standing : uint8_t { kJoining, kMember, kLeft, kKicked, kRefused };

// The call's ordered events, the council that stores them, and the host that the council elects.
// It notifies Applied, Acked, Refused, JoinRefused, HostChanged and InviteReplaced itself.
class ControlLog {
 public:
  // Throws std::runtime_error, naming the cause, if `stored` is damaged or from another call.
  ControlLog(Context& context, Transport& transport, const StoredState& stored);

  void on_message(const Contact& from, Reader& body);
  void on_restart(MemberId member);
  void on_write_done(WriteId write, bool durable);
  void on_timer();
  Time deadline() const;

  // Chat and moderators' orders.
  void submit(const Request& request);
  // Ends in Standing::kLeft. A host hands over first.
  void leave();

  // Rises when anything below changes, may_originate() aside.
  uint64_t revision() const;

  Standing standing() const;
  // Log position of this run's committed join; 0 before that.
  uint64_t incarnation() const;
  const Roster& roster() const;
  bool is_voter() const;

  // The newest host that this peer knows to have begun, and its term.
  MemberId host() const;
  Term term() const;
  // The voters that would follow the host, best first. Every member knows it.
  std::span<const MemberId> succession() const;
  // A feed showed a term newer than term().
  void note_term(Term term);

  // This peer is the root for term(): elected, with every earlier host's lease over or released.
  // A host that is handing over stays the root, under its old term, until it releases.
  bool hosting() const;
  // Hosting, with a lease that holds now. Check at each use.
  bool may_originate() const;

  // For the host: the best member to take over, and whether the gain alone is worth a transfer.
  MemberId best_successor() const;
  bool outclassed_by(MemberId member) const;

  // A planned transfer. Preparing makes the member a voter and catches it up, while the host
  // carries on. Committing has it elected; hosting() turns false when the host releases.
  void prepare_transfer(MemberId to);
  bool transfer_prepared() const;
  void commit_transfer();
  // Before the commit this is free. After it, the host rolls back under a newer term.
  void abort_transfer();
};

}  // namespace lanternhall
