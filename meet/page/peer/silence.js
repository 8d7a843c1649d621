// The silent audio track whose frames carry this tab's datagrams. If it stops, the tab can send nothing, so it must not
// run by the loudspeaker's clock.
//
// Chromium has an AudioContext that plays to no device. Firefox drives every context by a device, unless it cannot open
// one at the context's rate, and then it uses the system's clock. Resampling from such a rate costs about 1% of a core
// for each track, so that context is only a spare, for as long as the usual one stands still.

const LOOK_EVERY_MS = 250;
const SPARE_AFTER_LOOKS = 2;
// One that has never run is more often slow to start than stalled.
const FIRST_SPARE_AFTER_LOOKS = 12;
const REPLACED_AFTER_LOOKS = 12;
const NO_DEVICES_RATE_HZ = 432_000;
const HAS_OWN_CLOCK = "setSinkId" in AudioContext.prototype;

/** Makes a context that plays to no device, where the browser has such a thing. */
export const contextWithoutDevice = () => new AudioContext(/** @type {AudioContextOptions} */ ({ sinkId: { type: "none" } }));

/** @param {AudioContext} context */
function silenceFrom(context) {
  const source = new ConstantSourceNode(context, { offset: 0 });
  const destination = context.createMediaStreamDestination();
  source.connect(destination);
  source.start();
  return { context, track: destination.stream.getTracks()[0] };
}

// Firefox makes frames of a context that is not running too. Safari refuses the rate, and so has no spare.
function makeSpare() {
  try {
    return HAS_OWN_CLOCK ? undefined : silenceFrom(new AudioContext({ sampleRate: NO_DEVICES_RATE_HZ }));
  } catch {
    return undefined;
  }
}

export class Silence {
  #usual = this.#makeUsual();
  /** @type {ReturnType<typeof makeSpare>} */
  #spare;
  #timer = 0;
  #lastTime = 0;
  #stillLooks = 0;
  #onChange;

  /** @param {() => void} onChange `track` is another one now. */
  constructor(onChange) {
    this.#onChange = onChange;
  }

  get track() {
    return (this.#spare ?? this.#usual).track;
  }

  /** A browser may refuse this outside a click. */
  keepRunning() {
    const { context } = this.#usual;
    if (context.state === "closed") return;
    this.#timer ||= setInterval(() => this.#look(), LOOK_EVERY_MS);
    if (context.state !== "running") context.resume().catch(() => {});
  }

  close() {
    clearInterval(this.#timer);
    for (const each of [this.#usual, this.#spare]) each?.context.close().catch(() => {});
  }

  #makeUsual() {
    const usual = silenceFrom(contextWithoutDevice());
    // A phone stops it for a call or an alarm.
    usual.context.onstatechange = () => this.keepRunning();
    return usual;
  }

  #look() {
    const { track } = this;
    const { state, currentTime } = this.#usual.context;
    this.#stillLooks = currentTime === this.#lastTime ? this.#stillLooks + 1 : 0;
    this.#lastTime = currentTime;
    if (this.#stillLooks === 0) {
      this.#spare?.context.close();
      this.#spare = undefined;
    } else if (this.#stillLooks === (currentTime > 0 ? SPARE_AFTER_LOOKS : FIRST_SPARE_AFTER_LOOKS)) {
      this.#spare = makeSpare();
    } else if (this.#stillLooks >= REPLACED_AFTER_LOOKS && state === "running" && currentTime > 0) {
      // It has lost its device for good, as Safari's may after a phone call, though it says that it runs.
      this.#usual.context.close();
      this.#usual = this.#makeUsual();
      this.#lastTime = 0;
    }
    if (track !== this.track) this.#onChange();
  }
}
