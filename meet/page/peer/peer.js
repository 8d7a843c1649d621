// This tab as a member of a call. The member itself is C++, which runs in a Worker as WebAssembly.
// WebRTC exists only on the page's thread, so the Worker has its connections made here.

import { Connections } from "./connections.js";

/** @typedef {import("./messages.js").FromWorker} FromWorker */
/** @typedef {import("./messages.js").ToWorker} ToWorker */

/** @returns {string} Why this browser cannot take part, or nothing if it can. */
export function whyUnsupported() {
  if (!isSecureContext) return "This page works only over HTTPS or on localhost.";
  if (!("WebAssembly" in window)) return "This browser has WebAssembly switched off, and meetings need it.";
  if (!("RTCPeerConnection" in window)) return "This browser has WebRTC switched off, and meetings need it.";
  if (!("RTCRtpScriptTransform" in window && "locks" in navigator)) {
    return "This browser is too old: meetings need Chrome 141, Firefox 117, Safari 15.4 or later.";
  }
  return "";
}

/**
 * Call this from a click, since a browser starts the carrier's silent audio only then.
 * @param {{name: string, link: string}} visit An empty link starts a meeting.
 * @param {(message: string) => void} onMessage Gets each of the room's messages.
 * @param {(why: string) => void} [onCrash] The member has stopped, and only a new one can go on.
 * @returns {Promise<{send(message: string): void, openMedia(): MessagePort, close(): void}>} Rejects with one sentence.
 */
export function startPeer({ name, link }, onMessage, onCrash = () => {}) {
  const worker = new Worker(new URL("worker/worker.js", import.meta.url), { type: "module" });
  /** @param {ToWorker} message */
  const tell = (message) => worker.postMessage(message);
  const connections = new Connections(worker, tell);
  const listening = new AbortController();
  const close = () => {
    listening.abort();
    worker.terminate();
    connections.closeAll();
  };
  const openMedia = () => {
    const { port1, port2 } = new MessageChannel();
    worker.postMessage({ kind: "media", port: port1 }, [port1]);
    return port2;
  };
  addEventListener("online", () => tell({ kind: "online" }), { signal: listening.signal });
  // The others then learn at once that this tab has gone.
  addEventListener("pagehide", () => connections.closeAll(), { signal: listening.signal });
  tell({ kind: "start", name, link });

  return new Promise((resolve, reject) => {
    let running = false;
    /** @param {string} why */
    const fail = (why) => {
      close();
      if (running) onCrash(why);
      else reject(new Error(why));
    };
    worker.onerror = () => fail("The meeting's program could not be loaded, so reload this page.");
    worker.onmessage = (/** @type {MessageEvent<FromWorker>} */ { data }) => {
      if (data.kind === "room") {
        onMessage(data.text);
      } else if (data.kind === "event") {
        // For whoever debugs or tests the page.
        dispatchEvent(new CustomEvent("lanternhall", { detail: data.text }));
      } else if (data.kind === "failed") {
        fail(data.why);
      } else if (data.kind === "started") {
        running = true;
        resolve({ send: (text) => tell({ kind: "room", text }), openMedia, close });
      } else {
        connections.obey(data);
      }
    };
  });
}
