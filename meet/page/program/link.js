// The page's peer connections to lanternhall-meet. One that breaks is replaced by a new one.

import { Gone, messageOf, Replaced } from "../errors.js";
import { ask } from "./http.js";

const CONNECT_WITHIN_MS = 10_000;
const RETRY_MS = 1000;
/** @type {RTCConfiguration} */
const CONFIGURATION = { bundlePolicy: "max-bundle" };

/** @type {Link[]} */
const all = [];

export const links = {
  onchange() {},
  /** @type {(error: unknown) => void} */
  onfailure() {},

  // Whether some picture or sound has lost its way to or from the program.
  get down() {
    return all.some((link) => link.down);
  },

  /**
   * The program names the links whose other end has failed, which a browser takes seconds to notice.
   * @param {string[]} sessions
   */
  mend(sessions) {
    for (const link of all) if (sessions.includes(link.session)) link.replace();
  },

  close() {
    for (const link of all) link.close();
  },
};

addEventListener("online", () => {
  for (const link of all) if (link.down) link.replace();
});

export class Link {
  connection = new RTCPeerConnection(CONFIGURATION);
  down = false;
  replace = () => {};
  #closed = false;

  /**
   * @param {string} path
   * @param {Record<string, string>} parameters
   * @param {(connection: RTCPeerConnection) => void} addLines gets each new connection before its offer is made
   * @param {() => void} onAnswer runs once that is answered
   */
  constructor(path, parameters, addLines, onAnswer = () => {}) {
    all.push(this);
    this.#keepUp(path, parameters, addLines, onAnswer);
  }

  get session() {
    return this.connection.localDescription?.sdp.match(/^o=\S+ (\d+)/m)?.[1] ?? "";
  }

  close() {
    this.#closed = true;
    this.connection.close();
    this.replace();
  }

  /**
   * @param {string} path
   * @param {Record<string, string>} parameters
   * @param {(connection: RTCPeerConnection) => void} addLines
   * @param {() => void} onAnswer
   */
  async #keepUp(path, parameters, addLines, onAnswer) {
    let lastFailure = "";
    while (!this.#closed) {
      const old = this.connection;
      this.connection = new RTCPeerConnection(CONFIGURATION);
      addLines(this.connection);
      old.close();
      try {
        await this.connection.setLocalDescription();
        const sdp = await ask(path, parameters, this.connection.localDescription?.sdp);
        await this.connection.setRemoteDescription({ type: "answer", sdp });
        lastFailure = "";
        onAnswer();
        await this.#untilBroken();
        this.#setDown(true);
      } catch (error) {
        if (this.#closed || error instanceof Replaced) return;
        this.#setDown(true);
        if (!(error instanceof Gone) && messageOf(error) !== lastFailure) links.onfailure(error);
        lastFailure = messageOf(error);
        await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
      }
    }
  }

  /**
   * Loopback has no passing trouble, so "disconnected" means that one end slept or lost its address.
   * @returns {Promise<void>}
   */
  #untilBroken() {
    const { connection } = this;
    return new Promise((resolve) => {
      this.replace = resolve;
      const deadline = setTimeout(resolve, CONNECT_WITHIN_MS);
      connection.onconnectionstatechange = () => {
        if (["disconnected", "failed"].includes(connection.connectionState)) resolve();
        if (connection.connectionState !== "connected") return;
        clearTimeout(deadline);
        this.#setDown(false);
      };
    });
  }

  /** @param {boolean} down */
  #setDown(down) {
    if (this.#closed || down === this.down) return;
    this.down = down;
    links.onchange();
  }
}
