#pragma once

#include "endpoint/audio/mixer_messages.h"
#include "endpoint/audio/resampler.h"

namespace lanternhall::endpoint {

// Buffers, decodes and mixes the voices on the sound card's own thread, as the card asks for them.
// So sound waits in one place only, and a Worker that is busy with pictures starves no card.
class Mixer {
 public:
  static constexpr Duration kReportEvery = 30ms;

  // The card takes a `buffer` at once.
  explicit Mixer(uint32_t device_hz, Duration buffer = {})
      : resampler_(kSampleHz, device_hz), burst_(samples_in(buffer)) {}

  // A ToMixer.
  void on_message(ByteView message);
  // Fills it, at the card's rate.
  void render(std::span<float> sound);
  // For Endpoint::on_mixer_report(). Empty if none is due.
  Bytes take_report();

 private:
  struct Voice {
    explicit Voice(Samples burst) : buffer(news.totals, burst) {}

    VoiceReport news;
    JitterBuffer buffer;
    Samples arrived = 0;  // this and the next are the latest packet's, on the clock
    Samples leaves = 0;
  };

  Voice& voice(VoiceId id);
  void mix_block();
  void add_noise(std::span<float> block);

  Resampler resampler_;
  Samples burst_;
  std::map<VoiceId, Voice> voices_;
  Samples clock_ = 0;  // the place of the next block
  Sound ready_;
  Samples reported_ = 0;
  double energy_ = 0;  // since then
  float clipping_ = 0;
  bool audible_ = false;
  uint32_t noise_ = 1;
};

}  // namespace lanternhall::endpoint
