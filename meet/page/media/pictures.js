// The other members' cameras and screens, each on a canvas of its own that the gallery places.

import { TRACKS } from "./messages.js";

// A camera that comes back must not begin with the last frame from before it went.
const FRESH_MS = 1000;

/** @type {Map<string, { canvas: HTMLCanvasElement, drawnAt: number }>} */
const pictures = new Map();

/** @type {(name: string, track: string) => { canvas: HTMLCanvasElement, drawnAt: number }} */
const pictureOf = (name, track) => {
  const key = `${track} ${name}`;
  const picture = pictures.get(key) ?? { canvas: Object.assign(document.createElement("canvas"), { width: 0 }), drawnAt: 0 };
  pictures.set(key, picture);
  return picture;
};

/**
 * It has no width until it has a picture.
 * @param {string} name
 * @param {"camera" | "screen"} track
 */
export function canvasOf(name, track) {
  const { canvas, drawnAt } = pictureOf(name, track);
  if (track === "camera" && !canvas.isConnected && performance.now() - drawnAt > FRESH_MS) canvas.width = 0;
  return canvas;
}

/**
 * @param {import("./messages.js").Decoded} decoded
 * @param {() => void} onBlanked The browser has wiped the canvas, as it does when its graphics driver restarts.
 */
export function draw({ name, track, frame, quarterTurns }, onBlanked) {
  const picture = pictureOf(name, TRACKS[track]);
  const { canvas } = picture;
  if (!frame) {
    canvas.width = 0;
    if (!canvas.isConnected) pictures.delete(`${TRACKS[track]} ${name}`);
    return;
  }
  const { displayWidth, displayHeight } = frame;
  const [width, height] = quarterTurns % 2 ? [displayHeight, displayWidth] : [displayWidth, displayHeight];
  if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
  canvas.oncontextrestored = onBlanked;
  const context = canvas.getContext("2d", { alpha: false });
  context?.setTransform(new DOMMatrix().translate(width / 2, height / 2).rotate(90 * quarterTurns));
  context?.drawImage(frame, -displayWidth / 2, -displayHeight / 2);
  frame.close();
  picture.drawnAt = performance.now();
}
