// The user's own messages, from the box until they are in the chat or back in the user's hands.

import { addLine, addUnsent, showNewest, showWaiting } from "./chat.js";
import { byId } from "./elements.js";
import { act, Replaced } from "./program.js";

const MOST_BYTES = 900;

const box = byId("text");
let untaken = []; // by the program
let taken = []; // by the program, and not yet by the call

const draw = () => showWaiting([...taken, ...untaken.map(({ text }) => text)]);

function edit(text) {
  if (!box.value.includes(text)) box.value = [text, box.value].filter(Boolean).join(" ");
  box.focus();
}

// It goes straight back into the box, unless the user is writing something else there.
export function giveBack(text, why, { toBox = true } = {}) {
  addUnsent(text, why, () => edit(text));
  if (toBox && !box.value) box.value = text;
}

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

export function post(text) {
  const request = act({ do: "chat", text });
  const message = { number: request.number, text };
  untaken.push(message);
  request.catch((error) => {
    if (error instanceof TypeError || error instanceof Replaced) return; // closeComposer() follows
    untaken = untaken.filter((other) => other !== message);
    giveBack(text, `Not sent: ${error.message}`);
    draw();
  });
  draw();
  showNewest();
}

export function followComposer(view) {
  untaken = untaken.filter(({ number }) => number > view.taken);
  taken = view.waiting;
  draw();
}

export const giveBackDoubtful = (text) => giveBack(text, "May not have been sent");

// What is in the box can still be copied.
export function closeComposer() {
  for (const text of [...taken, ...untaken.map((message) => message.text)]) giveBackDoubtful(text);
  taken = untaken = [];
  draw();
  Object.assign(box, { readOnly: true, placeholder: "" });
}

byId("chat").onsubmit = send;
