// What a moderator can do to the meeting as a whole.
import { backend } from "./backend.js";
import { addLine, complain, request } from "./chat.js";
import { askFirst, askInPage } from "./dialogs.js";
import { byId, find } from "./elements.js";
import { act } from "./requests.js";
import { listed, t, told } from "./words.js";

const LIMITS = /** @type {const} */ (["chat", "share", "speak", "record"]);
const KEEP_IT = t`Keep it to yourself: whoever opens it joins as you, with your rights.`;

/** @param {string} selector */
const box = (selector) => find(document, selector, HTMLInputElement);
let link = "";
let shown = 0; // the index of the last event
let lastChoice = 0; // the number of its request

/** @param {import("./types.js").View} view */
export function drawModerating(view) {
  shown = view.index;
  const invite = view.moderator_link;
  link = invite && backend.invitationIn({ ...view, invite, link: view.link && new URL(`#${invite}`, view.link).href });
  byId("open-moderating").hidden = !view.may.keep_order;
  if (!view.may.keep_order) find(document, "#moderating", HTMLDialogElement).close();
  for (const id of ["limits", "open-naming", "end"]) byId(id).hidden = !view.may.chair;
  byId("door").hidden = !view.may.keep_door;
  for (const id of ["delete-chat", "delete-all-chat"]) byId(id).hidden = !view.may.govern;
  byId("open-naming").onclick = () => (box("#new-title").value = view.meeting.title);
  byId("copy-moderator-link").hidden = !link;
  const absent = listed(view.reopening_waits_for.map((name) => `\u2068${name}\u2069`));
  byId("lost").hidden = !view.needs_reopening || absent !== "";
  byId("awaited").hidden = absent === "";
  const waiting = absent &&
    t`Waiting for ${absent}, who may have later chat. The meeting reopens once they have opened its ${told(backend.invitation)}.`;
  // It is in an alert, which a screen reader would repeat at each change.
  if (byId("awaited-names").textContent !== waiting) byId("awaited-names").textContent = waiting;
  byId("orders").textContent = view.orders.length > 0 ? t`Your latest order is not yet saved.` : "";
  // A choice stays as the user made it until the call has answered.
  if (view.taken < lastChoice) return;
  const rules = { ...view.meeting, ...view.asked };
  box(`#door [value=${rules.door}]`).checked = true;
  for (const what of LIMITS) box(`#limit-${what}`).checked = rules[`only_moderators_${what}`];
}

/** @param {import("./types.js").RoomRequest} order */
function choose(order) {
  const asking = act(order);
  lastChoice = asking.number;
  asking.catch(complain);
}

byId("door").onchange = () => choose({ do: "door", to: box("#door :checked").value });
for (const what of LIMITS) {
  const limit = box(`#limit-${what}`);
  limit.onchange = () => choose({ do: `who_may_${what}`, to: limit.checked ? "moderators" : "everyone" });
}
// Enter on a choice would press the form's first button, which mutes everyone.
byId("moderating").onkeydown = ({ key, target }) => !(key === "Enter" && target instanceof HTMLInputElement);
byId("set-title").onclick = () => request({ do: "title", text: box("#new-title").value.trim() });
byId("mute-all").onclick = () => request({ do: "mute_all" });

// It is shown only if it cannot be copied, since the screen may be shared.
byId("copy-moderator-link").onclick = async () => {
  const copied = await navigator.clipboard?.writeText(link).then(() => true, () => false);
  addLine({ kind: "invite", text: copied ? t`Copied your moderator's link.` + ` ${KEEP_IT}` : `${KEEP_IT} ${link}` });
};

/**
 * A browser's own question stops the page, so messages may have come that the user has not been shown.
 * @param {"delete_chat" | "delete_all_chat"} which
 */
async function deleteChat(which) {
  const answer = await request({ do: which, shown });
  if (answer && !answer.request) askInPage(t`More messages have come meanwhile. Delete those too?`, () => request({ do: which }));
}

byId("delete-chat").onclick = () =>
  askFirst(t`Delete this meeting's chat so far, for everyone? Those who were at earlier meetings keep their minutes. This cannot be undone.`,
    () => deleteChat("delete_chat"));
byId("delete-all-chat").onclick = () =>
  askFirst(t`Delete all chat so far for everyone, even from the minutes of earlier meetings? This cannot be undone.`,
    () => deleteChat("delete_all_chat"));
byId("end").onclick = () =>
  askFirst(t`End the meeting for everyone? The ${told(backend.invitation)} will work again next time.`, () => request({ do: "end" }));
byId("reopen").onclick = () => request({ do: "reopen" });
byId("force-reopen").onclick = () =>
  askFirst(t`Reopen without them? Chat and decisions that only they have will be missing from the meeting.`, () =>
    request({ do: "reopen", force: true }));
