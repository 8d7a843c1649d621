// The page's AudioContext, which joins the microphone and the loudspeaker to the media Worker.

import { Outlet } from "./outlet.js";

const LOOK_EVERY_MS = 1000;
// After a phone call or a change of headset, Safari may leave one that says that it runs, and does not.
const STALLED_AFTER_LOOKS = 5;
// Firefox asks PulseAudio for it under a lock that its playing needs, which can freeze the tab for good.
const MAY_ASK_LATENCY = "outputLatency" in AudioContext.prototype && !/X11.*Firefox/.test(navigator.userAgent);
// People miss sound that is 45 ms early or 125 ms late, so this serves a wire and most wireless headsets alike.
const UNKNOWN_LATENCY_S = 0.06;

export class Sound {
  /** @type {AudioContext | undefined} */
  #context;
  /** @type {AudioWorkletNode | undefined} */
  #card;
  /** @type {Outlet | undefined} */
  #outlet;
  /** @type {MediaStreamTrack[]} */
  #inputs = [];
  #records = false;
  /** @type {MediaStreamAudioSourceNode[]} */
  #sources = [];
  /** @type {MediaStreamAudioDestinationNode | undefined} */
  #tap;
  /** @type {((sound: MediaStream) => void) | null} */
  #onTap = null;
  #timer = 0;
  #lastTime = 0;
  #stillLooks = 0;
  #program;
  #listener;

  /**
   * @param {Promise<import("./messages.js").SoundCard>} program
   * @param {{ onCard(port: MessagePort, hz: number): void, onLook(): void, onChange(): void, onFailure(): void }} listener
   */
  constructor(program, listener) {
    this.#program = program;
    this.#listener = listener;
  }

  get latencyMs() {
    const device = MAY_ASK_LATENCY ? this.#context?.outputLatency ?? 0 : UNKNOWN_LATENCY_S;
    return 1000 * ((this.#context?.baseLatency ?? 0) + device) + (this.#outlet?.delayMs ?? 0);
  }

  /** Until the user clicks, or a phone call ends. One that is only slow to start is given a moment. */
  get isHeld() {
    return this.#stillLooks > 1 && this.#context?.state !== "running";
  }

  /** A browser may allow this only inside a click. */
  wake() {
    this.#context ??= this.#open();
    this.#timer ||= setInterval(() => this.#look(), LOOK_EVERY_MS);
    if (!["running", "closed"].includes(this.#context.state)) this.#context.resume().catch(() => {});
    this.#outlet?.wake();
  }

  onEcho() {
    this.#outlet?.onEcho();
  }

  /**
   * @param {MediaStreamTrack[]} tracks which the others hear as one
   * @param {boolean} records Otherwise the Worker reads them by itself.
   */
  setInputs(tracks, records) {
    this.#inputs = tracks;
    this.#records = records;
    for (const source of this.#sources.splice(0)) source.disconnect();
    if (!this.#context || !this.#card) return;
    this.#card.port.postMessage(records);
    for (const track of records || this.#tap ? tracks : []) {
      const source = this.#context.createMediaStreamSource(new MediaStream([track]));
      if (records) source.connect(this.#card);
      if (this.#tap) source.connect(this.#tap);
      this.#sources.push(source);
    }
  }

  /** @param {((sound: MediaStream) => void) | null} onStream gets all that is played and sent, anew with each AudioContext */
  tap(onStream) {
    this.#onTap = onStream;
    if (this.#tap) this.#card?.disconnect(this.#tap);
    this.#tap = undefined;
    if (onStream && this.#context && this.#card) {
      this.#tap = this.#context.createMediaStreamDestination();
      this.#card.connect(this.#tap);
      onStream(this.#tap.stream);
    }
    this.setInputs(this.#inputs, this.#records);
  }

  close() {
    clearInterval(this.#timer);
    this.#outlet?.close();
    if (this.#context?.state !== "closed") this.#context?.close();
  }

  #open() {
    const context = new AudioContext();
    context.onstatechange = () => this.#listener.onChange();
    const isCurrent = () => context === this.#context && context.state !== "closed";
    this.#program.then(async ({ script, code }) => {
      const address = URL.createObjectURL(script);
      await context.audioWorklet.addModule(address).finally(() => URL.revokeObjectURL(address));
      if (!isCurrent()) return;
      const processorOptions = { code, bufferMs: 1000 * context.baseLatency };
      this.#card = new AudioWorkletNode(context, "sound-card",
        { channelCount: 1, channelCountMode: "explicit", outputChannelCount: [1], processorOptions });
      this.#card.onprocessorerror = () => this.#listener.onFailure();
      this.#outlet = new Outlet(this.#card);
      const { port1, port2 } = new MessageChannel();
      this.#card.port.postMessage(false, [port1]);
      this.#listener.onCard(port2, context.sampleRate);
      this.tap(this.#onTap);
    }).catch(() => isCurrent() && this.#listener.onFailure());
    return context;
  }

  #look() {
    if (!this.#context) return;
    const { isHeld } = this;
    const { currentTime, state } = this.#context;
    this.#stillLooks = currentTime === this.#lastTime ? this.#stillLooks + 1 : 0;
    this.#lastTime = currentTime;
    if (state === "running" && this.#stillLooks >= STALLED_AFTER_LOOKS) {
      this.#context.close();
      this.#outlet?.close();
      this.#context = this.#card = this.#outlet = this.#tap = undefined;
      this.#stillLooks = 0;
    }
    this.wake();
    this.#listener.onLook();
    if (isHeld !== this.isHeld) this.#listener.onChange();
  }
}
