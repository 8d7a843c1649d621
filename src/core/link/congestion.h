#pragma once

#include "core/flow/lag_meter.h"
#include "core/link/downlink_health.h"
#include "core/link/sender.h"

namespace lanternhall::link {

// Finds out where queues stand, and gives each bottleneck its evidence. A queue that shows on the
// way to every contact is on this peer's uplink, one on the way from all of them is on its
// downlink, and any other belongs to its path.
class Congestion {
 public:
  Congestion(Context& context, const Identity& identity, Directory& directory, Sender& sender);

  // Arrivals drive this, since without them there is no evidence. True if it was due.
  bool review_if_due() {
    if (context_.now < review_due_) return false;
    review();
    return true;
  }
  // Call this when a contact has begun to report a surge.
  void on_surge();
  const Budget& budget() const { return budget_; }
  uint32_t sharers() const { return sharers_; }
  Duration lag() const { return lag_.lag(); }

 private:
  // A contact whose feedback reports are fresh.
  struct Witness {
    Link* link = nullptr;
    bool beyond_uplink = false;  // and reached directly, so that no relay's queue is mixed in
    bool streams = false;
    std::optional<Duration> there;
    Duration back{};
    flow::Outcomes outcomes;
  };
  struct OwnQueues {
    std::optional<Duration> up;
    Duration up_delay{};  // with what shows both ways
    Duration down{};
    bool surges = false;
  };

  void review();
  void find_housemates();
  void gather_witnesses();
  OwnQueues locate_queues();
  Duration deep_queue() const;
  Duration surge() const;
  void call_second_witness();
  flow::Evidence path_evidence(const Witness& witness, const OwnQueues& own);
  flow::Evidence uplink_evidence(const OwnQueues& own);
  void review_bottlenecks(const OwnQueues& own);
  bool is_congested(const Witness& witness);
  void revise_budget();

  Context& context_;
  const Identity& identity_;
  Directory& directory_;
  Sender& sender_;
  std::vector<Witness> witnesses_;
  std::vector<Duration> scratch_;
  flow::LagMeter lag_;
  DownlinkHealth downlink_health_;
  Budget budget_;
  flow::RateMeter other_;
  flow::RateMeter received_;
  uint32_t bytes_arrived_ = 0;
  flow::RateMeter trickled_;  // delivered to contacts that get too little to have a rate
  uint32_t sharers_ = 1;      // how many members share the uplink, including this peer
  MemberId second_witness_ = kNobody;
  Time second_witness_called_ = kLongAgo;
  Time reviewed_at_;
  Time review_due_;
  Time housemates_due_;
};

}  // namespace lanternhall::link
