// One of the two members of the self-test's meeting.

import { Peer } from "./peer.js";

/** @import { View } from "../types.js" */

const PATIENCE_MS = 20_000;
const POLL_MS = 20;

/**
 * Whether it came true in time.
 * @param {() => unknown} condition
 */
export async function comesTrue(condition, withinMs = PATIENCE_MS) {
  const deadline = performance.now() + withinMs;
  while (!condition() && performance.now() < deadline) await new Promise((resolve) => setTimeout(resolve, POLL_MS));
  return Boolean(condition());
}

export class Member {
  /** @type {View | undefined} */
  view;
  /** @type {View["lines"]} */
  lines = [];
  /** @type {Peer | undefined} */
  peer;
  #requests = 0;

  get link() {
    return `${location.origin}/#${this.view?.invite}`;
  }

  /**
   * @param {string} name
   * @param {string} link
   */
  async join(name, link) {
    this.peer = new Peer((text) => {
      const { view } = JSON.parse(text);
      this.view = view ?? this.view;
      this.lines.push(...(view?.lines ?? []));
    });
    await this.peer.join({ name, link });
    return comesTrue(() => this.view?.state === "connected");
  }

  /**
   * The seconds that a chat line takes to get there, or null if it does not.
   * @param {Member} other
   */
  async reach(other) {
    const number = ++this.#requests;
    const [text, began] = [`Hello ${number}`, performance.now()];
    this.peer?.send(JSON.stringify({ number, request: { do: "chat", text } }));
    const came = await comesTrue(() => other.lines.some((line) => line.kind === "chat" && line.text === text));
    return came ? Math.round((performance.now() - began) / 100) / 10 : null;
  }
}
