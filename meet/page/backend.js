// The page as a member by itself. lanternhall-meet answers for this file with program/backend.js.

import { Call, framedUser } from "./client/index.js";
import { askToPersist, keep, recall } from "./storage.js";
import { closeSwitchNotes, loadSwitchNotes, switchNotes } from "./switch_notes.js";
import { t } from "./words.js";

/** @import { Preview, SwitchNotes, View } from "./types.js" */

/**
 * What differs between the page by itself and the page of lanternhall-meet.
 * @typedef {object} Backend
 * @property {boolean} startsMeeting whether joining makes a new one
 * @property {string} fixedName why the user cannot choose a name here, or empty
 * @property {import("./types.js").Visit["grant"]} [grant] from the application that has framed the page
 * @property {boolean} connectsItself whether the browser makes the connections to the other members
 * @property {"link" | "invite"} invitation what others come in with
 * @property {(view: View) => string} invitationIn
 * @property {Record<string, import("./status.js").Ending>} endings
 * @property {SwitchNotes} switchNotes
 * @property {() => Promise<Preview>} preview
 * @property {(view: View) => void} follow
 * @property {() => { meeting: string, run: string, page: string }} identity of the call, of the room, and of this page in it
 * @property {(page: string) => number | undefined} takenFrom an earlier page's last request, if the room knows
 */

const run = String(Math.random()); // the room ends with the page
const user = framedUser();
let hasKeptName = false;

export const call = new Call({ server: location.origin, link: location.hash && location.href, switchNotes });
call.ended.then(closeSwitchNotes);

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
  fixedName: user ? t`It comes from your account.` : "",
  grant: user?.grant,
  connectsItself: true,
  invitation: "link",
  invitationIn: linkIn,
  endings: {
    left: { again: true },
    closed: { again: true },
    kicked: { advice: t`If a moderator allows you back, you can join again.`, again: true },
    refused: { again: true },
    stopped: { title: t`The meeting has stopped in this tab`, again: true },
  },
  switchNotes,

  async preview() {
    const preview = await call.preview();
    await loadSwitchNotes();
    return { ...preview, name: user?.name ?? earlierName() };
  },

  follow(view) {
    if (!hasKeptName) keep("localStorage", "name", view.name);
    hasKeptName = true;
    rememberPlace(view);
    if (view.may.chair) askToPersist(); // her identity is her rights
  },

  identity: () => ({ meeting: meeting(), run, page: "" }),
  takenFrom: () => undefined,
};

// A browser does not load a page again for a link that differs only in its fragment.
addEventListener("hashchange", () => location.reload());
