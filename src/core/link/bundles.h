#pragma once

#include <functional>
#include <vector>

#include "core/link/messages.h"

namespace lanternhall::link {

// A browser pays for each datagram, whatever its size. So on a busy link to or from one, small
// messages that are in no hurry wait a moment, and leave in the link's next datagram that has room.
//
// A message of Kind::kBundle is a row of blobs, each of which is a channel and then a body.
class Bundles {
 public:
  // A message leaves no later than this after the link's last datagram, and so at once on a quiet
  // link. It is less than a beacon's interval, so that a standby's pulses never wait.
  static constexpr Duration kLongestWait = 15ms;
  // What a bundle adds to the last message in it.
  static constexpr size_t kWrappingBytes = sizeof(Kind) + sizeof(uint16_t) + sizeof(Channel);

  // Returns false if the messages waiting for that run would then exceed `limit` bytes.
  bool hold(MemberId member, BootId run, const Message& message, Time due, size_t limit);
  // Writes all that waits for the run and then the message, unless that adds more than `spare`
  // bytes to it. Returns the bytes that had waited, or 0 if it wrote nothing.
  size_t board(BootId run, const Message& message, size_t spare, Writer& bundle);

  Time deadline() const;
  void send_due(Time now, const std::function<void(MemberId, BootId, const Message&)>& send);

 private:
  struct Waiting {
    MemberId member = kNobody;
    BootId run{};
    Time due;
    Bytes parts;
  };

  std::vector<Waiting> waiting_;
};

}  // namespace lanternhall::link
