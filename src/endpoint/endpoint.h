#pragma once

#include "endpoint/audio/echo_watch.h"
#include "endpoint/audio/microphone.h"
#include "endpoint/speaker.h"
#include "endpoint/video/sender.h"
#include "room/media_message.h"

namespace lanternhall::endpoint {

// The browser, as an Endpoint needs it.
class Browser : public Encoders, public Decoders {
 public:
  // False if there is no way to it just now.
  virtual bool send_to_member(ByteView message) = 0;
  // For Mixer::on_message(), on the sound card's thread.
  virtual void send_to_mixer(ByteView message) = 0;
  // The user should be told. An empty name stands for their own picture.
  virtual void on_unable(PictureId id) = 0;
  // The others hear themselves from this page. It comes again every few seconds while that lasts.
  virtual void on_echo() = 0;
};

// A page's sound and picture, between its devices and its member's room::MediaPort. It has no
// clock or I/O. After any input, call handle_timeout() when next_deadline() comes.
class Endpoint {
 public:
  // The figures of one stream. One with no name is the user's own.
  struct Row {
    std::string_view name;
    std::string_view track;
    Figures figures;
  };

  // `random` gives the SSRCs.
  Endpoint(Browser& browser, uint32_t random);

  void on_member_message(Time now, ByteView message);
  // Messages may have been lost, either way.
  void on_reconnected(Time now);
  // Nothing of a track is sent while it is off, and nothing from before is sent afterwards.
  void set_sending(Track track, bool on);
  void keep_audible(bool audible) { keeps_audible_ = audible; }

  // From the mixer to the listener's ear.
  void set_output_latency(Duration latency) { output_latency_ = latency; }
  // Each of these was made `age` ago.
  void on_mixer_report(Time now, Duration age, ByteView report);
  void on_recorded(Time now, Duration age, uint32_t hz, SoundView sound);

  void on_picture(Time now, Track track, uint32_t width, uint32_t height);
  void on_encoded(Time now, EncoderId id, const VideoSender::Encoded& frame);
  void on_encoder_failed(Time now, EncoderId id);
  void on_decoded(Time now, PictureId id);
  void on_decoder_failed(Time now, PictureId id);
  // The page no longer has the last frame that it drew.
  void on_picture_blanked(Time now, PictureId id);

  void handle_timeout(Time now);
  Time next_deadline() const;
  std::vector<Row> take_statistics(Time now);

 private:
  VideoSender& sender(Track track) { return track == Track::kScreen ? screen_ : camera_; }
  Speaker& speaker(std::string_view name);
  void take(Time now, const room::MediaRecord& record);
  void tell_mixer(Time now, ToMixer header, ByteView packet);
  void follow(Time now, const room::MediaStatus& status);
  void queue(const room::MediaRecord& record);
  void flush(Time now);

  Browser& browser_;
  uint64_t stamp_ = 0;  // of the member's latest status
  Time member_heard_ = kLongAgo;
  bool dropped_message_ = false;
  Bytes message_;

  std::array<bool, 3> sending_{};  // by track
  Microphone microphone_;
  VideoSender camera_;
  VideoSender screen_;
  uint32_t recording_hz_ = kSampleHz;

  Time mixer_heard_ = kLongAgo;
  Time mixer_told_ = kLongAgo;
  Samples played_ = 0;
  bool keeps_audible_ = false;
  VoiceId latest_voice_ = 0;
  Duration output_latency_{};
  EchoWatch echo_;
  std::map<std::string, Speaker, std::less<>> speakers_;
};

}  // namespace lanternhall::endpoint
