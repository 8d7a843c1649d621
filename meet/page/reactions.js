// Reactions, which float over the gallery for a moment.

import { request } from "./chat.js";
import { byId, find } from "./elements.js";

const SHOWN_FOR_MS = 5000;
const MOST_SHOWN = 6;

/** @type {number | undefined} */
let latest;

/** @param {import("./types.js").View} view */
export function followReactions({ reactions }) {
  for (const { name, reaction } of reactions.filter(({ number }) => number > (latest ?? Infinity))) {
    const button = find(document, `#feelings [value=${reaction}]`, HTMLElement);
    const bubble = document.createElement("p");
    bubble.dataset.icon = button.dataset.icon;
    bubble.append(Object.assign(document.createElement("bdi"), { textContent: name }), ` ${button.textContent}`);
    const list = byId("reactions");
    list.append(bubble);
    if (list.childElementCount > MOST_SHOWN) list.firstElementChild?.remove();
    setTimeout(() => bubble.remove(), SHOWN_FOR_MS);
  }
  latest = reactions.at(-1)?.number ?? 0;
}

for (const button of byId("feelings").querySelectorAll("button")) {
  button.onclick = () => request({ do: "react", with: button.value });
}
