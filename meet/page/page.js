// Takes the user from the preview into the meeting, follows the room's view of it, and joins the page's parts.

import { backend, call } from "./backend.js";
import { drawCaptions } from "./captions.js";
import { addLine, putUnsentLast, request } from "./chat.js";
import { Gone, messageOf, Replaced } from "./client/index.js";
import { closeComposer, followComposer, giveBack, giveBackDoubtful, post, resumeDraft, tellOfDoubtful } from "./composer.js";
import { dataUse, followDataUse } from "./data_use.js";
import { closeDialogs } from "./dialogs.js";
import { byId, noteFocus, say } from "./elements.js";
import { drawFloor } from "./floor.js";
import { drawGallery, followGallery } from "./gallery.js";
import "./keys.js";
import { drawLevel } from "./level.js";
import { drawModerating } from "./moderating.js";
import { askForAnotherName, askToJoin, drawPreview, leavePreview, showScreen, welcome } from "./preview.js";
import { drawQuality } from "./quality.js";
import { followReactions } from "./reactions.js";
import { drawRecording, stopRecording } from "./recording/recording.js";
import { forgetUnanswered, takeLeftovers } from "./requests.js";
import { drawRoster } from "./roster.js";
import { drawSaving } from "./saving.js";
import { drawEnding, drawMuted, drawStatus, followLocalNetwork } from "./status.js";
import { beginSwitches, drawSwitches, enableSwitches, warnOfUntoldSwitches } from "./switches.js";
import { drawVote } from "./voting.js";
import { t, told } from "./words.js";

/** @import { View } from "./types.js" */

const MOST_PINS = 48;

/** @type {View | undefined} */
let view;
export const currentView = () => view;
let ended = false;
/** @type {string[]} They outlast their member's absence. */
let pins = [];
let watched = "";

function draw() {
  if (ended) return;
  drawSwitches();
  const previews = !view && document.body.dataset.screen === "preview";
  drawLevel(previews ? call.devices.get("microphone").track : undefined);
  if (!view) return drawPreview(previews ? call.devices.get("camera").track : undefined);
  const keepFocus = noteFocus(byId("gallery"));
  view.pins = pins;
  drawStatus(view, call.overdue);
  drawModerating(view);
  drawFloor(view);
  drawVote(view);
  drawCaptions(view);
  drawQuality(view);
  drawRecording(view);
  drawSaving(view);
  const watch = { do: "watch", pins, data: dataUse(), ...drawGallery(view, togglePin) };
  drawRoster(view, togglePin);
  if (watched !== (watched = JSON.stringify(watch))) request(watch);
  say(byId("copy"), t`Copy ${told(backend.invitation)}`);
  byId("sound").hidden = !call.needsClick;
  keepFocus();
}

/** @param {string} name */
function togglePin(name) {
  pins = pins.includes(name) ? pins.filter((other) => other !== name) : [...pins, name].slice(-MOST_PINS);
  draw();
}

async function copyInvitation() {
  if (!view) return;
  const text = backend.invitationIn(view);
  const copied = await navigator.clipboard?.writeText(text).then(() => true, () => false);
  const what = told(backend.invitation);
  addLine({ kind: "invite", text: `${copied ? t`Copied the ${what}:` : t`The ${what} is:`} ${text}` });
}

function leave() {
  enableSwitches(false);
  call.leave();
}

/**
 * Takes up where the last page in this tab left off.
 * @param {View} first
 */
function resume(first) {
  pins = first.pins;
  resumeDraft(first.name);
  const { leftovers, orders } = takeLeftovers(first.name);
  orders.forEach(tellOfDoubtful);
  for (const { request: body, doubtful, after } of leftovers) {
    if (body.do === "chat" && doubtful && after !== undefined) request({ do: "doubt", text: body.text, after });
    else if (body.do === "chat") (doubtful ? giveBackDoubtful : post)(body.text ?? "");
    else if (doubtful) tellOfDoubtful(body.do.replace("_", " "));
    else request(body);
  }
  if (backend.startsMeeting) addLine({ kind: "invite", text: t`Send this link to whoever should come:` + ` ${backend.invitationIn(first)}` });
  enableSwitches(true);
}

/** @param {View} next */
function take(next) {
  const first = !view;
  const wasOutside = !view?.members.length;
  view = next;
  backend.follow(view);
  if (first) leavePreview();
  for (const line of view.lines) {
    if (line.kind === "unsent") giveBack(line.text ?? "", `Not sent: ${line.why}`, { toBox: !first });
    else if (line.kind === "doubtful") giveBackDoubtful(line.text ?? "", { toBox: !first });
    else addLine(line);
  }
  if (first) resume(view);
  if (wasOutside && view.members.length > 0) putUnsentLast();
  followComposer(view);
  followReactions(view);
}

function follow() {
  if (call.view && call.view !== view) take(call.view);
  else if (call.state === "ended") return; // end() follows
  draw();
}

async function begin() {
  const preview = await backend.preview();
  if (backend.startsMeeting) await welcome();
  askToJoin(preview.name);
  drawMuted(preview.muted);
  beginSwitches(preview);
}

/** @param {import("./client/index.js").Ending} ending */
function end({ reason, cause, message }) {
  if (ended) return;
  ended = true;
  drawSwitches();
  if (view) {
    warnOfUntoldSwitches(view.name);
    closeComposer();
    forgetUnanswered();
  }
  stopRecording();
  drawLevel(undefined);
  closeDialogs();
  for (const id of ["gallery", "roster"]) byId(id).replaceChildren();
  for (const button of document.querySelectorAll("button")) button.disabled = !button.closest("#ending, #kept, #question");
  document.body.classList.toggle("never-joined", !view);
  showScreen("meeting");
  drawEnding(reason, cause, message === cause || !cause ? undefined : message);
  if (view?.name_refused && !backend.fixedName) askForAnotherName(view);
}

byId("sound").onclick = () => call.wake();
byId("leave").onclick = leave;
byId("copy").onclick = copyInvitation;
byId("again").onclick = () => location.reload();
followGallery(draw);
followDataUse(draw);
followLocalNetwork(draw);
document.addEventListener("visibilitychange", draw);
addEventListener("pagehide", () => call.devices.release());
addEventListener("pageshow", ({ persisted }) => persisted && location.reload());
call.on("change", follow);
call.on("notice", (text) => addLine({ kind: "notice", text }));
call.ended.then(end);
begin().catch((error) => {
  const reason = error instanceof Replaced ? "replaced" : error instanceof Gone ? "stopped" : "refused";
  end({ reason, cause: messageOf(error), message: messageOf(error) });
  call.leave();
});
