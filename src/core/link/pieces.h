#pragma once

#include <optional>
#include <vector>

#include "core/link/transport.h"

namespace lanternhall::link {

// Half of a message that is too large for its path.
struct Piece {
  static constexpr size_t kMostHeaderBytes = 4;

  uint16_t message = 0;  // counts its sender's split messages
  Channel channel = Channel::kLink;
  bool second = false;
  ByteView bytes;

  static void fields(auto& self, auto& codec) {
    codec(self.message, self.channel, self.second);
    codec.rest(self.bytes);
    codec.require(self.bytes.size() <= (kMaxMessageBytes + 1) / 2);
  }
};

// Holds each piece until the other comes. Nothing is resent here: a message that lacks one is lost.
class Reassembly {
 public:
  // The whole message, if this piece completes it.
  std::optional<Bytes> add(Time now, BootId sender, const Piece& piece);

 private:
  struct Held {
    BootId sender{};
    uint16_t message = 0;
    bool second = false;
    Time arrived;
    Bytes bytes;
  };

  std::vector<Held> held_;  // oldest first
};

}  // namespace lanternhall::link
