// Follows the program's view of the call, and joins the page's parts.

import { addLine, complain } from "./chat.js";
import { closeComposer, followComposer, giveBack, giveBackDoubtful, post } from "./composer.js";
import { Devices } from "./devices.js";
import { byId } from "./elements.js";
import { drawGallery } from "./gallery.js";
import "./keys.js";
import { links } from "./link.js";
import { act, ask, attendance, forgetUnanswered, Replaced, takeLeftovers } from "./program.js";
import { Receiver } from "./receiver.js";
import { drawRoster } from "./roster.js";
import { Sender } from "./sender.js";
import { drawEnding, drawStatus } from "./status.js";

// The program gives a view every second.
const ANSWER_WITHIN_MS = 2000;

const request = (body) => act(body).catch(complain);
export const sender = new Sender();
export const receiver = new Receiver();
const devices = new Devices(sender, draw);
let view = { version: 0, next_line: 0 };
export const currentView = () => view;
let answering = true;
let leaving = false;
let pins = null;
let watched = "";

function draw() {
  if (view.version === 0 || view.ended) return;
  view.pins = pins = (pins ?? view.pins).filter((name) => view.places.includes(name));
  drawStatus(view, { answering, mediaDown: links.down, sharing: Boolean(sender.tracks.screen) });
  devices.draw();
  receiver.prepare(view.places.length);
  const watch = { do: "watch", pins, ...drawGallery(view, sender, receiver, togglePin) };
  drawRoster(view, request, togglePin);
  if (watched !== (watched = JSON.stringify(watch))) request(watch);
  playSound();
}

function playSound() {
  byId("sound").hidden = true;
  receiver.playSound().catch(() => (byId("sound").hidden = false));
}

function togglePin(name) {
  pins = pins.includes(name) ? pins.filter((other) => other !== name) : [...pins, name];
  draw();
}

async function copyInvite() {
  const copied = await navigator.clipboard.writeText(view.invite).then(() => true, () => false);
  addLine({ kind: "invite", text: `${copied ? "Copied the invite" : "The invite is"}: ${view.invite}` });
}

function leave() {
  leaving = true;
  devices.release();
  request({ do: "leave" });
}

// Takes up where the last page in this tab left off.
function resume() {
  for (const { request: body, doubtful } of takeLeftovers(view)) {
    if (body.do === "chat") doubtful ? giveBackDoubtful(body.text) : post(body.text);
    else if (!doubtful) body.do === "leave" ? leave() : request(body);
  }
  if (!leaving) devices.restore(view);
}

async function nextView() {
  const overdue = setTimeout(() => {
    answering = false;
    draw();
  }, ANSWER_WITHIN_MS);
  const text = await ask("view", { version: view.version, line: view.next_line }).finally(() => clearTimeout(overdue));
  answering = true;
  return JSON.parse(text);
}

async function follow() {
  while (!view.ended) {
    const first = view.version === 0;
    view = await nextView();
    for (const line of view.lines) {
      line.kind === "unsent" ? giveBack(line.text, `Not sent: ${line.why}`, { toBox: !first }) : addLine(line);
    }
    followComposer(view);
    links.mend(view.broken_links);
    sender.follow(view.send);
    attendance.keepUp();
    devices.follow(view);
    if (first) resume();
    draw();
  }
}

function end(error) {
  const said = view.state === "kicked" || (view.state === "left" && !view.why) ? view.state : null;
  drawEnding(error instanceof Replaced ? "replaced" : said ?? (error ? "stopped" : "refused"), view.why);
  view.ended = true;
  devices.warnOfUntoldSwitches();
  devices.release();
  links.close();
  attendance.close();
  closeComposer();
  forgetUnanswered();
  for (const id of ["gallery", "roster"]) byId(id).replaceChildren();
  for (const button of document.querySelectorAll("button")) button.disabled = true;
}

Object.assign(links, { onchange: draw, onfailure: complain });
byId("sound").onclick = playSound;
byId("leave").onclick = leave;
byId("copy").onclick = copyInvite;
byId("more").onclick = () => (byId("everyone").open = true);
new ResizeObserver(draw).observe(byId("gallery"));
document.addEventListener("visibilitychange", draw);
addEventListener("pagehide", () => devices.release());
addEventListener("pageshow", ({ persisted }) => persisted && location.reload());
follow().then(end, end);
