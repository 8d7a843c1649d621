// The AudioWorklet. It runs the mixer of src/endpoint/audio in an instance of its own, and records for the media Worker
// where that cannot read the microphone by itself. It is loaded as a Blob, and so can import nothing.
/* global AudioWorkletProcessor, registerProcessor, sampleRate */

const RECORD_AT_ONCE = 256; // samples
// A Worker that is this far behind needs no further news.
const MOST_UNANSWERED = 1000;

class SoundCard extends AudioWorkletProcessor {
  /** @type {MessagePort | undefined} */
  #worker;
  #mixer;
  #memory;
  #records = false;
  #recorded = new Float32Array(RECORD_AT_ONCE);
  #elapsed = 0;
  #unanswered = 0;

  /** @param {{ processorOptions: { code: ArrayBuffer, bufferMs: number } }} options */
  constructor({ processorOptions: { code, bufferMs } }) {
    super();
    // The mixer calls nothing, but for the message of a broken invariant.
    const absent = new Proxy({}, { get: () => () => 0 });
    const { exports } = new WebAssembly.Instance(new WebAssembly.Module(code), { page: absent, wasi_snapshot_preview1: absent });
    this.#memory = /** @type {WebAssembly.Memory} */ (exports.memory);
    this.#mixer = /** @type {Record<string, (...numbers: number[]) => number>} */ (exports);
    this.#mixer._initialize();
    this.#mixer.mixer_start(sampleRate, bufferMs);
    this.port.onmessage = ({ data: records, ports: [worker] }) => {
      this.#records = records;
      this.#elapsed = 0;
      if (worker) (this.#worker = worker).onmessage = ({ data }) => this.#take(new Uint8Array(data));
    };
  }

  /**
   * @param {Float32Array[][]} inputs
   * @param {Float32Array[][]} outputs
   */
  process([[input]], [[output]]) {
    const at = this.#mixer.mixer_render(output.length);
    output.set(new Float32Array(this.#memory.buffer, at, output.length));
    const size = this.#mixer.mixer_report();
    if (size > 0) this.#tell(false, new Uint8Array(this.#memory.buffer, this.#mixer.mixer_buffer(size), size).slice().buffer);
    if (!this.#records) return true;
    if (input) this.#recorded.set(input, this.#elapsed);
    else this.#recorded.fill(0, this.#elapsed);
    this.#elapsed = (this.#elapsed + output.length) % RECORD_AT_ONCE;
    if (this.#elapsed === 0) this.#tell(true, this.#recorded.buffer);
    return true;
  }

  /** @param {Uint8Array} message */
  #take(message) {
    this.#unanswered = 0;
    const at = this.#mixer.mixer_buffer(message.length);
    new Uint8Array(this.#memory.buffer, at).set(message);
    this.#mixer.mixer_message();
  }

  /** @type {(isRecorded: boolean, bytes: ArrayBuffer) => void} */
  #tell = (isRecorded, bytes) => {
    /** @type {import("../messages.js").FromCard} */
    const message = [Date.now(), isRecorded, bytes];
    if (this.#worker && ++this.#unanswered < MOST_UNANSWERED) this.#worker.postMessage(message);
  };
}

registerProcessor("sound-card", SoundCard);
