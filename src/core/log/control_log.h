#pragma once

#include <memory>

#include "core/boundary/context.h"
#include "core/link/transport.h"
#include "core/log/council/leave_extension.h"
#include "core/log/delivery/fetch_server.h"
#include "core/log/delivery/request_queue.h"
#include "core/log/delivery/right_of_way.h"
#include "core/log/farewells.h"
#include "core/log/follower.h"
#include "core/log/leader.h"
#include "core/log/raft/election.h"
#include "core/log/raft/transfer_record.h"
#include "core/log/recovery/histories.h"
#include "core/membership/admission/guest_list.h"
#include "core/membership/admission/joiner.h"
#include "core/membership/roster.h"

namespace lanternhall {

enum class Standing : uint8_t { kJoining, kMember, kLeft, kKicked, kRefused };

// The call's ordered events, the council that stores them, and the host that the council elects.
// It notifies the application of those, of the answers to requests, and of the invite.
class ControlLog {
 public:
  // Throws std::runtime_error, naming the cause, if `stored` is damaged.
  ControlLog(Context& context, Transport& transport, const StoredState& stored);

  void on_message(const Contact& from, Reader& body);
  void on_restart(MemberId member);
  // From a run that is not its member's current one, and can do nothing but knock.
  void on_other_run(const Contact& from, Reader& body);
  void tell_if_replaced(const Contact& run);
  RunStanding standing_of(const control::Seat& run) const;
  // LinkListener explains these six.
  Bytes log_in_waiting() const;
  bool holds_all_of(ByteView log_in_waiting) const;
  void write_to_twins(Writer& out) const;
  bool on_twin(BootId boot, Reader& in);
  void write_last_word(Leaving leaving, Writer& out) const;
  bool is_resuming() const { return histories_.roll_call().is_resuming(); }
  void on_last_word(BootId boot, Reader& in);
  // A member says that this peer was kicked.
  void on_banned();
  void on_old_invite();
  bool knock_ahead(MemberId stranger, bool is_listed, Message& message) {
    return joiner_.knock_ahead(stranger, is_listed, message);
  }
  void on_write_done(WriteId write, bool durable);
  void on_read_done(Records records);
  void on_timer();
  Time deadline() const { return alarm_.due(); }

  // Whichever of the two has applied less catches up from the other. It needs no host.
  void compare_with(MemberId neighbour);

  // Chat and moderators' orders.
  void submit(const Request& request);
  // The host asks this before it lets a kick in, and again with each repeat of the request.
  void gate_kicks(control::KickGate may_kick) { may_kick_ = std::move(may_kick); }

  // The one state of departure, by which the tree goes too. A member that is not staying gives up
  // its seat, and a host hands over.
  control::Intent intent() const { return replica_.attendance.intent(); }
  void set_resting(bool resting);
  void dismiss_for(Duration time);
  void begin_leaving();
  // The last step of leaving. Ends in Standing::kLeft.
  void leave();
  // Ends a leave whose time is up. The others log it without this peer.
  void leave_now();
  // This peer leaves, and its seat is on its way to those who stay.
  bool detained() const { return replica_.now() < leave_extension_.until(); }
  // This peer rests, and no other member's events depend on it.
  bool released() const;

  // Rises when anything below changes.
  uint64_t revision() const { return replica_.revision.number(); }

  Standing standing() const { return standing_; }
  // Log position of this run's committed join; 0 before that. It rises if the run is dropped for a
  // long silence and comes back. The roster may still be catching up when it is first set.
  uint64_t join_position() const { return replica_.attendance.join_position(); }
  // The same, but offset by the history, so that it also rises where a history has lost entries.
  uint64_t incarnation() const { return replica_.attendance.incarnation(); }
  // This run has applied its join, and so every order from before it, and any mute of its name.
  bool caught_up() const { return caught_up_; }
  const Roster& roster() const;
  bool is_voter() const;
  // The invite has changed, and this may be whom that was to keep out: no join of it has been
  // applied.
  bool shuts_out(MemberId member) const { return caught_up_ && guests_.is_unknown(member); }
  // A member that is shut out has called. It may be one whose join this peer has missed.
  void check_on(MemberId stranger);
  Trust trust_in(MemberId member) const { return guests_.trust_in(member, caught_up_); }
  // GuestList explains these four.
  Acquaintance acquaintance(MemberId member) const {
    return guests_.acquaintance(member, caught_up_);
  }
  bool may_be_back(MemberId member) const { return guests_.may_be_back(member, caught_up_); }
  OtherSecrets other_secrets() { return guests_.other_secrets(caught_up_); }
  Time complete_at() const { return guests_.complete_at(); }
  // Muted or kicked by an order that this peer holds. One that it does not know to be committed
  // may have been acknowledged all the same.
  bool silences(MemberId member) const;
  Succession succession_of(MemberId member, uint32_t run) const {
    return replica_.ledger().succession_of(member, run);
  }
  // The position at which that run of the member was last muted, or 0. Media names a run by the low
  // half of its boot.
  control::Position last_mute(MemberId member, uint32_t run) const;
  // A time by which the last mute of this peer had ended, or kLongAgo.
  Time unmuted_at() const;

  // The newest host that this peer knows to have begun, and its term.
  MemberId host() const { return replica_.host.id(); }
  Term term() const { return replica_.host.term(); }
  // A later term has begun, whose host has not.
  bool host_is_changing() const { return replica_.store.term() > term(); }
  // The voters that would follow the host, best first. Every member knows it.
  std::span<const MemberId> succession() const { return replica_.host.succession(); }
  // When this peer last knew of a host that can acknowledge, and whose events reach it. A member
  // without a seat learns that every 2 s.
  Time hosted_at() const { return replica_.host.able_at(); }
  // The same, but only as far as this peer has applied that host's events.
  Time current_at() const { return replica_.host.current_at(); }
  // Since when this peer's chat has waited without a line being answered, or kNever.
  Time chat_waits_since() const { return requests_.chat_waits_since(); }
  // The root that fed that host then, or kNobody.
  MemberId host_root() const { return replica_.host.root(); }
  // Why that is long ago, in words for a user.
  std::string why_no_host() const;
  // The same, but empty unless this peer can tell whom or what the call waits for.
  std::string awaited() const;
  // The root that this peer's media comes from. Elections prefer it, and a host hands over to it.
  // `silence_limit` is how long the last one could be quiet before loss no longer explained it.
  void follow_root(MemberId root, Duration silence_limit = control::kPatience);
  // Who would be the root next. A host seats it unless that costs the council its spread.
  void expect_root(MemberId backup) { replica_.tree.expect_root(backup); }
  // Only a host knows failure domains, and a new one takes seconds to learn them.
  std::optional<control::Domain> domain_of(const Contact& member) const;
  // A feed showed a term newer than term().
  void note_term(Term term);

  // This peer leads, and has committed an entry of its term.
  bool hosting() const { return replica_.host.is_self(); }

  // For the host: the best member to take over, and whether the gain alone is worth a transfer.
  MemberId best_successor(const control::Preference& preference) const;
  bool outclassed_by(MemberId member) const;
  // The host is resting, being kicked or unable to write. If no transfer has been committed a
  // second later, the log makes one by itself.
  bool must_hand_over() const;

  // Ahead of a planned move of the root: makes the member a voter and catches it up, so that the
  // host's role follows at once. kNobody calls that off.
  void prepare_transfer(MemberId to);
  bool transfer_prepared() const;
  // For the host, as it sends the crown for that request.
  void record_crown(const control::TransferTicket& ticket, MemberId successor);
  // This peer hosts for that request, or will if it stays the root.
  void record_transfer(const control::TransferTicket& ticket);
  // For the host. Once the entry at that position is committed, the successor owes no record, and
  // no earlier order to stand can elect it. Nothing while such an order is in force.
  std::optional<control::Position> call_off_transfer(const control::TransferTicket& ticket);
  const control::TransferRecord& transfers() const { return transfers_; }
  // For the host: another member is the root, has said that it cannot host, and was not crowned for
  // a request that it might yet carry out.
  bool root_declines_to_host() const;
  control::Position last_position() const { return replica_.store.last(); }
  control::Position applied_position() const { return replica_.ledger().applied(); }

 private:
  struct Unmute {
    control::Position position = 0;
    Time at = kLongAgo;  // it had been ordered by then
  };

  Unmute last_unmute(MemberId member) const;
  template <class Body>
  void receive(const Contact& from, Reader& in);
  bool handle(const Contact& from, const control::Append& append);
  bool handle(const Contact& from, const control::AppendReply& reply);
  bool handle(const Contact& from, const control::Suspicion& suspicion);
  bool handle(const Contact& from, const control::Ballot& ballot);
  bool handle(const Contact& from, const control::Vote& vote);
  bool handle(const Contact& from, const control::Ancestry& ancestry);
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

  void knock_at_own_door();
  void answer_knock(const Contact& from, const control::Knock& knock);
  void on_join_applied(const control::Seat& run);
  void on_newer_run(MemberId teller, const control::TurnedAway& news);

  bool stopped() const { return standing_ > Standing::kMember; }
  void start();
  void lead(const control::Mandate& mandate);
  void lead_alone();
  void take_office(const control::Mandate& mandate);
  void forget_hosts();
  void act_on(control::Histories::Outcome outcome);
  void write_owed_transfer();
  void on_transfer_applied(const control::Entry& record);
  bool knows_name_of(MemberId member) const;
  void report_host(MemberId member, Term term);
  void adopt_term(Term term);
  void step_down();
  void stop(Standing standing, std::string_view why, bool saw_departure);
  void stop_as_replaced();

  // Runs every role after an input, and works out the next deadline.
  void settle();
  void poll_roles();
  void poll_departure();
  void offer_requests();
  void offer(const control::Submit& submit);
  void deliver();
  bool restore(const StoredSnapshot& snapshot);
  void apply_committed();
  void carry_out(const control::Entry& entry, const control::Outcome& outcome);
  void note_unmuted(std::span<const MemberId> were_silenced, bool was_held);
  void date_unmute_for(MemberId member);
  void note_held_orders();
  void report_invite();
  void report_moderators();
  void report_changes();

  control::Replica replica_;
  control::EventPush event_push_{replica_};
  control::Fetcher fetcher_{replica_, event_push_};
  control::FetchServer fetch_server_{replica_};
  control::TransferRecord transfers_{replica_};
  control::Follower follower_;
  control::Histories histories_{replica_};
  control::Election election_;
  control::DistanceReporter distances_{replica_};
  control::GuestList guests_{replica_};
  control::Joiner joiner_;
  control::LeaveExtension leave_extension_{replica_};
  control::Farewells farewells_{replica_};
  control::RequestQueue requests_;
  control::RightOfWay right_of_way_{replica_};
  control::KickGate may_kick_ = [](MemberId) { return true; };
  std::unique_ptr<control::Leader> leader_;

  std::vector<std::string> moderators_;
  bool has_stand_in_ = false;
  uint64_t reported_revision_ = 0;
  std::vector<MemberId> held_silent_;  // by orders that are yet to be applied
  std::pair<control::Position, control::LogEnd> held_in_;
  control::LogEnd held_at_start_ = replica_.store.end();
  std::map<MemberId, Unmute> unmutes_;  // each member's last
  Unmute dated_unmute_;                 // of this peer, by another
  Alarm alarm_;
  Standing standing_ = Standing::kJoining;
  control::Intent seen_intent_ = control::Intent::kStaying;
  bool started_ = false;
  bool caught_up_ = false;  // has applied its own join, so what it applies is news
  bool has_led_ = false;
  bool may_vote_ = false;
  bool was_prepared_ = false;
  Term reported_term_ = 0;
  Time asked_parent_ = kLongAgo;
  std::map<MemberId, Time> checked_on_;
  Time leave_by_ = kNever;
};

}  // namespace lanternhall
