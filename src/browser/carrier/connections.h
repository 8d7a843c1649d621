#pragma once

#include <map>
#include <memory>

#include "browser/carrier/connection.h"
#include "core/base/address.h"
#include "core/base/time.h"

namespace lanternhall::browser {

// This page's connections to other pages, which go by their made-up addresses. It decides when to
// open one, which ticket pairs with which, and when to give up. A connection that has gone quiet
// stays in use until its replacement is up.
class Connections {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // It may be lost, and is sent again until the connection is up.
    virtual void send_ticket(const Address& to, ByteView ticket) = 0;
    virtual void on_up(const Address& page) = 0;
    virtual void on_down(const Address& page) = 0;
  };

  // Browsers allow a page 256 sockets or 500 connections, and a replacement needs room too.
  static constexpr size_t kMostPages = 100;

  Connections(WebRtc& web_rtc, Listener& listener, const Address& own)
      : web_rtc_(web_rtc), listener_(listener), own_(own) {}

  void set_stun_port(uint16_t port) { stun_port_ = port; }

  // That page is being probed for a direct route. Unless it is `urgent`, because there is no route
  // through a member either, a pair that keeps failing tries less and less often.
  void want(Time now, const Address& page, bool urgent);
  // Of a page that the caller is willing to connect to.
  void on_ticket(Time now, const Address& from, ByteView bytes);
  // False if it is dropped.
  bool send(Time now, const Address& to, ByteView datagram);
  bool takes_padding(const Address& to, size_t datagrams);

  // From the browser, which may still speak of connections that have been closed.
  void on_offer(Time now, ConnectionId id, std::string_view sdp);
  void on_connected(Time now, ConnectionId id);
  void on_failed(ConnectionId id);
  void on_blank(ConnectionId id, size_t track);
  // A datagram has come. Gives its sender.
  std::optional<Address> on_received(ConnectionId id);
  // It is open, and not yet known to be up.
  bool is_attempt(ConnectionId id) const;

  void on_timer(Time now);
  Time deadline() const;

  // Connections come up, but the browser has made no frame for any, so nothing can be sent.
  bool lacks_blanks(Time now) const;
  // Why no page can be reached, in words for a user. Empty if one can, or if it is too soon to say.
  std::string_view trouble() const;

 private:
  struct Page {
    std::unique_ptr<Connection> live;
    std::unique_ptr<Connection> attempt;
    uint32_t newest_ticket = 0;  // of its own that a connection here has been paired with
    uint32_t failures = 0;       // attempts in a row that were paired and never came up
    uint32_t unheard = 0;        // connections that have come up since it was last heard
    uint32_t tickets_sent = 0;   // since there was news for one
    Time ticket_due = kNever;
    Time attempt_ends = kNever;
    Time next_attempt = kLongAgo;
    Time doubted_since = kNever;  // probed over `live` since then, and not heard
    Time last_used;
  };
  using Pages = std::map<Address, Page>;

  Page* enter(Time now, const Address& address);
  Pages::iterator owner_of(ConnectionId id);
  void begin_attempt(Time now, const Address& address, Page& page);
  void give_up_attempt(Time now, Page& page);
  static void end_attempt(Page& page);
  void send_ticket(Time now, const Address& address, Page& page, const Connection& connection);

  WebRtc& web_rtc_;
  Listener& listener_;
  Address own_;
  uint16_t stun_port_ = 0;
  ConnectionId last_id_ = 0;
  Pages pages_;
  Time first_up_at_ = kNever;
  bool has_had_blanks_ = false;
  bool had_candidates_ = true;  // in the last attempt that was given up
};

}  // namespace lanternhall::browser
