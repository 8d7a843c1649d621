// What the page's thread, the media Worker and the AudioWorklet tell each other.

/** In the order of the C++'s tracks. */
export const TRACKS = /** @type {const} */ (["microphone", "camera", "screen"]);

/**
 * One stream's statistics. One with no name is the user's own.
 * @typedef {{name: string, track: string, [figure: string]: string | number}} Row
 */

/** @typedef {{ stop(): void }} Track A MediaStreamTrack, which TypeScript does not know in Workers. */

/**
 * Where a video track's frames come from. Chromium gives the page a stream, and Safari reads a track only in a Worker.
 * With neither, the page grabs them.
 * @typedef {{frames: ReadableStream<VideoFrame>, isBt601: boolean} | {copy: Track}} Source
 */

/** @typedef {new (options: { track: Track, maxBufferSize?: number }) => { readable: ReadableStream }} Processor */

/**
 * `member` is a port of the member's Worker, or the address of lanternhall-meet's WebSocket.
 * @typedef {{kind: "connect", member: MessagePort | string}
 *   | {kind: "sound card", port: MessagePort, hz: number}
 *   | {kind: "output", latencyMs: number, keepAudible: boolean}
 *   | {kind: "sending", track: number, on: boolean, source?: Source, sounds?: ReadableStream<AudioData>}
 *   | {kind: "picture", track: number, frame: VideoFrame | null}
 *   | {kind: "outlet", name: string, track: number, frames: WritableStream<VideoFrame>}
 *   | {kind: "drawn"}
 *   | {kind: "blanked", name: string, track: number}
 *   | {kind: "statistics"}} ToWorker
 */

/** @typedef {{name: string, track: number, frame: VideoFrame | null, quarterTurns: number}} Decoded no frame ends it */

/**
 * @typedef {{kind: "decoded", pictures: Decoded[]}
 *   | {kind: "grab", track: number}
 *   | {kind: "unable", name: string, track: number}
 *   | {kind: "echo"}
 *   | {kind: "down", down: boolean}
 *   | {kind: "loaded", soundCard: SoundCard, readsTracks: boolean}
 *   | {kind: "failed"}
 *   | {kind: "statistics", rows: Row[]}} FromWorker
 */

/** @typedef {{script: Blob, code: ArrayBuffer}} SoundCard What the AudioWorklet runs. */

/**
 * The time by Date.now(), and either samples from the microphone or the mixer's report.
 * @typedef {[at: number, isRecorded: boolean, bytes: ArrayBuffer]} FromCard
 */

export const { MediaStreamTrackProcessor } = /** @type {{ MediaStreamTrackProcessor?: Processor }} */ (globalThis);
