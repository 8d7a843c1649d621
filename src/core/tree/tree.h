#pragma once

#include "core/base/footprint.h"
#include "core/tree/advisor.h"
#include "core/tree/departure.h"
#include "core/tree/dismissal.h"
#include "core/tree/move_request.h"
#include "core/tree/referrals.h"
#include "core/tree/role.h"
#include "core/tree/standby_grants.h"
#include "core/tree/transfer_request.h"

namespace lanternhall::tree {

// This peer's place in the forwarding tree. This class routes each input to the mechanism that it
// concerns.
//
// Upstream holds the one source of media. Seeker chooses parents, Handoff moves to them, and
// Standby keeps a second one ready. Slots and StandbyGrants are the other end of those. Survey
// keeps the map, from which Advisor and Departure plan moves. Role and Transfer handle being the
// root. docs/protocol.md describes the protocol.
class Tree final : private HandoffListener, private Slots::Listener, private Role::Listener {
 public:
  Tree(Context& context, Transport& transport, const CallView& call, HostRole& host_role,
       Media& media);

  void on_message(const Contact& from, Reader& body);
  void on_feed(const Contact& from, Reader& body);
  void on_restart(MemberId member);
  void follow_log();
  void on_timer();
  Time deadline() const {
    return std::min({around_.alarm.due(), easing_.deadline(), grants_.deadline()});
  }

  bool stamp(MemberId child, bool brisk, Message& message) {
    return slots_.stamp(child, brisk, message);
  }

  // Takes a request for a move, or for a transfer of the host's role.
  void submit(const Request& request);
  // A peer that is not staying gives away the root's role and then its children. It may leave once
  // nothing more can be given away, but may sleep only once nobody's media depends on it.
  bool may_leave() const;
  bool may_sleep() const;
  void shut_down();

  const Upstream& upstream() const { return upstream_; }
  // Whether distance alone, in even the best tree, would make that member's audio too late here.
  bool is_far_from(MemberId speaker) const;
  void add_stats(PeerStats& stats) const;
  void outline(Footprint& footprint) const { footprint.add_items(slots_.slots()); }

 private:
  // A standby's audio, which came just before the parent's time was up.
  struct KeptPulse {
    MemberId from;
    FeedHeader header;
    Bytes audio;
    bool bridges;
    Time due;
  };

  void before_swap() override { role_.step_down(); }
  void on_swapped(const Attempt& attempt) override;
  void on_aborted(const Attempt& attempt, AbortReason reason, const Refusal* refusal) override;
  void on_sent_away(MemberId parent, MemberId adopter) override {
    seeker_.on_sent_away(parent, adopter);
  }
  void on_became_root() override;
  void on_transfer_failed(MemberId successor, bool crowned) override {
    transfer_.on_failed(successor, crowned);
  }
  MemberId refer(MemberId child) override { return referrals_.refer(child); }
  MemberId trade_for(MemberId member) const override;
  void before_slot_granted(MemberId child) override { grants_.make_way(child); }
  bool will_be_above(MemberId member) const override;

  void route(MemberId from, const auto& message);
  void give_way_to_arrivals();
  void end_move_into_own_subtree();
  void take_feed(const Contact& from, const FeedHeader& header, Reader& body, Time arrived);
  void take_pulse(MemberId from, const Pulse& pulse);
  void keep_pulse(MemberId from, const Pulse& pulse);
  void release_kept_pulse();
  void release_eased();
  void publish_place();
  void publish_new_source();
  MemberId backup(MemberId root) const;
  Duration arriving_reach() const;
  bool root_is_in_doubt() const;
  void keep_pace();
  void nudge_parent();
  void keep_edge();
  void keep_links();
  void announce_parent();
  void announce_root();
  std::optional<std::string> name_of(MemberId member) const;

  Surroundings around_;
  Upstream upstream_;
  FeedEasing easing_;
  Slots slots_;
  StandbyGrants grants_;
  Survey survey_;
  Referrals referrals_;
  Standby standby_;
  Handoff handoff_;
  Seeker seeker_;
  MoveRequest move_request_;
  Advisor advisor_;
  Dismissal dismissal_;
  Departure departure_;
  Role role_;
  Transfer transfer_;
  TransferRequest transfer_request_;

  std::optional<Epoch> announced_epoch_;
  Time rival_known_at_ = kLongAgo;
  Time line_read_at_ = kLongAgo;
  Time renew_at_ = kLongAgo;
  uint64_t pulse_passed_on_ = 0;
  Time next_nudge_ = kLongAgo;
  std::pair<control::Position, MapVersion> last_change_;  // of the log and of the tree
  bool parent_unannounced_ = false;
  bool leaf_ = true;
  bool standing_by_ = false;
  std::optional<KeptPulse> kept_pulse_;
};

}  // namespace lanternhall::tree
