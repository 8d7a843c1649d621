// Who is in the call, and a moderator's orders. Names are only ever set as text.

import { request } from "./chat.js";
import { askFirst } from "./dialogs.js";
import { all, byId, find, reconcile, setButton, setInitial, setText } from "./elements.js";
import { absenceOf } from "./members.js";
import { t } from "./words.js";

/** @import { Member, View } from "./types.js" */

const SEARCH_FROM = 7; // members

const search = find(document, "#search", HTMLInputElement);
/** @type {WeakMap<HTMLElement, string>} Drawing all of 500 rows at each change of talker would cost a frame. */
const drawn = new WeakMap();

/**
 * @param {Member} member
 * @param {View} view
 */
function notesOn(member, view) {
  const absence = absenceOf(member);
  const devices = [!member.microphone && t`microphone off`, !member.camera && t`camera off`];
  return [member.name === view.name && t`you`, member.moderator && (member.stand_in ? t`stand-in moderator` : t`moderator`),
    member.service && (member.relay_only ? t`only relays` : t`service`), member.muted && t`muted`, view.meeting.floor.includes(member.name) && t`has the floor`,
    ...(absence ? [absence] : member.service ? [] : devices)].filter(Boolean).join(", ");
}

/** @param {string} text without its capitals and accents */
const folded = (text) => text.normalize("NFKD").replace(/\p{Mark}/gu, "").toLowerCase();

function showMatches() {
  const wanted = folded(search.value.trim());
  for (const row of all("#roster li")) row.hidden = Boolean(wanted) && !folded(find(row, ".name", HTMLElement).textContent ?? "").includes(wanted);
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
  byId("people").textContent = t`People (${view.members.length})`;
  // A name may pass to someone else during a click or a question, or while an order waits.
  const members = view.members.map((member) => ({ ...member, key: member.id }));
  reconcile(byId("roster"), "member", members, (row, member) => {
    const { id, name, muted } = member;
    // A shared tab may bring sound, which the same order stops.
    const audible = member.microphone || view.showing.some((shown) => shown.screen && shown.name === name);
    const hasFloor = view.meeting.floor.includes(name);
    const state = JSON.stringify([member, audible, view.may, view.pins.includes(name), hasFloor, view.meeting.only_moderators_speak]);
    if (drawn.get(row) === state) return;
    drawn.set(row, state);
    const own = name === view.name;
    const moderates = !own && (member.moderator ? view.may.chair : view.may.keep_order);
    row.classList.toggle("absent", Boolean(absenceOf(member)));
    setInitial(row, name);
    setText(row, ".name", name);
    setText(row, ".note", notesOn(member, view));
    setButton(row, ".pin", { shown: !own && !member.service, pressed: view.pins.includes(name),
      label: t`Pin ${name}`, onPress: () => togglePin(name) });
    /** @type {(verb: string, question?: string) => () => unknown} */
    const order = (verb, question) => () => (question ? askFirst(question, order(verb)) : request({ do: verb, target: name, id }));
    setButton(row, ".quieten", { shown: moderates && audible && !muted,
      label: t`Switch off ${name}'s microphone`, onPress: order("mute_microphone") });
    setButton(row, ".manage", { shown: moderates, label: t`More for ${name}`, onPress: () => toggleOrders(row) });
    setButton(row, ".mute", { shown: moderates, text: muted ? t`Unmute` : t`Mute`,
      label: muted ? t`Unmute ${name}` : t`Mute ${name}`, onPress: order(muted ? "unmute" : "mute") });
    const chairs = member.moderator && !member.stand_in;
    setButton(row, ".floor", { shown: view.meeting.only_moderators_speak && !chairs && !member.relay_only,
      text: hasFloor ? t`Take the floor back` : t`Give the floor`,
      label: hasFloor ? t`Take the floor back from ${name}` : t`Give the floor to ${name}`, onPress: order(hasFloor ? "take_floor" : "give_floor") });
    setButton(row, ".demote", { shown: view.may.govern && chairs, label: t`Make guest: ${name}`,
      onPress: order("demote", t`Take a moderator's rights back from ${name}?`) });
    setButton(row, ".promote", { shown: view.may.govern && !chairs && !member.relay_only, label: t`Make moderator: ${name}`,
      onPress: order("promote", t`Make ${name} a moderator, with all your rights, in later meetings too?`) });
    const removal = view.meeting.door === "open" && !view.meeting.demands_grants
      ? t`Remove ${name}? They stay out until you allow them back, and new people then wait to be admitted.`
      : t`Remove ${name}? They stay out until you allow them back.`;
    setButton(row, ".kick", { shown: moderates, label: t`Remove ${name}`, onPress: order("kick", removal) });
  });
  search.hidden = view.members.length < SEARCH_FROM && !search.value;
  showMatches();
  const banned = view.may.keep_door ? [...new Set(view.banned)] : [];
  byId("banned").hidden = banned.length === 0;
  reconcile(byId("banned"), "removed", banned.map((key) => ({ key })), (row, { key: name }) => {
    const count = view.banned.filter((other) => other === name).length;
    setText(row, ".name", name);
    setText(row, ".note", count > 1 ? t`${count} were removed under this name, and the latest comes back first` : t`removed`);
    setButton(row, "button", { label: t`Allow back ${name}`, onPress: () => request({ do: "unban", target: name }) });
  });
}

search.oninput = showMatches;
// A narrow window has room for the chat or the roster.
byId("everyone").toggleAttribute("open", !matchMedia("(max-width: 720px), (max-height: 480px)").matches);
