// What the media Worker's JavaScript calls, and is called with. meet/page/media/worker is the other
// side. A track is 0 for sound, 1 for the camera and 2 for the screen.
#include "core/base/wasm_linkage.h"
#include "endpoint/endpoint.h"

extern "C" {
double LANTERNHALL_IMPORT(steady_ms)();
bool LANTERNHALL_IMPORT(send_to_member)(const void* message, size_t size);
void LANTERNHALL_IMPORT(send_to_mixer)(const void* message, size_t size);
void LANTERNHALL_IMPORT(unable)(const void* name, size_t size, int track);
void LANTERNHALL_IMPORT(echo)();
void LANTERNHALL_IMPORT(configure_encoder)(int track, int size, uint32_t width, uint32_t height,
                                           uint32_t kbps, uint32_t frames_per_second, bool layers);
bool LANTERNHALL_IMPORT(encode)(int track, int size, double captured_us, bool keyframe);
void LANTERNHALL_IMPORT(close_encoder)(int track, int size);
void LANTERNHALL_IMPORT(open_decoder)(const void* name, size_t size, int track, const void* codec,
                                      size_t codec_size);
size_t LANTERNHALL_IMPORT(decode)(const void* name, size_t size, int track, const void* frame,
                                  size_t frame_size, bool keyframe, int quarter_turns,
                                  bool is_shown);
void LANTERNHALL_IMPORT(close_decoder)(const void* name, size_t size, int track);
void LANTERNHALL_IMPORT(add_row)(const void* name, size_t size, const void* track,
                                 size_t track_size);
void LANTERNHALL_IMPORT(add_figure)(const void* key, size_t size, double value);
}

namespace lanternhall::endpoint {
namespace {

int number_of(Track track) { return static_cast<int>(track); }
Duration from_ms(double ms) { return Duration{static_cast<Duration::rep>(ms * 1e3)}; }
Time now() { return Time{from_ms(js_steady_ms())}; }

struct JsBrowser final : Browser {
  bool send_to_member(ByteView message) override {
    return js_send_to_member(message.data(), message.size());
  }
  void send_to_mixer(ByteView message) override {
    js_send_to_mixer(message.data(), message.size());
  }
  void on_unable(PictureId id) override {
    js_unable(id.name.data(), id.name.size(), number_of(id.track));
  }
  void on_echo() override { js_echo(); }
  void configure_encoder(EncoderId id, const EncoderSettings& settings) override {
    js_configure_encoder(number_of(id.track), id.size, settings.width, settings.height,
                         settings.kbps, settings.frames_per_second, settings.temporal_layers);
  }
  bool encode(EncoderId id, Time captured, bool keyframe) override {
    const auto captured_us = static_cast<double>(captured.time_since_epoch().count());
    return js_encode(number_of(id.track), id.size, captured_us, keyframe);
  }
  void close_encoder(EncoderId id) override { js_close_encoder(number_of(id.track), id.size); }
  void open_decoder(PictureId id, std::string_view codec) override {
    js_open_decoder(id.name.data(), id.name.size(), number_of(id.track), codec.data(),
                    codec.size());
  }
  size_t decode(PictureId id, const rtp::CodedFrame& frame, bool is_shown) override {
    return js_decode(id.name.data(), id.name.size(), number_of(id.track), frame.bytes.data(),
                     frame.bytes.size(), frame.keyframe, frame.quarter_turns, is_shown);
  }
  void close_decoder(PictureId id) override {
    js_close_decoder(id.name.data(), id.name.size(), number_of(id.track));
  }
};

struct Worker {
  JsBrowser browser;
  std::vector<Bytes> arguments;  // of the coming call
  std::optional<Endpoint> endpoint;

  PictureId picture(int track) const {
    return {{reinterpret_cast<const char*>(arguments[0].data()), arguments[0].size()},
            static_cast<Track>(track)};
  }
} worker;

}  // namespace

extern "C" {

// Adds room for one argument of bytes to the coming call.
uint8_t* LANTERNHALL_EXPORT(argument)(size_t size) {
  return worker.arguments.emplace_back(size).data();
}

// Ends every call. Gives the milliseconds until `timeout` is due.
double LANTERNHALL_EXPORT(finish)() {
  worker.arguments.clear();
  const Time time = now();
  return to_ms(std::clamp(worker.endpoint->next_deadline(), time, time + 1s) - time);
}

void LANTERNHALL_EXPORT(start)(uint32_t random) { worker.endpoint.emplace(worker.browser, random); }
void LANTERNHALL_EXPORT(timeout)() { worker.endpoint->handle_timeout(now()); }
void LANTERNHALL_EXPORT(member_message)() {
  worker.endpoint->on_member_message(now(), worker.arguments[0]);
}
void LANTERNHALL_EXPORT(reconnected)() { worker.endpoint->on_reconnected(now()); }
void LANTERNHALL_EXPORT(sending)(int track, bool on) {
  worker.endpoint->set_sending(static_cast<Track>(track), on);
}
void LANTERNHALL_EXPORT(keep_audible)(bool audible) { worker.endpoint->keep_audible(audible); }

void LANTERNHALL_EXPORT(output_latency)(double ms) {
  worker.endpoint->set_output_latency(from_ms(ms));
}
void LANTERNHALL_EXPORT(played)(double age_ms) {
  worker.endpoint->on_mixer_report(now(), from_ms(age_ms), worker.arguments[0]);
}
void LANTERNHALL_EXPORT(recorded)(double age_ms, uint32_t hz) {
  const Bytes& recorded = worker.arguments[0];
  worker.endpoint->on_recorded(
      now(), from_ms(age_ms), hz,
      {reinterpret_cast<const float*>(recorded.data()), recorded.size() / sizeof(float)});
}

void LANTERNHALL_EXPORT(picture)(int track, uint32_t width, uint32_t height) {
  worker.endpoint->on_picture(now(), static_cast<Track>(track), width, height);
}
void LANTERNHALL_EXPORT(encoded)(int track, uint8_t size, double captured_us, bool keyframe,
                                 uint8_t temporal_layer) {
  const Time captured{Duration{static_cast<Duration::rep>(captured_us)}};
  worker.endpoint->on_encoded(now(), {static_cast<Track>(track), size},
                              {worker.arguments[0], captured, keyframe, temporal_layer});
}
void LANTERNHALL_EXPORT(encoder_failed)(int track, uint8_t size) {
  worker.endpoint->on_encoder_failed(now(), {static_cast<Track>(track), size});
}
void LANTERNHALL_EXPORT(decoded)(int track) {
  worker.endpoint->on_decoded(now(), worker.picture(track));
}
void LANTERNHALL_EXPORT(decoder_failed)(int track) {
  worker.endpoint->on_decoder_failed(now(), worker.picture(track));
}
void LANTERNHALL_EXPORT(picture_blanked)(int track) {
  worker.endpoint->on_picture_blanked(now(), worker.picture(track));
}

void LANTERNHALL_EXPORT(statistics)() {
  for (const Endpoint::Row& row : worker.endpoint->take_statistics(now())) {
    js_add_row(row.name.data(), row.name.size(), row.track.data(), row.track.size());
    for (const auto& [key, value] : row.figures) js_add_figure(key.data(), key.size(), value);
  }
}

}  // extern "C"

}  // namespace lanternhall::endpoint
