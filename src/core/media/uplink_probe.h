#pragma once

#include "core/media/trains.h"
#include "core/media/uplink.h"

namespace lanternhall::media {

// Measures an uplink that media cannot: one with no claim, or one whose figure was lowered and may
// have recovered.
class UplinkProbe {
 public:
  UplinkProbe(Context& context, const Transport& transport, Trains& trains, Uplink& uplink)
      : context_(context), transport_(transport), trains_(trains), uplink_(uplink) {}

  // Call a few times a second.
  void send_if_due(MemberId parent);
  void on_uplink_lowered();
  void on_result(const TrainResult& result);

 private:
  MemberId timekeeper(MemberId parent) const;

  Context& context_;
  const Transport& transport_;
  Trains& trains_;
  Uplink& uplink_;
  std::optional<TrainId> awaited_;
  Time next_ = kLongAgo;
  Time lowered_ = kLongAgo;
  Duration first_pause_{};
  Duration pause_ = 2s;
};

}  // namespace lanternhall::media
