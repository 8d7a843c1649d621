#pragma once

#include "core/flow/loss_model.h"
#include "core/link/transport.h"
#include "core/media/hop/repair_plan.h"
#include "core/media/wire/messages.h"

namespace lanternhall::media {

// What a hop's sender has learnt of the path and the receiver, from reports.
class HopPath {
 public:
  HopPath(Time now, const Contact* contact, const ReportPace& pace);

  // Sets what to assume about the path of video, until the hop has had time to measure its own.
  void expect(Time now, float loss, const Audience& audience);
  void follow(const Contact& contact);
  void on_report(Time now, const Report& report);
  void on_outcome(bool lost) { loss_.on_outcome(lost); }

  Duration round_trip() const { return round_trip_; }
  Duration one_way() const { return round_trip_ / 2; }
  Duration least_round_trip() const { return least_round_trip_; }
  float loss() const { return loss_.scattered(); }
  bool bursty() const { return loss_.bursty(); }
  const Audience& audience() const { return audience_; }
  Time last_report() const { return last_report_; }
  // Reports have stopped for longer than loss explains.
  bool silent(Time now) const { return now - last_report_ > silence_; }
  // Like silent(), but sooner, on a path that loses so much that reports come often.
  bool overdue(Time now) const;
  size_t message_bytes() const { return message_bytes_; }
  // Any datagram that was sent before this time would be covered by a report that arrives now.
  Time answerable(Time now) const { return now - round_trip_ - reordering_; }
  bool thin() const { return thin_; }
  bool congested() const { return congested_; }

  // Whether a packet sent now would still be played by the receiver, or be of any use to it.
  void forget_loss() { loss_ = flow::LossModel(0); }
  bool in_time(Time now, Time born) const { return age_on_arrival(now, born) <= kPlayable; }
  bool of_use(Time now, Time born) const { return age_on_arrival(now, born) <= kDecodable; }
  Odds odds(Time now, Time due) const;
  // `usual_age` is that of the speaker's other packets as they leave here.
  Odds audio_odds(Time now, Time born, Duration usual_age) const;
  Odds picture_odds(Time now, Time born) const;

 private:
  float loss_to_plan_for(Time now) const;
  // The time from one try at a datagram to the next.
  Duration round() const;
  Duration age_on_arrival(Time now, Time born) const {
    return now - born + std::min(one_way(), kLongestHop);
  }

  Duration silence_;
  bool congested_ = false;
  bool thin_ = false;
  uint16_t message_bytes_ = 0;
  Duration round_trip_ = 100ms;
  Duration least_round_trip_{};
  Duration reordering_ = 12ms;
  flow::LossModel loss_;
  Audience audience_;
  float expected_loss_ = 0;
  Audience expected_audience_;
  Time young_until_ = kLongAgo;
  Time last_report_;
};

}  // namespace lanternhall::media
