// The self-test's check for echo: plays a sound as a meeting would, and listens for it at the microphone.

import { Outlet } from "../media/outlet.js";

const LISTEN_MS = 1500;
// An echo canceller first has to learn the room.
const LEARN_MS = 3000;
const LOOK_MS = 50;
const HEARD_DB = 10;
const CANCELLED_DB = 20;

/** @param {number} ms */
const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/**
 * Bursts of noise in the band of speech, since a canceller learns little from a tone.
 * @param {AudioContext} context
 */
function speak(context) {
  const { sampleRate } = context;
  const buffer = new AudioBuffer({ length: 10 * sampleRate, sampleRate });
  const samples = buffer.getChannelData(0);
  samples.forEach((_, at) => (samples[at] = (Math.random() - 0.5) * Math.sin((8 * at) / sampleRate) ** 2));
  const noise = new AudioBufferSourceNode(context, { buffer, loop: true });
  noise.start();
  return new Outlet(noise.connect(new BiquadFilterNode(context, { frequency: 3000 })));
}

/**
 * The microphone's level in dB.
 * @param {AudioContext} context
 * @param {boolean} echoCancellation
 */
async function listen(context, echoCancellation) {
  const audio = { echoCancellation, noiseSuppression: false, autoGainControl: false };
  const stream = await navigator.mediaDevices.getUserMedia({ audio });
  const meter = new AnalyserNode(context);
  const source = context.createMediaStreamSource(stream);
  source.connect(meter);
  if (echoCancellation) await sleep(LEARN_MS);
  const samples = new Float32Array(meter.fftSize);
  let energy = 0;
  for (let look = 0; look < LISTEN_MS / LOOK_MS; ++look) {
    await sleep(LOOK_MS);
    meter.getFloatTimeDomainData(samples);
    energy += samples.reduce((sum, sample) => sum + sample * sample, 0);
  }
  source.disconnect();
  stream.getTracks()[0].stop();
  return 10 * Math.log10(energy);
}

/**
 * Call this from a click. It rejects if the page may not use the microphone.
 * @returns {Promise<["passed" | "limited", string]>}
 */
export async function checkEcho() {
  const context = new AudioContext();
  let outlet;
  try {
    const room = await listen(context, false);
    outlet = speak(context);
    const plain = await listen(context, false);
    if (plain === -Infinity) return ["limited", "Your microphone gives no sound at all, so it may be muted."];
    if (plain - room < HEARD_DB) return ["passed", "Your microphone does not hear your loudspeaker at this volume, so there is no echo."];
    const cancels = () => listen(context, true).then((left) => plain - left >= CANCELLED_DB || left - room < HEARD_DB / 2);
    if (await cancels()) return ["passed", "This browser cancels the echo of your loudspeaker."];
    outlet.onEcho();
    if (await cancels()) return ["passed", "The others may hear their own echo for a few seconds, and then the page cancels it."];
    return ["limited", "The others would hear their own echo from your loudspeaker, so use headphones."];
  } finally {
    outlet?.close();
    context.close();
  }
}
