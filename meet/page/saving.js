// Puts the room's files in the user's downloads.

import { call } from "./backend.js";
import { complain } from "./chat.js";
import { all, byId } from "./elements.js";

/** @type {import("./types.js").View["files"]} what the room left when it ended */
let left;

/**
 * @param {string} name
 * @param {Blob} content
 */
export function download(name, content) {
  const STARTS_WITHIN_MS = 60_000;
  const href = URL.createObjectURL(content);
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(URL.revokeObjectURL, STARTS_WITHIN_MS, href);
}

/** @param {import("./types.js").SavedFile[]} files */
export function downloadAll(files) {
  for (const { name, text } of files) download(name, new Blob([text], { type: "application/octet-stream" }));
}

/** @param {import("./types.js").View} view */
export function drawSaving({ files, has_earlier_minutes, may }) {
  left = files;
  for (const button of all("[data-saves=signed_minutes]")) button.hidden = files ? !files.signed_minutes : !may.chair;
  for (const button of all("[data-saves=earlier_signed_minutes]")) button.hidden = !may.chair || !has_earlier_minutes;
  byId("keepsakes").hidden = !files;
  for (const button of all("[data-saves=earlier_minutes]")) button.hidden = !has_earlier_minutes;
}

/** @param {string} what */
async function save(what) {
  downloadAll(left?.[what] ?? await call.files(what));
}

for (const button of all("[data-saves]")) button.onclick = () => save(button.dataset.saves ?? "").catch(complain);
