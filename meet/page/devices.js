// The user's own switches, and why a device is off against their will. Off takes effect here and now, whatever the
// room is doing. A track goes no further than the preview until join().

import { backend } from "./backend.js";
import { canShare, capture, followChoices, listDevices } from "./capture.js";
import { addLine, complain } from "./chat.js";
import { buttonById, byId, reconcile, say, setButton, setText } from "./elements.js";
import { isLoss, messageOf } from "./errors.js";
import { media } from "./media/media.js";
import { act } from "./requests.js";

/** @import { Device, Preview, View } from "./types.js" */

/**
 * A device's latest switching, and what has come of it.
 * @typedef {object} Press
 * @property {boolean} [on]
 * @property {string} [trouble] why it is off, unless the user or a moderator did that
 * @property {MediaStreamTrack} [track]
 * @property {MediaStreamTrack} [sound] of a shared tab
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

const notes = backend.switchNotes;

/** @param {Press} press A fault leaves the user's wish standing, and a moderator's order does not. */
const isWanted = ({ on, trouble }) => Boolean(on || (trouble && trouble !== QUIETED));

/** @param {Press} press */
const stop = ({ track, sound }) => [track, sound].forEach((each) => each?.stop());

/** @type {(device: Device, press: Press, blocked: boolean) => string} */
const labelOf = (device, { on, live }, blocked) => {
  if (device === "screen") return live ? "Stop sharing" : on ? "Choosing…" : "Share screen";
  return `${device === "camera" ? "Camera" : "Mic"} ${blocked ? "muted" : live ? "on" : on ? "starting…" : "off"}`;
};

export class Devices {
  #onChange;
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

  /** @param {() => void} onChange */
  constructor(onChange) {
    this.#onChange = onChange;
  }

  /**
   * As the user left them.
   * @param {Preview} preview
   */
  begin(preview) {
    this.#name = preview.name;
    this.#muted = preview.muted;
    this.#mutes = preview.mutes;
    this.#quietings = preview.quietings;
    for (const device of DEVICES) {
      byId(device).onclick = () => {
        this.#chosen.add(device);
        if (this.#muted) return;
        this.#set(device, !this.#latest[device].on);
        this.#latest[device].byUser = true;
      };
    }
    for (const device of /** @type {const} */ (["microphone", "camera"])) {
      const wanted = preview[device] || notes.has(this.#name, device, "wanted");
      if (wanted && !this.#muted && !notes.has(this.#name, device, "off")) this.#set(device, true);
      buttonById(device).disabled = false;
    }
    byId("screen").hidden = !canShare();
    followChoices((device) => {
      if (isWanted(this.#latest[device])) this.#set(device, true);
    });
    navigator.mediaDevices.ondevicechange = () => this.#list();
    this.#list();
    this.#onChange();
  }

  /**
   * From now on the others get whatever is on.
   * @param {string} name which may not be the one that the preview offered
   */
  join(name) {
    if (this.#released) return;
    this.#joined = true;
    this.#name = name;
    buttonById("screen").disabled = false;
    for (const device of REMEMBERED) {
      const press = this.#latest[device];
      if (press.on && !this.#chosen.has(device) && notes.has(name, device, "off")) {
        this.#set(device, false);
        continue;
      }
      press.live = false;
      notes.set(name, device, isWanted(press) ? "wanted" : "off");
      // The others would see a blank tile for as long as the browser is asking.
      if (press.on && !press.track) act({ do: device, on: false }).catch(complain);
      else this.#publish(device, press);
    }
  }

  /**
   * A mute switches everything off, so that an unmute makes nothing live.
   * @param {View} view
   */
  follow({ muted, mutes, quietings, may }) {
    this.#muted = muted;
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

  /** @param {Device} device */
  trackOf(device) {
    return this.#latest[device].track;
  }

  #list() {
    listDevices((device) => this.trackOf(device));
  }

  /** @type {(device: Device, on: boolean, trouble?: string) => Promise<void>} */
  #set = async (device, on, trouble = "") => {
    if (on && device === "screen" && !this.#mayShare) return this.#set(device, false, NO_SHARING);
    stop(this.#latest[device]);
    /** @type {Press} */
    const press = (this.#latest[device] = { on, trouble });
    const wanted = isWanted(press);
    // In the preview, the user may yet turn out to be someone else.
    if (REMEMBERED.includes(device) && (this.#joined || !wanted)) notes.set(this.#name, device, wanted ? "wanted" : "off");
    this.#onChange();
    if (on) {
      try {
        ({ track: press.track, sound: press.sound } = await capture(device));
      } catch (error) {
        return this.#fail(device, press, messageOf(error));
      }
      if (this.#latest[device] !== press) return stop(press);
      press.track.onended = () => this.#fail(device, press, ENDED[device]);
      press.track.onmute = press.track.onunmute = this.#onChange;
      this.#list();
    }
    if (this.#joined) return this.#publish(device, press);
    press.live = on;
    this.#onChange();
  };

  /**
   * Every way in which a device goes off by itself ends here, so that none goes unsaid.
   * @param {Device} device
   * @param {Press} press
   * @param {string} trouble
   */
  #fail(device, press, trouble) {
    if (this.#latest[device] === press && press.on) this.#set(device, false, trouble);
  }

  /**
   * @param {Device} device
   * @param {Press} press
   */
  async #publish(device, press) {
    const on = Boolean(press.on);
    /** @param {unknown} error */
    const fail = (error) => isLoss(error) || this.#fail(device, press, `Your ${device} could not be sent to the others.`);
    const told = act({ do: device, on, sound: Boolean(press.sound) }).then(() => (press.told = true), fail);
    if (on) await told; // or the call would drop the opening keyframe
    if (this.#latest[device] !== press || (on && !press.told)) return;
    if (on && REMEMBERED.includes(device)) notes.set(this.#name, device, "");
    await media.send(device, press.track ?? null, press.sound).catch(fail);
    press.live = on;
    this.#onChange();
  }

  /** For good. The room keeps the switches as they were. */
  release() {
    this.#released = true;
    for (const device of DEVICES) {
      stop(this.#latest[device]);
      this.#latest[device] = {};
      if (device !== "microphone") media.send(device, null).catch(() => {}); // its Worker may hold a copy
      buttonById(device).disabled = true;
    }
    this.draw();
  }

  /** For when the room has gone. */
  warnOfUntoldSwitches() {
    for (const device of REMEMBERED) {
      const { on, told, byUser } = this.#latest[device];
      if (on || told || !byUser) continue;
      const who = notes.has(this.#name, device, "off") ? "Only this browser remembers" : "Nothing remembers";
      addLine({ kind: "notice", text: `${who} that you switched the ${device} off.` });
    }
  }

  draw() {
    for (const device of DEVICES) {
      const press = this.#latest[device];
      const button = byId(device);
      button.ariaPressed = String(Boolean(press.on));
      button.ariaBusy = String(Boolean(press.on && !press.live));
      say(button, labelOf(device, press, this.#muted));
      button.classList.toggle("blocked", this.#muted);
    }
    this.#drawTroubles();
  }

  #drawTroubles() {
    const troubles = DEVICES.map((key) => {
      const press = this.#latest[key];
      return { key, press, text: press.trouble || (press.track?.muted ? SILENCED[key] : "") };
    });
    reconcile(byId("troubles"), "trouble", troubles.filter(({ text }) => text), (row, { key, press, text }) => {
      setText(row, "span", text);
      setButton(row, "button", { shown: Boolean(press.trouble), label: `Dismiss the notice about your ${key}`,
        onPress: () => this.#set(key, false) });
    });
  }
}
