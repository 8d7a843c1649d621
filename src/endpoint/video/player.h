#pragma once

#include "endpoint/base/delay_estimator.h"
#include "endpoint/base/timeline.h"
#include "endpoint/video/codecs.h"
#include "rtp/played_track.h"

namespace lanternhall::endpoint {

// Plays one member's camera or screen. A camera's frames wait as long as evens out their arrival,
// or keeps them with the sound. A screen's are shown as soon as they are whole.
class VideoPlayer {
 public:
  // Sound that follows its picture by this much is not noticed, so the picture need not wait.
  static constexpr Duration kUnnoticedLead = 80ms;

  // The name must outlive it.
  VideoPlayer(Time now, Decoders& decoders, PictureId id);
  VideoPlayer(const VideoPlayer&) = delete;
  ~VideoPlayer() { decoders_.close_decoder(id_); }

  // `captured` is by the sender's clock, and `heard` is when the sound of that moment will be.
  void take(Time now, ByteView datagram, std::optional<rtp::WallTime> captured,
            std::optional<Time> heard);
  void on_decoded();
  // True once it is clear that this browser cannot decode the picture. It goes on trying.
  bool on_failed(Time now);
  // Decodes nothing more until a keyframe, which it asks for.
  void start_over(Time now);
  // Decodes what is due. True if the picture needs a keyframe, and it is time to ask for one.
  bool on_timer(Time now);
  Time deadline() const;
  // Of the latest packet.
  Time arrived() const { return arrived_; }

 private:
  struct Waiting {
    Time due;
    rtp::Stream stream;
    rtp::CodedFrame frame;
    bool is_shown = true;
  };

  bool moves_on(rtp::WallTime captured, bool is_keyframe);
  Time smoothed(Time now, uint32_t timestamp);
  void decode(Time now, const Waiting& next);
  Time ask_at() const;

  Decoders& decoders_;
  PictureId id_;
  rtp::PlayedTrack track_{MediaKind::kVideo};
  rtp::Stream stream_;  // the latest whose codec was known
  rtp::FrameAssembler assembler_;
  Timeline timeline_;
  DelayEstimator estimator_;
  std::deque<Waiting> waiting_;
  rtp::WallTime newest_{};       // when the last frame that is shown was captured
  bool is_catching_up_ = false;  // with that frame
  std::string codec_;            // of the decoder, if there is one that works
  Time lacking_since_;           // when it was last left with nothing to build on
  Time blocked_since_ = kNever;
  Time arrived_ = kLongAgo;
  Time asked_ = kLongAgo;
  uint32_t failures_ = 0;  // since a frame was decoded
};

}  // namespace lanternhall::endpoint
