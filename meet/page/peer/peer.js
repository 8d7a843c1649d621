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
  if (!("RTCRtpScriptTransform" in window && "setCodecPreferences" in RTCRtpTransceiver.prototype && "locks" in navigator)) {
    return "This browser is too old: meetings need Chrome 141, Firefox 128, Safari 16.4 or later.";
  }
  return "";
}

const GOODBYE_MS = 60;

// Making one loads the member and connects it to the servers, so do that well before the user joins.
export class Peer {
  #worker = new Worker(new URL("../peer/worker/worker.js", import.meta.url), { type: "module" });
  #connections = new Connections(this.#worker, (message) => this.#tell(message));
  #listening = new AbortController();
  #failure = "";
  #isMember = false;
  /** @type {Event | undefined} */
  #answeredHiding;
  #onLoaded = () => {};
  /** @type {Promise<void>} Resolves once the member has no more to download, even if it has failed. */
  loaded = new Promise((resolve) => (this.#onLoaded = resolve));
  #onStarted = () => {};
  /** @type {(why: string) => void} */
  #onFailed = () => {};
  #onMessage;
  #onEvent;

  /**
   * @param {(message: string) => void} onMessage Gets each of the room's messages.
   * @param {string} server The origin of the first server to ask.
   * @param {(line: string) => void} onEvent Gets each event, as `lanternhall --json` prints it.
   */
  constructor(onMessage, server = location.origin, onEvent = () => {}) {
    this.#onMessage = onMessage;
    this.#onEvent = onEvent;
    this.#tell({ kind: "prepare", server });
    const { signal } = this.#listening;
    addEventListener("online", () => this.#tell({ kind: "online" }), { signal });
    document.addEventListener("visibilitychange", () => this.#tellDevice(), { signal });
    // When the last tab of a process closes, Firefox aborts whichever script is running. It does so once, so the second gets through.
    for (let attempt = 0; attempt < 2; ++attempt) addEventListener("pagehide", (event) => this.#sayGoodbye(event), { signal });
    this.#worker.onerror = () => this.#fail("The meeting's program could not be loaded, so reload this page.");
    this.#worker.onmessage = ({ data }) => this.#take(data);
  }

  /**
   * A message of "visits" answers, which one of "wants_grant" may precede.
   * @param {string} link
   * @param {boolean} awaitsGrant
   */
  look(link, awaitsGrant) {
    this.#tell({ kind: "look", link, awaitsGrant });
  }

  /** @param {number} number A message of "kept_minutes" answers. */
  askForMinutes(number) {
    this.#tell({ kind: "kept minutes", number });
  }

  /**
   * Call this once, and from a click, since a browser starts the carrier's silent audio only then.
   * @param {{name: string, link: string, token?: string, isSomeoneElse?: boolean, awaitsGrant?: boolean}} visit An empty link
   *   starts a meeting. If it awaits a grant, a message of "wants_grant" asks for that.
   * @param {(why: string) => void} [onCrash] The member has stopped, and only a new one can go on.
   * @returns {Promise<void>} Rejects with one sentence.
   */
  join({ name, link, token = "", isSomeoneElse = false, awaitsGrant = false }, onCrash = () => {}) {
    return new Promise((resolve, reject) => {
      if (this.#failure) throw new Error(this.#failure);
      this.#onFailed = (why) => reject(new Error(why));
      this.#onStarted = () => {
        this.#onFailed = onCrash;
        resolve();
      };
      this.#connections.keepRunning();
      this.#tell({ kind: "start", name, link, token, isSomeoneElse, awaitsGrant });
    });
  }

  /** @param {string} text */
  giveGrant(text) {
    this.#tell({ kind: "grant", text });
  }

  /** @param {string} text */
  send(text) {
    this.#tell({ kind: "room", text });
  }

  openMedia() {
    const { port1, port2 } = new MessageChannel();
    this.#worker.postMessage({ kind: "media", port: port1 }, [port1]);
    return port2;
  }

  close() {
    this.#listening.abort();
    this.#onLoaded();
    this.#worker.terminate();
    this.#connections.end();
  }

  /** @param {ToWorker} message */
  #tell(message) {
    this.#worker.postMessage(message);
  }

  /**
   * Only the Worker can say it, and the browser ends that as soon as this returns. So this waits, without yielding.
   * @param {Event} hiding
   */
  #sayGoodbye(hiding) {
    if (hiding === this.#answeredHiding) return;
    if (this.#isMember) this.#tell({ kind: "closing" });
    const until = performance.now() + (this.#isMember ? GOODBYE_MS : 0);
    while (performance.now() < until);
    // The others then learn at once that this tab forwards no more.
    this.#connections.closeAll();
    this.#answeredHiding = hiding;
  }

  #tellDevice() {
    const phone = matchMedia("(pointer: coarse) and (hover: none)").matches;
    this.#tell({ kind: "device", phone, hidden: document.hidden });
  }

  /** @param {string} why */
  #fail(why) {
    this.close();
    this.#onFailed((this.#failure = why));
  }

  /** @param {FromWorker} data */
  #take(data) {
    if (data.kind === "room") {
      this.#onMessage(data.text);
      if (data.text.startsWith('{"view"')) this.#tell({ kind: "view taken" });
    } else if (data.kind === "event") {
      this.#onEvent(data.text);
      // For whoever debugs or tests the page.
      dispatchEvent(new CustomEvent("lanternhall", { detail: data.text }));
    } else if (data.kind === "failed") {
      this.#fail(data.why);
    } else if (data.kind === "loaded") {
      this.#onLoaded();
    } else if (data.kind === "started") {
      this.#isMember = true;
      this.#tellDevice();
      this.#onStarted();
    } else {
      this.#connections.obey(data);
    }
  }
}
