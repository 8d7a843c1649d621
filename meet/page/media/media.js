// Sound and picture, both ways. A Worker codes and plays them, and this passes it the devices and the screen.

import { mustBeAudible, stayAwake } from "./awake.js";
import { hasFalseColourSpace } from "./colours.js";
import { Grabber } from "./grabber.js";
import { loadWorker } from "./loading.js";
import { MediaStreamTrackProcessor, TRACKS } from "./messages.js";
import { draw, forgetPictures } from "./pictures.js";
import { unseenVideo } from "./playing.js";
import { Sound } from "./sound.js";

/** @import { Device } from "../types.js" */
/** @import { FromWorker, Row, ToWorker } from "./messages.js" */

const FAILED = "Sound and picture have stopped in this page, so reload it.";
const HELD = "Nobody sees your picture until you click in this page, because the browser lets nothing play by itself.";
const UNLOADED = "Sound and picture could not be loaded yet, and this page keeps trying.";

// Half a second of a microphone's pieces, for a Worker that is held up.
const MOST_WAITING_SOUNDS = 50;

/** @type {ReturnType<typeof loadWorker> | undefined} */
let loading;
/** @type {Sound | undefined} */
let sound;
/** @type {(message: ToWorker, transfer?: Transferable[]) => Promise<void>} */
const tell = async (message, transfer = []) => (await loading)?.worker.postMessage(message, transfer);

/** @type {Record<Device, MediaStreamTrack | null>} */
const tracks = { microphone: null, camera: null, screen: null };
/** @type {Map<number, Grabber>} */
const grabbers = new Map();
const grabbedVideos = TRACKS.map(unseenVideo);
let isPictureHeld = false;
/** @type {((rows: Row[]) => void)[]} */
const awaitingRows = [];
/** @type {MediaStreamTrack | null} */
let sharedSound = null;
let down = false;
let failure = "";
/** @type {{ onChange(): void, onTrouble(text: string): void }} */
let listener = { onChange() {}, onTrouble() {} };

/** @param {string} notice */
function setFailure(notice) {
  failure = notice;
  listener.onChange();
}

/** @type {(name: string, device: Device) => string} */
const inability = (name, device) =>
  name ? `This browser cannot show ${name}'s ${device}.` : `This browser cannot send your ${device}, so nobody sees it.`;

function followGrabbers() {
  if (isPictureHeld !== (isPictureHeld = [...grabbers.values()].some(({ isHeld }) => isHeld))) listener.onChange();
}

/** @param {MessageEvent<FromWorker>} event */
function onMessage({ data }) {
  if (data.kind === "decoded") {
    for (const picture of data.pictures) draw(picture, tell);
    tell({ kind: "drawn" });
  }
  if (data.kind === "grab") {
    grabbers.get(data.track)?.grab();
    followGrabbers();
  }
  if (data.kind === "unable") listener.onTrouble(inability(data.name, TRACKS[data.track]));
  if (data.kind === "echo") sound?.onEcho();
  if (data.kind === "down" && down !== (down = data.down)) listener.onChange();
  if (data.kind === "failed") setFailure(FAILED);
  if (data.kind === "statistics") awaitingRows.shift()?.(data.rows);
}

/** @param {Promise<void>} [after] what should have the line first */
function open(after = Promise.resolve()) {
  if (loading) return;
  const own = (loading = after.then(() => loadWorker(() => setFailure(UNLOADED))));
  own.then(({ worker }) => {
    if (loading !== own) return;
    worker.onerror = () => setFailure(FAILED);
    worker.onmessage = onMessage;
    setFailure("");
  });
  const opened = (sound = new Sound(own.then(({ soundCard }) => soundCard), {
    onCard: (port, hz) => tell({ kind: "sound card", port, hz }, [port]),
    onLook: () => tell({ kind: "output", latencyMs: opened.latencyMs, keepAudible: mustBeAudible() }),
    onChange: () => listener.onChange(),
    onFailure: () => setFailure(FAILED),
  }));
}

/**
 * @param {number} number
 * @param {MediaStreamTrack} track
 * @param {boolean} workerReadsTracks
 * @returns {import("./messages.js").Source | undefined}
 */
function sourceOf(number, track, workerReadsTracks) {
  if (MediaStreamTrackProcessor) return { frames: new MediaStreamTrackProcessor({ track }).readable, isBt601: hasFalseColourSpace(track) };
  // Safari pauses a grabber's <video> while its window is minimised.
  if (workerReadsTracks) return { copy: track.clone() };
  /** @param {VideoFrame | null} frame */
  const pass = (frame) => tell({ kind: "picture", track: number, frame }, frame ? [frame] : []);
  grabbers.set(number, new Grabber(grabbedVideos[number], track, pass));
  return undefined;
}

function sendSound() {
  const inputs = [tracks.microphone, sharedSound].flatMap((track) => (track?.readyState === "live" ? [track] : []));
  // Only the AudioContext can mix two.
  const sounds = MediaStreamTrackProcessor && inputs.length === 1
    ? new MediaStreamTrackProcessor({ track: inputs[0], maxBufferSize: MOST_WAITING_SOUNDS }).readable : undefined;
  sound?.setInputs(inputs, inputs.length > 0 && !sounds);
  return tell({ kind: "sending", track: TRACKS.indexOf("microphone"), on: inputs.length > 0, sounds }, sounds ? [sounds] : []);
}

export const media = {
  /** Begins to load, so call it while the user looks at the preview. It may follow close(). */
  open,

  /** Call this inside the user's click. */
  wake() {
    stayAwake(true);
    sound?.wake();
  },

  /** @param {MessagePort | string} member */
  connect: (member) => tell({ kind: "connect", member }, typeof member === "string" ? [] : [member]),

  /**
   * @param {() => void} onChange
   * @param {(text: string) => void} onTrouble
   */
  start(onChange, onTrouble) {
    listener = { onChange, onTrouble };
  },

  /**
   * With null the device is released, so that its light goes out. Resolves once the Worker has been told.
   * @param {Device} device
   * @param {MediaStreamTrack | null} track
   * @param {MediaStreamTrack | null} itsSound a screen's, which goes out mixed with the microphone's
   */
  async send(device, track, itsSound = null) {
    const number = TRACKS.indexOf(device);
    tracks[device]?.stop();
    tracks[device] = track;
    grabbers.get(number)?.close();
    grabbers.delete(number);
    followGrabbers();
    if (device === "microphone") return sendSound();
    if (device === "screen" && sharedSound !== (sharedSound = itsSound)) sendSound();
    const loaded = await loading;
    if (!loaded || tracks[device] !== track) return undefined;
    const source = track ? sourceOf(number, track, loaded.readsTracks) : undefined;
    const transfer = source ? ["copy" in source ? source.copy : source.frames] : [];
    return tell({ kind: "sending", track: number, on: Boolean(track), source }, transfer);
  },

  /** @param {Device} device */
  sent: (device) => tracks[device],
  /** @type {Sound["tap"]} */
  tap: (onStream) => sound?.tap(onStream),
  /** Whether the browser waits for a click before it plays or records. */
  isHeld: () => Boolean(sound?.isHeld),
  /** Whether the way to the member is lost. */
  isDown: () => down,
  /** What to tell the user, while nothing can play. */
  failure: () => failure || (isPictureHeld ? HELD : ""),

  close() {
    loading?.then(({ worker }) => worker.terminate());
    sound?.close();
    loading = sound = undefined;
    for (const grabber of grabbers.values()) grabber.close();
    grabbers.clear();
    for (const device of TRACKS) {
      tracks[device]?.stop();
      tracks[device] = null;
    }
    sharedSound = null;
    down = isPictureHeld = false;
    failure = "";
    for (const resolve of awaitingRows.splice(0)) resolve([]);
    forgetPictures();
    stayAwake(false);
  },
};

// For whoever debugs or tests the page.
Object.assign(window, {
  lanternhallStatistics: () => new Promise((resolve) => {
    awaitingRows.push(resolve);
    tell({ kind: "statistics" });
  }),
});
