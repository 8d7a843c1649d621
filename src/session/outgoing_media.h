#pragma once

#include "core/boundary/events.h"
#include "rtp/audio_guard.h"
#include "rtp/extensions.h"
#include "rtp/feedback.h"
#include "rtp/publisher.h"

namespace lanternhall {

// Takes RTP from this member's encoders, and writes the RTCP that goes back to them.
class OutgoingMedia {
 public:
  using Warn = std::function<void(std::string_view text)>;
  // What an encoder's RTCP says of the screen.
  enum class Goodbye : uint8_t { kNone, kOneEncoder, kWholeScreen };

  OutgoingMedia(rtp::WallTime clock_zero, rtp::Publisher::Sink publish, Warn warn);
  OutgoingMedia(const OutgoingMedia&) = delete;

  void set_camera_sizes(size_t sizes) { publisher_.set_camera_sizes(sizes); }
  // The ids of that input's header extensions, for all sizes of a camera. Any that are not listed
  // are removed.
  void declare_extensions(rtp::Input input, rtp::ExtensionIds ids);
  bool has_streams_to_align(Time now) const { return publisher_.has_streams_to_align(now); }
  // The latest advice for each size of the track.
  const std::vector<uint32_t>& advice(VideoTrack track) const;
  // RTCP for that input's encoder. Empty if there is nothing to say, or nobody to say it to.
  Bytes keyframe_request_for(Time now, rtp::Input input);
  Bytes report_for(Time now, rtp::Input input) { return feedback_[input.index()].report(now); }
  // The report, with the advice if there is any.
  Bytes rate_advice_for(Time now, rtp::Input input);

 private:
  friend class CallSession;

  // False, and counted, if it is over kMaxPayloadBytes.
  bool fits(ByteView datagram);
  void take_rtp(Time now, rtp::Input input, ByteView datagram, Time taken);
  Goodbye take_rtcp(Time now, rtp::Input input, ByteView datagram);
  void follow(const SendAdvice& advice);
  void on_timer(Time now) { publisher_.on_timer(now); }
  Time deadline() const { return publisher_.deadline(); }
  bool passes_as_audio(Time now, ByteView datagram);

  Warn warn_;
  rtp::AudioGuard audio_guard_;
  Time not_audio_reported_ = kLongAgo;
  rtp::Publisher publisher_;
  std::array<std::vector<uint32_t>, 2> advice_;
  std::array<rtp::Feedback, rtp::Input::kCount> feedback_;
  std::array<std::optional<rtp::ExtensionIds>, rtp::Input::kCount> declared_extensions_;
  Bytes renamed_;
  uint64_t oversized_dropped_ = 0;
};

}  // namespace lanternhall
