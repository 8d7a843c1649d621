// How much data the user is willing to spend. The call decides what that buys.

import { find } from "./elements.js";
import { keep, recall } from "./storage.js";

const choice = find(document, "#data-use", HTMLSelectElement);
const { connection } = /** @type {{ connection?: { saveData?: boolean } }} */ (navigator);
choice.value = recall("localStorage", "data use", connection?.saveData ? "saver" : "normal");

export const dataUse = () => choice.value || "normal";

/** @param {() => void} redraw */
export function followDataUse(redraw) {
  choice.addEventListener("change", () => {
    keep("localStorage", "data use", choice.value);
    redraw();
  });
}
