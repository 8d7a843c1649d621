#pragma once

#include "endpoint/audio/jitter_buffer.h"
#include "endpoint/video/player.h"
#include "session/freeze_meter.h"

namespace lanternhall::endpoint {

// Figures have W3C's WebRTC names and units where those exist.
using Figures = std::vector<std::pair<std::string_view, double>>;

// All that a page plays of one other member.
class Speaker {
 public:
  // The place of the next block in the mix, and when that will be heard, if the sound card runs.
  struct Playhead {
    Samples clock = 0;
    std::optional<Time> heard;
  };

  Speaker(Decoders& decoders, std::string_view name) : decoders_(decoders), name_(name) {}
  Speaker(const Speaker&) = delete;

  void take_audio(Time now, ByteView datagram, const Playhead& playhead);
  void take_video(Time now, Track track, ByteView datagram);
  void take_report(ByteView datagram);
  // Whether the call lists its screen as shown.
  void follow_screen(Time now, bool shown);
  void mix(Samples clock, std::span<float, kBlock> block);

  void on_decoded(Time now, Track track);
  // Null while that picture is not being played.
  VideoPlayer* player(Track track) { return picture(track).player.get(); }
  // Frees what has long been silent. Its figures stay.
  void tidy(Time now);
  Time deadline() const;
  Time last_heard() const { return last_heard_; }
  // The longest gap is that since the last call, and may not have ended.
  Figures take_figures(Time now, Track track);

 private:
  struct Voice {
    JitterBuffer buffer;
    rtp::PlayedTrack track{MediaKind::kAudio};
  };
  struct Picture {
    std::unique_ptr<VideoPlayer> player;
    uint64_t packets = 0;
    uint64_t frames = 0;
  };
  struct Instant {
    rtp::WallTime captured;
    Time heard = kLongAgo;
  };

  Picture& picture(Track track) { return track == Track::kScreen ? screen_ : camera_; }
  void note_gap(Time now);
  VideoPlayer& open_player(Time now, Track track);
  std::optional<rtp::WallTime> captured(ByteView datagram, uint32_t clock_hz) const;

  Decoders& decoders_;
  std::string name_;
  Time last_heard_ = kLongAgo;
  std::vector<rtp::SenderReport> reports_;  // the latest of each SSRC

  JitterBuffer::Totals sound_totals_;
  std::unique_ptr<Voice> voice_;
  Instant sound_;  // of the latest packet
  Time sound_arrived_ = kLongAgo;
  uint64_t sound_packets_ = 0;
  Duration sound_waited_{};
  Duration longest_sound_gap_{};

  Picture camera_;
  Picture screen_;
  bool screen_shown_ = false;
  FreezeMeter freezes_;
};

}  // namespace lanternhall::endpoint
