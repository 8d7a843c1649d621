#pragma once

#include "browser/carrier/blanks.h"
#include "browser/carrier/joint_start.h"
#include "browser/carrier/sdp.h"

namespace lanternhall::browser {

// One RTCPeerConnection, from its offer until it is closed.
class Connection final : public gateway::End {
 public:
  // A connection starts with this many tracks. Their stock of blanks carries a feed that begins
  // without warning, until more tracks have been added.
  static constexpr size_t kFirstTracks = 2;

  Connection(WebRtc& web_rtc, ConnectionId id, std::string_view ice_servers);
  ~Connection() override { web_rtc_.close(id()); }

  // Call this before the connection is paired. Of two pages, exactly one `leads` and starts DTLS.
  void assign(bool leads, bool starts_jointly);
  // The browser's local description, again with each candidate. False if it is of no use.
  bool on_offer(Time now, std::string_view sdp, std::span<const RelayMapping> relays);
  const std::optional<Offer>& offer() const { return ours_; }

  uint32_t paired_with() const override { return theirs_ ? theirs_->number : 0; }
  std::optional<Ticket> ticket(Time now) override;
  bool pair(Time now, const Ticket& theirs) override;
  bool awaits_answer() const override;
  bool on_timer(Time now) override;
  Time deadline() const override { return start_.deadline(); }

  // Adds tracks if those in use are too few. Another page adds as many when it gets the ticket.
  void on_blank(size_t track);
  Blanks& blanks() { return blanks_; }
  const Blanks& blanks() const { return blanks_; }

  // Whether the browser sends through its own TURN allocation.
  void set_relayed(bool relayed) { is_relayed_ = relayed; }
  bool is_relayed() const { return is_relayed_; }

 private:
  void grow_to(size_t tracks);
  void tell_browser(Time now);

  WebRtc& web_rtc_;
  bool leads_ = false;
  bool is_relayed_ = false;
  std::optional<Offer> ours_;
  std::optional<Ticket> theirs_;
  size_t tracks_ = kFirstTracks;  // that the browser has been asked for
  std::vector<Candidate> untold_;
  JointStart start_;
  Blanks blanks_;
};

}  // namespace lanternhall::browser
