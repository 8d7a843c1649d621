// The picture of a recording: the gallery's large tiles, each with its name.

import { sizeOf, unseenVideo } from "../client/index.js";
import { fit } from "../gallery.js";

/** @import { Tile } from "../tiles.js" */

const WIDTH = 1280;
const HEIGHT = 720;
const STILL_EVERY_MS = 1000;

// A hidden page's own timers run once a second. It loads now, since the server may be away when a recording begins.
const clock = new Worker(new URL("../recording/worker/clock.js", import.meta.url), { type: "module" });
const own = unseenVideo();

export class Stage {
  #canvas = Object.assign(document.createElement("canvas"), { width: WIDTH, height: HEIGHT });
  #pen = /** @type {CanvasRenderingContext2D} */ (this.#canvas.getContext("2d", { alpha: false }));
  #tiles;
  #drawnAt = -Infinity;
  track = this.#canvas.captureStream().getVideoTracks()[0];

  /** @param {() => Tile[]} tiles */
  constructor(tiles) {
    this.#tiles = tiles;
    clock.onmessage = () => {
      clock.postMessage(null);
      this.#draw();
    };
    clock.postMessage(null);
  }

  close() {
    clock.onmessage = null;
    this.track.stop();
    own.srcObject = null;
  }

  /** @param {MediaStreamTrack} track the user's own camera or screen. The stage never has both */
  #play(track) {
    if (/** @type {MediaStream | null} */ (own.srcObject)?.getTracks()[0] !== track) {
      own.srcObject = new MediaStream([track]);
      own.play().catch(() => {});
    }
    return own;
  }

  #draw() {
    const tiles = this.#tiles();
    const moves = tiles.some(({ track, picture }) => track || picture);
    if (!moves && performance.now() - this.#drawnAt < STILL_EVERY_MS) return;
    this.#drawnAt = performance.now();
    const { width, height, columns } = fit(tiles.length, WIDTH, HEIGHT, 0);
    const top = (HEIGHT - height * Math.ceil(tiles.length / columns)) / 2;
    const left = (WIDTH - width * columns) / 2;
    this.#pen.fillStyle = "#14161b";
    this.#pen.fillRect(0, 0, WIDTH, HEIGHT);
    tiles.forEach((tile, at) => {
      this.#pen.translate(left + width * (at % columns), top + height * Math.floor(at / columns));
      this.#drawTile(tile, width, height);
      this.#pen.resetTransform();
    });
  }

  /**
   * @param {Tile} tile
   * @param {number} width
   * @param {number} height
   */
  #drawTile({ name, track, picture: theirs }, width, height) {
    const pen = this.#pen;
    const picture = track ? this.#play(track) : theirs;
    const [across, down] = picture ? sizeOf(picture) : [];
    if (!picture || !across || !down) {
      Object.assign(pen, { fillStyle: "#eceef2", font: `${height / 8}px system-ui`, textAlign: "center" });
      return pen.fillText(name, width / 2, height / 2, 0.9 * width);
    }
    const scale = Math.min(width / across, height / down);
    pen.drawImage(picture, (width - across * scale) / 2, (height - down * scale) / 2, across * scale, down * scale);
    Object.assign(pen, { fillStyle: "#000d", font: "20px system-ui", textAlign: "left" });
    pen.fillRect(0, height - 32, Math.min(pen.measureText(name).width + 20, width), 32);
    pen.fillStyle = "#eceef2";
    return pen.fillText(name, 10, height - 9, width - 20);
  }
}
