// The page's requests to its room.

import { backend, call } from "./backend.js";
import { Gone } from "./client/index.js";
import { keep, recall } from "./storage.js";

/** @import { RoomRequest } from "./types.js" */
/** @typedef {{ meeting: string, run: string, page: string, author?: string, number: number, request: RoomRequest, after?: number }} Entry */

// Requests that the user would miss are written down until they are answered, for a reload to take up.
const LASTING = ["chat", "mute", "unmute", "kick", "unban", "promote", "mute_microphone", "mute_all", "door"];

/** @type {string | undefined} */
let author;
/** @type {number | undefined} The room can tell from the events after this index whether a message was stored. */
let lastIndex;
let unanswered = recall("sessionStorage", "unanswered", /** @type {Entry[]} */ ([]));

export const lastKnownIndex = () => lastIndex;

/** @param {Entry[]} entries */
function writeDown(entries) {
  unanswered = entries;
  keep("sessionStorage", "unanswered", entries);
}

/**
 * Requests take effect once each, in the order in which they are made.
 * @param {RoomRequest} request
 */
export function act(request) {
  const answered = call.send(request);
  if (LASTING.includes(request.do)) {
    const entry = { ...backend.identity(), author, number: answered.number, request, after: lastIndex };
    writeDown([...unanswered, entry]);
    const strikeOut = () => writeDown(unanswered.filter((other) => other !== entry));
    answered.then(strikeOut, (error) => error instanceof Gone || strikeOut());
  }
  return answered;
}

/**
 * Messages and orders that the room has taken, and the call has not. They end with the room.
 * @param {string[]} texts
 * @param {string[]} orders in words
 * @param {number} [after] none of the messages is among the events up to this index
 */
export function noteWaiting(texts, orders = [], after = lastIndex) {
  lastIndex = after;
  keep("sessionStorage", "waiting", { ...backend.identity(), author, texts, orders, after });
}

/**
 * What that member asked of this meeting on earlier pages in this tab, and this room never took. Of `doubtful` ones it cannot say.
 * @param {string} name
 */
export function takeLeftovers(name) {
  author = name;
  const { meeting, run, page } = backend.identity();
  /** @param {{ meeting: string, author?: string }} note */
  const isOwn = (note) => note.meeting === meeting && (note.author ?? name) === name;
  /** @type {{ meeting: string, run: string, texts?: string[], orders?: string[], after?: number }} */
  const waiting = recall("sessionStorage", "waiting", { meeting, run });
  const { texts = [], orders = [], after } = waiting.run === run || !isOwn(waiting) ? {} : waiting;
  /** @type {{ request: RoomRequest, doubtful: boolean, after?: number }[]} */
  const leftovers = texts.map((text) => ({ request: { do: "chat", text }, doubtful: true, after }));
  const earlier = unanswered.filter((entry) => entry.run !== run || entry.page !== page);
  writeDown(unanswered.filter((entry) => !earlier.includes(entry)));
  for (const entry of earlier.filter(isOwn)) {
    const taken = entry.run === run ? backend.takenFrom(entry.page) : undefined;
    if (entry.number > (taken ?? 0)) leftovers.push({ request: entry.request, doubtful: taken === undefined, after: entry.after });
  }
  return { leftovers, orders };
}

/** The user has been told of them. */
export function forgetUnanswered() {
  writeDown([]);
}
