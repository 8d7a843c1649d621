// Who waits at the door, and who waits to speak.

import { request } from "./chat.js";
import { byId, reconcile, say, setButton, setText } from "./elements.js";

/** @import { View } from "./types.js" */

/** @param {View} view */
function drawLobby({ meeting, may, clashes }) {
  const waiting = may.keep_order ? meeting.lobby.map((one) => ({ ...one, key: one.id })) : [];
  /** @type {(verb: string, one: { name: string, id: string }) => unknown} */
  const answer = (verb, { name, id }) => request({ do: verb, target: name, id });
  document.title = waiting.length > 0 ? `(${waiting.length} waiting) Lanternhall` : "Lanternhall";
  byId("lobby").hidden = waiting.length === 0;
  say(byId("lobby-title"), `${waiting.length} waiting to come in`);
  say(byId("admit-all"), waiting.length < 2 ? "" : `Admit all ${waiting.length}`);
  byId("admit-all").onclick = () => waiting.forEach((one) => answer("admit", one));
  reconcile(byId("knocking"), "knock", waiting, (row, one) => {
    setText(row, ".name", one.name);
    setText(row, ".note", one.silent ? "not answering" : clashes.includes(one.name) ? "name is taken" : "");
    setButton(row, ".admit", { label: `Admit ${one.name}`, onPress: () => answer("admit", one) });
    setButton(row, ".refuse", { label: `Refuse ${one.name}`, onPress: () => answer("turn_away", one) });
  }, { ordered: true });
}

/** @param {View} view */
function drawHands({ meeting: { hands }, asked, may, name: self }) {
  /** @param {string} target */
  const lower = (target) => request({ do: "lower_hand", target });
  const raised = asked.hand ?? hands.includes(self);
  say(byId("hand"), raised ? "Lower hand" : "Raise hand");
  byId("hand").ariaPressed = String(raised);
  byId("hand").ariaBusy = String("hand" in asked);
  byId("hand").onclick = () => (raised ? lower(self) : request({ do: "raise_hand" }));
  byId("queue").hidden = hands.length === 0;
  reconcile(byId("hands"), "raised", hands.map((key) => ({ key })), (row, { key: name }) => {
    setText(row, ".name", name);
    setButton(row, "button", { shown: may.keep_order, label: `Lower ${name}'s hand`, onPress: () => lower(name) });
  }, { ordered: true });
}

/** @param {View} view */
export function drawFloor(view) {
  drawLobby(view);
  drawHands(view);
}
