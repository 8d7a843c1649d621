#pragma once

#include <optional>

#include "core/base/ids.h"
#include "core/flow/statement.h"

namespace lanternhall::flow {

// Estimates this peer's downlink rate, and remembers it through every change of parent.
//
// While there is a standing queue on the link, the rate of arrival is the link's rate. That lowers
// the pace at once, and makes the senders hold their video until the queue has gone. The lasting
// rate falls only if the link stays that slow, because a radio link dips and recovers. It rises
// only after a sounding, which is a short train that another member sends on request.
class DownlinkGauge {
 public:
  // A faster link has no limit worth stating.
  static constexpr uint32_t kAmpleKbps = 10'000;

  struct Sounding {
    size_t bytes = 0;  // that arrived after its first datagram, until its last
    Duration lasted{};
    double sent_kbps = 0;  // its sender's uplink rate, less what was lost
  };

  // `lost` is how many of that sender's datagrams went missing before this one. `delay` is measured
  // above that sender's minimum.
  void on_datagram(Time now, MemberId sender, size_t wire_bytes, size_t lost, Duration delay);
  // Housemates divide the link equally, and every rate here is this peer's part.
  void share_among(uint32_t sharers);
  // What to allow one sender, given that the other senders together send `others_kbps`.
  Statement statement(double others_kbps) const;
  uint32_t kbps() const { return statement(0).kbps; }
  bool limited() const { return kbps_ < kAmpleKbps; }
  // Changes when senders should be told at once.
  uint8_t edition() const { return edition_; }
  uint32_t bytes_arrived() const { return bytes_arrived_; }

  bool sounding_due(Time now) const;
  // Whether a train from so fast an uplink could show anything new.
  bool can_learn_from(uint32_t uplink_kbps) const;
  // The rate to size the train for.
  double expected_kbps() const;
  void on_sounding(Time now, const Sounding& sounding);
  // No member could send a sounding, so media itself has to try a slightly higher rate.
  void do_without_sounding(Time now);
  // Too little of a sounding arrived, like everything else. The link may have been full since
  // before the first datagram came, in which case no queue shows.
  void on_sounding_drowned(Time now);
  // A housemate has found the rate of the link that the two share.
  void on_housemates_limit(uint32_t kbps);
  // The queue is one that the call shares, and says nothing of this link.
  void on_crowd(Time now);

 private:
  enum class Owner : uint8_t { kUnknown, kCall, kOthers };

  // A series of datagrams that all had to wait.
  struct Queue {
    MemberId first_sender = kNobody;
    Duration first_delay{};
    Time seen_at;
    // A second sender, which shows that the queue is not on the first one's uplink.
    MemberId witness = kNobody;
    bool made_audio_late = false;
    Owner owner = Owner::kUnknown;
    Time judged_at;
    Duration trusted_for{};
    double first_kbps = 0;

    bool witnessed() const { return witness != kNobody; }
  };
  struct Window {
    Time began = kLongAgo;
    Duration first_delay{};
    size_t bytes = 0;
    size_t lost_bytes = 0;  // roughly
  };
  // The link has been slower than the lasting rate.
  struct Doubt {
    Time since;
    double used_kbps = 0;  // the rate in use when that began
    double best_kbps = 0;
  };

  // False if the datagram says nothing about the queue.
  static bool testify(Time now, Queue& queue, MemberId sender, bool waited);
  // No limit is stated, but only because nothing has shown the rate yet.
  bool unknown() const { return !limited() && !sounded_; }
  bool needs_verdict(Time now) const;
  void review_queue(Time now, Queue& queue);
  void review_calm(Time now);
  void end_queue(Time now);
  void slow_to(Time now, double kbps);
  void note_carried(double kbps);
  void settle_doubt(Time now);
  bool would_cost_pictures(const Doubt& doubt) const;
  void sound_after(Time now, Duration pause);
  void set_rate(double kbps);

  static constexpr double kFirstPaceKbps = 1200;

  double kbps_ = kAmpleKbps;
  double pace_kbps_ = kFirstPaceKbps;
  Time first_arrival_ = kNever;
  uint32_t sharers_ = 1;
  bool guessing_ = true;
  bool sounded_ = false;
  uint8_t edition_ = 0;
  uint32_t bytes_arrived_ = 0;
  Duration delay_{};  // of the newest datagram
  double used_kbps_ = 0;
  Window window_;
  std::optional<Queue> queue_;
  std::optional<Doubt> doubt_;
  Time fell_at_ = kLongAgo;  // when a doubt last lowered the lasting rate
  double former_kbps_ = 0;   // the rate before that series of falls
  Time crowded_at_ = kLongAgo;
  Time others_queue_ended_ = kLongAgo;

  // This is low after a dip, so that a full-length train does not run into the next dip.
  double lately_kbps_ = kAmpleKbps;
  double fastest_sounding_kbps_ = 0;
  Time next_sounding_ = kLongAgo;
  Duration sounding_pause_{};
  double full_at_kbps_ = 0;  // the last lasting rate that a queue has shown
  uint8_t relapses_ = 0;  // how often it fell back to that rate after a sounding had promised more
};

}  // namespace lanternhall::flow
