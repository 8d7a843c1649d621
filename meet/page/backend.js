// The room in the page's own Worker, which makes this tab a member of the call.
// lanternhall-meet answers for this file with program/backend.js.

import { Gone, Removed } from "./errors.js";
import { media } from "./media/media.js";
import { Peer, whyUnsupported } from "./peer/peer.js";
import { askToPersist, keep, recall } from "./storage.js";
import { closeSwitchNotes, loadSwitchNotes, switchNotes } from "./switch_notes.js";

/** @import { Answer, Backend, SavedFile, View, Visits } from "./types.js" */

const run = String(Math.random()); // the room ends with the page
/** @type {Peer | null} */
let peer = null;
/** @type {Peer | null} which has not joined yet */
let prepared = null;
/** @type {{ view?: View, stopped?: string }[]} */
const news = [];
let onNews = () => {};
/** @type {((answer: Answer) => void)[]} the room answers in order */
const awaitingAnswer = [];
/** @type {(visits: Visits) => void} */
let onVisits = () => {};
/** @type {(files: SavedFile[]) => void} */
let onKeptMinutes = () => {};
let removed = "";

/** @param {{ view?: View, stopped?: string }} item */
function addNews(item) {
  news.push(item);
  onNews();
}

/** @param {string} text */
function onMessage(text) {
  const message = JSON.parse(text);
  if ("answer" in message) awaitingAnswer.shift()?.(message);
  else if ("visits" in message) onVisits(message.visits);
  else if ("kept_minutes" in message) onKeptMinutes(message.kept_minutes);
  else if ("removed" in message) ({ removed } = message);
  else addNews(message);
}

/** @param {View} view */
const linkIn = (view) => new URL(`#${view.invite}`, location.href).href;

// A link begins with its meeting's id, which is no secret and stays when the link changes.
const meeting = () => location.hash.slice(0, 16).toLowerCase();
const keyOfName = () => `name in ${meeting()}`;

// Only the same name is the same member. A tab's own comes first, since another tab may be another member.
const earlierName = () => history.state?.name ?? recall("localStorage", keyOfName(), recall("localStorage", "name", ""));

/**
 * So that a reload comes back to this meeting as this member, and the address bar holds a link that works.
 * @param {View} view
 */
function rememberPlace(view) {
  // A meeting that the server would not start has no link.
  if (backend.startsMeeting && view.ended && !history.state) return history.replaceState(null, "", "/");
  // Until the call has let this tab in, "Join again" needs the link as it came, which may be a moderator's.
  if (location.hash && view.members.length === 0) return;
  if (location.href !== linkIn(view)) history.replaceState(history.state, "", linkIn(view));
  if (view.state !== "connected" || history.state?.name === view.name) return;
  history.replaceState({ name: view.name }, "");
  keep("localStorage", keyOfName(), view.name);
}

/** @type {Backend} */
export const backend = {
  startsMeeting: location.hash === "",
  fixedName: "",
  invitation: "link",
  invitationIn: linkIn,
  endings: {
    left: { again: true },
    closed: { again: true },
    kicked: { advice: "If a moderator allows you back, you can join again.", again: true },
    refused: { again: true },
    stopped: { title: "The meeting has stopped in this tab", again: true },
  },
  switchNotes,

  async preview() {
    const why = whyUnsupported();
    if (why) throw new Error(why);
    prepared ??= new Peer(onMessage);
    await loadSwitchNotes();
    return { name: earlierName(), microphone: true, camera: true, muted: false, mutes: 0, quietings: 0 };
  },

  visits() {
    if (this.startsMeeting) return Promise.resolve({});
    (prepared ??= new Peer(onMessage)).look(location.href);
    return new Promise((resolve) => (onVisits = resolve));
  },

  keptMinutes(number) {
    prepared?.askForMinutes(number);
    return new Promise((resolve) => (onKeptMinutes = resolve));
  },

  async join(name, token, isSomeoneElse) {
    const link = this.startsMeeting ? "" : location.href;
    const joining = prepared ?? new Peer(onMessage);
    prepared = null;
    removed = "";
    await joining.join({ name, link, token, isSomeoneElse }, (stopped) => addNews({ stopped })).catch((error) => {
      throw removed ? new Removed(error.message, { cause: removed }) : error;
    });
    peer = joining;
    media.connect(peer.openMedia());
    keep("localStorage", "name", name);
  },

  async nextView() {
    if (news.length === 0) await new Promise((resolve) => (onNews = () => resolve(null)));
    const { view, stopped } = news.shift() ?? {};
    if (!view) throw new Gone(stopped);
    rememberPlace(view);
    if (view.may.chair) askToPersist(); // her identity is her rights
    return view;
  },

  send(message) {
    return new Promise((resolve) => {
      if (!peer) throw new Gone();
      awaitingAnswer.push(resolve);
      peer.send(message);
    });
  },

  identity: () => ({ meeting: meeting(), run, page: "" }),
  takenFrom: () => undefined,

  close() {
    closeSwitchNotes();
    peer?.close();
    peer = null;
  },
};

// A browser does not load a page again for a link that differs only in its fragment.
addEventListener("hashchange", () => location.reload());
