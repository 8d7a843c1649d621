// What the page says of the call as a whole, and of what the others get from the user.

import { backend, call } from "./backend.js";
import { byId, say, sentence } from "./elements.js";
import { t, told } from "./words.js";

/** @import { StoppedVideo, View } from "./types.js" */
/** @typedef {{ title?: string, advice?: string, again?: boolean }} Ending `again` if a reload can bring the user back */

/** @type {Record<string, string>} */
const STATES = {
  joining: t`Joining…`, connected: t`Connected`, recovering: t`Reconnecting…`, disconnected: t`Disconnected`,
  unanswered: t`Not connected`, waiting: t`In the lobby`,
};
/** @type {Record<string, Ending>} */
const ENDINGS = {
  left: { title: t`You have left` },
  closed: { title: t`The meeting has ended` },
  kicked: { title: t`A moderator removed you`, advice: t`You can close this tab.` },
  refused: { title: t`You are not in the meeting` },
  replaced: { title: t`This meeting is now open in another tab` },
};
const MUTED = t`A moderator has muted you, so your microphone, camera and screen stay off.`;
const IN_AUDIENCE = t`Only moderators may speak in this meeting. Raise your hand to ask for the floor.`;
const HAS_FLOOR = t`You have the floor, so you can switch your microphone and camera on.`;
const NO_LOCAL_NETWORK = t`This browser keeps the page from your local network, so allow that from the address bar if others are on it.`;

/** @type {PermissionStatus | undefined} Where that is refused, WebRTC drops local addresses and reports nothing. */
let localNetwork;

/** @param {() => void} onchange */
export function followLocalNetwork(onchange) {
  const asking = navigator.permissions?.query({ name: /** @type {PermissionName} */ ("local-network") });
  asking?.then((status) => (localNetwork = Object.assign(status, { onchange })), () => {});
}

/** @type {(state: string, text: string) => void} */
const showState = (state, text) => {
  say(byId("state"), text);
  byId("state").dataset.state = state;
};

/** @type {(video: StoppedVideo, self: string) => string} */
const shortLink = ({ name, link, of }, self) => {
  if (link === "upstream") return t`a connection on the way to you`;
  if (of === self) return link === "uplink" ? t`your upload` : t`your download`;
  return of === name ? t`their upload` : t`${of}'s connection, which passes it on,`;
};

/**
 * Of its own picture first. What it cannot pass on to others, the user still sees.
 * @param {View} view
 */
export function noRoomNotice({ stopped, name: self }) {
  const own = stopped.find(({ name }) => name === self);
  const video = own ?? stopped.find(({ link, of }) => link !== "uplink" || of !== self);
  if (!video) return "";
  const what = video.screen ? t`screen` : t`camera`;
  const link = shortLink(video, self);
  return own ? t`Others may not see your ${what}: ${link} is too slow for it.`
    : t`You cannot see ${video.name}'s ${what}: ${link} is too slow for it.`;
}

/** @param {boolean} muted */
export const drawMuted = (muted) => say(byId("muted"), muted ? MUTED : "");

/**
 * @param {View} view
 * @param {string} overdue what to say, if the room does not answer
 */
export function drawStatus(view, overdue) {
  const state = overdue ? "unanswered" : call.state;
  if (!(state in STATES)) return; // the ending follows
  showState(state, STATES[state]);
  const outside = view.state === "waiting";
  if (document.body.classList.contains("outside") !== document.body.classList.toggle("outside", outside) && outside) {
    byId("outside-title").focus();
  }
  // The call's own account is for whoever helps the user.
  const cause = overdue ? "" : sentence(view.why);
  const isKeptOut = view.reaches_nobody && localNetwork?.state === "denied" && backend.connectsItself;
  say(byId("why"), told(overdue) || (outside ? "" : told(view.notice) + (isKeptOut ? ` ${NO_LOCAL_NETWORK}` : "")));
  say(byId("outside-news"), outside ? told(view.notice) : "");
  say(byId("cause"), cause);
  drawMuted(view.muted);
  const hasFloor = view.meeting.floor.includes(view.name);
  say(byId("audience"), view.muted ? "" : !view.may.speak ? IN_AUDIENCE : hasFloor ? HAS_FLOOR : "");
  say(byId("no-room"), told(call.mediaFailure) || (state === "connected" ? noRoomNotice(view) : ""));
  const screen = call.devices.get("screen");
  const sharing = screen.hasSound ? t`You are sharing your screen and its sound.` : t`You are sharing your screen.`;
  say(byId("sharing"), screen.live && !view.muted ? sharing : "");
}

/**
 * @param {string} ending
 * @param {string} why
 * @param {string} notice the same in plain words
 */
export function drawEnding(ending, why, notice = sentence(why)) {
  const { title = "", advice = notice, again } = { ...ENDINGS[ending], ...backend.endings[ending] };
  showState("ended", title);
  for (const id of ["why", "cause", "muted", "audience", "no-room", "sharing", "recorded"]) say(byId(id), "");
  byId("unseen-screen").hidden = true;
  say(byId("ending-title"), title);
  say(byId("ending-advice"), told(advice));
  say(byId("ending-cause"), advice === notice && notice !== sentence(why) ? sentence(why) : "");
  byId("again").hidden = !again;
  document.title = `${title} - Lanternhall`;
  document.body.classList.remove("outside");
  document.body.classList.add("ended");
  byId("ending-title").focus();
}
