// Who is in the call, and a moderator's orders. Names are only ever set as text.

import { request } from "./chat.js";
import { askFirst } from "./dialogs.js";
import { all, byId, find, reconcile, setButton, setInitial, setText } from "./elements.js";
import { absenceOf } from "./members.js";

/** @import { Member, View } from "./types.js" */

/** @type {WeakMap<HTMLElement, string>} Drawing all of 500 rows at each change of talker would cost a frame. */
const drawn = new WeakMap();

/**
 * @param {Member} member
 * @param {View} view
 */
function notesOn(member, view) {
  const absence = absenceOf(member);
  const devices = member.relay_only ? ["only relays"] : [!member.microphone && "microphone off", !member.camera && "camera off"];
  return [member.name === view.name && "you", member.moderator && (member.stand_in ? "stand-in moderator" : "moderator"),
    member.muted && "muted",
    ...(absence ? [absence] : devices)].filter(Boolean).join(", ");
}

/** @param {HTMLElement} row */
function toggleOrders(row) {
  const own = find(row, ".manage", HTMLElement);
  const opens = own.ariaExpanded === "false";
  for (const button of all("#roster .manage")) button.ariaExpanded = String(opens && button === own);
  row.scrollIntoView({ block: "nearest" });
}

/**
 * @param {View} view
 * @param {(name: string) => void} togglePin
 */
export function drawRoster(view, togglePin) {
  byId("people").textContent = `People (${view.members.length})`;
  // A name may pass to someone else during a click or a question, or while an order waits.
  const members = view.members.map((member) => ({ ...member, key: member.id }));
  reconcile(byId("roster"), "member", members, (row, member) => {
    const { id, name, muted } = member;
    // A shared tab may bring sound, which the same order stops.
    const audible = member.microphone || view.showing.some((shown) => shown.screen && shown.name === name);
    const state = JSON.stringify([member, audible, view.may, view.pins.includes(name)]);
    if (drawn.get(row) === state) return;
    drawn.set(row, state);
    const own = name === view.name;
    const moderates = !own && (member.moderator ? view.may.chair : view.may.keep_order);
    row.classList.toggle("absent", Boolean(absenceOf(member)));
    setInitial(row, name);
    setText(row, ".name", name);
    setText(row, ".note", notesOn(member, view));
    setButton(row, ".pin", { shown: !own && !member.relay_only, pressed: view.pins.includes(name),
      label: `Pin ${name}`, onPress: () => togglePin(name) });
    /** @type {(verb: string, question?: string) => () => unknown} */
    const order = (verb, question) => () => (question ? askFirst(question, order(verb)) : request({ do: verb, target: name, id }));
    setButton(row, ".quieten", { shown: moderates && audible && !muted,
      label: `Switch off ${name}'s microphone`, onPress: order("mute_microphone") });
    setButton(row, ".manage", { shown: moderates, label: `More for ${name}`, onPress: () => toggleOrders(row) });
    const text = muted ? "Unmute" : "Mute";
    setButton(row, ".mute", { shown: moderates, text, label: `${text} ${name}`, onPress: order(text.toLowerCase()) });
    setButton(row, ".promote", { shown: view.may.chair && !member.relay_only && (!member.moderator || member.stand_in),
      label: `Make moderator: ${name}`,
      onPress: order("promote", `Make ${name} a moderator, with all your rights, in later meetings too?`) });
    setButton(row, ".kick", { shown: moderates, label: `Remove ${name}`,
      onPress: order("kick", `Remove ${name}? They stay out until you allow them back, and new people then wait to be admitted.`) });
  });
  const banned = view.may.chair ? [...new Set(view.banned)] : [];
  byId("banned").hidden = banned.length === 0;
  reconcile(byId("banned"), "removed", banned.map((key) => ({ key })), (row, { key: name }) => {
    const count = view.banned.filter((other) => other === name).length;
    setText(row, ".name", name);
    setText(row, ".note", count > 1 ? `${count} were removed under this name, and the latest comes back first` : "removed");
    setButton(row, "button", { label: `Allow back ${name}`, onPress: () => request({ do: "unban", target: name }) });
  });
}

// A narrow window has room for the chat or the roster.
byId("everyone").toggleAttribute("open", !matchMedia("(max-width: 720px), (max-height: 480px)").matches);
