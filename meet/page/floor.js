// Who waits at the door, and who waits to speak.

import { request } from "./chat.js";
import { byId, reconcile, say, setButton, setText } from "./elements.js";
import { t } from "./words.js";

/** @import { View } from "./types.js" */

/** @param {View} view */
function drawLobby({ meeting, may, clashes }) {
  const waiting = may.keep_order ? meeting.lobby.map((one) => ({ ...one, key: one.id })) : [];
  /** @type {(verb: string, one: { name: string, id: string }) => unknown} */
  const answer = (verb, { name, id }) => request({ do: verb, target: name, id });
  const title = meeting.title || "Lanternhall";
  say(byId("title"), title);
  document.title = waiting.length > 0 ? t`(${waiting.length} waiting) ${title}` : title;
  byId("lobby").hidden = waiting.length === 0;
  say(byId("lobby-title"), t`${waiting.length} waiting to come in`);
  say(byId("admit-all"), waiting.length < 2 ? "" : t`Admit all ${waiting.length}`);
  byId("admit-all").onclick = () => waiting.forEach((one) => answer("admit", one));
  reconcile(byId("knocking"), "knock", waiting, (row, one) => {
    setText(row, ".name", one.name);
    setText(row, ".note", one.silent ? t`not answering` : clashes.includes(one.name) ? t`name is taken` : "");
    // The call tells a visitor that the name is taken only once admitted, or anyone could knock to learn who is inside.
    const [text, label] = clashes.includes(one.name) ? [t`Tell`, t`Tell them that the name is taken: ${one.name}`]
      : [t`Admit`, t`Admit ${one.name}`];
    setButton(row, ".admit", { text, label, onPress: () => answer("admit", one) });
    setButton(row, ".refuse", { label: t`Refuse ${one.name}`, onPress: () => answer("turn_away", one) });
  }, { ordered: true });
}

/** @param {View} view */
function drawHands({ meeting: { hands, only_moderators_speak }, asked, may, members, name: self }) {
  /** @param {string} target */
  const lower = (target) => request({ do: "lower_hand", target });
  const raised = asked.hand ?? hands.includes(self);
  say(byId("hand"), raised ? t`Lower hand` : t`Raise hand`);
  byId("hand").ariaPressed = String(raised);
  byId("hand").ariaBusy = String("hand" in asked);
  byId("hand").onclick = () => (raised ? lower(self) : request({ do: "raise_hand" }));
  byId("queue").hidden = hands.length === 0;
  reconcile(byId("hands"), "raised", hands.map((key) => ({ key })), (row, { key: name }) => {
    setText(row, ".name", name);
    setButton(row, ".give", { shown: may.keep_order && only_moderators_speak, label: t`Give the floor to ${name}`,
      onPress: () => request({ do: "give_floor", target: name, id: members.find((member) => member.name === name)?.id }) });
    setButton(row, ".lower", { shown: may.keep_order, label: t`Lower ${name}'s hand`, onPress: () => lower(name) });
  }, { ordered: true });
}

/** @param {View} view */
export function drawFloor(view) {
  drawLobby(view);
  drawHands(view);
}
