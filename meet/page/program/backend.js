// The room in lanternhall-meet, which is in the call on the page's behalf.

import { Call } from "../client/index.js";
import { ask, page, takeOver } from "./http.js";
import { switchNotes } from "./switch_notes.js";

/** @import { Backend } from "../backend.js" */
/** @import { Room, View } from "../types.js" */

/**
 * What the program adds to the room's view.
 * @typedef {View & { taken_before: Record<string, number> }} ProgramView
 */

// The program gives a view every second.
const ANSWER_WITHIN_MS = 2000;
const UNANSWERED = "lanternhall-meet is not answering: if it was paused in its terminal, let it go on.";
const AGAIN = "To come back, run lanternhall-meet again.";

/** @type {ProgramView | undefined} */
let view;
/** @type {EventSource | undefined} */
let attendance;

// The program sees this connection end, however the tab goes. The browser's Stop closes it for good, and tells nobody.
function attend() {
  if (!attendance || attendance.readyState === EventSource.CLOSED) attendance = new EventSource(`attend?page=${page}`);
}

/** @type {Room} */
const room = {
  preview: async () => JSON.parse(await ask("preview")).view,

  async join() {
    await takeOver();
    attend();
    return new URL(`media?page=${page}`, location.href.replace("http", "ws")).href;
  },

  async nextView(onOverdue) {
    const overdue = setTimeout(onOverdue, ANSWER_WITHIN_MS, UNANSWERED);
    const since = { version: String(view?.version ?? 0), line: String(view?.next_line ?? 0) };
    const text = await ask("view", since).finally(() => clearTimeout(overdue));
    attend();
    return (view = JSON.parse(text).view);
  },

  send: async (message) => JSON.parse(await ask("do", {}, message)),
  close: () => attendance?.close(),
};

export const call = new Call({ room, switchNotes });

/** @type {Backend} */
export const backend = {
  startsMeeting: false,
  fixedName: "It comes from the command line.",
  connectsItself: false,
  get invitation() {
    return view?.link ? "link" : "invite";
  },
  invitationIn: ({ invite, link }) => link || invite,
  endings: {
    left: { advice: AGAIN },
    closed: { advice: AGAIN },
    replaced: { again: true },
    stopped: { title: "lanternhall-meet has stopped", advice: AGAIN },
  },
  switchNotes,
  preview: () => call.preview(),
  follow() {},
  identity: () => ({ meeting: "", run: location.pathname, page }),
  takenFrom: (earlier) => view?.taken_before[earlier],
};
