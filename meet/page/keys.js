// Keeps typing and hasty clicks from pressing anything, least of all a device's switch, and keeps real clicks whole.

import { byId } from "./elements.js";

const OTHER_SCRIPT = /^(?!\p{Script=Latin})[\p{Letter}\p{Mark}]$/u;
const REPEATABLE = "#pager button, :is(#microphone, #camera)[aria-pressed=true]";

/** @type {(event: Event, selector: string) => boolean} */
const isIn = ({ target }, selector) => target instanceof Element && target.closest(selector) !== null;

/** @param {KeyboardEvent} event */
function onKey(event) {
  if (event.ctrlKey || event.metaKey || !event.key) return; // filling in a name from a list gives no key
  if (event.altKey) {
    // A layout without Latin letters has its shortcuts where a US keyboard has them.
    const letter = OTHER_SCRIPT.test(event.key) ? event.code.replace("Key", "") : event.key.toUpperCase();
    const button = document.querySelector(`[aria-keyshortcuts="Alt+${CSS.escape(letter)}"]`);
    if (!(button instanceof HTMLElement)) return;
    event.preventDefault();
    if (!event.repeat) button.click();
  } else if (isIn(event, "input, select, textarea")) {
    return;
  } else if (isIn(event, "button, summary") && [" ", "Enter"].includes(event.key)) {
    if (event.repeat) event.preventDefault();
  } else if ([...event.key].length === 1 || ["Dead", "Process"].includes(event.key)) {
    byId("text").focus();
  }
}

/**
 * The second half of a double click would undo the first, or press whatever has moved under it. It may still turn a page,
 * or switch a device off, since a device that stays on against its user's will does harm.
 * @param {MouseEvent} event
 */
function onClick(event) {
  if (event.detail < 2 || !isIn(event, "button") || isIn(event, REPEATABLE)) return;
  event.stopPropagation();
  event.preventDefault();
}

/**
 * A button that took the focus from the mouse would be pressed again by the next space.
 * @param {MouseEvent} event
 */
function onMouseDown(event) {
  if (!isIn(event, "button")) return;
  event.preventDefault();
  const focused = document.activeElement;
  if (focused instanceof HTMLElement && focused !== byId("text")) focused.blur();
}

/**
 * A click is for what it began on, though a new line or notice moves that away. Only the hand's own move takes it back.
 * @param {PointerEvent} event
 */
function onPointerDown({ target, pointerId }) {
  const control = target instanceof Element && target.closest("button, summary, a");
  if (!(control instanceof HTMLElement)) return;
  const { left, right, top, bottom } = control.getBoundingClientRect();
  control.setPointerCapture(pointerId);
  control.onpointermove = ({ x, y }) => {
    if ((x < left || x > right || y < top || y > bottom) && control.hasPointerCapture(pointerId)) control.releasePointerCapture(pointerId);
  };
}

addEventListener("pointerdown", onPointerDown);
addEventListener("keydown", onKey);
addEventListener("click", onClick, { capture: true });
addEventListener("mousedown", onMouseDown);
