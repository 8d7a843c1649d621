// Takes the user from the preview into the meeting, follows the room's view of it, and joins the page's parts.

import { backend } from "./backend.js";
import { addLine, putUnsentLast, request } from "./chat.js";
import { closeComposer, followComposer, giveBack, giveBackDoubtful, post, resumeDraft, tellOfDoubtful } from "./composer.js";
import { Devices } from "./devices.js";
import { closeDialogs } from "./dialogs.js";
import { byId, noteFocus, say } from "./elements.js";
import { Gone, messageOf, Replaced } from "./errors.js";
import { drawFloor } from "./floor.js";
import { drawGallery, followGallery } from "./gallery.js";
import "./keys.js";
import { media } from "./media/media.js";
import { drawModerating } from "./moderating.js";
import { askForAnotherName, askToJoin, drawPreview, leavePreview, showScreen, welcome } from "./preview.js";
import { drawQuality } from "./quality.js";
import { followReactions } from "./reactions.js";
import { drawRecording, stopRecording } from "./recording/recording.js";
import { forgetUnanswered, takeLeftovers } from "./requests.js";
import { drawRoster } from "./roster.js";
import { drawSaving } from "./saving.js";
import { drawEnding, drawMuted, drawStatus, followLocalNetwork } from "./status.js";

/** @import { View } from "./types.js" */

const MOST_PINS = 48;

const devices = new Devices(draw);
/** @type {View | undefined} */
let view;
export const currentView = () => view;
let ended = false;
let overdue = ""; // what to say while the room does not answer
/** @type {string[]} They outlast their member's absence. */
let pins = [];
let watched = "";

function draw() {
  if (ended) return;
  devices.draw();
  if (!view) return drawPreview(document.body.dataset.screen === "preview" ? devices.trackOf("camera") : undefined);
  const keepFocus = noteFocus(byId("gallery"));
  view.pins = pins;
  drawStatus(view, overdue);
  drawModerating(view);
  drawFloor(view);
  drawQuality(view);
  drawRecording(view);
  drawSaving(view);
  const watch = { do: "watch", pins, ...drawGallery(view, togglePin) };
  drawRoster(view, togglePin);
  if (watched !== (watched = JSON.stringify(watch))) request(watch);
  say(byId("copy"), `Copy ${backend.invitation}`);
  byId("sound").hidden = !media.isHeld();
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
  addLine({ kind: "invite", text: `${copied ? `Copied the ${backend.invitation}` : `The ${backend.invitation} is`}: ${text}` });
}

function leave() {
  devices.release();
  request({ do: "leave" });
}

/**
 * Takes up where the last page in this tab left off.
 * @param {View} first
 */
function resume(first) {
  pins = first.pins;
  request({ do: "clock", unix_ms: Date.now(), utc_offset_minutes: -new Date().getTimezoneOffset() });
  resumeDraft(first.name);
  const { leftovers, orders } = takeLeftovers(first.name);
  orders.forEach(tellOfDoubtful);
  for (const { request: body, doubtful, after } of leftovers) {
    if (body.do === "chat" && doubtful && after !== undefined) request({ do: "doubt", text: body.text, after });
    else if (body.do === "chat") (doubtful ? giveBackDoubtful : post)(body.text ?? "");
    else if (doubtful) tellOfDoubtful(body.do.replace("_", " "));
    else request(body);
  }
  if (backend.startsMeeting) addLine({ kind: "invite", text: `Send this link to whoever should come: ${backend.invitationIn(first)}` });
  devices.join(first.name);
}

async function follow() {
  while (!view?.ended) {
    const first = !view;
    const wasOutside = !view?.members.length;
    view = await backend.nextView((notice) => {
      overdue = notice;
      draw();
    });
    overdue = "";
    for (const line of view.lines) {
      if (line.kind === "unsent") giveBack(line.text ?? "", `Not sent: ${line.why}`, { toBox: !first });
      else if (line.kind === "doubtful") giveBackDoubtful(line.text ?? "", { toBox: !first });
      else addLine(line);
    }
    devices.follow(view);
    if (first) resume(view);
    if (wasOutside && view.members.length > 0) putUnsentLast();
    followComposer(view);
    followReactions(view);
    draw();
  }
}

async function attend() {
  const preview = await backend.preview();
  if (backend.startsMeeting) await welcome();
  const joined = askToJoin(preview.name);
  drawMuted(preview.muted);
  devices.begin(preview);
  await joined;
  leavePreview();
  media.start(draw, (text) => addLine({ kind: "notice", text }));
  await follow();
}

/** @param {unknown} error */
function endingFor(error) {
  if (error instanceof Replaced) return "replaced";
  if (view?.ended && view.closed) return "closed";
  if (view?.state === "kicked" || (view?.state === "left" && !view.why)) return view.state;
  return error instanceof Gone || (error && view) ? "stopped" : "refused";
}

/** @param {unknown} error */
function end(error) {
  ended = true;
  if (view) {
    devices.warnOfUntoldSwitches();
    closeComposer();
    forgetUnanswered();
  }
  stopRecording();
  devices.release();
  media.close();
  backend.close();
  closeDialogs();
  for (const id of ["gallery", "roster"]) byId(id).replaceChildren();
  for (const button of document.querySelectorAll("button")) button.disabled = !button.closest("#ending, #kept, #question");
  document.body.classList.toggle("never-joined", !view);
  showScreen("meeting");
  if (error) drawEnding(endingFor(error), messageOf(error));
  else drawEnding(endingFor(error), view?.why ?? "", view?.notice);
  if (view?.name_refused && !backend.fixedName) askForAnotherName(view);
}

byId("sound").onclick = media.wake;
byId("leave").onclick = leave;
byId("copy").onclick = copyInvitation;
byId("again").onclick = () => location.reload();
followGallery(draw);
followLocalNetwork(draw);
document.addEventListener("visibilitychange", draw);
addEventListener("pagehide", () => devices.release());
addEventListener("pageshow", ({ persisted }) => persisted && location.reload());
attend().then(end, end);
