// The user's own messages, from the box until they are in the chat or back in the user's hands.

import { backend } from "./backend.js";
import { addLine, addUnsent, putWaitingLast, showNewest, showWaiting } from "./chat.js";
import { byId, find } from "./elements.js";
import { isLoss } from "./errors.js";
import { act, noteWaiting } from "./requests.js";
import { keep, recall } from "./storage.js";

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
let ownUnsaved = 0; // the first so many of `taken` are among those

const draw = () => showWaiting([...taken.slice(ownUnsaved), ...untaken.map(({ text }) => text)], unsaved, orders);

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
    return addLine({ kind: "notice", text: `That is too long for one message, by ${surplus} character${surplus > 1 ? "s" : ""}.` });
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
  putWaitingLast();
  draw();
  showNewest();
}

/** @param {import("./types.js").View} view */
export function followComposer(view) {
  untaken = untaken.filter(({ number }) => number > view.taken);
  taken = view.waiting;
  ({ unsaved, orders } = view);
  ownUnsaved = unsaved.filter(({ from }) => from === view.name).length;
  noteWaiting(taken, orders);
  Object.assign(box, { readOnly: !view.may.chat, placeholder: view.may.chat ? "Message everyone" : "Only moderators may write" });
  draw();
}

/** @param {string} text */
export const giveBackDoubtful = (text, { toBox = true } = {}) => giveBack(text, "May not have been sent", { toBox });

/** @param {string} order in words */
export const tellOfDoubtful = (order) => addLine({ kind: "unsent", text: `This order may not have been saved: ${order}` });

/**
 * What is half typed outlasts a reload, but stays with its meeting and its author.
 * @param {string} name
 */
export function resumeDraft(name) {
  const key = `draft in ${backend.identity().meeting} of ${name}`;
  box.value ||= recall("sessionStorage", key, "");
  keep("sessionStorage", key, "");
  addEventListener("pagehide", () => keep("sessionStorage", key, box.value));
}

// What is in the box can still be copied.
export function closeComposer() {
  for (const text of [...taken, ...untaken.map((message) => message.text)]) giveBackDoubtful(text);
  orders.forEach(tellOfDoubtful);
  taken = [];
  untaken = [];
  unsaved = [];
  orders = [];
  draw();
  Object.assign(box, { readOnly: true, placeholder: "" });
}

byId("chat").onsubmit = send;
