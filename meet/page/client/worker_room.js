// The room in the page's own Worker, which makes this tab a member of the call.

import { Peer, whyUnsupported } from "../peer/peer.js";
import { Gone, Removed } from "./errors.js";

/** @import { Answer, SavedFile, View, Visit, Visits } from "../types.js" */
/** @import { CallEvent } from "./call.js" */

export class WorkerRoom {
  #server;
  #link;
  #onEvent;
  /** @type {Peer | null} */
  #peer = null;
  /** @type {{ view?: View, stopped?: string }[]} */
  #news = [];
  #onNews = () => {};
  /** @type {Record<string, ((message: any) => void)[]>} The room answers each kind of question in order. */
  #awaiting = { answer: [], visits: [], kept_minutes: [] };
  /** @type {Visit["grant"]} */
  #grant;
  /** @type {((error: unknown) => void) | undefined} while it joins */
  #onNoGrant;
  #removed = "";
  #hasJoined = false;

  /**
   * @param {string} server its origin
   * @param {string} link empty for a new call
   * @param {(event: CallEvent) => void} onEvent
   */
  constructor(server, link, onEvent) {
    this.#server = server;
    this.#link = link;
    this.#onEvent = onEvent;
  }

  // A member that could not join is of no more use, so the next attempt gets another.
  #prepared() {
    return this.#peer ??= new Peer((text) => this.#take(JSON.parse(text)), this.#server, (line) => this.#onEvent(JSON.parse(line)));
  }

  /** @param {Record<string, any>} message */
  #take(message) {
    const kind = Object.keys(this.#awaiting).find((each) => each in message);
    if (kind) return this.#awaiting[kind].shift()?.(kind === "answer" ? message : message[kind]);
    if ("wants_grant" in message) return void this.#fetchGrant(message.wants_grant);
    if ("removed" in message) return void (this.#removed = message.removed);
    this.#news.push(message);
    this.#onNews();
  }

  /** @param {{ call: string, device: string }} ids */
  async #fetchGrant(ids) {
    const peer = this.#peer;
    try {
      const text = await this.#grant?.(ids);
      if (typeof text !== "string") throw new TypeError("The function for the grant must give it as text.");
      peer?.giveGrant(text);
    } catch (error) {
      if (peer !== this.#peer) return;
      if (this.#onNoGrant) this.#onNoGrant(error);
      else peer?.giveGrant("");
    }
  }

  /** @type {(kind: string) => Promise<any>} */
  #next = (kind) => new Promise((resolve) => this.#awaiting[kind].push(resolve));

  async preview() {
    const why = whyUnsupported();
    if (why) throw new Error(why);
    this.#prepared();
    return { name: "", microphone: true, camera: true, muted: false, mutes: 0, quietings: 0 };
  }

  loaded() {
    return this.#peer?.loaded;
  }

  /**
   * @param {Visit["grant"]} grant
   * @returns {Promise<Visits>}
   */
  async visits(grant) {
    if (!this.#link) return {};
    this.#grant = grant;
    this.#prepared().look(this.#link, Boolean(grant));
    return this.#next("visits");
  }

  /** @type {(number: number) => Promise<SavedFile[]>} */
  keptMinutes = (number) => {
    this.#prepared().askForMinutes(number);
    return this.#next("kept_minutes");
  };

  /** @param {Visit} visit A grant says who the user is, whoever has used this browser before. */
  async join({ name, token, grant, isSomeoneElse = Boolean(grant) }) {
    const why = whyUnsupported();
    if (why) throw new Error(why);
    const peer = this.#prepared();
    this.#removed = "";
    const joining = peer.join({ name, token, isSomeoneElse, link: this.#link, awaitsGrant: Boolean(grant) }, (stopped) => this.#take({ stopped }));
    this.#grant = grant;
    const noGrant = new Promise((_, reject) => (this.#onNoGrant = reject));
    try {
      await Promise.race([joining, noGrant, Promise.all([this.#checkOrigin(), joining])]);
    } catch (error) {
      peer.close();
      this.#peer = null;
      this.#onNoGrant = undefined;
      for (const waiting of Object.values(this.#awaiting)) waiting.length = 0;
      throw this.#removed ? new Removed(/** @type {Error} */ (error).message, { cause: this.#removed }) : error;
    }
    this.#hasJoined = true;
    return peer.openMedia();
  }

  // A browser does not tell a page why its WebSocket was refused.
  async #checkOrigin() {
    if (this.#server === location.origin) return;
    const answer = await fetch(`${this.#server}/ws`, { method: "HEAD", cache: "no-store" }).catch(() => undefined);
    if (answer?.status === 403) throw new Error(`The server ${this.#server} does not list ${location.origin} in its --allow-origin.`);
  }

  async nextView() {
    if (this.#news.length === 0) await new Promise((resolve) => (this.#onNews = () => resolve(null)));
    const { view, stopped } = this.#news.shift() ?? {};
    if (!view) throw new Gone(stopped);
    return view;
  }

  /** @type {(message: string) => Promise<Answer>} */
  send = async (message) => {
    if (!this.#hasJoined || !this.#peer) throw new Gone();
    this.#peer.send(message);
    return this.#next("answer");
  };

  close() {
    this.#peer?.close();
    this.#peer = null;
  }
}
