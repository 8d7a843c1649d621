// The AudioWorklet. It plays what the media Worker queues, and reports back with what it has recorded.
/* global AudioWorkletProcessor, registerProcessor */

const REPORT_EVERY = 384; // samples
// A Worker that is this far behind needs no further recording.
const MOST_UNANSWERED = 250;

class SoundCard extends AudioWorkletProcessor {
  /** @type {MessagePort | undefined} */
  #worker;
  /** @type {Float32Array[]} */
  #queue = [];
  #recorded = new Float32Array(REPORT_EVERY);
  #elapsed = 0;
  #played = 0;
  #begun = false;
  #unanswered = 0;

  constructor() {
    super();
    this.port.onmessage = ({ ports: [worker] }) => {
      this.#worker = worker;
      worker.onmessage = ({ data }) => {
        this.#queue.push(new Float32Array(data));
        this.#unanswered = 0;
      };
    };
  }

  /**
   * @param {Float32Array[][]} inputs
   * @param {Float32Array[][]} outputs
   */
  process([[input]], [[output]]) {
    this.#play(output);
    if (input) this.#recorded.set(input, this.#elapsed);
    this.#elapsed += output.length;
    if (this.#elapsed === REPORT_EVERY) this.#report();
    return true;
  }

  /** @param {Float32Array} output */
  #play(output) {
    for (let at = 0; at < output.length && this.#queue.length > 0; ) {
      const part = this.#queue[0].subarray(0, output.length - at);
      output.set(part, at);
      at += part.length;
      this.#played += part.length;
      this.#queue[0] = this.#queue[0].subarray(part.length);
      if (this.#queue[0].length === 0) this.#queue.shift();
    }
  }

  #report() {
    const queued = this.#queue.reduce((sum, part) => sum + part.length, 0);
    const starved = this.#begun ? this.#elapsed - this.#played : 0;
    /** @type {import("../messages.js").CardReport} */
    const report = [Date.now(), this.#played, starved, queued, this.#recorded.buffer];
    if (this.#worker && ++this.#unanswered < MOST_UNANSWERED) this.#worker.postMessage(report);
    this.#begun ||= this.#played > 0;
    this.#recorded.fill(0);
    this.#elapsed = this.#played = 0;
  }
}

registerProcessor("sound-card", SoundCard);
