// Runs the member: passes the browser's events to the WebAssembly module, and does what it asks.

import { Frames } from "./frames.js";
import { Module } from "./module.js";
import { list, Storage } from "./storage.js";

/** @typedef {import("../messages.js").FromWorker} FromWorker */
/** @typedef {import("../messages.js").ToWorker} ToWorker */

const GROUPS_WITHIN_MS = 8000;

const module = new Module(() => tell({ kind: "failed", why: "The meeting's program has stopped, so reload this page." }));
const { input } = module;
const storage = new Storage(() => input("storage_lost"));
const frames = new Frames(input);
/** @type {WebSocket[]} */
const sockets = [];
/** @type {AbortController[]} For each server's last attempt at a WebSocket. */
const attempts = [];
/** @type {number[]} The WebSockets that have been made for each server since it last answered. */
const unanswered = [];
// Browsers put off a WebSocket for longer with each one that has failed, and Firefox for up to a minute.
// A request is not counted, so after this many the page asks with one first. That costs a busy server a
// second TLS handshake, so only Firefox, whose wait grows soonest, does it after the first failure.
const MOST_UNANSWERED = navigator.userAgent.includes("Firefox") ? 1 : 4;
/** @type {MessagePort | undefined} */
let media;
let firstServer = ""; // its origin
/** @type {Promise<boolean>} whether the module runs */
let loading;

/** @param {FromWorker} message */
const tell = (message) => postMessage(message);

/**
 * @param {number} server
 * @param {string} url
 */
async function openSocket(server, url) {
  const address = `${url || firstServer}/ws`;
  const { signal } = (attempts[server] = new AbortController());
  if (unanswered[server] >= MOST_UNANSWERED) {
    const answer = await fetch(address, { method: "HEAD", cache: "no-store", signal }).catch(() => undefined);
    if (signal.aborted) return;
    if (!answer || answer.status >= 500) return void input("socket_closed", server);
    unanswered[server] = 0;
  }
  unanswered[server] = (unanswered[server] ?? 0) + 1;
  const socket = new WebSocket(address.replace("http", "ws"));
  sockets[server] = socket;
  socket.binaryType = "arraybuffer";
  socket.onopen = () => {
    unanswered[server] = 0;
    input("socket_open", server);
  };
  socket.onmessage = ({ data }) => input("socket_message", server, new Uint8Array(data));
  socket.onclose = () => input("socket_closed", server);
}

/** @param {number} server */
function closeSocket(server) {
  attempts[server]?.abort();
  const socket = sockets[server];
  socket.onopen = socket.onmessage = socket.onclose = null;
  socket.close();
}

/** @type {Record<string, (...numbers: number[]) => unknown>} */
const imports = {
  steady_ms: () => performance.now(),
  wall_ms: () => Date.now(),
  open_connection(id, tracks, at, size) {
    frames.open(id);
    tell({ kind: "open", id, tracks, iceServers: JSON.parse(module.text(at, size)) });
  },
  grow_connection: (id, tracks) => tell({ kind: "grow", id, tracks }),
  set_answer: (id, at, size) => tell({ kind: "answer", id, sdp: module.text(at, size) }),
  add_candidate: (id, at, size) => tell({ kind: "candidate", id, line: module.text(at, size) }),
  send_frame: (id, track, at, size) => frames.send(id, track, module.view(at, size)),
  discard_frame: (id, track) => frames.discard(id, track),
  set_resting: (id, resting) => tell({ kind: "rest", id, resting: Boolean(resting) }),
  close_connection(id) {
    frames.close(id);
    tell({ kind: "close", id });
  },
  open_socket: (server, at, size) => openSocket(server, module.text(at, size)),
  send_to_socket: (server, at, size) => sockets[server].send(module.view(at, size).slice()),
  close_socket: closeSocket,
  async list(at, size) {
    for (const [key, entries] of await list(module.text(at, size))) input("listed", key, ...entries);
    input("all_listed");
  },
  async load(at, size) {
    const { outcome, entries } = await storage.load(module.text(at, size));
    input("loaded", outcome, ...entries);
  },
  async store(at, size, replacesAll) {
    input("stored", await storage.store(module.view(at, size).slice(), Boolean(replacesAll)));
  },
  started: (at, size) => tell(size ? { kind: "failed", why: module.text(at, size) } : { kind: "started" }),
  report: (at, size) => tell({ kind: "event", text: module.text(at, size) }),
  post: (at, size) => tell({ kind: "room", text: module.text(at, size) }),
  post_media: (at, size) => media?.postMessage(module.view(at, size).slice().buffer),
};

/** The server's list of groups, or undefined if it gave no answer. */
async function fetchGroups() {
  const answer = await fetch(`${firstServer}/groups`, { cache: "no-store", signal: AbortSignal.timeout(GROUPS_WITHIN_MS) });
  return answer.ok ? answer.text() : answer.status === 404 ? "" : undefined;
}

/** @param {string} server */
function prepare(server) {
  firstServer = server;
  loading = Promise.all([fetchGroups().catch(() => undefined), module.load(new URL("../core.wasm", import.meta.url), imports)])
    .then(([groups]) => input("prepare", new URL(server).hostname, groups ?? "", Number(groups !== undefined)))
    .then(() => true, (error) => (console.error(error), false));
  loading.then(() => tell({ kind: "loaded" }));
}

/**
 * The page's messages wait for the module, and keep their order.
 * @param {MessageEvent<ToWorker>} event
 */
async function take({ data }) {
  if (data.kind === "prepare") return prepare(data.server);
  if (await loading) return obey(data);
  if (data.kind === "start") tell({ kind: "failed", why: "The meeting's program could not be loaded, so reload this page." });
}

/** @param {ToWorker} data */
function obey(data) {
  if (data.kind === "start") input("start", data.name, data.link, data.token, Number(data.isSomeoneElse), Number(data.awaitsGrant));
  if (data.kind === "grant") input("grant", data.text);
  if (data.kind === "look") input("look", data.link, Number(data.awaitsGrant));
  if (data.kind === "kept minutes") input("save_kept_minutes", data.number, -new Date().getTimezoneOffset());
  if (data.kind === "room") input("page_message", data.text);
  if (data.kind === "view taken") input("view_taken");
  if (data.kind === "media") (media = data.port).onmessage = (event) => input("media_message", new Uint8Array(event.data));
  if (data.kind === "device") input("device", Number(data.phone), Number(data.hidden));
  if (data.kind === "online") input("network_changed");
  if (data.kind === "model") frames.takeModel(data);
  if (data.kind === "closing") input("closing");
  if (data.kind === "offer") input("offer", data.id, data.sdp);
  if (data.kind === "connected" || data.kind === "direct" || data.kind === "failed") input(data.kind, data.id);
}

onmessage = take;
onrtctransform = ({ transformer }) => frames.take(transformer);
