#pragma once

#include "core/link/sender.h"

namespace lanternhall::link {

// Asks for the trains that measure this peer's downlink, times them, and sends those that others
// ask for. Each is short enough not to make audio late.
class DownlinkTrains {
 public:
  DownlinkTrains(Context& context, const Identity& identity, Directory& directory, Sender& sender)
      : context_(context),
        identity_(identity),
        directory_(directory),
        sender_(sender),
        last_sender_(identity.contact().id) {}

  void ask_if_due();
  void on_ask(Link& from, Reader& body);
  void on_car(const Link& from, Reader& body);
  void on_timer();
  Time deadline() const { return awaited_ ? awaited_->ends : kNever; }

 private:
  // Whatever arrives among the cars spaces them out too, so all of it counts.
  struct Arrival {
    Time at;
    uint32_t total_bytes = 0;
  };
  struct Awaited {
    MemberId from = kNobody;
    uint32_t uplink_kbps = 0;  // of that member
    Time ends;
    size_t cars = 0;
    double arrived_share = 0;
    Arrival first;
    Arrival last;
  };

  Link* choose_sender();
  flow::DownlinkGauge& gauge() { return sender_.downlink().gauge; }

  Context& context_;
  const Identity& identity_;
  Directory& directory_;
  Sender& sender_;
  MemberId last_sender_;
  std::optional<Awaited> awaited_;
  uint8_t last_id_ = 0;
  uint8_t unanswered_ = 0;
  RateLimit answers_;
};

}  // namespace lanternhall::link
