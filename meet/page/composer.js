// The user's own messages, from the box until they are in the chat or back in the user's hands.

import { backend } from "./backend.js";
import { addLine, addUnsent, putWaitingLast, showNewest, showWaiting } from "./chat.js";
import { byId, find } from "./elements.js";
import { isLoss } from "./client/index.js";
import { act, lastKnownIndex, noteWaiting } from "./requests.js";
import { keep, recall } from "./storage.js";
import { t } from "./words.js";

const MOST_BYTES = 900;

const box = find(document, "#text", HTMLInputElement);
/** @type {{ number: number, text: string }[]} by the room */
let untaken = [];
/** @type {string[]} by the room, and not yet by the call */
let taken = [];
/** @type {import("./types.js").View["unsaved"]} */
let unsaved = [];
/** @type {string[]} */
let orders = [];
/** @type {import("./types.js").View["doubts"]} */
let doubts = [];
/** @type {{ text: string, after?: number } | undefined} The line that is back in the box because its fate is not known. */
let doubted;
let ownUnsaved = 0; // the first so many of `taken` are among those

/** @param {{ text: string }[]} messages */
const textsOf = (messages) => messages.map(({ text }) => text);
const draw = () => showWaiting([...taken.slice(ownUnsaved), ...textsOf(untaken)], unsaved, orders, textsOf(doubts));

/**
 * For the next page, which looks for these lines among the call's events.
 * @param {number} [after] none of the waiting lines is among the events up to this index
 */
function noteUndecided(after) {
  if (box.value !== doubted?.text) doubted = undefined;
  noteWaiting([...textsOf(doubted ? [doubted] : []), ...textsOf(doubts), ...taken], orders, doubted?.after ?? after);
}

/** @param {string} text */
function edit(text) {
  if (!box.value.includes(text)) box.value = [text, box.value].filter(Boolean).join(" ");
  box.focus();
}

/**
 * It goes straight back into the box, unless the user is writing something else there.
 * @param {string} text
 * @param {string} why
 */
export function giveBack(text, why, { toBox = true } = {}) {
  addUnsent(text, why, () => edit(text));
  if (toBox && !box.value) box.value = text;
}

/** @param {Event} event */
function send(event) {
  event.preventDefault();
  box.focus();
  const text = box.value.toWellFormed();
  if (box.readOnly || !text.trim()) return;
  const surplus = [...text.slice(new TextEncoder().encodeInto(text, new Uint8Array(MOST_BYTES)).read)].length;
  if (surplus > 0) {
    return addLine({ kind: "notice", text: surplus > 1 ? t`That is too long for one message, by ${surplus} characters.`
      : t`That is too long for one message, by 1 character.` });
  }
  box.value = "";
  doubted = undefined;
  post(text);
}

/** @param {string} text */
export function post(text) {
  const request = act({ do: "chat", text });
  const message = { number: request.number, text };
  untaken.push(message);
  request.catch((error) => {
    if (isLoss(error)) return; // closeComposer() follows
    untaken = untaken.filter((other) => other !== message);
    giveBack(text, `Not sent: ${error.message}`);
    draw();
  });
  putWaitingLast();
  draw();
  showNewest();
}

/** @param {import("./types.js").View} view */
export function followComposer(view) {
  const isDoubted = (/** @type {import("./types.js").Line} */ { kind, from, text, index = 0 }) =>
    kind === "chat" && from === view.name && text === doubted?.text && index > (doubted?.after ?? 0);
  if (box.value === doubted?.text && view.lines.some(isDoubted)) box.value = "";
  untaken = untaken.filter(({ number }) => number > view.taken);
  taken = view.waiting;
  ({ unsaved, orders, doubts } = view);
  ownUnsaved = unsaved.filter(({ from }) => from === view.name).length;
  noteUndecided(doubts[0]?.after ?? view.index);
  Object.assign(box, { readOnly: !view.may.chat, placeholder: view.may.chat ? t`Message everyone` : t`Only moderators may write` });
  draw();
}

/** @param {string} text */
export function giveBackDoubtful(text, { toBox = true } = {}) {
  if (toBox && !box.value) doubted = { text, after: lastKnownIndex() };
  giveBack(text, t`May not have been sent`, { toBox });
}

/** @param {string} order in words */
export const tellOfDoubtful = (order) => addLine({ kind: "unsent", text: `This order may not have been saved: ${order}` });

/**
 * What is half typed outlasts a reload, but stays with its meeting and its author. A doubted line is no draft, since
 * the call may yet store it.
 * @param {string} name
 */
export function resumeDraft(name) {
  const key = `draft in ${backend.identity().meeting} of ${name}`;
  box.value ||= recall("sessionStorage", key, "");
  keep("sessionStorage", key, "");
  addEventListener("pagehide", () => keep("sessionStorage", key, box.value === doubted?.text ? "" : box.value));
}

// What is in the box can still be copied.
export function closeComposer() {
  for (const text of [...textsOf(doubts), ...taken, ...textsOf(untaken)]) giveBackDoubtful(text);
  orders.forEach(tellOfDoubtful);
  doubts = [];
  taken = [];
  untaken = [];
  unsaved = [];
  orders = [];
  noteUndecided();
  draw();
  Object.assign(box, { readOnly: true, placeholder: "" });
}

byId("chat").onsubmit = send;
box.addEventListener("input", () => doubted && noteUndecided());
