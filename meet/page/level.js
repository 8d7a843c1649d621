// The preview's meter, which shows that the microphone hears its user.

import { find } from "./elements.js";

const LOOK_EVERY_MS = 100;
const QUIETEST_DB = -60;

const meter = find(document, "#level", HTMLMeterElement);
/** @type {{ track: MediaStreamTrack, stop(): void } | undefined} */
let metered;

/** @param {MediaStreamTrack} track */
function listenTo(track) {
  const context = new AudioContext();
  const analyser = new AnalyserNode(context);
  context.createMediaStreamSource(new MediaStream([track])).connect(analyser);
  const samples = new Float32Array(analyser.fftSize);
  const timer = setInterval(() => {
    if (context.state === "suspended") context.resume().catch(() => {});
    analyser.getFloatTimeDomainData(samples);
    const peak = samples.reduce((most, sample) => Math.max(most, Math.abs(sample)), 1e-9);
    meter.value = Math.max(1 - 20 * Math.log10(peak) / QUIETEST_DB, meter.value - 0.1);
  }, LOOK_EVERY_MS);
  return {
    track,
    stop() {
      clearInterval(timer);
      context.close();
    },
  };
}

/** @param {MediaStreamTrack | undefined} microphone */
export function drawLevel(microphone) {
  if (metered?.track === microphone) return;
  metered?.stop();
  metered = microphone && listenTo(microphone);
  meter.value = 0;
}
