// The chat's lines. Names and messages are only ever set as text.

import { backend } from "./backend.js";
import { byId, sentence } from "./elements.js";
import { isLoss, messageOf } from "./client/index.js";
import { withLinks } from "./links.js";
import { act } from "./requests.js";
import { locales, narrated, t, told } from "./words.js";

const MOST_LINES = 1000;
const COMINGS_SHOWN = 3;
const END_SLACK = 4;
const DATE = new Intl.DateTimeFormat(locales, { dateStyle: "full" });
const CLOCK = new Intl.DateTimeFormat(locales, { timeStyle: "short" });
/** @type {Record<string, string>} */
const WORDS = {
  forgotten: t`Some earlier messages are no longer kept.`,
  late_start: t`The meeting began earlier, and its messages before this point are not shown.`,
  reopened: t`The meeting was reopened here. If absent people had later messages, those are missing.`,
  unmuted: t`A moderator has unmuted you, and you can switch on whatever you want the others to get.`,
  get invite_changed() {
    return t`The ${told(backend.invitation)} has changed, so copy the new one to invite people.`;
  },
};

const pane = byId("lines");
let following = true;
/** @type {{ lines: HTMLElement[], button: HTMLButtonElement } | undefined} of joins and leaves, if the chat ends with one */
let run;
let lastTop = 0;

// Only the user's own scrolling up stops the chat from following. Growth and resizing do not.
function noteScroll() {
  const atEnd = pane.scrollHeight - pane.scrollTop - pane.clientHeight < END_SLACK;
  if (atEnd || pane.scrollTop < lastTop) following = atEnd;
  lastTop = pane.scrollTop;
  if (following) byId("newer").hidden = true;
}

export function showNewest() {
  following = true;
  pane.scrollTop = pane.scrollHeight;
  noteScroll();
}

/**
 * Each piece is isolated, so that right-to-left text cannot reorder its neighbours.
 * @param {string} className
 * @param {string} textContent
 */
function isolated(className, textContent) {
  return Object.assign(document.createElement("bdi"), { className, textContent });
}

/**
 * @param {string} kind
 * @param {(Node | string)[]} pieces
 */
function lineOf(kind, ...pieces) {
  const line = Object.assign(document.createElement("p"), { className: kind });
  line.append(...pieces);
  return line;
}

/**
 * Of many joins and leaves in a row, only the last few show until the user asks, or they would bury the chat.
 * @param {HTMLElement} line the newest
 */
function foldComings(line) {
  if (!line.matches(".join, .leave")) return void (run = undefined);
  const own = (run ??= { lines: [], button: document.createElement("button") });
  const folded = own.lines.push(line) - COMINGS_SHOWN;
  if (folded < 1 || (folded > 1 && !own.button.isConnected)) return;
  if (folded === 1) own.lines[0].before(lineOf("comings", own.button));
  own.lines[folded - 1].hidden = true;
  own.button.textContent = t`Show earlier joins and leaves (${folded})`;
  own.button.onclick = () => {
    for (const each of own.lines) each.hidden = false;
    own.button.parentElement?.remove();
  };
}

/**
 * @param {string} kind
 * @param {(Node | string)[]} pieces
 */
function append(kind, ...pieces) {
  const log = byId("log");
  const line = log.appendChild(lineOf(kind, ...pieces));
  foldComings(line);
  if (log.childElementCount > MOST_LINES) (log.querySelector(":scope > [hidden]") ?? log.firstElementChild)?.remove();
  if (["notice", "warning", "unmuted", "refused", "unsent", "invite"].includes(kind)) {
    following = true;
    showSide(true);
    line.classList.toggle("below-waiting", byId("waiting").hasChildNodes());
  }
  byId("newer").hidden = following;
  settle();
}

// Once for a batch of lines, since each costs a layout.
let settling = false;
function settle() {
  if (settling) return;
  settling = true;
  queueMicrotask(() => {
    settling = false;
    if (following) showNewest();
  });
}

/** @param {boolean} shown */
function showSide(shown) {
  byId("side").ariaExpanded = String(shown);
  byId("side").removeAttribute("title");
}

/** @param {number} unixMs 0 if it is not known */
function timeOf(unixMs) {
  const date = new Date(unixMs);
  if (!date.getTime()) return "";
  return Object.assign(document.createElement("time"), { dateTime: date.toISOString(), textContent: `${CLOCK.format(date)} ` });
}

/** @param {string} why the call's own account, for whoever helps the user */
function detailsOf(why) {
  const button = Object.assign(document.createElement("button"), { textContent: t`Details` });
  button.onclick = () => button.replaceWith(" ", isolated("note", why));
  return button;
}

/** @param {import("./types.js").Line} line */
export function addLine({ kind, from = "", words, text = "", why = "", time_ms = 0 }) {
  if (kind === "invite_changed") for (const dead of pane.querySelectorAll(".invite")) dead.remove();
  if (kind === "chat_deleted") for (const dead of pane.querySelectorAll(".chat, .never_saved")) dead.remove();
  if (kind === "meeting") return append(kind, time_ms ? t`Meeting of ${DATE.format(time_ms)}` : t`A new meeting`);
  const body = isolated("text", from ? text : told(text)); // with an author, it is their words or a name
  if (kind === "chat") body.replaceChildren(...withLinks(text));
  if (kind === "chat" && byId("side").ariaExpanded === "false") byId("side").title = t`There are new messages`;
  const between = words === undefined ? WORDS[kind] ?? "" : ` ${narrated(words)}${words && text && " "}`;
  append(kind, timeOf(time_ms), isolated("from", from), between, body, why && sentence(why) !== text ? detailsOf(sentence(why)) : "");
}

/**
 * @param {string} text
 * @param {string} why
 * @param {() => void} onEdit
 */
export function addUnsent(text, why, onEdit) {
  const edit = Object.assign(document.createElement("button"), { textContent: t`Edit`, onclick: onEdit });
  append("unsent", isolated("text", text), isolated("note", told(why)), edit);
}

/** For when the call has told of its history, which would otherwise bury what the last page left unsent. */
export function putUnsentLast() {
  byId("log").append(...pane.querySelectorAll(".unsent"));
  settle();
}

/** An answer to the user stays below the waiting lines, and so in view, until they write more or nothing waits. */
export function putWaitingLast() {
  for (const line of pane.querySelectorAll(".below-waiting")) line.classList.remove("below-waiting");
}

let waitingShown = "";
/**
 * @param {string[]} texts the user's own, which nobody else sees yet
 * @param {import("./types.js").View["unsaved"]} unsaved
 * @param {string[]} orders
 * @param {string[]} doubts
 */
export function showWaiting(texts, unsaved, orders, doubts) {
  if (waitingShown === (waitingShown = JSON.stringify([unsaved, texts, orders, doubts]))) return;
  if (texts.length + unsaved.length + orders.length === 0) putWaitingLast();
  byId("waiting").replaceChildren(
    ...doubts.map((text) => lineOf("waiting", isolated("text", text), isolated("note", t`Finding out whether this was sent…`))),
    ...unsaved.map(({ from, text }) =>
      lineOf("unsaved", isolated("from", from), " ", isolated("text", text), " ", isolated("note", t`Not yet saved`))),
    ...texts.map((text) => lineOf("waiting", isolated("text", text), isolated("note", t`Waiting to be sent…`))),
    ...orders.map((text) => lineOf("waiting-order", isolated("text", told(text)), " ", isolated("note", t`Not yet saved`))));
  settle();
}

/**
 * The page's state already tells of a room that is gone, or of a newer tab.
 * @param {unknown} error
 */
export function complain(error) {
  if (!isLoss(error)) addLine({ kind: "warning", text: sentence(messageOf(error)) });
}

/** @param {import("./types.js").RoomRequest} body If the room refuses it, the chat says so. */
export const request = (body) => act(body).catch(complain);

// A phone has room for the talker or the chat.
showSide(!matchMedia("(max-width: 560px) and (pointer: coarse)").matches);
byId("side").onclick = () => showSide(byId("side").ariaExpanded === "false");
pane.onscroll = noteScroll;
byId("newer").onclick = showNewest;
new ResizeObserver(settle).observe(pane);
