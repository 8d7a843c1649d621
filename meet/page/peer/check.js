// The self-test: two real members meet inside this page, and it says how far they got.

import { buttonById, byId } from "../elements.js";
import { messageOf } from "../client/errors.js";
import { checkEcho } from "./echo.js";
import { whyUnsupported } from "./peer.js";
import { tryPhone } from "./phone.js";
import { comesTrue, Member } from "./trial_member.js";

const STUN_WITHIN_MS = 5000;
const CODECS = ["vp8", "avc1.42e01f", "vp09.00.10.08", "av01.0.04M.08"];
/** @type {object[]} */
const results = [];

/** @type {import("./phone.js").Show} */
function show(outcome, text, figures = {}) {
  byId("results").append(Object.assign(document.createElement("li"), { className: outcome, textContent: text }));
  results.push({ outcome, text, ...figures });
  byId("save").hidden = false;
}

async function codesPictures() {
  if (!("VideoEncoder" in window)) return false;
  const picture = { codec: "vp8", width: 320, height: 180 };
  const answers = await Promise.all([VideoEncoder, VideoDecoder].map((codec) => codec.isConfigSupported(picture)));
  return answers.every(({ supported }) => supported);
}

/**
 * @param {Member} host
 * @param {Member} guest
 * @param {{local: number, public: number}} candidates The most that a connection has had so far.
 */
async function meet(host, guest, candidates) {
  const why = whyUnsupported();
  if (why) throw new Error(why);
  if (await codesPictures()) show("passed", "This browser has everything that the page uses.");
  else show("limited", "This browser can neither send nor show pictures, so you will have only sound.");

  if (!(await host.join("host", ""))) throw new Error(`A meeting could not be started: ${host.view?.why}.`);
  show("passed", "The server answers, and a meeting starts.");
  const warning = host.lines.find(({ kind }) => kind === "warning");
  if (warning) show("limited", `The meeting warns that ${warning.text}.`);
  else show("passed", "This browser will remember you after a reload.");

  if (!(await guest.join("guest", host.link))) {
    throw new Error(
      candidates.local + candidates.public === 0
        ? "This browser, an extension or a VPN lets WebRTC use no network."
        : "Two members could not connect to each other, even inside this browser.",
    );
  }
  if ((await guest.reach(host)) === null) {
    throw new Error("Two members connected, but a message did not get through.");
  }
  show("passed", "Two members connect, and a message gets through.");

  if (await comesTrue(() => candidates.public > 0, STUN_WITHIN_MS)) show("passed", "This network lets UDP through.");
  else show("limited", "The server was not heard over UDP, so you may reach only people on your own network.");
}

async function check() {
  const [host, guest] = [new Member(), new Member()];
  const candidates = { local: 0, public: 0 };
  let wantsToken = false;
  /** @param {Event} report */
  const note = (report) => {
    const event = JSON.parse(/** @type {CustomEvent<string>} */ (report).detail);
    wantsToken ||= event.event === "wants_token";
    if (event.event !== "candidates") return;
    candidates.local = Math.max(candidates.local, event.local);
    candidates.public = Math.max(candidates.public, event.public);
  };
  addEventListener("lanternhall", note);
  byId("check").hidden = true;
  byId("verdict").textContent = "Checking…";
  try {
    await meet(host, guest, candidates);
    const limited = document.querySelector(".limited");
    byId("verdict").textContent = limited ? "You can join meetings, with the limits above." : "You can join meetings.";
  } catch (error) {
    if (wantsToken) show("limited", "The server answers, but starts no trial meeting without its operator's token.");
    else show("failed", messageOf(error));
    byId("verdict").textContent = wantsToken ? "You need no token to join, but only a real meeting can test your network."
      : "You cannot join meetings from here.";
  }
  for (const member of [host, guest]) member.peer?.close();
}

async function echo() {
  buttonById("echo").disabled = true;
  await checkEcho().then((result) => show(...result), () => show("limited", "The page could not use your microphone."));
  buttonById("echo").disabled = false;
}

async function phone() {
  buttonById("phone").disabled = buttonById("echo").disabled = true;
  await tryPhone(show).catch((error) => show("failed", messageOf(error)));
  buttonById("phone").disabled = buttonById("echo").disabled = false;
}

/** @param {typeof VideoEncoder | typeof VideoDecoder | undefined} coder */
async function inHardware(coder) {
  const answers = await Promise.all(CODECS.map((codec) =>
    coder?.isConfigSupported({ codec, width: 640, height: 360, hardwareAcceleration: "prefer-hardware" }).catch(() => undefined)));
  return CODECS.filter((_, at) => answers[at]?.supported);
}

// It has only what the page shows, and the browser's name and codecs: no link, key or address.
async function save() {
  const hardware = { encodes: await inHardware(globalThis.VideoEncoder), decodes: await inHardware(globalThis.VideoDecoder) };
  const text = JSON.stringify({ browser: navigator.userAgent, hardware, results }, null, 2);
  const href = URL.createObjectURL(new Blob([text], { type: "application/json" }));
  Object.assign(document.createElement("a"), { href, download: "lanternhall-check.json" }).click();
}

byId("check").onclick = check;
byId("phone").onclick = phone;
byId("save").onclick = save;
byId("echo").onclick = echo;
