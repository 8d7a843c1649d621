// The chat's lines. Names and messages are only ever set as text.

import { byId } from "./elements.js";
import { Replaced } from "./program.js";

const MOST_LINES = 1000;
const END_SLACK = 4;
const WORDS = {
  join: " joined", leave: " left", mute: " muted ", unmute: " unmuted ", kick: " removed ", chat: " ",
  refused: "That was refused: ",
  invite_changed: "The invite has changed, and the old one lets nobody new in. Copy the new one to invite people.",
};

const pane = byId("lines");
let following = true;
let lastTop = 0;

// Only the user's own scrolling up stops the chat from following. Growth and resizing do not.
function noteScroll() {
  const atEnd = pane.scrollHeight - pane.scrollTop - pane.clientHeight < END_SLACK;
  if (atEnd || pane.scrollTop < lastTop) following = atEnd;
  lastTop = pane.scrollTop;
  if (following) byId("newer").hidden = true;
}

export function showNewest() {
  following = true;
  pane.scrollTop = pane.scrollHeight;
  noteScroll();
}

// Each piece is isolated, so that right-to-left text cannot reorder its neighbours.
function isolated(className, textContent) {
  return Object.assign(document.createElement("bdi"), { className, textContent });
}

function lineOf(kind, ...pieces) {
  const line = Object.assign(document.createElement("p"), { className: kind });
  line.append(...pieces);
  return line;
}

function append(kind, ...pieces) {
  const log = byId("log");
  const line = log.appendChild(lineOf(kind, ...pieces));
  if (log.childElementCount > MOST_LINES) log.firstElementChild.remove();
  if (["notice", "refused", "unsent", "invite"].includes(kind)) {
    following = true;
    line.classList.toggle("below-waiting", byId("waiting").hasChildNodes());
  }
  byId("newer").hidden = following;
  settle();
  return line;
}

// Once for a batch of lines, since each costs a layout.
let settling = false;
function settle() {
  if (settling) return;
  settling = true;
  queueMicrotask(() => {
    settling = false;
    if (following) showNewest();
  });
}

export function addLine({ kind, from = "", target = "", text = "", about = "" }) {
  if (kind === "invite_changed") for (const dead of pane.querySelectorAll(".invite")) dead.remove();
  append(kind, isolated("from", from), WORDS[kind] ?? "", isolated("text", target || text)).dataset.about = about;
}

export function retract(about) {
  for (const line of pane.querySelectorAll(`[data-about="${about}"]`)) line.remove();
}

export function addUnsent(text, why, onEdit) {
  const edit = Object.assign(document.createElement("button"), { textContent: "Edit", onclick: onEdit });
  append("unsent", isolated("text", text), isolated("note", why), edit);
}

let waitingShown = "[]";
export function showWaiting(texts) {
  if (waitingShown === (waitingShown = JSON.stringify(texts))) return;
  // An answer to the user stays last, and so in view, until they write more or nothing waits.
  if (texts.length === 0 || texts.length > byId("waiting").childElementCount) {
    for (const line of pane.querySelectorAll(".below-waiting")) line.classList.remove("below-waiting");
  }
  byId("waiting").replaceChildren(
    ...texts.map((text) => lineOf("waiting", isolated("text", text), isolated("note", "Waiting to be sent…"))));
  settle();
}

// The page's state already tells of a program that is gone, or of a newer tab.
export function complain(error) {
  if (!(error instanceof TypeError || error instanceof Replaced)) addLine({ kind: "notice", text: error.message });
}

pane.onscroll = noteScroll;
byId("newer").onclick = showNewest;
new ResizeObserver(settle).observe(pane);
