// The buttons and lists of the user's own devices, and the notices of those that are off against their will.

import { backend, call } from "./backend.js";
import { addLine } from "./chat.js";
import { canShare } from "./client/index.js";
import { buttonById, byId, find, reconcile, say, setButton, setText } from "./elements.js";
import { keep, recall } from "./storage.js";
import { t, told } from "./words.js";

/** @import { Device, DeviceState } from "./client/index.js" */

/** @type {Device[]} */
const DEVICES = ["microphone", "camera", "screen"];
const KINDS = /** @type {const} */ ([["microphone", "audioinput"], ["camera", "videoinput"]]);

const { devices } = call;
let listedFor = ""; // which tracks were open

/** @param {Device} device */
const listOf = (device) => find(document, `#which-${device}`, HTMLSelectElement);

/** @type {(device: Device, state: DeviceState) => string} */
const labelOf = (device, { on, live }) => {
  if (device === "screen") return live ? t`Stop sharing` : on ? t`Choosing…` : t`Share screen`;
  if (device === "camera") return devices.muted ? t`Camera muted` : live ? t`Camera on` : on ? t`Camera starting…` : t`Camera off`;
  return devices.muted ? t`Mic muted` : live ? t`Mic on` : on ? t`Mic starting…` : t`Mic off`;
};

// A browser names its devices only once one of the kind has been allowed.
async function listDevices() {
  const all = await navigator.mediaDevices.enumerateDevices();
  for (const [device, kind] of KINDS) {
    const list = listOf(device);
    const current = devices.get(device).track?.getSettings().deviceId ?? recall("localStorage", device, list.value);
    const options = all.filter((each) => each.kind === kind && each.deviceId).map(({ label, deviceId }, index) =>
      new Option(label || t`Number ${index + 1}`, deviceId, false, deviceId === current));
    list.replaceChildren(...(options.length > 0 ? options : [new Option(t`The browser's choice`, "")]));
    devices.preferred[device] = recall("localStorage", device, "") || list.value;
  }
}

/**
 * As the user left them.
 * @param {import("./types.js").Preview} preview
 */
export function beginSwitches(preview) {
  for (const device of DEVICES) byId(device).onclick = () => devices.set(device, !devices.get(device).on);
  for (const [device] of KINDS) {
    devices.preferred[device] = recall("localStorage", device, "");
    buttonById(device).disabled = false;
    listOf(device).onchange = () => {
      keep("localStorage", device, listOf(device).value);
      devices.choose(device, listOf(device).value);
    };
  }
  byId("screen").hidden = !canShare();
  devices.resume(preview);
  navigator.mediaDevices.ondevicechange = listDevices;
  listDevices();
}

export function drawSwitches() {
  const states = DEVICES.map((key) => ({ key, ...devices.get(key) }));
  for (const state of states) {
    const button = byId(state.key);
    button.ariaPressed = String(state.on);
    button.ariaBusy = String(state.on && !state.live);
    say(button, labelOf(state.key, state));
    button.classList.toggle("blocked", devices.muted);
  }
  reconcile(byId("troubles"), "trouble", states.filter(({ trouble }) => trouble), (row, { key, on, trouble }) => {
    setText(row, "span", told(trouble));
    setButton(row, "button", { shown: !on, label: t`Dismiss the notice about your ${told(key)}`, onPress: () => devices.set(key, false) });
  });
  if (listedFor !== (listedFor = states.map(({ track }) => track?.id ?? "").join("")) && listedFor) listDevices();
}

/** @param {boolean} enabled */
export function enableSwitches(enabled) {
  for (const device of DEVICES) buttonById(device).disabled = !enabled;
}

/**
 * For when the room has gone.
 * @param {string} name
 */
export function warnOfUntoldSwitches(name) {
  for (const device of devices.untold) {
    const text = backend.switchNotes.has(name, device, "off") ? t`Only this browser remembers that you switched the ${told(device)} off.`
      : t`Nothing remembers that you switched the ${told(device)} off.`;
    addLine({ kind: "notice", text });
  }
}
