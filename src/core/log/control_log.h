#pragma once

#include "core/boundary/context.h"
#include "core/link/listener.h"
#include "core/log/council/leave_extension.h"
#include "core/log/delivery/fetch_server.h"
#include "core/log/election/election.h"
#include "core/log/election/keeper_election.h"
#include "core/log/farewells.h"
#include "core/log/follower.h"
#include "core/log/host_role.h"
#include "core/log/outbox.h"
#include "core/log/replica/transfer_record.h"
#include "core/log/replica/unmute_times.h"
#include "core/log/reporter.h"
#include "core/log/role.h"
#include "core/membership/admission/guest_list.h"
#include "core/membership/admission/joiner.h"
#include "core/membership/admission/reentry.h"
#include "core/membership/call_view.h"

namespace lanternhall {

// The call's ordered events, the council that stores them, and the host that the council elects.
//
// This class joins the log's parts. It hands each input to the part that it is for, and then
// settle() polls them all in a fixed order: it applies what is committed, lets the present role
// follow, stand or lead, offers what waits in the Outbox, passes entries on, writes to disk, and
// has the Reporter tell the application what has changed.
class ControlLog final : public HostRole, public HostTrouble {
 public:
  ControlLog(Context& context, Transport& transport, const StoredState& stored);
  // Why `stored` cannot be read, or empty. The log must then be given no input.
  const std::string& failure() const { return replica_.store.failure(); }

  void on_message(const Contact& from, Reader& body);
  void on_restart(MemberId member);
  // From a run that is not its member's current one, and can do nothing but knock.
  void on_other_run(const Contact& from, Reader& body);
  void tell_if_replaced(const Contact& run);
  void on_rejected(const Rejection& rejection);
  void on_welcomed();
  void on_visitor(const control::Seat& run, std::string_view name);
  bool knock_ahead(MemberId stranger, bool is_listed, Message& message) {
    return joiner_.knock_ahead(stranger, is_listed, message);
  }
  void on_keeper_datagram(const Address& from, ByteView datagram);
  void on_keeper_reconnected(const Address& server);
  void on_write_done(WriteId write, bool durable);
  void on_read_done(Records records);
  void on_timer();
  Time deadline() const { return alarm_.due(); }

  // Makes whichever of this peer and the neighbour has applied less catch up from the other. This
  // works without a host.
  void compare_with(MemberId neighbour);

  // Takes a request of the application, such as a line of chat or a moderator's order.
  void submit(Request request);
  // While `holds` is set, submitted requests wait at this peer and are not offered to the host.
  void hold_requests(bool holds);

  // A member that is resting (about to sleep) or leaving gives up its seat, and a host hands over.
  void set_resting(bool resting);
  void begin_leaving();
  // The last step of leaving. Ends in JoinStatus::kLeft.
  void leave();
  // See Peer::announce_closing().
  void announce_closing();
  // This peer is resting, and no other member's events depend on it any more, so it may sleep.
  bool released() const;

  const CallView& view() const { return view_; }
  // Computes what view() returns. It is called after each input.
  void write_view(CallView& view) const;
  // Rises when the membership state or the view changes, apart from the view's times and positions.
  uint64_t revision() const { return replica_.revision.number(); }

  JoinStatus join_status() const { return role_.join_status(); }
  // The same roster as in view(), but it is also up to date while the application is being
  // notified.
  const Roster& roster() const;
  MemberId host() const { return replica_.host.id(); }
  Term term() const { return replica_.host.term(); }
  // The meeting's state as it was last reported to the application.
  const MeetingState& meeting() const { return reporter_.meeting(); }
  bool is_voter() const;
  // Nothing while this peer has no log.
  std::optional<CouncilPolicy> council_policy() const;
  // Whether this peer must give that member nothing. That is so for a stranger who may be the very
  // person whom a closed door or a new invite should keep out, for a member who could pass media on
  // to someone whose kick is waiting, and for a member of a later meeting than this peer's.
  bool shuts_out(MemberId member) const;
  // A member that is shut out has contacted this peer. Checks whether this peer has merely missed
  // its join.
  void check_on(MemberId stranger);
  void on_unban(MemberId member, Reader& proof);
  Trust trust_in(MemberId member) const { return guests_.trust_in(member, caught_up_); }
  const GuestTable& guests() const { return guests_.table(); }

  void follow_root(MemberId root, Duration silence_limit) override;
  void stay_apart(bool stays) override { replica_.tree.set_host_stays(stays); }
  void expect_root(MemberId backup) override { replica_.tree.expect_root(backup); }
  void note_term(Term term) override;
  void gate_kicks(KickGate may_kick) override { may_kick_ = std::move(may_kick); }
  void dismiss_for(Duration time) override;
  MemberId best_successor(const Preference& preference) const override;
  bool outclassed_by(MemberId member) const override;
  bool must_hand_over() const override;
  bool root_declines_to_host() const override;
  std::vector<size_t> label_domains(std::span<const Contact* const> members) const override;
  void prepare_transfer(MemberId to) override;
  bool transfer_prepared() const override;
  void record_crown(const control::TransferTicket& ticket, MemberId successor) override;
  void record_transfer(const control::TransferTicket& ticket) override;
  std::optional<control::Position> call_off_transfer(
      const control::TransferTicket& ticket) override;

  std::string why_no_host() const override;
  std::string awaited() const override;
  bool needs_reopening() const override;
  std::vector<std::string> reopening_waits_for() const override;

 private:
  Intent intent() const { return replica_.attendance.intent(); }
  bool hosting() const { return replica_.host.is_self(); }
  // The ledger shows the call as it is now, with this member in it.
  bool is_current() const { return caught_up_ || replica_.attendance.is_vouched_for(); }
  bool shows_roster() const;
  bool lacks_grant();
  // Reads the message if it is of one of these types. False if it is of none.
  template <class... Bodies>
  bool receive_any(const Contact& from, Reader& in);
  template <class Body>
  void receive(const Contact& from, Reader& in);
  bool heeds(control::HistoryId history, control::MessageType type);
  bool handle(const Contact& from, const control::Append& append);
  bool handle(const Contact& from, const control::AppendReply& reply);
  bool handle(const Contact& from, const control::Suspicion& suspicion);
  bool handle(const Contact& from, const control::Ballot& ballot);
  bool handle(const Contact& from, const control::Vote& vote);
  bool handle(const Contact& from, const control::Distances& distances);
  bool handle(const Contact& from, const control::Knock& knock);
  bool handle(const Contact& from, const control::Directions& directions);
  bool handle(const Contact& from, const control::TurnedAway& refusal);
  bool handle(const Contact& from, const control::Submit& submit);
  bool handle(const Contact& from, const control::Fetch& fetch);
  bool handle(const Contact& from, const control::News& news);
  bool handle(const Contact& from, const control::SnapshotPart& part);
  bool handle(const Contact& from, const control::Errand& errand);
  bool handle(const Contact& from, const control::Unmuted& unmuted);
  bool handle(const Contact& from, const control::SignedOrders& orders);
  bool handle(const Contact& from, const control::OrdersHeld& held);
  bool handle(const Contact& from, const control::SignedLine& line);
  bool handle(const Contact& from, const control::LinesHeld& held);
  bool handle(const Contact& from, const control::Witness& witness);
  bool handle(const Contact& from, const control::Visit& visit);
  bool handle(const Contact& from, const control::Deferral& deferral);
  bool handle(const Contact& from, const control::Closing& closing);
  bool handle(const Contact& from, const control::Canvass& canvass);
  bool handle(const Contact& from, const control::Holdings& holdings);
  bool handle(const Contact& from, const control::Salvage& salvage);

  void knock_at_own_door();
  void on_told_to_wait();
  void follow_keepers_door();
  void answer_knock(const Contact& from, const control::Knock& knock);
  bool is_left_over() const;
  void follow_end_of_meeting();
  void on_left_over();
  void on_join_applied(const control::Seat& run);
  void on_newer_run(MemberId teller, const control::TurnedAway& news);

  bool stopped() const { return role_.is_stopped(); }
  control::Leader* leader() const { return role_.leader(); }
  void start();
  void lead(control::Mandate mandate);
  void poll_elections();
  void follow_keeper();
  void tell_creator_of(const keeper::View& view);
  void reopen(const Request& request);
  control::Gathering* gathering();
  void answer_reopening();
  control::Holdup holdup() const;
  bool may_send() const;
  void write_owed_transfer();
  void adopt_term(Term term);
  void step_down();
  // With `saw_departure`, the log has shown that no later request of this run can take effect.
  void stop(control::Verdict cause, bool saw_departure = false);

  // Polls every role after an input, and works out the next deadline.
  void settle();
  void review_isolation();
  bool comes_after_own_meeting(MemberId member) const;
  void run_roles();
  // Must be called after each input, and after anything else that changes what the view shows.
  void publish() {
    write_view(view_);
    guests_.publish(caught_up_);
  }
  void poll_roles();
  void poll_departure();
  // Ends a leave that has run out of time. The others then log it without this peer.
  void leave_now();
  void leave_if_signed_off();
  bool is_signing_off() const;
  bool is_being_kicked() const;
  bool leaves_hosting_to_others();
  std::string_view objection_to(const Request& request) const;
  void deliver();
  bool restore(const StoredSnapshot& snapshot);
  control::Position hidden_through();
  void apply_committed();
  void follow_snapshot();
  void carry_out(const control::Entry& entry, const control::Outcome& outcome);
  bool mutes_own_microphone(const control::Entry& entry, const control::Outcome& outcome) const;
  void follow_deletion(const control::Entry& order);

  control::Replica replica_;
  control::EventPush event_push_{replica_};
  control::Fetcher fetcher_{replica_, event_push_};
  control::FetchServer fetch_server_{replica_};
  control::TransferRecord transfers_{replica_};
  control::Follower follower_;
  Time switched_off_at_ = kLongAgo;  // when the end of its meeting switched this peer's devices off
  control::MeetingBoundary boundary_{replica_};
  control::Election election_{replica_};
  control::KeeperElection keeper_election_{replica_, boundary_};
  control::DistanceReporter distances_{replica_};
  control::GuestList guests_{replica_};
  control::Joiner joiner_;
  control::Reentry reentry_{replica_, joiner_};
  control::LeaveExtension leave_extension_{replica_};
  control::Farewells farewells_{replica_};
  KickGate may_kick_ = [](MemberId) { return true; };
  control::Role role_{replica_};
  control::Outbox outbox_{replica_, role_, follower_};
  control::Reporter reporter_{replica_};
  control::UnmuteTimes unmutes_{replica_};

  CallView view_;
  control::LogEnd held_at_start_ = replica_.store.end();
  std::vector<RequestId> reopen_requests_;
  Alarm alarm_;
  Intent seen_intent_ = Intent::kStaying;
  bool caught_up_ = false;  // it has applied its own join, so further events are live
  bool has_shown_events_ = false;
  bool told_of_expiry_ = false;
  bool told_of_lone_servers_ = false;
  bool was_prepared_ = false;
  uint64_t index_before_history_ = 0;  // the last index before a history that this peer began
  Time asked_parent_ = kLongAgo;
  std::optional<Time> may_stand_at_;  // set while a kick of this peer is waiting
  std::map<MemberId, Time> checked_on_;
};

}  // namespace lanternhall
