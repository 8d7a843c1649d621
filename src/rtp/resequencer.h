#pragma once

#include <deque>

#include "rtp/packet.h"

namespace lanternhall::rtp {

// Puts one stream's packets back in the order of sending, each once, and says where some are lost.
// A packet that follows its predecessor does not wait.
class Resequencer {
 public:
  enum class Follows : uint8_t { kPrevious, kGap, kNothing /* the encoder has begun anew */ };
  struct Item {
    Bytes datagram;
    Packet header;  // without its payload
    Time arrived;
    Time taken = kNever;  // as MediaPacket::taken
    Follows follows = Follows::kPrevious;
    bool copy = false;  // of one that has been given out, or else a new run's that looks the same
  };

  // Another SSRC than the last one begins a new run.
  void push(Time now, const Packet& packet, ByteView datagram, Time taken = kNever);
  // For a packet that is not the stream's, unless a new run proves to have begun with it.
  void set_aside(Time now, const Packet& packet, ByteView datagram, Time taken = kNever);

  std::optional<Item> pop(Time now);
  // When the missing packet that holds up others is given up.
  Time deadline() const;

 private:
  struct Passed {
    uint16_t sequence = 0;
    uint32_t timestamp = 0;
    Time time;
  };

  bool is_copy(Time now, const Packet& packet) const;
  bool fits(const Packet& packet) const;
  bool has_restarted(Time now, const Packet& latest) const;
  void begin_run(const Packet& packet);
  void insert(Item item);

  std::optional<uint32_t> ssrc_;
  uint16_t next_ = 0;
  bool run_is_new_ = false;
  std::deque<Passed> passed_;
  std::deque<Item> waiting_;  // in order
  std::deque<Item> aside_;    // since the last packet that fitted
};

}  // namespace lanternhall::rtp
