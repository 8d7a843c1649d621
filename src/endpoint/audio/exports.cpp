// What the AudioWorklet calls, in its own instance of the media module.
// meet/page/media/worker/sound_card.js is the other side.
#include "core/base/wasm_linkage.h"
#include "endpoint/audio/mixer.h"

namespace lanternhall::endpoint {
namespace {

struct Worklet {
  std::optional<Mixer> mixer;
  Bytes message;
  Sound sound;
} worklet;

}  // namespace

extern "C" {

void LANTERNHALL_EXPORT(mixer_start)(uint32_t hz, int buffer_ms) {
  worklet.mixer.emplace(hz, buffer_ms * 1ms);
}

// The place of the message that `mixer_message` takes next, or that `mixer_report` has left.
uint8_t* LANTERNHALL_EXPORT(mixer_buffer)(size_t size) {
  worklet.message.resize(size);
  return worklet.message.data();
}

void LANTERNHALL_EXPORT(mixer_message)() { worklet.mixer->on_message(worklet.message); }

float* LANTERNHALL_EXPORT(mixer_render)(size_t samples) {
  worklet.sound.resize(samples);
  worklet.mixer->render(worklet.sound);
  return worklet.sound.data();
}

// Gives its size, which is 0 if none is due.
size_t LANTERNHALL_EXPORT(mixer_report)() {
  return (worklet.message = worklet.mixer->take_report()).size();
}

}  // extern "C"

}  // namespace lanternhall::endpoint
