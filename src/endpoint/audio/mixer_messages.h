#pragma once

#include "endpoint/audio/jitter_buffer.h"
#include "rtp/rtcp.h"

// What an Endpoint and its Mixer tell each other. They run on two threads of one page, from one
// build, so a struct's memory is its encoding.
namespace lanternhall::endpoint {

// One unbroken run of a speaker's sound. A number is never used twice.
using VoiceId = uint32_t;

// To the mixer. An RTP packet of that voice may follow.
struct ToMixer {
  // A phone freezes a hidden page that is silent. This adds noise that counts, but is not heard.
  bool keeps_audible = false;
  VoiceId voice = 0;
  rtp::Codec codec = rtp::Codec::kUnknown;
  std::optional<rtp::WallTime> captured;
};

// What has been played since the last report. A VoiceReport follows for each voice with news.
struct MixReport {
  Samples length = 0;
  double power = 0;  // the mean square
};

struct VoiceReport {
  VoiceId voice = 0;
  JitterBuffer::Totals totals;
  Samples waited = 0;  // by all packets together
  // The latest packet leaves for the sound card this long after the report.
  std::optional<rtp::WallTime> captured;
  Samples leaves_in = 0;
};

template <class T>
requires std::is_trivially_copyable_v<T>
void append_struct(Bytes& message, const T& value) {
  message.resize(message.size() + sizeof value);
  std::memcpy(&*(message.end() - sizeof value), &value, sizeof value);
}

template <class T>
requires std::is_trivially_copyable_v<T> T take_struct(ByteView& message) {
  T value;
  LANTERNHALL_REQUIRE(message.size() >= sizeof value);
  std::memcpy(&value, message.data(), sizeof value);
  message = message.subspan(sizeof value);
  return value;
}

}  // namespace lanternhall::endpoint
