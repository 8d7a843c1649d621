// The other members' cameras and screens, each in an element of its own that the gallery places.
//
// A camera's is a <video> where the Worker can write a track, since the compositor then draws it with no copy and without
// the page's thread. Otherwise it is a canvas. So is a screen's: it may stand still for an hour, and a <video> that is
// moved or paused meanwhile would have no frame to go on with.

import { TRACKS } from "./messages.js";

/** @typedef {HTMLVideoElement | HTMLCanvasElement} Picture */
/** @typedef {new (options: { kind: "video" }) => MediaStreamTrack & { writable: WritableStream<VideoFrame> }} Generator */

// A camera that comes back must not begin with the last frame from before it went.
const FRESH_MS = 1000;
const { MediaStreamTrackGenerator } = /** @type {{ MediaStreamTrackGenerator?: Generator }} */ (globalThis);

/** @type {Map<string, { element: Picture, usedAt: number }>} */
const pictures = new Map();

/** @type {(name: string, track: string) => { element: Picture, usedAt: number }} */
const entryOf = (name, track) => {
  const key = `${track} ${name}`;
  const entry = pictures.get(key) ?? { element: track === "camera" && MediaStreamTrackGenerator ? newVideo() : newCanvas(), usedAt: 0 };
  pictures.set(key, entry);
  return entry;
};

const newCanvas = () => Object.assign(document.createElement("canvas"), { width: 0 });

function newVideo() {
  const video = Object.assign(document.createElement("video"), { autoplay: true, muted: true, playsInline: true, disablePictureInPicture: true });
  video.onpause = () => video.isConnected && video.play().catch(() => {}); // as by a media key
  return video;
}

/**
 * Both are 0 until it has a picture.
 * @param {Picture} picture
 */
export const sizeOf = (picture) => ("videoWidth" in picture ? [picture.videoWidth, picture.videoHeight] : [picture.width, picture.height]);

/**
 * Ask again whenever it is put into the document, since a <video> pauses as it is taken out.
 * @param {string} name
 * @param {"camera" | "screen"} track
 */
export function pictureOf(name, track) {
  const entry = entryOf(name, track);
  const { element } = entry;
  const isStale = track === "camera" && !element.isConnected && performance.now() - entry.usedAt > FRESH_MS;
  if ("videoWidth" in element) {
    entry.usedAt = performance.now();
    if (isStale) element.load();
    if (element.paused && element.srcObject) element.play().catch(() => {});
  } else if (isStale) element.width = 0;
  return element;
}

/**
 * @param {import("./messages.js").Decoded} decoded
 * @param {(message: import("./messages.js").ToWorker, transfer?: Transferable[]) => void} tell the Worker
 */
export function draw({ name, track, frame, quarterTurns }, tell) {
  const entry = entryOf(name, TRACKS[track]);
  const { element } = entry;
  if (!frame) {
    blank(element);
    if (!element.isConnected) pictures.delete(`${TRACKS[track]} ${name}`);
  } else if ("videoWidth" in element) {
    // Only the first frame comes here. The Worker writes the rest to the track.
    frame.close();
    blank(element);
    const generator = new (/** @type {Generator} */ (MediaStreamTrackGenerator))({ kind: "video" });
    element.srcObject = new MediaStream([generator]);
    tell({ kind: "outlet", name, track, frames: generator.writable }, [generator.writable]);
  } else {
    // The browser wipes a canvas when its graphics driver restarts.
    element.oncontextrestored = () => tell({ kind: "blanked", name, track });
    paint(element, frame, quarterTurns);
    entry.usedAt = performance.now();
  }
}

export function forgetPictures() {
  for (const { element } of pictures.values()) blank(element);
  pictures.clear();
}

/** @param {Picture} element */
function blank(element) {
  if (!("videoWidth" in element)) return void (element.width = 0);
  /** @type {MediaStream | null} */ (element.srcObject)?.getTracks()[0].stop();
  element.srcObject = null;
}

/** @type {(canvas: HTMLCanvasElement, frame: VideoFrame, quarterTurns: number) => void} */
function paint(canvas, frame, quarterTurns) {
  const { displayWidth, displayHeight } = frame;
  const [width, height] = quarterTurns % 2 ? [displayHeight, displayWidth] : [displayWidth, displayHeight];
  if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
  const context = canvas.getContext("2d", { alpha: false });
  context?.setTransform(new DOMMatrix().translate(width / 2, height / 2).rotate(90 * quarterTurns));
  context?.drawImage(frame, -displayWidth / 2, -displayHeight / 2);
  frame.close();
}
