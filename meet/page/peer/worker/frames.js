// The audio frames of the carrier tracks. Outgoing ones are held as blanks until C++ fills them, unless copies of one
// frame, the model, can be sent.

/** @typedef {import("../messages.js").TransformOptions} TransformOptions */
/** @typedef {{blanks: RTCEncodedAudioFrame[], model?: RTCEncodedAudioFrame, writer: WritableStreamDefaultWriter}} Track */

const Copy = /** @type {new (model: RTCEncodedAudioFrame) => RTCEncodedAudioFrame} */ (globalThis.RTCEncodedAudioFrame);

export class Frames {
  /** @type {Map<number, {tracks: Track[], readers: ReadableStreamDefaultReader[]}>} */
  #connections = new Map();
  #input;

  /** @param {(name: string, ...values: (number | Uint8Array)[]) => void} input Calls the module. */
  constructor(input) {
    this.#input = input;
  }

  /** @param {number} id */
  open(id) {
    this.#connections.set(id, { tracks: [], readers: [] });
  }

  /** @param {number} id */
  close(id) {
    for (const reader of this.#connections.get(id)?.readers ?? []) reader.cancel().catch(() => {});
    this.#connections.delete(id);
  }

  /** @param {{readable: ReadableStream, writable: WritableStream, options: TransformOptions}} transformer */
  async take({ readable, writable, options: { id, track, sends } }) {
    const connection = this.#connections.get(id);
    if (!connection) return;
    const reader = readable.getReader();
    connection.readers.push(reader);
    if (sends) connection.tracks[track] = { blanks: [], writer: writable.getWriter() };
    for (;;) {
      const { value: frame } = await reader.read().catch(() => ({ value: null }));
      if (!frame) return;
      if (sends) {
        connection.tracks[track].blanks.push(frame);
        this.#input("blank", id, track);
      } else {
        this.#input("frame", id, new Uint8Array(frame.data));
      }
    }
  }

  /** @param {{id: number, readable: ReadableStream, writable: WritableStream}} streams of the first track's sender */
  async takeModel({ id, readable, writable }) {
    const connection = this.#connections.get(id);
    if (!connection) return;
    const reader = readable.getReader();
    connection.readers.push(reader);
    const { value: model } = await reader.read().catch(() => ({ value: null }));
    if (!model) return;
    connection.tracks[0] = { blanks: [], model, writer: writable.getWriter() };
    this.#input("model", id);
  }

  /**
   * @param {number} id
   * @param {number} track
   * @param {Uint8Array} payload
   */
  send(id, track, payload) {
    const own = this.#connections.get(id)?.tracks[track];
    const frame = own?.model ? new Copy(own.model) : own?.blanks.shift();
    if (!own || !frame) return;
    frame.data = payload.slice().buffer;
    own.writer.write(frame).catch(() => this.#input("failed", id));
  }

  /**
   * @param {number} id
   * @param {number} track
   */
  discard(id, track) {
    this.#connections.get(id)?.tracks[track].blanks.pop();
  }
}
