#pragma once

#include <optional>
#include <vector>

#include "core/boundary/context.h"
#include "core/link/transport.h"
#include "core/media/uplink/uplink.h"

namespace lanternhall::media {

using TrainId = uint8_t;

struct TrainResult {
  TrainId id = 0;
  uint32_t kbps = 0;
};

// Measures a path's narrowest link. A short train of datagrams leaves back to back, that link
// spaces them out, and the far end times them. They are numbered, so loss does not bias the result.
class Trains {
 public:
  Trains(Context& context, Transport& transport, Uplink& uplink)
      : context_(context), transport_(transport), uplink_(uplink) {}

  // The train is sized for a link of about that rate. Nothing if there is no path.
  std::optional<TrainId> send(MemberId to, uint32_t expected_kbps);
  static TrainResult read_result(Reader& body);

  // The part that times other peers' trains.
  void on_datagram(MemberId from, Reader& body);
  void answer_finished();
  Time deadline() const;

 private:
  // Sums for a least-squares line of arrival time, in ms, against place in the train.
  struct Train {
    MemberId from = kNobody;
    TrainId id = 0;
    Time first;
    Time last;
    double count = 0;
    double places = 0;
    double squares = 0;
    double times = 0;
    double products = 0;

    uint32_t kbps() const;
  };

  Context& context_;
  Transport& transport_;
  Uplink& uplink_;
  TrainId last_id_ = 0;
  std::vector<Train> trains_;
};

}  // namespace lanternhall::media
