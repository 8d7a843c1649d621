// One member's attendance of one call.

import { media } from "../media/media.js";
import { pictureOf } from "../media/pictures.js";
import { unseenVideo } from "../media/playing.js";
import { contextWithoutDevice } from "../peer/silence.js";
import { Devices } from "./devices.js";
import { Gone, messageOf, Refused, Replaced, Unknown } from "./errors.js";
import { Requests } from "./requests.js";
import { WorkerRoom } from "./worker_room.js";

/** @import { Meeting, Member, Room, RoomRequest, SwitchNotes, View, Visit, Vote } from "../types.js" */

/**
 * As `lanternhall --json` prints it. docs/cli.md lists the events.
 * @typedef {{ event: string, [field: string]: any }} CallEvent
 */

/**
 * One of the events that every member gets in the same order.
 * @typedef {object} Applied
 * @property {number} index
 * @property {string} kind such as "join", "leave", "chat", "post", "mute" or "kick"
 * @property {string} from
 * @property {string} id of that member
 * @property {string} [account] as its grant names it
 * @property {boolean} [service] whether that member is a bot, a relay or the owner's backend
 * @property {string} [target]
 * @property {string} [target_id]
 * @property {string} [target_account]
 * @property {string} [text] of a chat line
 * @property {string} [body] of a post
 * @property {number} [time_ms]
 */

/**
 * @typedef {object} Ending
 * @property {"left" | "closed" | "kicked" | "refused" | "stopped" | "replaced"} reason
 * @property {string} message a sentence for the user
 * @property {string} cause the call's own account, for whoever helps the user
 */

/**
 * @typedef {object} Listeners
 * @property {() => void} change of anything that the call's properties show
 * @property {(event: Applied) => void} applied
 * @property {(message: { from: string, id: string, account?: string, body: string, private: boolean }) => void} message
 * @property {(event: CallEvent) => void} event
 * @property {(sentence: string) => void} notice for the user, of a picture that this browser cannot code
 */

/**
 * @typedef {"mute" | "unmute" | "kick" | "promote" | "demote" | "mute_microphone" | "admit" | "turn_away" | "lower_hand"
 *   | "give_floor" | "take_floor" | "unban"} Order
 */

/**
 * @typedef {{ do: "raise_hand" | "mute_all" | "end" | "replace_invite" | "delete_chat" | "close_vote" }
 *   | { do: "door", to: Meeting["door"] }
 *   | { do: "who_may_chat" | "who_may_share" | "who_may_speak" | "who_may_record", to: "everyone" | "moderators" }
 *   | { do: "title", text: string }
 *   | { do: "open_vote", question: string, choices: string[] }
 *   | { do: "record", on: boolean }
 *   | { do: "reopen", force?: boolean }} CallRequest
 */

const STORED_WITHIN_MS = 5000;

/** @type {Partial<Record<Ending["reason"], string>>} The call gives no cause for these endings. */
const ENDINGS = {
  left: "You have left the meeting.",
  closed: "A moderator has ended the meeting.",
  kicked: "A moderator has removed you from the meeting.",
};

/** @type {Call | undefined} A page has one loudspeaker, and one set of devices. */
let current;

/**
 * @param {string} link
 * @param {string} server
 */
function placeOf(link, server) {
  const isUrl = /^https?:/i.test(link.trim());
  const address = server || (isUrl ? link : "");
  if (!/^\s*https?:\/\/[^/#?]/i.test(address)) {
    throw new TypeError("A call needs a meeting's link, or the address of a server, such as https://meet.example.org.");
  }
  return new URL(address).origin;
}

export class Call {
  /** @type {View | undefined} All that the member knows. Unlike the other properties, its fields may change in any release. */
  view;
  /** What to tell the user while the member does not answer this page. */
  overdue = "";
  devices;
  /** @type {Promise<Ending>} Resolves once the member has stopped, and the devices are released. */
  ended;
  #server = "";
  /** @type {Room} */
  #room;
  #requests;
  #lastIndex = 0; // of which the application has been told
  /** @type {{ [Type in keyof Listeners]: Set<Listeners[Type]> }} */
  #listeners = { change: new Set(), applied: new Set(), message: new Set(), event: new Set(), notice: new Set() };
  /** @type {"new" | "starting" | "running" | "ended"} */
  #stage = "new";
  #isTakingView = false;
  /** @type {"normal" | "saver" | "sound" | "none"} */
  #dataUse = "normal";
  #ownVideos = { camera: unseenVideo(), screen: unseenVideo() };
  /** @type {(ending: Ending) => void} */
  #onEnded = () => {};
  #onConnected = () => {};

  /**
   * Loads the member and connects it to the server, so make it well before the user joins. The call learns nothing yet.
   * @param {object} options
   * @param {string} [options.link] the meeting's link, or with `server` its invite. With none, joining starts a new call
   * @param {string} [options.server] the address of a server, if the link does not give it
   * @param {SwitchNotes} [options.switchNotes] where the devices' switches are remembered
   * @param {Room} [options.room] only for lanternhall-meet, whose member runs outside the browser
   */
  constructor({ link = "", server = "", switchNotes, room }) {
    if (current) throw new Error("This page is in a call already, so leave that one first.");
    if (!room) this.#server = placeOf(link, server);
    this.#room = room ?? new WorkerRoom(this.#server, link, (event) => this.#takeEvent(event));
    current = this;
    this.#requests = new Requests(this.#room);
    this.devices = new Devices((request) => this.send(request), () => this.#change(), switchNotes);
    this.ended = new Promise((resolve) => (this.#onEnded = resolve));
    if (!room) this.preview().catch(() => {}); // join() tells of that
    // Joining needs only the member, and leaves the line idle for the rest.
    media.open(this.#room.loaded?.());
  }

  /**
   * @template {keyof Listeners} Type
   * @param {Type} type
   * @param {Listeners[Type]} listener
   * @returns {() => void} removes the listener
   */
  on(type, listener) {
    if (!Object.hasOwn(this.#listeners, type)) throw new TypeError(`A call has no "${type}" to listen for.`);
    this.#listeners[type].add(listener);
    return () => void this.#listeners[type].delete(listener);
  }

  /** @returns {"new" | "joining" | "waiting" | "connected" | "recovering" | "disconnected" | "ended"} */
  get state() {
    if (this.#stage !== "running") return this.#stage === "starting" ? "joining" : this.#stage;
    const state = /** @type {Call["state"] | "left" | "kicked"} */ (this.view?.state ?? "joining");
    if (state === "left" || state === "kicked") return "ended";
    // The room sends nothing for a page that it has lost.
    return state === "connected" && (media.isDown() || this.self?.away) ? "recovering" : state;
  }

  /** A sentence for the user on why the call is not connected, or nothing. */
  get notice() {
    return this.view?.notice ?? "";
  }

  /** What others come in with. It changes after a kick. */
  get link() {
    return this.view?.link || (this.view && this.#server ? `${this.#server}/#${this.view.invite}` : "");
  }

  /** @returns {Member[]} in the order of their coming, with this one */
  get members() {
    return this.#stage === "running" ? this.view?.members ?? [] : [];
  }

  get self() {
    return this.members.find(({ name }) => name === this.view?.name);
  }

  /** @returns {Member[]} who talk now */
  get speakers() {
    return this.members.filter(({ name }) => this.view?.speakers.includes(name));
  }

  /** @returns {Meeting | undefined} */
  get meeting() {
    return this.view?.meeting;
  }

  /** What the meeting's rules and this member's role allow. */
  get may() {
    return this.view?.may;
  }

  /** The browser waits for a click before it plays sound. Call wake() in one. */
  get needsClick() {
    return media.isHeld();
  }

  /** A sentence for the user while sound or picture cannot play, or nothing. */
  get mediaFailure() {
    return media.failure();
  }

  wake() {
    if (this.#stage !== "ended") media.wake();
  }

  /** What is known before the user joins. Rejects with a sentence if this browser cannot take part. */
  preview() {
    return this.#room.preview();
  }

  /**
   * What this browser keeps of its earlier visits to the call.
   * @param {Visit["grant"]} [grant] without which it tells of no visit of an account
   */
  async visits(grant) {
    return this.#room.visits?.(grant);
  }

  /** @param {number} number of one of those visits' meetings */
  async keptMinutes(number) {
    return await this.#room.keptMinutes?.(number) ?? [];
  }

  /**
   * Call this inside the user's click. It resolves once the member is connected, which in a lobby can take long, and
   * otherwise rejects with a sentence. If the state is then still "new", it can be called again.
   * @param {Visit} visit
   * @returns {Promise<void>}
   */
  async join(visit) {
    if (this.#stage !== "new") throw new Error("A call is joined once, so make a new one to join again.");
    if (typeof visit?.name !== "string") throw new TypeError("Joining takes a name, as in join({ name }).");
    if (visit.grant !== undefined && typeof visit.grant !== "function") {
      throw new TypeError("A grant is for one device, so give a function that fetches it.");
    }
    this.#stage = "starting";
    const failed = this.ended.then(({ message }) => Promise.reject(new Refused(message)));
    failed.catch(() => {});
    media.wake();
    try {
      media.connect(await Promise.race([this.#room.join(visit), failed]));
    } catch (error) {
      if (this.#stage === "starting") this.#stage = "new";
      if (error instanceof Gone || error instanceof Replaced) this.#end(error);
      throw error;
    }
    this.#stage = "running";
    media.start(() => this.#change(), (text) => this.#tell("notice", text));
    this.#follow().then(() => this.#end(), (error) => this.#end(error));
    return Promise.race([new Promise((resolve) => (this.#onConnected = () => resolve(undefined))), failed]);
  }

  /** Hands this member's duties over, and leaves. */
  leave() {
    this.devices.release();
    if (this.#stage === "running") this.send({ do: "leave" }).catch(() => {});
    else this.#end(undefined, "left");
    return this.ended;
  }

  /**
   * The element that shows a member's picture while that is arriving, for the application to place. Sound plays by itself.
   * @param {Member} member
   * @param {"camera" | "screen"} which
   * @returns {HTMLVideoElement | HTMLCanvasElement | null}
   */
  pictureOf({ id }, which = "camera") {
    if (which !== "camera" && which !== "screen") throw new TypeError(`A picture is of a camera or a screen, and not of "${which}".`);
    const member = this.members.find((each) => each.id === id);
    if (!member) return null;
    if (member.name === this.view?.name) return this.#ownPicture(which);
    const screen = which === "screen";
    const isShown = this.view?.showing.some((one) => one.name === member.name && one.screen === screen);
    const isSent = !member.silent && !member.away && (screen || (member.camera && !member.muted));
    return isShown && isSent ? pictureOf(member.name, which) : null;
  }

  /** @param {"camera" | "screen"} which */
  #ownPicture(which) {
    const { live, track } = this.devices.get(which);
    if (!live || !track) return null;
    const video = this.#ownVideos[which];
    if (/** @type {MediaStream | null} */ (video.srcObject)?.getTracks()[0] !== track) video.srcObject = new MediaStream([track]);
    video.onpause = () => video.isConnected && video.play().catch(() => {}); // as by being moved
    if (video.paused) video.play().catch(() => {});
    return video;
  }

  /**
   * All that is played and sent, as one track that outlasts any change of loudspeaker. There is one at a time.
   * @returns {{ track: MediaStreamTrack, close(): void }}
   */
  mixSound() {
    // An error of the sound device suspends a context that plays to it.
    const mixer = contextWithoutDevice();
    mixer.onstatechange = () => mixer.state === "closed" || mixer.resume().catch(() => {});
    const mix = mixer.createMediaStreamDestination();
    media.tap((sound) => mixer.createMediaStreamSource(sound).connect(mix));
    return {
      track: mix.stream.getTracks()[0],
      close() {
        media.tap(null);
        mixer.close();
      },
    };
  }

  /**
   * Which cameras to receive. Without this, the nine who talked last.
   * @param {object} wishes
   * @param {number} [wishes.tiles] how many, up to 49. 0 is none at all
   * @param {Member[]} [wishes.best] who come at their best size, as the talker does
   * @param {Member[]} [wishes.only] if any are given, only they and `best` come
   * @param {"normal" | "saver" | "sound" | "none"} [wishes.data] `saver` takes one small camera, `sound` no camera, and `none` no sound either.
   *   It stays until it is given again
   * @param {number} [wishes.stageHeight] at which the talker and `best` are drawn, in pixels. No larger size comes
   * @param {number} [wishes.tileHeight] the same for the others
   */
  async watch({ tiles = 9, best = [], only = [], data = this.#dataUse, stageHeight = 0, tileHeight = 0 }) {
    this.#dataUse = data;
    await this.send({ do: "watch", tiles, best: best.map(({ name }) => name), page: only.map(({ name }) => name), pins: [],
      data, stage_height: Math.round(stageHeight), tile_height: Math.round(tileHeight) });
  }

  /** @param {string} text up to 900 bytes */
  chat(text) {
    return this.#request({ do: "chat", text });
  }

  /** @param {string} body the application's own event, of up to 900 bytes */
  post(body) {
    return this.#request({ do: "post", body });
  }

  /**
   * A message that is not stored. A private one resolves once its recipient has opened it.
   * @param {string} body up to 900 bytes
   * @param {{ to?: Member, lifeMs?: number }} options
   */
  async message(body, options = {}) {
    const { to, lifeMs = 5000 } = options;
    if ("to" in options && !to?.id) throw new TypeError("A private message is for one of the call's members.");
    return this.#request({ do: "message", body, life_ms: lifeMs, target: to?.name, id: to?.id });
  }

  /**
   * Casts this member's one ballot in that vote.
   * @param {Vote} vote
   * @param {string} choice the text of one of its `choices`
   */
  async vote({ vote }, choice) {
    if (typeof choice !== "string") throw new TypeError("A ballot names its choice by that choice's text.");
    return this.#request({ do: "vote", vote, choice });
  }

  /**
   * For a moderator: a meeting's events so far, as the text of a file that `lanternhall verify` checks.
   * @param {{ meeting?: number }} [which] the index of any of its events. Without it, the latest meeting is signed.
   */
  async signedMinutes({ meeting } = {}) {
    return (await this.files("signed_minutes", meeting))[0].text;
  }

  /**
   * @internal Signed minutes are made from what is stored, so they wait until that has all that was known when they were asked for.
   * @param {string} what
   * @param {number} [meeting]
   */
  async files(what, meeting) {
    const shown = this.#lastIndex;
    for (const until = performance.now() + STORED_WITHIN_MS; performance.now() < until;) {
      const { files = [] } = await this.send({ do: "save", what, meeting, shown });
      if (files.length > 0 || what !== "signed_minutes") return files;
      await new Promise((resolve) => setTimeout(resolve, STORED_WITHIN_MS / 20));
    }
    throw new Refused("The latest events could not be stored in this browser, so make room and try again.");
  }

  /**
   * A moderator's order for that very member. It is refused if someone else has taken the name since.
   * @param {Order} order
   * @param {{ name: string, id?: string }} member
   */
  order(order, { name, id }) {
    return this.#request({ do: order, target: name, id });
  }

  /**
   * Resolves once the call has stored it, and rejects with Refused or Unknown.
   * @param {CallRequest} request
   */
  request(request) {
    return this.#request(request);
  }

  /** @param {RoomRequest} request */
  async #request(request) {
    if (this.#stage !== "running") throw new Refused("This member is not in the call.");
    for (const text of [request.text, request.body]) {
      if (text !== undefined && !(typeof text === "string" && text.isWellFormed())) throw new TypeError("A text or a body must be a well-formed string.");
    }
    return request.do === "record" ? this.#announceRecording(request) : this.#requests.decide(request);
  }

  /**
   * The room takes this as a wish, which it repeats in each meeting, so only the view tells of its fate.
   * @param {RoomRequest} request
   * @returns {Promise<{ index?: number }>}
   */
  async #announceRecording(request) {
    const sent = this.send(request);
    await sent;
    let forget = () => {};
    return new Promise((resolve, reject) => {
      const look = () => {
        const { view } = this;
        if (this.#stage === "ended") return reject(new Unknown("this member stopped before the call answered"));
        if (!view || view.taken < sent.number) return;
        if (view.records !== request.on) return reject(new Refused("A moderator or a later request has overruled that."));
        if (view.meeting.recording.includes(view.name) === request.on) resolve({});
      };
      forget = this.on("change", look);
      look();
    }).finally(() => forget());
  }

  /**
   * Like request(), but resolves as soon as the member has taken it. `view` then tells how it goes on.
   * @param {RoomRequest} request
   */
  send(request) {
    return this.#requests.send(request);
  }

  async #follow() {
    while (!this.view?.ended) {
      const view = await this.#room.nextView((notice) => {
        this.overdue = notice;
        this.#change();
      });
      const isFirst = !this.view;
      this.view = view;
      this.overdue = "";
      this.#isTakingView = true;
      this.devices.follow(view);
      if (isFirst) {
        this.send({ do: "clock", unix_ms: Date.now(), utc_offset_minutes: -new Date().getTimezoneOffset() }).catch(() => {});
        this.devices.join(view.name);
      }
      this.#isTakingView = false;
      this.#change();
      if (view.state === "connected") this.#onConnected();
    }
  }

  /** @param {CallEvent} event */
  #takeEvent(event) {
    if (event.event === "applied" || event.event === "acked") this.#lastIndex = Math.max(this.#lastIndex, event.index ?? 0);
    this.#requests.follow(event);
    this.#tell("event", event);
    if (event.event === "applied" || event.event === "message") this.#tell(event.event, event);
  }

  #change() {
    if (!this.#isTakingView && this.#stage !== "ended") this.#tell("change");
  }

  /** @type {(type: keyof Listeners, what?: any) => void} One listener's fault stops neither the call nor the others. */
  #tell = (type, what) => {
    for (const listener of [...this.#listeners[type]]) {
      try {
        listener(what);
      } catch (error) {
        reportError(error);
      }
    }
  };

  /**
   * @param {unknown} error
   * @returns {Ending["reason"]}
   */
  #reasonFor(error) {
    const { view } = this;
    if (error instanceof Replaced) return "replaced";
    if (view?.ended && view.closed) return "closed";
    if (view?.state === "kicked" || (view?.state === "left" && !view.why)) return view.state;
    return error instanceof Gone || (error && view) ? "stopped" : "refused";
  }

  /** @param {unknown} [error] */
  #end(error, reason = this.#reasonFor(error)) {
    if (this.#stage === "ended") return;
    this.#stage = "ended";
    current = undefined;
    this.devices.release();
    media.close();
    this.#room.close();
    this.#requests.close();
    const cause = error ? messageOf(error) : this.view?.why ?? "";
    this.#onEnded({ reason, cause, message: (error ? cause : this.notice) || (ENDINGS[reason] ?? "The meeting has stopped in this tab.") });
    this.#tell("change");
  }
}
