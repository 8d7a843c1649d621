#pragma once

#include <cmath>
#include <numbers>
#include <set>

#include "endpoint/audio/mixer.h"
#include "endpoint/endpoint.h"

namespace lanternhall::endpoint {

inline float tone_at(Samples place, uint32_t hz = kSampleHz) {
  return static_cast<float>(0.3 *
                            std::sin(2 * std::numbers::pi * 250 * static_cast<double>(place) / hz));
}

// A real Endpoint with a browser around it. Its frames are no pictures, but each names the one that
// it builds on, so its decoders notice whatever a real one would show as damage.
class FakePage final : private Browser {
 public:
  struct Label {
    uint64_t number = 0;
    uint64_t builds_on = 0;  // 0 for a keyframe
    int64_t captured_us = 0;
    uint64_t height = 0;
  };
  struct Shown {
    Time at;
    Time captured;
    uint64_t height = 0;
  };

  explicit FakePage(uint32_t random) : endpoint(*this, random), frames_(uint64_t{random} << 32) {}

  // Call every millisecond.
  void step(Time now);
  const std::vector<Shown>& shown(const std::string& name, Track track = Track::kVideo) {
    return shown_[{name, track}];
  }
  double figure(std::string_view name, std::string_view track, std::string_view key);

  std::function<void(ByteView)> to_member = [](ByteView /*message*/) {};
  uint32_t camera_lines = 720;
  Duration encoding_takes = 5ms;
  bool has_temporal_layers = true;
  bool can_decode = true;

  std::map<EncoderId, EncoderSettings> settings;
  size_t configurations = 0;
  size_t damaged_frames = 0;
  std::vector<std::string> inabilities;
  Time heard = kLongAgo;  // when it last played more than silence

 private:
  static constexpr uint32_t kCardHz = 48'000;
  using Picture = std::pair<std::string, Track>;
  struct Encoder {
    uint64_t base = 0;
    uint64_t droppable = 0;
    uint32_t since_keyframe = 0;
  };

  bool send_to_member(ByteView message) override;
  void send_to_mixer(ByteView message) override { mixer_.on_message(message); }
  void on_unable(PictureId id) override { inabilities.emplace_back(id.name); }
  void on_echo() override {}
  void configure_encoder(EncoderId id, const EncoderSettings& wanted) override;
  bool encode(EncoderId id, Time captured, bool keyframe) override;
  void close_encoder(EncoderId id) override { settings.erase(id); }
  void open_decoder(PictureId id, std::string_view /*codec*/) override { close_decoder(id); }
  size_t decode(PictureId id, const rtp::CodedFrame& frame, bool is_shown) override;
  void close_decoder(PictureId id) override { decoded_.erase({std::string(id.name), id.track}); }

  Time now_;
  std::multimap<Time, std::function<void()>> pending_;
  std::map<EncoderId, Encoder> encoders_;
  std::map<Picture, std::set<uint64_t>> decoded_;
  std::map<Picture, std::vector<Shown>> shown_;
  Mixer mixer_{kCardHz};

 public:
  Endpoint endpoint;  // after what it calls as it ends

 private:
  uint64_t frames_;
  uint64_t steps_ = 0;
};

}  // namespace lanternhall::endpoint
