// One recording: everyone's sound and the stage, coded by the browser into one file.

import { call } from "../backend.js";
import { shelf } from "./shelf.js";
import { Stage } from "./stage.js";

const PART_MS = 2000;
const RATES = { videoBitsPerSecond: 1_200_000, audioBitsPerSecond: 64_000, videoKeyFrameIntervalDuration: 5000 };

export const mimeType = ["video/webm;codecs=vp8,opus", "video/mp4"].find((type) => window.MediaRecorder?.isTypeSupported(type));

export class Recorder {
  began = Date.now();
  /** @type {Blob[]} the last parts, if the browser would not store them. That ends the recording */
  unstored = [];
  /** Settles once every part is stored, however the recording has ended. */
  finished;
  /** The browser ended it by itself, as Chromium may after it has been frozen. */
  brokeOff = false;
  /** Nobody has asked it to stop, not even since it broke off. */
  isWanted = true;
  /** The browser has deleted its first parts, without which no later one plays. */
  isLost = false;
  #sound = call.mixSound();
  #stage;
  #coder;
  #parts = 0;
  #storing = Promise.resolve();
  #onStop = () => {};
  #started = false;
  #stopped = false;

  /** @param {() => import("../tiles.js").Tile[]} tiles */
  constructor(tiles) {
    this.#stage = new Stage(tiles);
    this.#coder = new MediaRecorder(new MediaStream([this.#stage.track, this.#sound.track]), { mimeType, ...RATES });
    this.#coder.ondataavailable = ({ data }) => (this.#storing = this.#storing.then(() => this.#store(data)));
    const stopped = new Promise((resolve) => (this.#coder.onstop = this.#onStop = () => resolve(null)));
    const closed = stopped.then(() => this.#close());
    this.finished = shelf.hide(this.began, closed).catch(() => closed);
    shelf.watch(() => {
      if (!this.hasParts) return;
      this.isLost = true;
      if (this.#coder.state !== "inactive") this.#coder.stop();
    });
  }

  /** @param {boolean} announced Nothing is recorded unless the others are being told so. */
  follow(announced) {
    const { state } = this.#coder;
    if (this.#stopped) return;
    if (announced && !this.#started) this.#coder.start(PART_MS);
    this.#started ||= announced;
    if (announced && state === "paused") this.#coder.resume();
    if (!announced && state === "recording") this.#coder.pause();
  }

  /** False if it had stopped already. */
  stop() {
    this.isWanted = false;
    if (this.#stopped) return false;
    this.#stopped = true;
    if (this.#coder.state === "inactive") this.#onStop();
    else this.#coder.stop();
    return true;
  }

  /** @param {Blob} part */
  async #store(part) {
    if (part.size === 0 || this.isLost) return;
    const stored = this.unstored.length === 0 && await shelf.add(this.began, this.#parts++, part).then(() => true, () => false);
    if (stored || this.isLost) return;
    this.unstored.push(part);
    this.stop();
  }

  get hasParts() {
    return this.#parts > 0;
  }

  #close() {
    this.brokeOff = !this.#stopped;
    this.#stopped = true;
    this.#sound.close();
    this.#stage.close();
    return this.#storing;
  }
}
