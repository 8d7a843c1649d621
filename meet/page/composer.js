// The user's own messages, from the box until they are in the chat or back in the user's hands.

import { addLine, addUnsent, showNewest, showWaiting } from "./chat.js";
import { byId, find } from "./elements.js";
import { isLoss } from "./errors.js";
import { act, noteWaiting } from "./requests.js";

const MOST_BYTES = 900;

const box = find(document, "#text", HTMLInputElement);
/** @type {{ number: number, text: string }[]} by the room */
let untaken = [];
/** @type {string[]} by the room, and not yet by the call */
let taken = [];
/** @type {import("./types.js").View["unsaved"]} */
let unsaved = [];
let ownUnsaved = 0; // the first so many of `taken` are among those

const draw = () => showWaiting([...taken.slice(ownUnsaved), ...untaken.map(({ text }) => text)], unsaved);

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
  if (new Blob([text]).size > MOST_BYTES) {
    return addLine({ kind: "notice", text: `That is too long: a message holds up to ${MOST_BYTES} bytes.` });
  }
  box.value = "";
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
  draw();
  showNewest();
}

/** @param {import("./types.js").View} view */
export function followComposer(view) {
  untaken = untaken.filter(({ number }) => number > view.taken);
  taken = view.waiting;
  unsaved = view.unsaved;
  ownUnsaved = unsaved.filter(({ from }) => from === view.name).length;
  noteWaiting(taken);
  Object.assign(box, { readOnly: !view.may.chat, placeholder: view.may.chat ? "Message everyone" : "Only moderators may write" });
  draw();
}

/** @param {string} text */
export const giveBackDoubtful = (text) => giveBack(text, "May not have been sent");

// What is in the box can still be copied.
export function closeComposer() {
  for (const text of [...taken, ...untaken.map((message) => message.text)]) giveBackDoubtful(text);
  taken = [];
  untaken = [];
  unsaved = [];
  draw();
  Object.assign(box, { readOnly: true, placeholder: "" });
}

byId("chat").onsubmit = send;
