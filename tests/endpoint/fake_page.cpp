#include "endpoint/fake_page.h"

namespace lanternhall::endpoint {
namespace {

constexpr int kReportEveryMs = 8;
constexpr int kFrameEveryMs = 33;
constexpr size_t kHeaderBytes = 6;

}  // namespace

void FakePage::step(Time now) {
  now_ = now;
  while (!pending_.empty() && pending_.begin()->first <= now) {
    pending_.extract(pending_.begin()).mapped()();
  }
  if (steps_ % kReportEveryMs == 0) {
    Sound recorded(samples_in(kReportEveryMs * 1ms));
    Samples place = samples_in(steps_ * 1ms);
    for (float& sample : recorded) sample = tone_at(place++);
    endpoint.on_recorded(now, {}, kCardHz, recorded);
    Sound played(recorded.size());
    mixer_.render(played);
    if (std::ranges::max(played) > 0.02F) heard = now;
    if (const Bytes report = mixer_.take_report(); !report.empty())
      endpoint.on_mixer_report(now, {}, report);
  }
  if (steps_++ % kFrameEveryMs == 0) {
    endpoint.on_picture(now, Track::kVideo, camera_lines * 16 / 9, camera_lines);
  }
  if (now >= endpoint.next_deadline()) endpoint.handle_timeout(now);
}

double FakePage::figure(std::string_view name, std::string_view track, std::string_view key) {
  for (const Endpoint::Row& row : endpoint.take_statistics(now_)) {
    for (const auto& [each, value] : row.figures) {
      if (row.name == name && row.track == track && each == key) return value;
    }
  }
  return 0;
}

bool FakePage::send_to_member(ByteView message) {
  pending_.emplace(now_, [this, copy = Bytes(message.begin(), message.end())] { to_member(copy); });
  return true;
}

void FakePage::configure_encoder(EncoderId id, const EncoderSettings& wanted) {
  ++configurations;
  if (wanted.temporal_layers && !has_temporal_layers) {
    pending_.emplace(now_, [this, id] { endpoint.on_encoder_failed(now_, id); });
  } else {
    settings[id] = wanted;
  }
}

// Its temporal layers are Safari's, in which every second droppable frame needs the one before.
bool FakePage::encode(EncoderId id, Time captured, bool keyframe) {
  if (!settings.contains(id)) return false;
  const EncoderSettings& own = settings[id];
  Encoder& encoder = encoders_[id];
  if (keyframe) encoder = {};
  const uint32_t phase = own.temporal_layers ? encoder.since_keyframe++ % 4 : 0;
  const Label label{++frames_, phase == 3 ? encoder.droppable : encoder.base,
                    captured.time_since_epoch().count(), own.height};
  const uint8_t layer = phase % 2;
  (layer == 1 ? encoder.droppable : encoder.base) = label.number;

  Bytes bytes(64 + own.kbps * 125 / own.frames_per_second * (keyframe ? 4 : 1));
  Writer out(bytes);
  out.fixed(std::array<uint8_t, kHeaderBytes>{!keyframe, 0, 0, 0x9d, 0x01, 0x2a});
  out.fixed(label);
  pending_.emplace(now_ + encoding_takes, [=, this] {
    endpoint.on_encoded(now_, id, {bytes, captured, keyframe, layer});
  });
  return true;
}

size_t FakePage::decode(PictureId id, const rtp::CodedFrame& frame, bool is_shown) {
  const Picture picture{id.name, id.track};
  pending_.emplace(now_, [this, picture, works = can_decode] {
    const PictureId same{picture.first, picture.second};
    works ? endpoint.on_decoded(now_, same) : endpoint.on_decoder_failed(now_, same);
  });
  if (!can_decode) return 0;
  const auto label = Reader(ByteView(frame.bytes).subspan(kHeaderBytes)).fixed<Label>();
  if (label.builds_on != 0 && !decoded_[picture].contains(label.builds_on)) ++damaged_frames;
  decoded_[picture].insert(label.number);
  if (is_shown) shown_[picture].push_back({now_, Time{Duration{label.captured_us}}, label.height});
  return 0;
}

}  // namespace lanternhall::endpoint
