// The roster and the chat. Names and messages are only ever set as text.

import { byId, reconcile, setButton } from "./elements.js";

const MOST_LINES = 1000;
const WORDS = { join: " joined", leave: " left", mute: " muted ", unmute: " unmuted ", kick: " removed ", chat: " " };

export function drawRoster(view, request, togglePin) {
  const moderates = view.members.some(({ name, moderator }) => moderator && name === view.name);
  byId("people").textContent = `People (${view.members.length})`;
  const members = view.members.map((member) => ({ ...member, key: member.name }));
  reconcile(byId("roster"), "member", members, (row, member) => {
    const { name, muted } = member;
    const own = name === view.name;
    const notes = [own && "you", member.moderator && "moderator", name === view.host && "host",
      muted && "muted", !member.microphone && "microphone off", !member.camera && "camera off"];
    row.querySelector(".name").textContent = name;
    row.querySelector(".note").textContent = notes.filter(Boolean).join(", ");
    setButton(row.querySelector(".pin"),
      { shown: !own, pressed: view.pins.includes(name), label: `Pin ${name}`, onPress: () => togglePin(name) });
    const mute = row.querySelector(".mute");
    mute.textContent = muted ? "Unmute" : "Mute";
    setButton(mute, { shown: moderates && (!own || muted), label: `${mute.textContent} ${name}`,
      onPress: () => request({ do: muted ? "unmute" : "mute", target: name }) });
    setButton(row.querySelector(".kick"), { shown: moderates && !own, label: `Remove ${name}`,
      onPress: () => confirm(`Remove ${name}? They cannot come back.`) && request({ do: "kick", target: name }) });
  });
}

// Each piece is isolated, so that right-to-left text cannot reorder its neighbours.
function isolated(className, textContent) {
  return Object.assign(document.createElement("bdi"), { className, textContent });
}

export function addLine({ kind, from = "", target = "", text = "" }) {
  const log = byId("log");
  const atEnd = log.scrollHeight - log.scrollTop - log.clientHeight < 30;
  const line = Object.assign(document.createElement("p"), { className: kind });
  line.append(isolated("from", from), WORDS[kind] ?? "", isolated("text", target || text));
  log.append(line);
  if (log.childElementCount > MOST_LINES) log.firstElementChild.remove();
  if (atEnd) log.scrollTop = log.scrollHeight;
}
