// The browser's video decoders. src/endpoint/video decides what they get and when, and the page draws what they give.

/** @import { Decoded, FromWorker } from "../messages.js" */
/** @import { Module } from "../../peer/worker/module.js" */

// Twice an 8K screen. A few bytes can claim a picture that would take gigabytes to draw.
const MOST_PIXELS = 1 << 26;
// VP8 does not name its colours, which are always BT.601 (RFC 6386, section 9.2). Chromium would assume BT.709.
/** @type {VideoColorSpaceInit} */
const VP8_COLOURS = { matrix: "smpte170m", primaries: "bt709", transfer: "iec61966-2-1", fullRange: false };

export class Decoders {
  /** @type {Map<string, { decoder: VideoDecoder, quarterTurns: number, hidden: Set<number> }>} */
  #all = new Map();
  /** @type {Map<string, Decoded>} The latest of each. A page that is busy, or shows a dialog, gets no backlog. */
  #undrawn = new Map();
  /** @type {Map<string, WritableStreamDefaultWriter<VideoFrame>>} These pictures do not pass the page's thread. */
  #outlets = new Map();
  #drawing = false;
  #chunks = 0;
  #input;
  #tell;

  /**
   * @param {Module["input"]} input
   * @param {(message: FromWorker, transfer: Transferable[]) => void} tell
   */
  constructor(input, tell) {
    this.#input = input;
    this.#tell = tell;
  }

  /**
   * @param {string} name
   * @param {number} track
   * @param {string} codec
   */
  open(name, track, codec) {
    this.#release(name, track);
    try {
      const decoder = new VideoDecoder({
        output: (frame) => {
          if (frame.displayWidth * frame.displayHeight > MOST_PIXELS) {
            frame.close();
            return this.#fail(name, track, "The picture is too large.");
          }
          if (entry.hidden.delete(frame.timestamp)) frame.close();
          else this.#show({ name, track, frame, quarterTurns: entry.quarterTurns });
          this.#input("decoded", track, name);
        },
        error: (error) => this.#fail(name, track, error),
      });
      const entry = { decoder, quarterTurns: 0, hidden: new Set() };
      this.#all.set(`${track} ${name}`, entry);
      decoder.configure({ codec, optimizeForLatency: true, ...(codec === "vp8" ? { colorSpace: VP8_COLOURS } : {}) });
    } catch (error) {
      this.#fail(name, track, error);
    }
  }

  /**
   * @param {string} name
   * @param {number} track
   * @param {{ data: Uint8Array, keyframe: number, quarterTurns: number, isShown: number }} frame
   */
  decode(name, track, { data, keyframe, quarterTurns, isShown }) {
    const entry = this.#all.get(`${track} ${name}`);
    if (!entry) return 0;
    entry.quarterTurns = quarterTurns;
    const timestamp = ++this.#chunks;
    if (!isShown) entry.hidden.add(timestamp);
    try {
      entry.decoder.decode(new EncodedVideoChunk({ type: keyframe ? "key" : "delta", timestamp, data }));
    } catch (error) {
      this.#fail(name, track, error);
    }
    return entry.decoder.decodeQueueSize;
  }

  /** @type {(name: string, track: number) => void} */
  close = (name, track) => {
    this.#release(name, track);
    this.#outlets.delete(`${track} ${name}`);
    this.#show({ name, track, frame: null, quarterTurns: 0 });
  };

  /** @type {(name: string, track: number, frames: WritableStream<VideoFrame>) => void} */
  setOutlet = (name, track, frames) => {
    const key = `${track} ${name}`;
    this.#outlets.set(key, frames.getWriter());
    const waiting = this.#undrawn.get(key);
    if (waiting?.frame && this.#undrawn.delete(key)) this.#show(waiting);
  };

  onDrawn() {
    const pictures = [...this.#undrawn.values()];
    this.#undrawn.clear();
    this.#drawing = pictures.length > 0;
    if (this.#drawing) this.#tell({ kind: "decoded", pictures }, pictures.flatMap(({ frame }) => frame ?? []));
  }

  /** @param {Decoded} picture */
  #show(picture) {
    const key = `${picture.track} ${picture.name}`;
    const outlet = this.#outlets.get(key);
    if (outlet && picture.frame) {
      const how = { timestamp: 1000 * performance.now(), rotation: 90 * picture.quarterTurns };
      const upright = new VideoFrame(picture.frame, how);
      picture.frame.close();
      // If the page has stopped that track, the next frame asks it for another.
      outlet.write(upright).catch(() => {
        upright.close();
        if (this.#outlets.get(key) === outlet) this.#outlets.delete(key);
      });
      return;
    }
    this.#undrawn.get(key)?.frame?.close();
    this.#undrawn.set(key, picture);
    if (!this.#drawing) this.onDrawn();
  }

  /** @type {(name: string, track: number) => void} */
  #release = (name, track) => {
    const { decoder } = this.#all.get(`${track} ${name}`) ?? {};
    this.#all.delete(`${track} ${name}`);
    if (decoder?.state !== "closed") decoder?.close();
  };

  /**
   * The module may be waiting for a call to return, so it hears of this afterwards.
   * @type {(name: string, track: number, error: unknown) => void}
   */
  #fail = (name, track, error) => {
    console.warn(error);
    this.#release(name, track);
    queueMicrotask(() => this.#input("decoder_failed", track, name));
  };
}
