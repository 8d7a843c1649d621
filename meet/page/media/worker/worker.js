// Runs the page's sound and picture: passes the browser's events to src/endpoint, and does what it asks.

import { Module } from "../../peer/worker/module.js";
import { MediaStreamTrackProcessor, TRACKS } from "../messages.js";
import { Decoders } from "./decoders.js";
import { Encoders } from "./encoders.js";
import { connect } from "./member.js";
import { Microphone } from "./microphone.js";

/** @import { FromCard, FromWorker, Row, ToWorker } from "../messages.js" */

/** @type {(message: FromWorker, transfer?: Transferable[]) => void} */
const tell = (message, transfer = []) => postMessage(message, transfer);

const module = new Module(() => tell({ kind: "failed" }));
const { input } = module;
const encoders = new Encoders(input, tell);
const microphone = new Microphone(input);
const decoders = new Decoders(input, tell);
/** @type {ReturnType<typeof connect>} */
let sendToMember = () => false;
/** @type {MessagePort | undefined} */
let soundCard;
/** @type {Row[]} */
const rows = [];

/** @type {Record<string, (...numbers: number[]) => unknown>} */
const imports = {
  steady_ms: () => performance.now(),
  send_to_member: (at, size) => sendToMember(module.view(at, size).slice()),
  send_to_mixer: (at, size) => soundCard?.postMessage(module.view(at, size).slice().buffer),
  unable: (at, size, track) => tell({ kind: "unable", name: module.text(at, size), track }),
  echo: () => tell({ kind: "echo" }),
  configure_encoder: (...call) => encoders.configure(...call),
  encode: (...call) => encoders.encode(...call),
  close_encoder: (...call) => encoders.close(...call),
  open_decoder: (at, size, track, codec, length) => decoders.open(module.text(at, size), track, module.text(codec, length)),
  decode: (at, size, track, frame, length, keyframe, quarterTurns, isShown) =>
    decoders.decode(module.text(at, size), track, { data: module.view(frame, length), keyframe, quarterTurns, isShown }),
  close_decoder: (at, size, track) => decoders.close(module.text(at, size), track),
  add_row: (at, size, track, length) => rows.push({ name: module.text(at, size), track: module.text(track, length) }),
  add_figure: (at, size, value) => (rows[rows.length - 1][module.text(at, size)] = value),
};

/** @param {{ port: MessagePort, hz: number }} card */
function openSoundCard({ port, hz }) {
  soundCard?.close();
  soundCard = port;
  port.onmessage = (/** @type {MessageEvent<FromCard>} */ { data: [at, isRecorded, bytes] }) => {
    if (port !== soundCard) return;
    if (isRecorded) input("recorded", Date.now() - at, hz, new Uint8Array(bytes));
    else input("played", Date.now() - at, new Uint8Array(bytes));
  };
}

/** @param {ToWorker} message */
function obey(message) {
  switch (message.kind) {
    case "connect":
      sendToMember = connect(message.member, (bytes) => input("member_message", bytes), (down) => {
        if (!down) input("reconnected");
        tell({ kind: "down", down });
      });
      return undefined;
    case "sound card":
      return openSoundCard(message);
    case "output":
      input("keep_audible", Number(message.keepAudible));
      return input("output_latency", message.latencyMs);
    case "sending":
      input("sending", message.track, Number(message.on));
      return TRACKS[message.track] === "microphone" ? microphone.read(message.sounds) : encoders.setSource(message);
    case "picture":
      return encoders.takeGrabbed(message.track, message.frame);
    case "outlet":
      return decoders.setOutlet(message.name, message.track, message.frames);
    case "drawn":
      return decoders.onDrawn();
    case "blanked":
      return input("picture_blanked", message.track, message.name);
    case "statistics":
      input("statistics");
      return tell({ kind: "statistics", rows: rows.splice(0) });
  }
}

/** @param {URL} url A bundler may have made a `data:` URL of a small file, and few pages' policies let them fetch those. */
async function scriptAt(url) {
  const [, inlined] = url.href.match(/^data:[^,]*;base64,(.*)/) ?? [];
  if (inlined) return new Blob([Uint8Array.from(atob(inlined), (letter) => letter.charCodeAt(0))], { type: "text/javascript" });
  const answer = await fetch(url);
  if (!answer.ok) throw new Error(answer.statusText);
  return answer.blob();
}

// The AudioWorklet's script comes now too, since the server may be away whenever the page opens an AudioContext.
async function load() {
  const [script, code] = await Promise.all([scriptAt(new URL("sound_card.js", import.meta.url)), fetch(new URL("../media.wasm", import.meta.url))]);
  // Safari is reported not to pass a compiled module between threads, so the worklet compiles its own.
  const [bytes] = await Promise.all([code.clone().arrayBuffer(), module.load(code, imports)]);
  const soundCard = { script, code: bytes };
  input("start", crypto.getRandomValues(new Uint32Array(1))[0]);
  onmessage = ({ data }) => obey(data);
  tell({ kind: "loaded", soundCard, readsTracks: Boolean(MediaStreamTrackProcessor) });
}

load().catch(() => tell({ kind: "failed" }));
