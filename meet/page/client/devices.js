// The user's own switches, and why a device is off against their will. Off takes effect here and now, whatever the
// room is doing. A track goes no further than the preview until join().

import { media } from "../media/media.js";
import { capture } from "./capture.js";
import { isLoss, messageOf } from "./errors.js";
import { followOwnTrack } from "./own_track.js";

/** @import { Device, Preview, RoomRequest, SwitchNotes, View } from "../types.js" */

/**
 * @typedef {object} DeviceState
 * @property {boolean} on as the user has asked
 * @property {boolean} live the track is in the preview or the call
 * @property {MediaStreamTrack | undefined} track
 * @property {boolean} hasSound a shared tab's
 * @property {string} trouble a sentence on why it is off against the user's will, or gives nothing
 */

/**
 * A device's latest switching, and what has come of it.
 * @typedef {object} Press
 * @property {boolean} [on]
 * @property {string} [trouble] why it is off, unless the user or a moderator did that
 * @property {MediaStreamTrack} [track]
 * @property {MediaStreamTrack} [sound] of a shared tab
 * @property {MediaStreamTrack} [own] the application's, of which `track` is a copy. It stays after a fault
 * @property {AbortController} [following] that one
 * @property {boolean} [byUser]
 * @property {boolean} [told] the room knows
 * @property {boolean} [live] the track is in the preview or the call
 */

/** @type {Device[]} These outlast the page. A share does not. */
const REMEMBERED = ["microphone", "camera"];
/** @type {Device[]} */
const DEVICES = [...REMEMBERED, "screen"];
const ENDED = {
  microphone: "Nobody can hear you, because your microphone was unplugged or taken away.",
  camera: "Nobody can see you, because your camera was unplugged or taken away.",
  screen: "Your screen is no longer being shared.",
};
// By a key, a shutter or a phone call. A screen that merely stands still counts as muted too.
const SILENCED = {
  microphone: "Nobody can hear you, because your microphone is muted outside this page.",
  camera: "Nobody can see you, because your camera gives no picture.",
  screen: "",
};
const QUIETED = "A moderator has switched your microphone off, and you can switch it on again to speak.";
const NO_SHARING = "Only moderators may share a screen in this meeting.";

/** @type {SwitchNotes} */
const FORGETFUL = { has: () => false, set() {} };

/** @param {Press} press A fault leaves the user's wish standing, and a moderator's order does not. */
const isWanted = ({ on, trouble }) => Boolean(on || (trouble && trouble !== QUIETED));

/** @param {Press} press */
function stop({ track, sound, following }) {
  track?.stop();
  sound?.stop();
  following?.abort();
}

export class Devices {
  /** The ids of the microphone and the camera to open next, from enumerateDevices(). */
  preferred = { microphone: "", camera: "", screen: "" };
  /** @type {Device[]} Those that the user switched off, and the member never learnt of it before it stopped. */
  untold = [];
  #send;
  #onChange;
  #notes;
  /** @type {Record<Device, Press>} */
  #latest = { microphone: {}, camera: {}, screen: {} };
  /** @type {Set<Device>} by this user, and not just left so by the one whose name the preview offered */
  #chosen = new Set();
  #joined = false;
  #name = "";
  #muted = false;
  #mutes = 0;
  #quietings = 0;
  #mayShare = true;
  #released = false;

  /**
   * @param {(request: RoomRequest) => Promise<unknown>} send
   * @param {() => void} onChange
   * @param {SwitchNotes} notes
   */
  constructor(send, onChange, notes = FORGETFUL) {
    this.#send = send;
    this.#onChange = onChange;
    this.#notes = notes;
  }

  /** By a moderator, or because only moderators may speak. Nothing can be switched on meanwhile. */
  get muted() {
    return this.#muted;
  }

  /**
   * @param {Device} device
   * @returns {DeviceState}
   */
  get(device) {
    const { on = false, live = false, track, sound, trouble } = this.#latest[device];
    const silence = track?.muted ? SILENCED[device] : "";
    return { on, live: on && live, track, hasSound: sound?.readyState === "live", trouble: trouble || silence };
  }

  /**
   * Resolves with whether the device is now as asked. If not, get() has the trouble, or a moderator has muted the user.
   * @param {Device} device
   * @param {boolean | MediaStreamTrack} on or a track of the application's own, of which a copy is sent
   */
  async set(device, on) {
    if (!DEVICES.includes(device)) throw new TypeError(`There is no device "${device}".`);
    const own = on instanceof MediaStreamTrack ? on : undefined;
    if (own && (own.kind === "audio") !== (device === "microphone")) throw new TypeError(`That track is not one for a ${device}.`);
    this.#chosen.add(device);
    if (this.#muted || this.#released) return !on;
    if (own?.readyState === "ended") return this.#set(device, false).then(() => false);
    const setting = this.#set(device, Boolean(on), "", own);
    this.#latest[device].byUser = true;
    await setting;
    return this.get(device).live === Boolean(on);
  }

  /**
   * Changes to another microphone or camera, without switching it on. It never replaces the application's own track.
   * @param {Device} device
   * @param {string} id
   */
  async choose(device, id) {
    this.preferred[device] = id;
    const press = this.#latest[device];
    if (isWanted(press) && !press.own) await this.#set(device, true);
  }

  /**
   * Switches on what the user of that name left on.
   * @param {Preview} preview
   */
  resume(preview) {
    this.#name = preview.name;
    this.#muted = preview.muted;
    this.#mutes = preview.mutes;
    this.#quietings = preview.quietings;
    for (const device of /** @type {const} */ (["microphone", "camera"])) {
      const wanted = preview[device] || this.#notes.has(this.#name, device, "wanted");
      if (wanted && !this.#muted && !this.#notes.has(this.#name, device, "off")) this.#set(device, true);
    }
    this.#onChange();
  }

  /**
   * @internal From now on the others get whatever is on.
   * @param {string} name which may not be the one that the preview offered
   */
  join(name) {
    if (this.#released) return;
    this.#joined = true;
    this.#name = name;
    for (const device of REMEMBERED) {
      const press = this.#latest[device];
      if (press.on && !this.#chosen.has(device) && this.#notes.has(name, device, "off")) {
        this.#set(device, false);
        continue;
      }
      press.live = false;
      this.#notes.set(name, device, isWanted(press) ? "wanted" : "off");
      // The others would see a blank tile for as long as the browser is asking.
      if (press.on && !press.track) this.#send({ do: device, on: false }).catch(() => {});
      else this.#publish(device, press);
    }
  }

  /**
   * @internal A mute switches everything off, so that an unmute makes nothing live.
   * @param {View} view
   */
  follow({ muted, mutes, quietings, may }) {
    this.#muted = muted || !may.speak;
    this.#mayShare = may.share;
    if (!may.share && this.#latest.screen.on) this.#set("screen", false, NO_SHARING);
    if (may.share && this.#latest.screen.trouble === NO_SHARING) this.#set("screen", false);
    if (this.#quietings !== (this.#quietings = quietings)) {
      this.#latest.screen.sound?.stop();
      if (this.#latest.microphone.on) this.#set("microphone", false, QUIETED);
    }
    if (mutes === this.#mutes) return;
    this.#mutes = mutes;
    for (const device of DEVICES) {
      if (this.#latest[device].on || this.#latest[device].trouble) this.#set(device, false);
    }
  }

  /** @type {(device: Device, on: boolean, trouble?: string, own?: MediaStreamTrack) => Promise<void>} */
  #set = async (device, on, trouble = "", own = undefined) => {
    if (on && device === "screen" && !this.#mayShare) return this.#set(device, false, NO_SHARING);
    stop(this.#latest[device]);
    /** @type {Press} */
    const press = (this.#latest[device] = { on, trouble, own });
    const wanted = isWanted(press);
    // In the preview, the user may yet turn out to be someone else.
    if (REMEMBERED.includes(device) && (this.#joined || !wanted)) this.#notes.set(this.#name, device, wanted ? "wanted" : "off");
    this.#onChange();
    if (on) {
      try {
        ({ track: press.track, sound: press.sound } = own ? { track: own.clone(), sound: undefined } : await capture(device, this.preferred[device]));
      } catch (error) {
        return this.#fail(device, press, messageOf(error));
      }
      if (this.#latest[device] !== press) return stop(press);
      press.track.onended = () => this.#fail(device, press, ENDED[device]);
      press.track.onmute = press.track.onunmute = this.#onChange;
      this.#followOwn(device, press);
    }
    if (this.#joined) return this.#publish(device, press);
    press.live = on;
    this.#onChange();
  };

  /**
   * @param {Device} device
   * @param {Press} press
   */
  #followOwn(device, press) {
    const { own, track } = press;
    if (!own || !track) return;
    press.following = new AbortController();
    followOwnTrack(own, () => {
      track.enabled = own.enabled;
      if (own.readyState === "ended") this.#set(device, false);
    }, press.following.signal);
  }

  /**
   * Every way in which a device goes off by itself ends here, so that none goes unsaid.
   * @param {Device} device
   * @param {Press} press
   * @param {string} trouble
   */
  #fail(device, press, trouble) {
    if (this.#latest[device] === press && press.on) this.#set(device, false, trouble, press.own);
  }

  /**
   * @param {Device} device
   * @param {Press} press
   */
  async #publish(device, press) {
    const on = Boolean(press.on);
    /** @param {unknown} error */
    const fail = (error) => isLoss(error) || this.#fail(device, press, `Your ${device} could not be sent to the others.`);
    const told = this.#send({ do: device, on, sound: Boolean(press.sound) }).then(() => (press.told = true), fail);
    if (on) await told; // or the call would drop the opening keyframe
    if (this.#latest[device] !== press || (on && !press.told)) return;
    if (on && REMEMBERED.includes(device)) this.#notes.set(this.#name, device, "");
    await media.send(device, press.track ?? null, press.sound).catch(fail);
    press.live = on;
    this.#onChange();
  }

  /** @internal For good. The room keeps the switches as they were. */
  release() {
    if (this.#released) return;
    this.#released = true;
    this.untold = REMEMBERED.filter((device) => {
      const { on, told, byUser } = this.#latest[device];
      return !on && !told && byUser;
    });
    for (const device of DEVICES) {
      stop(this.#latest[device]);
      this.#latest[device] = {};
      if (device !== "microphone") media.send(device, null).catch(() => {}); // its Worker may hold a copy
    }
    this.#onChange();
  }
}
