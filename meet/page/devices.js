// The user's own switches. Off takes effect here and now, whatever the program is doing.

import { addLine, complain, retract } from "./chat.js";
import { byId } from "./elements.js";
import { blockedOf, ownOf } from "./members.js";
import { act } from "./program.js";
import { isNotedOff, noteSwitch } from "./switch_notes.js";

const CAPTURE = {
  microphone: () => navigator.mediaDevices.getUserMedia({ audio: true }),
  camera: () => navigator.mediaDevices.getUserMedia({ video: { width: 1280, height: 720, frameRate: 30 } }),
  screen: () => navigator.mediaDevices.getDisplayMedia({ video: true }),
};
const TROUBLES = {
  NotAllowedError: "the browser may not use it. Allow that from the address bar",
  NotFoundError: "none was found",
  NotReadableError: "another program may be using it",
};
const UNMUTED = "A moderator has unmuted you. Switch on whatever you want the others to get.";
// These outlast the page. A share does not.
const REMEMBERED = ["microphone", "camera"];
// A tab that is closing has its tracks ended just before it goes, which is not the user's choice.
const CLOSING_MS = 500;

function labelOf(device, { on, live }, blocked) {
  if (device === "screen") return live ? "Stop sharing" : on ? "Choosing…" : "Share screen";
  return `${device === "camera" ? "Camera" : "Mic"} ${blocked ? "muted" : live ? "on" : on ? "starting…" : "off"}`;
}

export class Devices {
  #sender;
  #onChange;
  #latest = { microphone: {}, camera: {}, screen: {} }; // each one's last press, and its track
  #name;
  #blocked = []; // by a moderator
  #mutes;

  constructor(sender, onChange) {
    this.#sender = sender;
    this.#onChange = onChange;
    for (const device in CAPTURE) {
      byId(device).onclick = () => this.#blocked.includes(device) || this.#set(device, !this.#latest[device].on);
    }
  }

  // As the user left them. Where the program and the browser differ, that is off.
  restore(view) {
    this.#name = view.name;
    for (const device in CAPTURE) byId(device).disabled = false;
    for (const device of REMEMBERED) if (view[device]) this.#set(device, !isNotedOff(view.name, device));
  }

  // A mute switches everything off, so that an unmute makes nothing live.
  follow(view) {
    const before = this.#blocked;
    this.#blocked = blockedOf(ownOf(view));
    const muted = view.mutes > (this.#mutes ?? view.mutes);
    this.#mutes = view.mutes;
    if (muted) for (const device in CAPTURE) if (this.#latest[device].on) this.#set(device, false);
    if ((muted || before.length > 0) && this.#blocked.length === 0) addLine({ kind: "notice", text: UNMUTED });
  }

  async #set(device, on) {
    this.#latest[device].track?.stop();
    const press = (this.#latest[device] = { on });
    const overtaken = () => this.#latest[device] !== press;
    if (REMEMBERED.includes(device)) noteSwitch(this.#name, device, on);
    if (on) {
      this.#onChange();
      press.track = await capture(device);
      if (overtaken()) return press.track?.stop();
      if (!press.track) return this.#set(device, false);
      const end = () => overtaken() || this.#set(device, false);
      press.track.onended = () => setTimeout(end, REMEMBERED.includes(device) ? CLOSING_MS : 0);
    }
    const told = act({ do: device, on }).then(() => (press.told = true), complain);
    if (on) await told; // or the call would drop the opening keyframe
    if (overtaken()) return;
    if (on && !press.told) return this.#set(device, false);
    this.#sender.set(device, press.track ?? null).catch(complain);
    press.live = on;
    this.#onChange();
  }

  // For good. The program keeps the switches as they were.
  release() {
    for (const device in CAPTURE) {
      this.#latest[device].track?.stop();
      this.#latest[device] = {};
      byId(device).disabled = true;
    }
    this.#blocked = [];
    this.draw();
  }

  // For when the program has gone.
  warnOfUntoldSwitches() {
    for (const device of REMEMBERED) {
      const { on, told } = this.#latest[device];
      if (on !== false || told) continue;
      const who = isNotedOff(this.#name, device) ? "Only this browser remembers" : "Nothing remembers";
      addLine({ kind: "notice", text: `${who} that you switched the ${device} off.` });
    }
  }

  draw() {
    for (const [device, press] of Object.entries(this.#latest)) {
      const button = byId(device);
      const blocked = this.#blocked.includes(device);
      button.ariaPressed = String(Boolean(press.on));
      button.ariaBusy = String(Boolean(press.on && !press.live));
      button.textContent = labelOf(device, press, blocked);
      button.classList.toggle("blocked", blocked);
    }
  }
}

async function capture(device) {
  retract(device);
  try {
    return (await CAPTURE[device]()).getTracks()[0];
  } catch (error) {
    const cancelled = device === "screen" && error.name === "NotAllowedError";
    const why = TROUBLES[error.name] ?? "the browser could not open it";
    if (!cancelled) addLine({ kind: "notice", about: device, text: `The ${device} could not be started: ${why}.` });
    return null;
  }
}
