#pragma once

#include "core/link/sender.h"

namespace lanternhall::link {

// One datagram of a train.
struct Car {
  static constexpr size_t kOverheadBytes = flow::kIpv4AndUdpBytes + Sender::kSealBytes + 4;

  uint8_t train = 0;
  uint8_t place = 0;
  uint8_t last_place = 0;
  ByteView padding;

  static void fields(auto& self, auto& codec) {
    codec(self.train, self.place, self.last_place);
    codec.rest(self.padding);
  }
};

// Times other peers' trains, and tells them the result.
class TrainReceiver {
 public:
  TrainReceiver(Context& context, Directory& directory, Sender& sender)
      : context_(context), directory_(directory), sender_(sender) {}

  void on_car(const Link& from, Reader& body);
  void on_timer();
  Time deadline() const;

 private:
  struct Timed {
    MemberId from = kNobody;
    uint8_t id = 0;
    flow::TrainTimer timer;
    Time ends;
    bool last_came = false;
    bool told = false;
  };

  void tell(Timed& timed);

  Context& context_;
  Directory& directory_;
  Sender& sender_;
  std::vector<Timed> timed_;
};

}  // namespace lanternhall::link
