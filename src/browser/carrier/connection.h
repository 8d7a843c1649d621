#pragma once

#include "browser/carrier/blanks.h"
#include "browser/carrier/sdp.h"

namespace lanternhall::browser {

// One RTCPeerConnection, from its offer until it is closed. It is paired with one ticket and never
// with another, so every retry takes a fresh connection.
class Connection {
 public:
  // Their stock carries a feed that begins without warning, until there are more.
  static constexpr size_t kFirstTracks = 2;

  Connection(WebRtc& web_rtc, ConnectionId id, uint16_t stun_port, bool starts_dtls);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection() { web_rtc_.close(id_); }

  ConnectionId id() const { return id_; }
  // The browser's local description, again with each candidate. False if it is of no use.
  bool on_offer(std::string_view sdp);
  // Nothing until the browser has made its offer.
  std::optional<Ticket> ticket() const;

  // Takes the other end's ticket, and then any candidates and tracks that later copies of it add.
  void pair(const Ticket& theirs);
  // The number of that ticket, or 0.
  uint32_t paired_with() const { return theirs_ ? theirs_->number : 0; }

  // Adds tracks if those in use are too few. The other end adds as many when it gets the ticket.
  void on_blank(size_t track);
  bool awaits_tracks() const {
    return ours_ && theirs_ && theirs_->ssrcs.size() < ours_->mids.size();
  }
  Blanks& blanks() { return blanks_; }

 private:
  void grow_to(size_t tracks);
  void tell_browser();

  WebRtc& web_rtc_;
  ConnectionId id_;
  bool starts_dtls_;
  std::optional<Offer> ours_;
  std::optional<Ticket> theirs_;
  size_t tracks_ = kFirstTracks;  // that the browser has been asked for
  size_t candidates_told_ = 0;
  Blanks blanks_;
};

}  // namespace lanternhall::browser
