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
  // To be sent now, once its numbers are filled in. Nothing if it is too early.
  virtual std::optional<Ticket> ticket(Time now) = 0;
  // Takes that ticket, and then whatever later copies of it add. True if an answer is due.
  virtual bool pair(Time now, const Ticket& theirs) = 0;
  // It is up, and still needs an answer to its ticket.
  virtual bool awaits_answer() const { return false; }
  // True if its ticket has changed.
  virtual bool on_timer(Time now) = 0;
  virtual Time deadline() const = 0;

 private:
  ConnectionId id_;
};

// A member's WebRTC connections to others, who go by made-up addresses. It decides when to open
// one, which ticket pairs with which, and when to give up. A connection that has gone quiet stays
// in use until its replacement is up. Pages and native members differ only in their kind of End.
class Dialler {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // It may be lost, and is sent again until the connection is up.
    virtual void send_ticket(const Address& to, ByteView ticket) = 0;
    virtual void on_up(const Address& other) = 0;
    virtual void on_down(const Address& other) = 0;
  };

  Dialler(Listener& listener, size_t most_others)
      : listener_(listener), most_others_(most_others) {}
  virtual ~Dialler() = default;

  // That member is being probed for a direct route. Unless it is `urgent`, because there is no
  // route through a member either, a pair that keeps failing tries less and less often.
  void want(Time now, const Address& address, bool urgent);
  // Of a member that the caller is willing to connect to.
  void on_ticket(Time now, const Address& from, ByteView bytes);
  // The listener is not told.
  void close(const Address& address);

  // These may speak of connections that have been closed.
  void on_connected(Time now, ConnectionId id);
  void on_failed(ConnectionId id);
  // A datagram has come. Gives its sender.
  std::optional<Address> on_received(ConnectionId id);
  // It is open, and not yet known to be up.
  bool is_attempt(ConnectionId id);

  virtual void on_timer(Time now);
  virtual Time deadline() const;

 protected:
  struct Other {
    std::unique_ptr<End> live;
    std::unique_ptr<End> attempt;
    uint32_t newest_ticket = 0;  // of its own that a connection here has been paired with
    uint32_t failures = 0;       // attempts in a row that were paired and never came up
    uint32_t unanswered = 0;     // attempts in a row for which no ticket came
    uint32_t unheard = 0;        // connections that have come up since it was last heard
    uint32_t tickets_sent = 0;   // since there was news for one
    bool is_urgent = false;
    Time ticket_due = kNever;
    Time paired_at = kNever;
    Time attempt_ends = kNever;
    Time next_attempt = kLongAgo;
    Time doubted_since = kNever;  // probed over `live` since then, and not heard
    Time last_used;
  };
  using Others = std::map<Address, Other>;

  virtual std::unique_ptr<End> open(Time now, const Address& address, const Other& other) = 0;
  ConnectionId next_id() { return ++last_id_; }

  const Others& others() const { return others_; }
  End* find(ConnectionId id);
  // The connection that is up, for sending. Null if there is none.
  End* use(Time now, const Address& address);
  // Its ticket has changed.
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
