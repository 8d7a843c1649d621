// A member's requests, from the page to the room, and from there to their fates in the call.

import { Gone, Refused, Unknown } from "./errors.js";

/** @import { Answer, Room, RoomRequest } from "../types.js" */
/** @import { CallEvent } from "./call.js" */

export class Requests {
  #room;
  #count = 0;
  /** @type {Promise<unknown>} */
  #last = Promise.resolve();
  #isClosed = false;
  /** @type {((error: Error) => void) | undefined} ends the wait for the room's answer */
  #abandon;
  /** @type {Map<number, CallEvent>} A fate may overtake the answer that gives its request's id. */
  #early = new Map();
  /** @type {Map<number, (fate: CallEvent) => void>} */
  #undecided = new Map();

  /** @param {Room} room */
  constructor(room) {
    this.#room = room;
  }

  /**
   * Requests take effect once each, in the order in which they are made.
   * @param {RoomRequest} request
   * @param {(answer: Answer) => void} [onTaken]
   */
  send(request, onTaken) {
    const number = ++this.#count;
    const message = JSON.stringify({ number, request });
    const exchange = async () => {
      if (this.#isClosed) throw new Gone("This member is no longer in the call.");
      /** @type {Answer} */
      const answer = await new Promise((resolve, reject) => {
        this.#abandon = reject;
        this.#room.send(message).then(resolve, reject);
      }).finally(() => (this.#abandon = undefined));
      if (!answer.error) onTaken?.(answer);
      this.#early.clear();
      if (answer.error) throw new Refused(answer.error);
      return answer;
    };
    const answered = this.#last.then(exchange, exchange);
    this.#last = answered;
    return Object.assign(answered, { number });
  }

  /**
   * @param {RoomRequest} request
   * @returns {Promise<{ index?: number }>}
   */
  decide(request) {
    return new Promise((resolve, reject) => {
      /** @param {CallEvent} fate */
      const settle = ({ event, index, why }) =>
        (event === "acked" ? resolve({ index }) : reject(new (event === "refused" ? Refused : Unknown)(why)));
      this.send(request, ({ request: id }) => {
        const early = id ? this.#early.get(id) : { event: "acked" };
        if (early) settle(early);
        else this.#undecided.set(Number(id), settle);
      }).catch(reject);
    });
  }

  /** @param {CallEvent} event */
  follow(event) {
    if (!["acked", "refused", "unknown"].includes(event.event)) return;
    const settle = this.#undecided.get(event.request);
    this.#undecided.delete(event.request);
    if (settle) settle(event);
    else if (this.#abandon) this.#early.set(event.request, event);
  }

  close() {
    this.#isClosed = true;
    this.#abandon?.(new Gone("This member stopped before it answered."));
    for (const settle of this.#undecided.values()) settle({ event: "unknown", why: "this member stopped before the call answered" });
    this.#undecided.clear();
  }
}
