#pragma once

#include "core/log/council/domains.h"
#include "core/log/request_intake.h"
#include "core/log/tree_commands.h"

namespace lanternhall {

// The call's ordered events, the council that stores them, and the host that the council elects.
//
// This class only joins the log's parts. It hands each input to the part that it is for, and then
// settle() polls them all in a fixed order: it applies what is committed, lets the present role
// follow, stand or lead, offers what waits in the Outbox, passes entries on, writes to disk, and
// has the Reporter tell the application what has changed. A part may use only those that are
// declared before it below.
class ControlLog {
 public:
  ControlLog(Context& context, Transport& transport, const StoredState& stored);
  // Why `stored` cannot be read, or empty. The log must then be given no input.
  const std::string& failure() const { return replica_.store.failure(); }

  void on_message(const Contact& from, Reader& body);
  void on_restart(MemberId member);
  // From a run that is not its member's current one, and can do nothing but knock.
  void on_other_run(const Contact& from, Reader& body);
  void tell_if_replaced(const Contact& run);
  void on_rejected(const Rejection& rejection) { doorstep_.on_rejected(rejection); }
  void on_welcomed() { doorstep_.on_welcomed(); }
  void on_visitor(const control::RunId& run, std::string_view name) {
    requests_.on_visitor(run, name);
  }
  bool knock_ahead(MemberId stranger, bool is_listed, Message& message) {
    return joiner_.knock_ahead(stranger, is_listed, message);
  }
  void on_keeper_datagram(const Address& from, ByteView datagram);
  void on_keeper_reconnected(const Address& server);
  void on_write_done(WriteId write, bool durable);
  void on_read_done(Records records);
  void on_timer() { settle(); }
  Time deadline() const { return alarm_.due(); }

  void compare_with(MemberId neighbour) { exchange_.compare_with(neighbour); }

  // Takes a request of the application, such as a line of chat or a moderator's order.
  void submit(Request request);
  // While `holds` is set, submitted requests wait at this peer and are not offered to the host.
  void hold_requests(bool holds);

  // A member that is resting (about to sleep) or leaving gives up its seat, and a host hands over.
  void set_resting(bool resting) { exit_.set_resting(resting); }
  void begin_leaving() { exit_.begin_leaving(); }
  // The last step of leaving. Ends in JoinStatus::kLeft.
  void leave();
  // See Peer::announce_closing().
  void announce_closing();
  bool released() const { return exit_.released(); }

  const CallView& view() const { return view_.published(); }
  // Computes what view() returns. It is called after each input.
  void write_view(CallView& view) const { view_.write_view(view); }
  // Rises when the membership state or the view changes, apart from the view's times and positions.
  uint64_t revision() const { return replica_.revision.number(); }

  JoinStatus join_status() const { return role_.join_status(); }
  // The same roster as in view(), but it is also up to date while the application is being
  // notified.
  const Roster& roster() const { return role_.roster(); }
  MemberId host() const { return replica_.host.id(); }
  Term term() const { return replica_.host.term(); }
  // The meeting's state as it was last reported to the application.
  const MeetingState& meeting() const { return reporter_.meeting(); }
  bool is_voter() const;
  // Nothing while this peer has no log.
  std::optional<CouncilPolicy> council_policy() const { return replica_.council_policy(); }
  // Whether this peer must give that member nothing. That is so for a stranger who may be the very
  // person whom a closed door or a new invite should keep out, for a member who could pass media on
  // to someone whose kick is waiting, and for a member of a later meeting than this peer's.
  bool shuts_out(MemberId member) const;
  void check_on(MemberId stranger) { exchange_.check_on(stranger); }
  void on_unban(MemberId member, Reader& proof) { exchange_.on_unban(member, proof); }
  Trust trust_in(MemberId member) const { return guests_.trust_in(member); }
  const GuestTable& guests() const { return guests_.table(); }

  HostRole& host_role() { return tree_commands_; }
  const HostTrouble& trouble() const { return diagnosis_; }

 private:
  struct Incoming {
    const Contact& from;
    control::MessageType type;
    Reader& body;
  };

  // Gives the message to that part if it is of one of these types. False if it is of none.
  template <class... Bodies>
  bool route(const Incoming& in, auto& part);
  template <class Body>
  void receive(const Contact& from, Reader& in, auto& part);
  bool heeds(control::HistoryId history, control::MessageType type);
  // Polls every part after an input, and works out the next deadline.
  void settle();
  void run_roles();
  void poll_roles();

  Alarm alarm_;
  control::Replica replica_;
  control::EventPush event_push_{replica_};
  control::Fetcher fetcher_{replica_, event_push_};
  control::TransferRecord transfers_{replica_};
  control::Follower follower_{replica_, fetcher_, transfers_};
  control::MeetingBoundary boundary_{replica_};
  control::KeeperElection keeper_election_{replica_, boundary_, [this] { return joiner_.knock(); }};
  control::DistanceReporter distances_{replica_};
  control::GuestList guests_{replica_};
  control::Joiner joiner_{replica_, guests_};
  control::Reentry reentry_{replica_, joiner_};
  control::Role role_{replica_};
  control::Outbox outbox_{replica_, role_, follower_};
  control::Reporter reporter_{replica_};
  control::UnmuteTimes unmutes_{replica_};
  control::ViewPublisher view_{replica_, role_,       guests_,    joiner_, reentry_,
                               outbox_,  event_push_, transfers_, unmutes_};
  control::Diagnosis diagnosis_{replica_, role_, keeper_election_, fetcher_, guests_, view_};
  control::ReopenRequests reopen_requests_{replica_, role_, keeper_election_};
  control::Exit exit_{replica_, role_,      outbox_,          joiner_,
                      view_,    diagnosis_, reopen_requests_, alarm_};
  control::MeetingEnd meeting_end_{replica_, role_, outbox_, joiner_, exit_.farewells()};
  control::Applier applier_{replica_,    role_,        outbox_,  guests_,   joiner_,
                            event_push_, transfers_,   unmutes_, reporter_, reopen_requests_,
                            exit_,       meeting_end_, alarm_};
  control::Exchange exchange_{replica_,         role_, outbox_,  guests_, event_push_, fetcher_,
                              keeper_election_, exit_, applier_, alarm_};
  control::Doorstep doorstep_{replica_, role_, guests_, keeper_election_.forks(),
                              view_,    exit_, alarm_};
  control::Knocks knocks_{
      replica_,         role_, outbox_, guests_,   joiner_,   reentry_, unmutes_,
      keeper_election_, view_, exit_,   doorstep_, exchange_, alarm_};
  control::Leadership leadership_{replica_,         role_,     follower_,        boundary_,
                                  keeper_election_, outbox_,   guests_,          event_push_,
                                  fetcher_,         reporter_, reopen_requests_, exit_,
                                  knocks_,          alarm_};
  control::RequestIntake requests_{
      replica_, role_, outbox_, event_push_, exit_.farewells(), reopen_requests_, knocks_, alarm_};
  control::TreeCommands tree_commands_{replica_, role_, transfers_,  joiner_, keeper_election_,
                                       view_,    exit_, leadership_, alarm_,  [this] { settle(); }};
};

}  // namespace lanternhall
