// The self-test's check for echo: plays a voice-like sound as a meeting would, and listens for it at the microphone.

const LISTEN_MS = 1500;
// An echo canceller first has to learn the room.
const LEARN_MS = 3000;
const LOOK_MS = 50;
const HEARD_DB = 10;
const CANCELLED_DB = 20;

/** @param {number} ms */
const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/**
 * A buzz whose pitch and loudness wander, since a canceller learns nothing from a steady tone.
 * @param {AudioContext} context
 */
function speak(context) {
  const voice = new OscillatorNode(context, { type: "sawtooth", frequency: 180 });
  const volume = new GainNode(context, { gain: 0.1 });
  /** @type {[AudioParam, number, number][]} */
  const wanderings = [[voice.frequency, 0.7, 50], [voice.frequency, 2.3, 25], [volume.gain, 3.1, 0.1]];
  for (const [what, frequency, gain] of wanderings) {
    const wander = new OscillatorNode(context, { frequency });
    wander.connect(new GainNode(context, { gain })).connect(what);
    wander.start();
  }
  voice.connect(volume).connect(context.destination);
  voice.start();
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
  try {
    const room = await listen(context, false);
    speak(context);
    const plain = await listen(context, false);
    if (plain === -Infinity) return ["limited", "Your microphone gives no sound at all, so it may be muted."];
    if (plain - room < HEARD_DB) return ["passed", "Your microphone does not hear your loudspeaker at this volume, so there is no echo."];
    const cancelled = await listen(context, true);
    if (plain - cancelled >= CANCELLED_DB || cancelled - room < HEARD_DB / 2) return ["passed", "This browser cancels the echo of your loudspeaker."];
    return ["limited", "The others would hear their own echo from your loudspeaker, so use headphones."];
  } finally {
    context.close();
  }
}
