// Keeps typing and hasty clicks from pressing anything, least of all a device's switch.

import { byId } from "./elements.js";

const OTHER_SCRIPT = /^(?!\p{Script=Latin})[\p{Letter}\p{Mark}]$/u;

function onKey(event) {
  if (event.ctrlKey || event.metaKey) return;
  if (event.altKey) {
    // A layout without Latin letters has its shortcuts where a US keyboard has them.
    const letter = OTHER_SCRIPT.test(event.key) ? event.code.replace("Key", "") : event.key.toUpperCase();
    const button = document.querySelector(`[aria-keyshortcuts="Alt+${CSS.escape(letter)}"]`);
    if (button) event.preventDefault();
    if (!event.repeat) button?.click();
  } else if (event.target.matches("button, summary") && [" ", "Enter"].includes(event.key)) {
    if (event.repeat) event.preventDefault();
  } else if ([...event.key].length === 1 || ["Dead", "Process"].includes(event.key)) {
    byId("text").focus();
  }
}

// The second half of a double click would undo the first.
function onClick(event) {
  if (event.detail < 2 || !event.target.closest("button")) return;
  event.stopPropagation();
  event.preventDefault();
}

// A button that took the focus from the mouse would be pressed again by the next space.
function onMouseDown(event) {
  if (!event.target.closest("button")) return;
  event.preventDefault();
  if (document.activeElement !== byId("text")) document.activeElement.blur();
}

addEventListener("keydown", onKey);
addEventListener("click", onClick, { capture: true });
addEventListener("mousedown", onMouseDown);
