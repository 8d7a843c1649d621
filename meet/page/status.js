// What the page says of the call as a whole, and of what the others get from the user.

import { byId } from "./elements.js";
import { blockedOf, ownOf } from "./members.js";

const STATES = {
  joining: "Joining…", connected: "Connected", recovering: "Reconnecting…", disconnected: "Disconnected",
  unanswered: "Not connected",
};
const UNANSWERED = "lanternhall-meet is not answering. If it was paused in its terminal, let it go on.";
const AGAIN = "To come back, run lanternhall-meet again.";
const ENDINGS = {
  left: ["You have left", AGAIN],
  kicked: ["A moderator removed you", "You can close this tab."],
  refused: ["You are not in the meeting", ""],
  replaced: ["This meeting is now open in another tab", "Reload to bring it back here."],
  stopped: ["lanternhall-meet has stopped", AGAIN],
};

// The call's own texts are clauses.
const sentence = (clause) => clause && `${clause[0].toUpperCase()}${clause.slice(1)}.`;

// Screen readers repeat whatever is set, even if it is the same.
function say(id, text) {
  if (byId(id).textContent !== text) byId(id).textContent = text;
  byId(id).hidden = !text;
}

function showState(state, text) {
  say("state", text);
  byId("state").dataset.state = state;
}

function mutedNotice(blocked) {
  if (blocked.length === 0) return "";
  const what = new Intl.ListFormat("en").format(blocked);
  return `A moderator has muted you. You can switch your ${what} on once a moderator unmutes you.`;
}

function shortLink({ name, link, of }, self) {
  if (link === "upstream") return "a connection on the way to you";
  if (of === self) return link === "uplink" ? "your upload" : "your download";
  return of === name ? "their upload" : `${of}'s connection, which passes it on,`;
}

// Of its own picture first. What it cannot pass on to others, the user still sees.
export function noRoomNotice({ stopped, name: self }) {
  const own = stopped.find(({ name }) => name === self);
  const video = own ?? stopped.find(({ link, of }) => link !== "uplink" || of !== self);
  if (!video) return "";
  const what = video.screen ? "screen" : "camera";
  const who = own ? `Others may not see your ${what}` : `You cannot see ${video.name}'s ${what}`;
  return `${who}: ${shortLink(video, self)} is too slow for it. Sound goes first.`;
}

export function drawStatus(view, { answering, mediaDown, sharing }) {
  const cutOff = mediaDown || ownOf(view)?.away; // the program sends nothing for a page that it has lost
  const state = !answering ? "unanswered" : view.state === "connected" && cutOff ? "recovering" : view.state;
  if (!(state in STATES)) return; // the ending follows
  const blocked = blockedOf(ownOf(view));
  showState(state, STATES[state]);
  say("why", answering ? sentence(view.why) : UNANSWERED);
  say("muted", mutedNotice(blocked));
  say("no-room", state === "connected" ? noRoomNotice(view) : "");
  say("sharing", sharing && !blocked.includes("screen") ? "You are sharing your screen." : "");
}

export function drawEnding(ending, why = "") {
  const [title, advice] = ENDINGS[ending];
  showState("ended", title);
  for (const id of ["why", "muted", "no-room", "sharing"]) say(id, "");
  say("ending-title", title);
  say("ending-advice", advice || sentence(why));
  document.title = `${title} - Lanternhall`;
  document.body.classList.add("ended");
}
