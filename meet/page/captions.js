// Live captions from a typist or a bot, and the typist's box.

import { request } from "./chat.js";
import { byId, find, reconcile, setText } from "./elements.js";

const SEND_EVERY_MS = 250;
const MOST_LETTERS = 120; // so that even the widest, sent so often, stay within a member's rate

const box = find(document, "#caption", HTMLInputElement);
let sent = "";
let wanted = "";
let timer = 0;

function send() {
  timer = 0;
  if (sent === (sent = wanted)) return;
  request({ do: "message", body: JSON.stringify({ caption: sent }), life_ms: 3000 });
  timer = setTimeout(send, SEND_EVERY_MS * Math.ceil(new Blob([sent]).size / 300 || 1));
}

/** @param {import("./types.js").View} view */
export function drawCaptions({ captions, may }) {
  reconcile(byId("captions"), "caption-line", captions.map((one) => ({ ...one, key: one.name })), (row, { name, text }) => {
    setText(row, ".from", name);
    setText(row, ".text", text);
  });
  byId("type-captions").hidden = !may.chat;
  if (!may.chat) byId("typist").hidden = true;
}

box.oninput = () => {
  wanted = [...box.value.toWellFormed()].slice(-MOST_LETTERS).join("");
  if (!timer) send();
};
// The line stays on the screens until the next begins.
byId("typist").onsubmit = (event) => {
  event.preventDefault();
  box.value = "";
};
byId("type-captions").onclick = () => {
  byId("typist").hidden = false;
  setTimeout(() => box.focus()); // once the menu has closed
};
byId("stop-typing").onclick = () => (byId("typist").hidden = true);
