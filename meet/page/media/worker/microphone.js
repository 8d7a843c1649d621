// Reads a microphone's track in the Worker. Through the AudioContext its sound would come 30 ms later.

/** @import { Module } from "../../peer/worker/module.js" */

export class Microphone {
  /** @type {ReadableStreamDefaultReader<AudioData> | undefined} */
  #reader;
  #input;

  /** @param {Module["input"]} input */
  constructor(input) {
    this.#input = input;
  }

  /** @param {ReadableStream<AudioData>} [sounds] With none, the AudioWorklet records, or nothing does. */
  async read(sounds) {
    this.#reader?.cancel().catch(() => {});
    const reader = (this.#reader = sounds?.getReader());
    while (reader) {
      const { value: sound } = await reader.read();
      if (!sound) return;
      if (reader === this.#reader) this.#input("recorded", 0, sound.sampleRate, new Uint8Array(inMono(sound).buffer));
      sound.close();
    }
  }
}

/** @param {AudioData} sound */
function inMono(sound) {
  const { numberOfFrames, numberOfChannels } = sound;
  const mono = new Float32Array(numberOfFrames);
  const plane = new Float32Array(numberOfFrames);
  for (let planeIndex = 0; planeIndex < numberOfChannels; ++planeIndex) {
    sound.copyTo(plane, { planeIndex, format: "f32-planar" });
    for (let at = 0; at < numberOfFrames; ++at) mono[at] += plane[at] / numberOfChannels;
  }
  return mono;
}
