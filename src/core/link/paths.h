#pragma once

#include "core/link/dials.h"
#include "core/link/listener.h"
#include "core/link/messages.h"
#include "core/link/sender.h"

namespace lanternhall::link {

// Finds a route for each link, keeps it open and measures it. One message, the probe, does all of
// that. When probes go unanswered, this class searches: it tries every address on the card and a
// different relay each time, and adopts a route on which a probe is answered.
class Paths {
 public:
  Paths(Context& context, Identity& identity, Directory& directory, Sender& sender,
        Carrier& carrier, LinkListener& listener)
      : context_(context),
        identity_(identity),
        directory_(directory),
        sender_(sender),
        carrier_(carrier),
        listener_(listener),
        started_(context.now) {}

  void on_timer();
  Time deadline() const {
    return std::max({alarm_.due(), pace_.ready_at(), sender_.clear_at(nullptr, priority_)});
  }

  // A current link's newest datagram came this way.
  void on_heard(Link& link, const Route& route);
  // Another part of this peer is sending to the link.
  void on_used(Link& link);
  // The same, for a link that is not current.
  void on_wanted(Link& link);
  // The link may be at any stage. Call this after on_heard().
  void on_probe(Link& link, const Route& route, const Probe& probe);
  // When the probe that this one answers was sent.
  std::optional<Time> asked_at(const Probe& probe) const;

  // Searches for the link shortly, unless it is being probed already or answers first.
  void watch(Link& link);
  // Sends just one probe along an unproven route, so that a replayed datagram cannot be amplified.
  void greet(Link& link, const Route& route);
  // Sends one probe, in case a run that seemed to have ended is still alive.
  void ask_after(Link& link) { send_probe(link, link.route, {.stamp = stamp()}); }
  // Tries every way to the link, starting now or after `wait`.
  void search(Link& link, Duration wait = {});
  // The other end has been told of this peer.
  void on_introduced(Link& link) { carrier_.on_progress(link, Carrier::Progress::kIntroduced); }
  // A connection of the carrier's has come up. It becomes the route once a probe is answered there.
  void on_up(Link& link, const Address& address);
  // A connection has failed or been closed, so whatever went over it needs another route.
  void on_down(const Address& address);
  // This peer's address is new, so other members' NATs no longer know it.
  void search_all();
  // The member is leaving, so whatever it relays needs another route.
  void do_without(MemberId relay);
  // There may be a new way to links that went unanswered, so they need not wait out their back-off.
  void retry_unanswered();
  // Probes one member, to tell a quiet call from a dead connection.
  void sound_out();
  // While a peer hears nobody, nothing else that it sends is of use, so its probes get the highest
  // priority.
  void set_alone(bool alone) { priority_ = alone ? Priority::kControl : Priority::kRoutine; }
  // Probes a quiet link well before its keepalive.
  void check_on(Link& link);
  // Stamps wrap around, so after a long freeze they cannot show which datagrams have waited through
  // it.
  void on_long_freeze() { long_freeze_ended_at_ = context_.now; }
  // Datagrams from before the freeze may still be in the socket. That ends when a probe that was
  // sent after the freeze is answered, since the answer queues behind all of them.
  bool may_read_backlog() const { return newest_answered_ask_ < long_freeze_ended_at_; }
  // Probes the link at once, unless it is being probed already.
  void probe_now(Link& link) {
    if (link.unanswered == 0) hasten(link, context_.now);
  }
  // The other end of a current link is searching for this peer, so it may have stopped hearing it.
  void on_sought(Link& link);
  // No member answers this peer. Datagrams may still arrive by an old path, as they do beside a VPN
  // that has just come up.
  bool is_heard_by_none() const;
  void spread_details();
  void sample_round_trip(Link& link, Duration round_trip);

  Dials& dials() { return dials_; }

  // The rest is for links that are direct only on demand.
  void need_direct(Link& link);
  // Probes if the other end does not know whether this one needs the link.
  void tell_demand(Link& link);
  // Gives up the direct route, and tells the other end.
  void close(Link& link);
  void on_closed(Link& link);
  void rest(Link& link);
  // The link is relayed, and no NAT is known to be the reason.
  bool is_connectable(const Link& link) const;
  bool is_called_in_vain(const Link& link) const;

 private:
  void schedule(Link& link, Time due);
  void hasten(Link& link, Time due) { schedule(link, std::min(due, link.probe_due)); }
  Link* most_pressing();
  bool searching(const Link& link) const;
  void probe(Link& link);
  bool may_rest(const Link& link) const;
  void wake(Link& link);
  bool give_up(Link& link);
  void try_directly(Link& link, const Address& except);
  void send_probe(Link& link, const Route& route, Probe probe);
  void answer(Link& link, const Route& route, const Probe& probe);
  void on_answer(Link& link, const Route& route, Time asked);
  bool is_with_page(const Link& link) const;
  void follow_live_relay(Link& link);
  void adopt(Link& link, const Route& route);
  Duration answer_time(const Link& link);
  Duration keepalive(const Link& link) const;
  Duration retry_wait(const Link& link);
  Duration idle_retry_wait() const;
  bool in_use(const Link& link) const;
  void take_into_use(Link& link);
  uint64_t stamp() const { return (context_.now - started_).count() + 1; }

  Context& context_;
  Identity& identity_;
  Directory& directory_;
  Sender& sender_;
  Carrier& carrier_;
  LinkListener& listener_;
  Dials dials_{context_, identity_, directory_};
  Time long_freeze_ended_at_ = kLongAgo;
  Time newest_answered_ask_ = kLongAgo;  // when that probe was sent
  Time started_;
  Alarm alarm_;
  RateLimit pace_;
  Priority priority_ = Priority::kRoutine;  // of a round of probes
};

}  // namespace lanternhall::link
