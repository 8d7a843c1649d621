#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/base/log_ids.h"
#include "core/boundary/reason.h"
#include "core/link/transport.h"

// These two interfaces are all that the tree and the status may ask of the log. Whatever they only
// read is in CallView.
namespace lanternhall {

// The commands with which the tree keeps the host's role at the same member as the root.
class HostRole {
 public:
  // Whether a kick of the member may go into the log yet.
  using KickGate = std::function<bool(MemberId)>;
  // A factor on a member's merit, for what the log cannot know.
  using Preference = std::function<double(MemberId)>;

  virtual ~HostRole() = default;

  // ---- What the tree has seen.
  // Names the root that this peer's media comes from. Elections prefer it, and a host hands over to
  // it. `silence_limit` is how long the previous root could be silent before loss no longer
  // explained that.
  virtual void follow_root(MemberId root, Duration silence_limit) = 0;
  // While this is set, a host hands over to the root only if it must.
  virtual void stay_apart(bool stays) = 0;
  // Names the member that would become the root next. A host gives it a seat, unless the council
  // would then span fewer failure domains.
  virtual void expect_root(MemberId backup) = 0;
  // A feed showed a term newer than the host's.
  virtual void note_term(Term term) = 0;

  // ---- Kicks.
  // The host asks this before it lets a kick in, and again with each repeat of the request.
  virtual void gate_kicks(KickGate may_kick) = 0;
  // A kick of this member is waiting, so it should give up its roles. Unless this is called again
  // within `time`, the member stays after all.
  virtual void dismiss_for(Duration time) = 0;

  // ---- For the host: who should follow it.
  virtual MemberId best_successor(const Preference& preference) const = 0;
  // That member would host so much better that a transfer is worthwhile for that reason alone.
  virtual bool outclassed_by(MemberId member) const = 0;
  // The host is resting, being kicked or unable to write. If no transfer has been committed a
  // second later, the log makes one by itself.
  virtual bool must_hand_over() const = 0;
  // Another member is the root and has said that it cannot host, and it was not crowned for a
  // transfer request that it might still carry out.
  virtual bool root_declines_to_host() const = 0;
  // Numbers the members' failure domains in order of appearance. Empty unless this peer is a host
  // that has had some seconds to learn them.
  virtual std::vector<size_t> label_domains(std::span<const Contact* const> members) const = 0;

  // ---- Transfers.
  // Prepares for a planned change of root: makes the member a voter and brings its log up to date,
  // so that the host's role can follow at once. kNobody cancels that.
  virtual void prepare_transfer(MemberId to) = 0;
  virtual bool transfer_prepared() const = 0;
  // The host calls this when it sends the successor the crown for that request.
  virtual void record_crown(const control::TransferTicket& ticket, MemberId successor) = 0;
  // Records that this peer hosts because of that request, or will do so if it stays the root.
  virtual void record_transfer(const control::TransferTicket& ticket) = 0;
  // Makes the host log that the transfer is cancelled, and returns that entry's position. Once the
  // entry is committed, the successor need not record the transfer, and no earlier order to stand
  // can elect it. Returns nothing while such an order is still in force.
  virtual std::optional<control::Position> call_off_transfer(
      const control::TransferTicket& ticket) = 0;
};

// Why events do not arrive, in words for a user.
class HostTrouble {
 public:
  virtual ~HostTrouble() = default;

  // Meaningful only when CallView::hosted_at is long ago.
  virtual Reason why_no_host() const = 0;
  // Empty unless this peer can tell whom or what the call waits for.
  virtual Reason awaited() const = 0;
  // The call is waiting because its keeper has lost events, or has another key.
  virtual bool needs_reopening() const = 0;
  // The absent members whom this peer's `reopen` waits for.
  virtual std::vector<std::string> reopening_waits_for() const = 0;
};

}  // namespace lanternhall
