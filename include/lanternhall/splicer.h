#pragma once

#include <functional>

#include "lanternhall/call.h"

#pragma GCC visibility push(default)

namespace lanternhall {

// Feeds a receiver that was set up once, such as one line of a WebRTC connection, from members who
// come, go and restart their encoders. The receiver sees one stream, whose sequence numbers,
// timestamps and VP8 picture IDs run on. Late packets keep their places. One thread at a time.
class Splicer {
 public:
  // By the codec's name, as CallEvent::text has it.
  using PayloadTypes = std::map<std::string, uint8_t, std::less<>>;
  using Play = std::function<void(std::span<const uint8_t> packet)>;

  // As the receiver expects them. Throws std::invalid_argument for a payload type over 127.
  Splicer(Track track, uint32_t ssrc, PayloadTypes payload_types);
  Splicer(Splicer&& other) noexcept;
  Splicer& operator=(Splicer&& other) noexcept;
  ~Splicer();

  // Takes the events of whoever has the receiver now, and ignores those of other tracks. Calls
  // `play` for each packet that is due: none, this one, or also some that waited for their codec to
  // be recognised, or for the end of their H.264 unit. Other codecs and DTMF are left out. A
  // kSenderReport comes out as RTCP.
  void splice(const CallEvent& event, const Play& play);

 private:
  class Line;
  std::unique_ptr<Line> line_;
};

}  // namespace lanternhall

#pragma GCC visibility pop
