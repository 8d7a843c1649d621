#pragma once

#include "core/link/train_receiver.h"

namespace lanternhall::link {

// Sends the trains that measure this peer's uplink, and times other peers'.
class UplinkTrains {
 public:
  UplinkTrains(Context& context, const Identity& identity, Directory& directory, Sender& sender)
      : context_(context),
        identity_(identity),
        directory_(directory),
        sender_(sender),
        receiver_(context, directory, sender) {}

  // A bottleneck that is known to carry this much is not measured further.
  void send_if_due(uint32_t enough_kbps);
  void on_car(const Link& from, Reader& body) { receiver_.on_car(from, body); }
  void on_result(Link& from, Reader& body);
  void on_timer();
  Time deadline() const;

 private:
  // Checks the uplink rate that the user has stated. One train can confirm it, and it takes two to
  // refute it. A train that is much faster than the stated rate may have fitted in a shaper's
  // bucket, so a longer one follows.
  struct ClaimCheck {
    Time next = kLongAgo;
    bool first = true;  // and not of a rate that has come back after a collapse
    uint32_t kbps = 0;
    flow::TrainShape shape;
    double timed_up_to_kbps = 0;  // above this, the receiver's own link may have set the rate
    uint32_t fastest_kbps = 0;
    uint8_t refutations = 0;
    uint8_t trains = 0;
    bool awaited = false;
    bool done = false;
  };

  bool is_outside(const Link& link) const;
  Link* choose_receiver(uint32_t kbps);
  void measure_uplink();
  void send(Link& to, flow::TrainShape shape);
  void begin_soak();
  void go_on_soaking();
  bool checking_claim() const;
  void renew_claim_check();
  void check_claim(uint32_t kbps);
  void end_claim_check();

  Context& context_;
  const Identity& identity_;
  Directory& directory_;
  Sender& sender_;
  TrainReceiver receiver_;
  uint32_t enough_kbps_ = 0;
  uint8_t last_id_ = 0;
  bool timed_on_lan_ = false;
  ClaimCheck claim_;
  Duration claim_rest_{};
  MemberId awaited_from_ = kNobody;
  std::unique_ptr<flow::Soak> soak_;
};

}  // namespace lanternhall::link
