// Opens and closes the menus and panels, and asks questions.

import { all, byId, find } from "./elements.js";

const dialogs = [...document.querySelectorAll("dialog")];

export const closeDialogs = () => dialogs.forEach((dialog) => dialog.close());

/**
 * Does that only if the user agrees.
 * @param {string} question
 * @param {() => unknown} action
 */
export function askFirst(question, action) {
  // A browser's own question stops the page. Only Chromium, which hands devices straight to a Worker, sends on.
  if ("MediaStreamTrackProcessor" in window) return void (confirm(question) && action());
  askInPage(question, action);
}

/**
 * As askFirst(), while the page goes on drawing.
 * @param {string} question
 * @param {() => unknown} action
 */
export function askInPage(question, action) {
  closeDialogs();
  byId("question-text").textContent = question;
  byId("agree").onclick = () => void action();
  find(document, "#question", HTMLDialogElement).showModal();
}

for (const button of all("[data-opens]")) {
  button.ariaHasPopup = "dialog";
  button.addEventListener("click", () => {
    closeDialogs();
    find(document, `#${button.dataset.opens}`, HTMLDialogElement).showModal();
  });
}
// Its form fills a dialog, so a click on the dialog itself is one on its backdrop.
for (const dialog of dialogs) dialog.addEventListener("click", ({ target }) => target === dialog && dialog.close());
