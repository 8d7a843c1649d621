#pragma once

#include "core/base/footprint.h"
#include "core/tree/advisor.h"
#include "core/tree/climb.h"
#include "core/tree/departure.h"
#include "core/tree/dismissal.h"
#include "core/tree/eviction.h"
#include "core/tree/repair.h"
#include "core/tree/transfer_request.h"

namespace lanternhall::tree {

// This peer's place in the forwarding tree. Routes each input to the mechanism that it concerns.
class Tree final : private HandoffListener {
 public:
  Tree(Context& context, Transport& transport, ControlLog& log, Media& media);

  void on_message(const Contact& from, Reader& body);
  void on_feed(const Contact& from, Reader& body);
  void on_restart(MemberId member);
  // After every input to the log, since a lease can return without a new revision.
  void follow_log();
  void on_timer();
  Time deadline() const { return std::min(around_.alarm.due(), easing_.deadline()); }

  bool stamp(MemberId child, Message& message) { return slots_.stamp(child, message); }

  // A move or a transfer of the host's role.
  void submit(const Request& request);
  // While retiring, the peer gives away the host's role and then its children.
  void set_retiring(bool retiring);
  bool retired() const;
  void shut_down();

  Time fed_at() const { return upstream_.fed_at(); }
  Time steadily_fed_at() const { return upstream_.steadily_fed_at(); }
  bool has_parent() const { return upstream_.parent() != kNobody; }
  void add_stats(PeerStats& stats) const;
  void outline(Footprint& footprint) const { footprint.add_items(slots_.slots()); }

 private:
  void on_swapped(const Attempt& attempt) override;
  void on_aborted(const Attempt& attempt, AbortReason reason, const Refusal* refusal) override;

  void route(MemberId from, const auto& message);
  void take_feed(const Contact& from, const FeedHeader& header, Reader& body, Time arrived);
  void release_eased();
  void become_root();
  Duration arriving_reach() const;
  void keep_edge();
  void announce_parent();
  void announce_root();
  MemberId refer(MemberId child);
  std::optional<std::string> name_of(MemberId member) const;

  Surroundings around_;
  Upstream upstream_;
  FeedEasing easing_;
  Handoff handoff_;
  Slots slots_;
  Survey survey_;
  Repair repair_;
  Moves moves_;
  Eviction eviction_;
  Climb climb_;
  Advisor advisor_;
  Dismissal dismissal_;
  Departure departure_;
  HostTransfer transfer_;
  TransferRequest transfer_request_;

  Epoch announced_epoch_;
  Term known_term_ = 0;
  uint64_t known_incarnation_ = 0;
  MemberId expected_host_ = kNobody;
  Time renew_at_ = kLongAgo;
  bool parent_unannounced_ = false;
  bool leaf_ = true;
  bool standing_by_ = false;
  bool retiring_ = false;
};

}  // namespace lanternhall::tree
