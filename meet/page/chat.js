// The chat's lines. Names and messages are only ever set as text.

import { backend } from "./backend.js";
import { byId, sentence } from "./elements.js";
import { isLoss, messageOf } from "./errors.js";

const MOST_LINES = 1000;
const END_SLACK = 4;
/** @type {Record<string, string>} */
const WORDS = {
  join: " joined", leave: " left", mute: " muted ", unmute: " unmuted ", kick: " removed ", chat: " ",
  never_saved: " went before this was saved: ", chat_deleted: " deleted the chat",
  forgotten: "Some earlier messages are no longer kept.",
  refused: "That was refused: ",
  unmuted: "A moderator has unmuted you, and you can switch on whatever you want the others to get.",
  invite_changed: `The ${backend.invitation} has changed, so copy the new one to invite people.`,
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

/**
 * Each piece is isolated, so that right-to-left text cannot reorder its neighbours.
 * @param {string} className
 * @param {string} textContent
 */
function isolated(className, textContent) {
  return Object.assign(document.createElement("bdi"), { className, textContent });
}

/**
 * @param {string} kind
 * @param {(Node | string)[]} pieces
 */
function lineOf(kind, ...pieces) {
  const line = Object.assign(document.createElement("p"), { className: kind });
  line.append(...pieces);
  return line;
}

/**
 * @param {string} kind
 * @param {(Node | string)[]} pieces
 */
function append(kind, ...pieces) {
  const log = byId("log");
  const line = log.appendChild(lineOf(kind, ...pieces));
  if (log.childElementCount > MOST_LINES) log.firstElementChild?.remove();
  if (["notice", "warning", "unmuted", "refused", "unsent", "invite"].includes(kind)) {
    following = true;
    line.classList.toggle("below-waiting", byId("waiting").hasChildNodes());
  }
  byId("newer").hidden = following;
  settle();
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

/** @param {import("./types.js").Line} line */
export function addLine({ kind, from = "", target = "", text = "" }) {
  if (kind === "invite_changed") for (const dead of pane.querySelectorAll(".invite")) dead.remove();
  if (kind === "chat_deleted") for (const dead of pane.querySelectorAll(".chat, .never_saved")) dead.remove();
  append(kind, isolated("from", from), WORDS[kind] ?? "", isolated("text", kind === "warning" ? sentence(text) : target || text));
}

/**
 * @param {string} text
 * @param {string} why
 * @param {() => void} onEdit
 */
export function addUnsent(text, why, onEdit) {
  const edit = Object.assign(document.createElement("button"), { textContent: "Edit", onclick: onEdit });
  append("unsent", isolated("text", text), isolated("note", why), edit);
}

let waitingShown = "[]";
/**
 * @param {string[]} texts the user's own, which nobody else sees yet
 * @param {import("./types.js").View["unsaved"]} unsaved
 */
export function showWaiting(texts, unsaved) {
  if (waitingShown === (waitingShown = JSON.stringify([...unsaved, ...texts]))) return;
  // An answer to the user stays last, and so in view, until they write more or nothing waits.
  if (texts.length === 0 || texts.length > byId("waiting").childElementCount) {
    for (const line of pane.querySelectorAll(".below-waiting")) line.classList.remove("below-waiting");
  }
  byId("waiting").replaceChildren(
    ...unsaved.map(({ from, text }) =>
      lineOf("unsaved", isolated("from", from), " ", isolated("text", text), " ", isolated("note", "Not yet saved"))),
    ...texts.map((text) => lineOf("waiting", isolated("text", text), isolated("note", "Waiting to be sent…"))));
  settle();
}

/**
 * The page's state already tells of a room that is gone, or of a newer tab.
 * @param {unknown} error
 */
export function complain(error) {
  if (!isLoss(error)) addLine({ kind: "warning", text: messageOf(error) });
}

pane.onscroll = noteScroll;
byId("newer").onclick = showNewest;
new ResizeObserver(settle).observe(pane);
