// Leads a volunteer through what a phone does to a meeting, while one of two runs inside the page.

import { buttonById, byId } from "../elements.js";
import { checkEcho } from "./echo.js";
import { comesTrue, Member } from "./trial_member.js";

/** @import { Row } from "../media/messages.js" */
/** @typedef {(outcome: "passed" | "limited" | "failed", text: string, figures?: object) => void} Show */

// Android freezes a silent page after a minute.
const AWAY_S = 90;
const UNNOTICED_S = 2;
const PACKET_S = 0.02;
const PROBE_EVERY_MS = 2000;
const RECOVERS_WITHIN_S = 6;

/**
 * Whether the volunteer did it.
 * @type {(instruction: string, label?: string) => Promise<boolean>}
 */
async function ask(instruction, label = "Done") {
  byId("instruction").textContent = instruction;
  buttonById("done").textContent = label;
  byId("step").hidden = false;
  const did = await new Promise((resolve) => {
    buttonById("done").onclick = () => resolve(true);
    buttonById("skip").onclick = () => resolve(false);
  });
  byId("step").hidden = true;
  return did;
}

/** In seconds. Only the wall clock runs while a phone sleeps. */
async function clocks() {
  const rows = await /** @type {{ lanternhallStatistics?(): Promise<Row[]> }} */ (window).lanternhallStatistics?.();
  /** @type {(track: string, figure: string) => number} */
  const own = (track, figure) => Number(rows?.find((row) => row.track === track && !row.name)?.[figure] ?? 0);
  return { wall: Date.now() / 1000, recorded: own("audio", "packetsSent") * PACKET_S, played: own("playout", "totalSamplesDuration") };
}

/**
 * @param {{ host: Member, guest: Member, show: Show }} meeting
 * @param {string} name
 * @param {string} how
 */
async function tryBeingAway({ host, guest, show }, name, how) {
  let [hiddenAt, away] = [0, 0];
  const note = () => (document.hidden ? (hiddenAt = Date.now()) : (away += (Date.now() - hiddenAt) / 1000));
  const before = await clocks();
  document.addEventListener("visibilitychange", note);
  const did = await ask(`${how} Wait for ${AWAY_S} seconds, and then come back to this page.`);
  document.removeEventListener("visibilitychange", note);
  if (!did) return;
  const after = await clocks();
  const [microphone, loudspeaker] = /** @type {const} */ (["recorded", "played"]).map((clock) =>
    Math.max(Math.round(after.wall - before.wall - (after[clock] - before[clock])), 0));
  const wait = await guest.reach(host);
  const figures = { trial: name, away_s: Math.round(away), microphone_stopped_s: microphone, loudspeaker_stopped_s: loudspeaker, chat_s: wait };
  const during = `${name}, for ${figures.away_s} s`;
  if (wait === null) show("failed", `${during}: the meeting did not come back.`, figures);
  else if (Math.max(microphone, loudspeaker) > UNNOTICED_S) {
    show("failed", `${during}: the microphone stopped for ${microphone} s, and the loudspeaker for ${loudspeaker} s.`, figures);
  } else if (away < AWAY_S * 2 / 3) show("limited", `${during}: sound went on, but that was too short to tell.`, figures);
  else show("passed", `${during}: the microphone and the loudspeaker went on.`, figures);
}

/** @param {{ host: Member, guest: Member, show: Show }} meeting */
async function tryAnotherNetwork({ host, guest, show }) {
  /** @type {boolean | undefined} */
  let did;
  ask("Keep this page open, and switch from Wi-Fi to mobile data, or the other way.").then((answer) => (did = answer));
  let longest = 0;
  for (let isLast = false; !isLast && did !== false; ) {
    isLast = await comesTrue(() => did !== undefined, PROBE_EVERY_MS);
    longest = Math.max(longest, (await guest.reach(host)) ?? Infinity);
  }
  if (!did) return;
  const figures = { trial: "Another network", chat_s: Number.isFinite(longest) ? longest : null };
  if (figures.chat_s === null) show("failed", "Another network: a message did not get through.", figures);
  else show(longest > RECOVERS_WITHIN_S ? "limited" : "passed", `Another network: a message waited at most ${longest} s.`, figures);
}

/**
 * Rejects with a sentence for the user.
 * @param {Show} show
 */
export async function tryPhone(show) {
  const { media } = await import("../media/media.js");
  media.open();
  const meeting = { host: new Member(), guest: new Member(), show };
  const { host, guest } = meeting;
  try {
    if (!(await ask("The trials take five minutes, and use your microphone. No sound leaves this page.", "Begin"))) return;
    media.wake();
    const joining = host.join("host", "");
    const stream = await navigator.mediaDevices.getUserMedia({ audio: true }).catch(() => undefined);
    await media.send("microphone", stream?.getTracks()[0] ?? null);
    if (!stream) throw new Error("The page could not use your microphone.");
    if (!(await joining) || !(await guest.join("guest", host.link))) throw new Error("The trial meeting did not start. Press Check to see why.");
    if (host.peer) await media.connect(host.peer.openMedia());
    await tryBeingAway(meeting, "A locked screen", "Lock your screen.");
    await tryBeingAway(meeting, "Another app", "Switch to an app that plays no sound.");
    await tryAnotherNetwork(meeting);
  } finally {
    media.close();
    for (const member of [host, guest]) member.peer?.close();
  }
  if (await ask("Take off any headphones, and turn the volume to where you would have it in a meeting.", "Play a sound")) {
    show(...(await checkEcho()));
  }
}
