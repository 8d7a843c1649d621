// The browser's video encoders, and each track's latest picture. src/endpoint/video decides how they are used.

import { MediaStreamTrackProcessor, TRACKS } from "../messages.js";
import { inVp8Colours, upright } from "./frames.js";

/** @import { FromWorker, Source, Track } from "../messages.js" */
/** @import { Module } from "../../peer/worker/module.js" */

// A hidden page's own timers are slowed, so this one asks it for pictures.
const GRAB_MS = 33;
const MOST_QUEUED = 2;

export class Encoders {
  /** @type {Map<string, VideoEncoder>} */
  #encoders = new Map();
  /** @type {Map<number, { latest?: VideoFrame, reader?: ReadableStreamDefaultReader<VideoFrame>, copy?: Track, timer?: number }>} */
  #sources = new Map();
  #input;
  #tell;

  /**
   * @param {Module["input"]} input
   * @param {(message: FromWorker) => void} tell
   */
  constructor(input, tell) {
    this.#input = input;
    this.#tell = tell;
  }

  /** @param {{ track: number, on: boolean, source?: Source }} change */
  async setSource({ track, on, source: given }) {
    const old = this.#sources.get(track);
    this.#sources.delete(track);
    old?.latest?.close();
    old?.reader?.cancel().catch(() => {});
    old?.copy?.stop();
    clearTimeout(old?.timer);
    if (!on) return;
    const { copy, frames, isBt601 = true } = { copy: undefined, frames: undefined, isBt601: undefined, ...given };
    const stream = copy && MediaStreamTrackProcessor ? new MediaStreamTrackProcessor({ track: copy }).readable : frames;
    const source = { copy, reader: stream?.getReader() };
    this.#sources.set(track, source);
    if (!source.reader) return this.takeGrabbed(track, null);
    for (;;) {
      const { value: captured } = await source.reader.read();
      if (!captured) return;
      const frame = isBt601 ? upright(captured) : await inVp8Colours(upright(captured));
      if (this.#sources.get(track) !== source) return frame.close();
      this.#take(track, frame);
    }
  }

  /**
   * @param {number} track
   * @param {VideoFrame | null} frame
   */
  takeGrabbed(track, frame) {
    if (frame) this.#take(track, upright(frame));
    const source = this.#sources.get(track);
    clearTimeout(source?.timer);
    if (source) source.timer = setTimeout(() => this.#tell({ kind: "grab", track }), GRAB_MS);
  }

  /**
   * @param {number} track
   * @param {VideoFrame} frame
   */
  #take(track, frame) {
    const source = this.#sources.get(track);
    if (!source) return frame.close();
    source.latest?.close();
    source.latest = frame;
    this.#input("picture", track, source.latest.displayWidth, source.latest.displayHeight);
    // Chromium gives no further frame of a camera while one is held.
    if (TRACKS[track] === "camera") source.latest.close();
  }

  /** @param {number[]} call */
  configure(...[track, size, width, height, kbps, framerate, layers]) {
    this.#attempt(track, size, () => {
      const encoder = this.#encoders.get(`${track} ${size}`) ?? this.#open(track, size);
      encoder.configure({
        codec: "vp8", width, height, bitrate: 1000 * kbps, framerate, latencyMode: "realtime",
        ...(layers ? { scalabilityMode: "L1T2" } : {}),
        ...(TRACKS[track] === "screen" ? { contentHint: "detail" } : {}),
      });
    });
  }

  /** @param {number[]} call */
  encode(...[track, size, timestamp, keyframe]) {
    const encoder = this.#encoders.get(`${track} ${size}`);
    const latest = this.#sources.get(track)?.latest;
    if (encoder?.state !== "configured" || !latest || encoder.encodeQueueSize >= MOST_QUEUED) return false;
    const frame = new VideoFrame(latest, { timestamp });
    this.#attempt(track, size, () => encoder.encode(frame, { keyFrame: Boolean(keyframe) }));
    frame.close();
    return true;
  }

  /** @param {number[]} call */
  close(...[track, size]) {
    const encoder = this.#encoders.get(`${track} ${size}`);
    this.#encoders.delete(`${track} ${size}`);
    if (encoder?.state !== "closed") encoder?.close();
  }

  /** @type {(track: number, size: number) => VideoEncoder} */
  #open = (track, size) => {
    const encoder = new VideoEncoder({
      output: (chunk, /** @type {EncodedVideoChunkMetadata & { svc?: { temporalLayerId: number } }} */ about = {}) => {
        const bytes = new Uint8Array(chunk.byteLength);
        chunk.copyTo(bytes);
        this.#input("encoded", track, size, chunk.timestamp, Number(chunk.type === "key"), about.svc?.temporalLayerId ?? 0, bytes);
      },
      error: (error) => this.#fail(track, size, error),
    });
    this.#encoders.set(`${track} ${size}`, encoder);
    return encoder;
  };

  /**
   * The module is waiting for this to return, so it hears of a failure afterwards.
   * @type {(track: number, size: number, work: () => void) => void}
   */
  #attempt = (track, size, work) => {
    try {
      work();
    } catch (error) {
      queueMicrotask(() => this.#fail(track, size, error));
    }
  };

  /** @type {(track: number, size: number, error: unknown) => void} */
  #fail = (track, size, error) => {
    console.warn(error);
    this.#input("encoder_failed", track, size);
  };
}
