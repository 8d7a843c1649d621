#pragma once

#include <functional>
#include <utility>

#include "core/boundary/context.h"
#include "core/flow/rate_meter.h"
#include "core/link/transport.h"
#include "core/media/gallery/encoder.h"
#include "core/media/gallery/slide.h"
#include "core/media/gallery/speech.h"

namespace lanternhall::media {

// This peer's own camera and screen: numbers their packets, says what it can offer of them, and
// passes on the advice to their encoders.
class Studio {
 public:
  explicit Studio(Context& context) : context_(context), slide_(context) {}

  static StreamName name_of(const Contact& self, const MediaPacket& packet);
  // Call this for a packet that is dropped before it has a number, so that no listener can tell
  // that it is missing.
  void discard(const MediaPacket& packet);
  // Call this for a packet that is only held back. `hidden` says that the cause is a mute or a
  // switch, and not a pause. A screen's packet still counts as part of its picture.
  void hold_back(const MediaPacket& packet, bool hidden);
  // Clearance explains these three.
  void on_screen_carried(Number number) { slide_.on_carried(number); }
  void on_informed(Time as_of) { slide_.on_informed(as_of); }
  void on_mute(std::optional<Epoch> tree, Time ended) { slide_.on_mute(tree, ended); }
  // False for layered video that is damaged, or may need what was discarded.
  bool decodes(const MediaPacket& packet);
  // The packet as it is to be stored.
  Packet label(const MediaPacket& packet);
  // A screen that stands still is published again, for those who lack its picture.
  void begin_repeat() { slide_.begin_repeat(); }
  Time deadline() const { return slide_.deadline(); }
  void repeat_until(Time time, const Contact& self,
                    const std::function<void(const StreamName&, const Packet&)>& publish);
  // Returns true, once, after something has happened that the root should hear of now.
  bool take_news() { return std::exchange(news_, false); }
  void stop(VideoTrack track);
  void sift_screen(const std::function<bool(ByteView)>& stays);
  bool has_had_screen() const { return screen_end_ > 0; }

  // Call a few times a second.
  void measure();
  // Appends what there is, less the sizes that an upload of `upload_kbps` could never carry.
  void offer(const Contact& self, uint32_t upload_kbps, std::vector<Source>& sources);
  // For a while after the last picture has stopped, an empty offer must still be sent.
  bool has_offered_lately() const { return context_.now - offered_at_ < 2s; }
  Lanes running(VideoTrack which) { return track(which).encoder.running(context_.now); }
  void advise(VideoTrack track, const Encoder::Use& use);
  // What one copy of this peer's own audio takes. It follows a rise at once.
  uint32_t audio_kbps() const { return audio_kbps_; }

 private:
  struct Numbering {
    Number next = 0;
    Mark last = Mark(0, false, false, true);
    Time group_began = kLongAgo;
  };
  struct Chain {
    bool broken = false;
    bool in_keyframe = false;
  };
  struct Track {
    std::array<Numbering, kLanes> lanes;
    std::array<Chain, kMaxLayers> chains;
    Encoder encoder;
    bool layered = false;
    Time published = kLongAgo;
  };

  Track& track(VideoTrack which) { return tracks_[static_cast<size_t>(which)]; }
  Packet number(const MediaPacket& packet);
  void break_chain(const MediaPacket& packet);
  void leave_gap_in_screen();
  void tell_encoder(VideoTrack which, std::optional<std::vector<uint32_t>> ceilings);

  Context& context_;
  std::array<Track, 2> tracks_;
  Number next_audio_ = 0;
  flow::RateMeter audio_;
  uint32_t audio_kbps_ = 0;
  Slide slide_;
  Number screen_end_ = 0;                // past its last number that is no repeat
  std::optional<Number> withdrawn_end_;  // of the screen, until its next keyframe
  Speech speech_;
  Time last_audio_ = kLongAgo;
  Time measured_at_ = kLongAgo;
  Time offered_at_ = kLongAgo;
  bool news_ = false;
};

}  // namespace lanternhall::media
