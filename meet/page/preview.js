// What the user sees before they join. Nothing of it leaves the page.

import { backend, call } from "./backend.js";
import { messageOf, Removed } from "./client/index.js";
import { showEarlierVisits } from "./earlier.js";
import { buttonById, byId, find, say, sentence } from "./elements.js";
import { keep, recall } from "./storage.js";
import { t, told } from "./words.js";

const nameBox = find(document, "#name", HTMLInputElement);
const tokenBox = find(document, "#token", HTMLInputElement);
const video = find(document, "#mirror video", HTMLVideoElement);

// The server says so long before the user has pressed Join.
call.on("event", ({ event }) => {
  if (event === "sends_statistics") byId("statistics").hidden = false;
  if (event !== "wants_token" || !backend.startsMeeting || document.body.dataset.screen === "meeting") return;
  tokenBox.hidden = byId("token-label").hidden = false;
});

/** @param {"welcome" | "preview" | "meeting"} screen */
export function showScreen(screen) {
  document.body.dataset.screen = screen;
}

/** @param {MediaStreamTrack | undefined} camera */
export function drawPreview(camera) {
  const shown = /** @type {MediaStream | null} */ (video.srcObject)?.getTracks()[0];
  if (shown !== camera) video.srcObject = camera ? new MediaStream([camera]) : null;
  byId("mirror").classList.toggle("dark", !camera);
}

/** Resolves once the user has asked for a new meeting. */
export function welcome() {
  showScreen("welcome");
  return new Promise((resolve) => (byId("start").onclick = resolve));
}

/** @param {string} name */
export function askToJoin(name) {
  nameBox.readOnly = Boolean(backend.fixedName);
  say(byId("name-hint"), told(backend.fixedName));
  showScreen("preview");
  const refusal = recall("sessionStorage", "refusal", { name, notice: "" });
  keep("sessionStorage", "refusal", null);
  nameBox.value = refusal.name;
  say(byId("entry-error"), told(refusal.notice));
  const button = buttonById("join");
  (name && !refusal.notice ? button : nameBox).focus();
  showEarlierVisits();
  byId("entry").onsubmit = async (event) => {
    event.preventDefault();
    if (button.ariaBusy === "true") return;
    const chosen = nameBox.value.trim();
    say(byId("entry-error"), chosen ? "" : t`Enter the name that the others will see.`);
    if (!chosen) return nameBox.focus();
    button.ariaBusy = "true";
    try {
      const { grant } = backend;
      await call.join({ name: chosen, token: tokenBox.value, ...(grant ? { grant } : { isSomeoneElse: event.submitter === byId("someone-else") }) });
    } catch (error) {
      if (call.state !== "new") return; // the ending tells of it
      say(byId("entry-error"), told(sentence(messageOf(error))));
      say(byId("someone-else"), error instanceof Removed ? t`I am not ${error.cause}, so let me join` : "");
      showEarlierVisits();
    }
    button.ariaBusy = "false";
  };
}

/**
 * Goes back to the preview. A member joins only once, so that takes a new page.
 * @param {import("./types.js").View} view
 */
export function askForAnotherName({ name, notice }) {
  keep("sessionStorage", "refusal", { name, notice });
  if (recall("sessionStorage", "refusal", null)) location.reload();
}

/** The same controls serve in the meeting. */
export function leavePreview() {
  drawPreview(undefined);
  byId("controls").prepend(byId("microphone"), byId("camera"));
  byId("settings-title").after(byId("choices"));
  showScreen("meeting");
}
