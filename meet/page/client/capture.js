// The browser's microphones, cameras and screens: which to open, and why one would not.

/** @import { Device } from "../types.js" */

// A phone codes VP8 in software, and a larger picture would only heat it.
const PICTURE = { ...(/Mobi|Android/.test(navigator.userAgent) ? { width: 640, height: 360 } : { width: 1280, height: 720 }), frameRate: 30 };
// The sound of this tab, or of the whole computer, would send the others their own voices.
const SHARE = {
  video: true, audio: { echoCancellation: false, noiseSuppression: false, autoGainControl: false },
  selfBrowserSurface: "exclude", systemAudio: "exclude", windowAudio: "exclude",
};
const hasEncoders = "VideoEncoder" in window;
/** @type {Record<string, string>} */
const CAUSES = {
  NotAllowedError: "the browser may not use it, which you can allow from the address bar",
  NotFoundError: "none was found",
  NotReadableError: "another program may be using it",
};

/** Phones cannot. */
export const canShare = () => Boolean(navigator.mediaDevices?.getDisplayMedia) && hasEncoders;

/**
 * The one that the user chose if it is plugged in, and otherwise the browser's own choice.
 * @param {Device} device
 * @param {string} chosen
 */
async function open(device, chosen) {
  const { mediaDevices } = navigator;
  if (device === "screen") return mediaDevices.getDisplayMedia(SHARE);
  /** @param {MediaTrackConstraints} which */
  const ask = (which) => mediaDevices.getUserMedia(device === "camera" ? { video: { ...PICTURE, ...which } } : { audio: which });
  if (!chosen) return ask({});
  return ask({ deviceId: { exact: chosen } }).catch((error) => {
    if (!["OverconstrainedError", "NotFoundError"].includes(error.name)) throw error;
    return ask({});
  });
}

/**
 * A browser reports a share that its user cancelled in the same way as one that it may not make.
 * @param {Device} device
 * @param {Error} error
 */
function whyNot(device, { name, message }) {
  const refused = name === "NotAllowedError";
  const cause = refused && /system/i.test(message) ? "your computer's privacy settings do not let the browser use it"
    : refused && device === "screen" ? "that was cancelled, or is not allowed here"
      : CAUSES[name] ?? "the browser could not open it";
  return `Your ${device} ${device === "screen" ? "is not being shared" : "could not be started"}: ${cause}.`;
}

/**
 * A shared tab may bring its `sound`. Rejects with a sentence for the user.
 * @param {Device} device
 * @param {string} chosen the id of a microphone or camera
 */
export async function capture(device, chosen) {
  if (device === "camera" && !hasEncoders) throw new Error("This browser can neither send nor show pictures, so you have only sound.");
  try {
    const stream = await open(device, chosen);
    const [track, sound] = [...stream.getVideoTracks(), ...stream.getAudioTracks()];
    return { track, sound };
  } catch (error) {
    throw new Error(whyNot(device, /** @type {Error} */ (error)), { cause: error });
  }
}
