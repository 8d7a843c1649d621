// Who is in the call, and a moderator's orders. Names are only ever set as text.

import { backend } from "./backend.js";
import { byId, reconcile, setButton, setText } from "./elements.js";
import { absenceOf, ownOf } from "./members.js";

/** @import { Member, RoomRequest, View } from "./types.js" */

/**
 * @param {Member} member
 * @param {View} view
 */
function notesOn(member, view) {
  const absence = absenceOf(member);
  const devices = [!member.microphone && "microphone off", !member.camera && "camera off"];
  return [member.name === view.name && "you", member.moderator && (member.stand_in ? "stand-in moderator" : "moderator"),
    member.name === view.host && "host", member.muted && "muted",
    ...(absence ? [absence] : devices)].filter(Boolean).join(", ");
}

/**
 * @param {View} view
 * @param {(request: RoomRequest) => void} request
 * @param {(name: string) => void} togglePin
 */
export function drawRoster(view, request, togglePin) {
  const self = ownOf(view);
  byId("people").textContent = `People (${view.members.length})`;
  // A name may pass to someone else during a click or a question, or while an order waits.
  const members = view.members.map((member) => ({ ...member, key: member.id }));
  reconcile(byId("roster"), "member", members, (row, member) => {
    const { id, name, muted } = member;
    const own = name === view.name;
    const moderates = Boolean(self?.moderator) && !own && !(self?.stand_in && member.moderator);
    row.classList.toggle("absent", Boolean(absenceOf(member)));
    setText(row, ".name", name);
    setText(row, ".note", notesOn(member, view));
    setButton(row, ".pin", { shown: !own, pressed: view.pins.includes(name),
      label: `Pin ${name}`, onPress: () => togglePin(name) });
    const text = muted ? "Unmute" : "Mute";
    setButton(row, ".mute", { shown: moderates, text, label: `${text} ${name}`,
      onPress: () => request({ do: muted ? "unmute" : "mute", target: name, id }) });
    const question = `Remove ${name}? The ${backend.invitation} will change. Give the new one only to those who should come.`;
    setButton(row, ".kick", { shown: moderates, label: `Remove ${name}`,
      onPress: () => confirm(question) && request({ do: "kick", target: name, id }) });
  });
  const banned = self?.moderator && !self.stand_in ? [...new Set(view.banned)] : [];
  byId("banned").hidden = banned.length === 0;
  reconcile(byId("banned"), "removed", banned.map((key) => ({ key })), (row, { key: name }) => {
    setText(row, ".name", name);
    setButton(row, "button", { label: `Allow back ${name}`, onPress: () => request({ do: "unban", target: name }) });
  });
}

// A narrow window has room for the chat or the roster.
byId("everyone").toggleAttribute("open", !matchMedia("(max-width: 720px)").matches);
