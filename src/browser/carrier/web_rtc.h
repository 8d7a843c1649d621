#pragma once

#include <string_view>

#include "core/gateway/dialler.h"

namespace lanternhall::browser {

using gateway::ConnectionId;

// The browser's WebRTC, as the carrier drives it. Whatever follows from a call comes later, as an
// input of the Carrier, and views are valid only until the call returns.
//
// A connection has silent audio tracks, its carrier tracks. The browser's encoder makes frames for
// them, and each is held back as a blank. A datagram is sent as the payload of a blank.
class WebRtc {
 public:
  virtual ~WebRtc() = default;

  // Makes the offer, and gathers candidates with those servers, which are
  // RTCConfiguration.iceServers as JSON.
  virtual void open(ConnectionId id, size_t tracks, std::string_view ice_servers) = 0;
  // Adds tracks until there are so many, and makes a new offer, which needs a new answer.
  virtual void grow(ConnectionId id, size_t tracks) = 0;
  virtual void set_answer(ConnectionId id, std::string_view sdp) = 0;
  virtual void add_candidate(ConnectionId id, std::string_view line) = 0;
  // Fills that track's oldest blank, or a copy of its model, and releases it.
  virtual void send(ConnectionId id, size_t track, ByteView datagram) = 0;
  // Throws that track's newest blank away.
  virtual void discard(ConnectionId id, size_t track) = 0;
  // A track that rests makes no blanks, and takes no CPU.
  virtual void set_resting(ConnectionId id, bool resting) = 0;
  virtual void close(ConnectionId id) = 0;
};

}  // namespace lanternhall::browser
