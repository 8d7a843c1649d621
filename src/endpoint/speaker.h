#pragma once

#include "endpoint/audio/mixer_messages.h"
#include "endpoint/video/player.h"
#include "session/freeze_meter.h"

namespace lanternhall::endpoint {

// Figures have W3C's WebRTC names and units where those exist.
using Figures = std::vector<std::pair<std::string_view, double>>;

// All that a page plays of one other member.
class Speaker {
 public:
  using Play = std::function<void(const ToMixer& header, ByteView packet)>;

  Speaker(Decoders& decoders, std::string_view name) : decoders_(decoders), name_(name) {}
  Speaker(const Speaker&) = delete;

  // A new voice takes the number after `latest_voice`.
  void take_audio(Time now, ByteView datagram, VoiceId& latest_voice, const Play& play);
  // Ignores another's. What left the mixer as it reported is heard at `heard`.
  void take_played(const VoiceReport& report, Time heard);
  void take_video(Time now, Track track, ByteView datagram);
  void take_report(ByteView datagram);
  // Whether the call lists its screen as shown.
  void follow_screen(Time now, bool shown);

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
    VoiceId id = 0;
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
