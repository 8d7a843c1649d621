#pragma once

#include <map>
#include <memory>

#include "core/base/address.h"
#include "core/base/time.h"
#include "core/gateway/ticket.h"

namespace lanternhall::gateway {

// Names one of a member's WebRTC connections. Each new one has a higher number, and none has 0.
using ConnectionId = uint32_t;

// This member's end of one WebRTC connection. It is paired with one ticket and never with another,
// so every retry takes a fresh one.
class End {
 public:
  explicit End(ConnectionId id) : id_(id) {}
  End(const End&) = delete;
  End& operator=(const End&) = delete;
  virtual ~End() = default;

  ConnectionId id() const { return id_; }
  // The number of the other end's ticket, or 0.
  virtual uint32_t paired_with() const = 0;
  // The ticket to send now, whose numbers the caller fills in. Returns nothing if it is not ready
  // yet.
  virtual std::optional<Ticket> ticket(Time now) = 0;
  // Pairs this end with the other's ticket, or takes what a later copy of that ticket adds. Returns
  // true if an answer should be sent.
  virtual bool pair(Time now, const Ticket& theirs) = 0;
  // The connection is up, but this end still needs an answer to its ticket.
  virtual bool awaits_answer() const { return false; }
  // Returns true if this end's ticket has changed.
  virtual bool on_timer(Time now) = 0;
  virtual Time deadline() const = 0;

 private:
  ConnectionId id_;
};

// Manages a member's WebRTC connections to other members, each of whom is known by a made-up
// address. It decides when to open a connection, which ticket pairs with which, and when to give
// up. A connection that has gone quiet stays in use until its replacement is up. Pages and native
// members share this class, and differ only in their kind of End.
class Dialler {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // The ticket may be lost, so it is sent again until the connection is up.
    virtual void send_ticket(const Address& to, ByteView ticket) = 0;
    virtual void on_up(const Address& other) = 0;
    virtual void on_down(const Address& other) = 0;
  };

  Dialler(Listener& listener, size_t most_others)
      : listener_(listener), most_others_(most_others) {}
  virtual ~Dialler() = default;

  // Asks for a connection, because that member is being probed for a direct route. After failures,
  // the attempts become rarer, unless it is `urgent` because no other member can relay either.
  void want(Time now, const Address& address, bool urgent);
  // The caller must be willing to connect to the ticket's sender.
  void on_ticket(Time now, const Address& from, ByteView bytes);
  // Closes the connection without telling the listener.
  void close(const Address& address);

  // These may be called for connections that have already been closed.
  void on_connected(Time now, ConnectionId id);
  void on_failed(ConnectionId id);
  // Notes that a datagram has arrived on that connection, and returns its sender.
  std::optional<Address> on_received(ConnectionId id);
  // The connection is open, but not yet known to be up.
  bool is_attempt(ConnectionId id);

  virtual void on_timer(Time now);
  virtual Time deadline() const;

 protected:
  struct Other {
    std::unique_ptr<End> live;
    std::unique_ptr<End> attempt;
    uint32_t newest_ticket = 0;  // its newest ticket that a connection here was paired with
    uint32_t failures = 0;       // attempts in a row that were paired and never came up
    uint32_t unanswered = 0;     // attempts in a row for which no ticket came
    uint32_t unheard = 0;        // connections that have come up since it was last heard
    uint32_t tickets_sent = 0;   // counted since the ticket last changed
    bool is_urgent = false;
    Time ticket_due = kNever;
    Time paired_at = kNever;
    Time attempt_ends = kNever;
    Time next_attempt = kLongAgo;
    Time doubted_since = kNever;  // since when probes over `live` have had no answer
    Time last_used;
  };
  using Others = std::map<Address, Other>;

  virtual std::unique_ptr<End> open(Time now, const Address& address, const Other& other) = 0;
  ConnectionId next_id() { return ++last_id_; }

  const Others& others() const { return others_; }
  End* find(ConnectionId id);
  // The connection that is up, for sending. Null if there is none.
  End* use(Time now, const Address& address);
  // Sends that connection's ticket again, because it has changed.
  void announce(Time now, ConnectionId id);
  void begin_attempts_afresh(Time now);

 private:
  Other* enter(Time now, const Address& address);
  Others::iterator owner_of(ConnectionId id);
  void begin_attempt(Time now, const Address& address, Other& other);
  static void give_up_attempt(Time now, const Address& address, Other& other);
  static void end_attempt(Other& other);
  void send_ticket(Time now, const Address& address, Other& other, End& end);

  Listener& listener_;
  size_t most_others_;
  ConnectionId last_id_ = 0;
  Others others_;
};

}  // namespace lanternhall::gateway
