#pragma once

#include "browser/carrier/turn_probes.h"
#include "core/boundary/reason.h"

namespace lanternhall::browser {

// A page's connections. TURN is their last resort. It is offered to the browser if this network
// looks hard and no member can be reached without it, or for a member who can be reached in no
// other way.
class Connections final : public gateway::Dialler {
 public:
  // Browsers allow a page 256 sockets or 500 connections, and a replacement needs room too.
  static constexpr size_t kMostPages = 100;

  Connections(WebRtc& web_rtc, Listener& listener, const Address& own, const IceServers& servers)
      : Dialler(listener, kMostPages), web_rtc_(web_rtc), own_(own), servers_(servers) {}

  // As want(). A connection through TURN that is in doubt puts its server in doubt too.
  void seek(Time now, const Address& address, bool urgent);
  // False if it is dropped.
  bool send(Time now, const Address& to, ByteView datagram);
  bool takes(const Address& to, Priority priority) const;
  bool takes_padding(Time now, const Address& to, size_t datagrams);

  // From the browser, which may still speak of connections that have been closed.
  void on_offer(Time now, ConnectionId id, std::string_view sdp);
  // The connection was offered TURN, and has found a path without it.
  void on_direct(ConnectionId id);
  void on_blank(ConnectionId id, size_t track);
  void on_model(ConnectionId id);

  void on_timer(Time now) override;
  Time deadline() const override {
    return std::min({Dialler::deadline(), gathered_by_, turn_due(), probes_.deadline()});
  }

  // Where STUN has last seen this browser, with no port to speak of. IPv4 is preferred.
  const Address& seen_at() const { return seen_at_; }
  bool is_behind_symmetric_nat() const { return network_ == Network::kSymmetric; }
  // All its connections go through the TURN server.
  bool depends_on_turn() const { return has_live(true) && !has_live(false); }
  // Connections come up, but the browser has made no frame for any, so nothing can be sent.
  bool lacks_blanks(Time now) const;
  // Why nobody can be reached, in words for a user. Empty if one can, or if it is too soon to say.
  Reason trouble() const;

 private:
  enum class Network : uint8_t { kNone, kNoUdp, kPlain, kSymmetric };

  std::unique_ptr<gateway::End> open(Time now, const Address& address, const Other& other) override;
  Connection* connection(ConnectionId id) { return static_cast<Connection*>(find(id)); }
  bool has_live(bool relayed) const;
  void judge_network(Time now, const Offer& offer);
  Time turn_due() const;

  WebRtc& web_rtc_;
  Address own_;
  const IceServers& servers_;
  TurnProbes probes_{web_rtc_, servers_};
  Address seen_at_;
  Network network_ = Network::kPlain;
  // The best network that offers have shown since gathering began, and the time from which that is
  // believed.
  Network gathered_ = Network::kNone;
  Time gathered_by_ = kNever;
  bool needs_turn_ = false;  // while it has no direct connection
  Time first_sent_at_ = kNever;
  bool has_had_blanks_ = false;
};

}  // namespace lanternhall::browser
