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

/** @typedef {new (options: { track: Track }) => { readable: ReadableStream<VideoFrame> }} Processor */

/**
 * `member` is a port of the member's Worker, or the address of lanternhall-meet's WebSocket.
 * @typedef {{kind: "connect", member: MessagePort | string}
 *   | {kind: "sound card", port: MessagePort, hz: number}
 *   | {kind: "output", latencyMs: number, keepAudible: boolean}
 *   | {kind: "sending", track: number, on: boolean, source?: Source}
 *   | {kind: "picture", track: number, frame: VideoFrame | null}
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
 *   | {kind: "loaded", soundCard: Blob, readsTracks: boolean}
 *   | {kind: "failed"}
 *   | {kind: "statistics", rows: Row[]}} FromWorker
 */

/**
 * What the sound card has done since its last report, in samples, and the time by Date.now().
 * @typedef {[at: number, played: number, starved: number, queued: number, recorded: ArrayBuffer]} CardReport
 */

export const { MediaStreamTrackProcessor } = /** @type {{ MediaStreamTrackProcessor?: Processor }} */ (globalThis);
