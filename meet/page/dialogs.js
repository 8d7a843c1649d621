// Opens and closes the menus and panels.

import { all, find } from "./elements.js";

const dialogs = [...document.querySelectorAll("dialog")];

export const closeDialogs = () => dialogs.forEach((dialog) => dialog.close());

for (const button of all("[data-opens]")) {
  button.ariaHasPopup = "dialog";
  button.addEventListener("click", () => {
    closeDialogs();
    find(document, `#${button.dataset.opens}`, HTMLDialogElement).showModal();
  });
}
// Its form fills a dialog, so a click on the dialog itself is one on its backdrop.
for (const dialog of dialogs) dialog.addEventListener("click", ({ target }) => target === dialog && dialog.close());
