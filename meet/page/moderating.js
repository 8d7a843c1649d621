// What a moderator can do to the meeting as a whole.
import { backend } from "./backend.js";
import { addLine, complain } from "./chat.js";
import { byId } from "./elements.js";
import { act } from "./requests.js";

const KEEP_IT = "Keep it to yourself: whoever opens it joins as you, with your rights.";

let link = "";

/** @param {import("./types.js").View} view */
export function drawModerating(view) {
  link = view.moderator_link && backend.invitationIn({ ...view, invite: view.moderator_link });
  byId("moderating").hidden = !link;
  byId("lost").hidden = !view.needs_reopening;
}

// It is shown only if it cannot be copied, since the screen may be shared.
byId("copy-moderator-link").onclick = async () => {
  const copied = await navigator.clipboard?.writeText(link).then(() => true, () => false);
  addLine({ kind: "invite", text: copied ? `Copied your moderator's link. ${KEEP_IT}` : `${KEEP_IT} ${link}` });
};

byId("delete-chat").onclick = () => {
  if (confirm("Delete all chat so far, for everyone? This cannot be undone.")) act({ do: "delete_chat" }).catch(complain);
};

byId("reopen").onclick = () => act({ do: "reopen" }).catch(complain);
