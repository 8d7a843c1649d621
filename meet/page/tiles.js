// Who gets a tile, and which are large.

import { call } from "./backend.js";
import { absenceOf } from "./members.js";
import { t } from "./words.js";

/** @import { Device, Member, View } from "./types.js" */

/**
 * @typedef {object} Tile
 * @property {string} key
 * @property {string} name
 * @property {string} note
 * @property {MediaStreamTrack | null} [track] the user's own
 * @property {HTMLVideoElement | HTMLCanvasElement | null} [picture] another member's
 * @property {boolean} [screen]
 * @property {boolean} [large]
 * @property {boolean} [warns]
 * @property {boolean} [pinnable]
 */

/** @type {string[]} the latest first */
let latestTalkers = [];

/**
 * The call judges who talks. Whoever has the stage keeps it for as long as they do.
 * @param {View} view
 */
function noteTalkers(view) {
  const talking = view.speakers.filter((name) => name !== view.name);
  if (talking.includes(latestTalkers[0])) return;
  latestTalkers = [...new Set([...talking, ...latestTalkers])]
    .filter((name) => view.members.some((member) => member.name === name));
}

/** @param {Member} member */
function noteOn(member) {
  return absenceOf(member) || (member.muted ? t`muted by a moderator` : member.microphone ? "" : t`microphone off`);
}

/** @type {(view: View, large: boolean) => Tile[]} */
const ownTiles = (view, large) => {
  /** @param {Device} device */
  const live = (device) => (call.devices.get(device).live ? call.devices.get(device).track : null);
  const note = view.muted ? t`you, muted by a moderator` : live("microphone") ? t`you` : t`you, microphone off`;
  const camera = { key: "own", name: view.name, note, track: live("camera"), large, warns: view.muted };
  const screen = { key: "own screen", name: view.name, note: t`your screen`, track: live("screen"), screen: true };
  return screen.track ? [screen, camera] : [camera];
};

/** @type {(view: View, member: Member, screen: boolean) => boolean} */
const isShown = (view, member, screen) =>
  !absenceOf(member) && view.showing.some((one) => one.name === member.name && one.screen === screen);

/** @param {View} view */
const othersIn = (view) => view.members.filter((member) =>
  member.name !== view.name && (!member.service || view.showing.some(({ name }) => name === member.name)));

/** @param {View} view A service has a tile only while it shows something. */
export const countTiles = (view) => othersIn(view).length + 1;

/** @type {(view: View) => Tile[]} */
const screenTiles = (view) => othersIn(view).filter((member) => isShown(view, member, true)).map((member) =>
  ({ key: `screen ${member.name}`, name: member.name, note: t`screen`, picture: call.pictureOf(member, "screen"), screen: true, large: true }));

/** @type {(view: View, member: Member, large: boolean) => Tile} */
const cameraTile = (view, member, large) => ({
  key: `camera ${member.name}`, name: member.name, note: noteOn(member), pinnable: true, warns: member.silent, large,
  picture: call.pictureOf(member, "camera"),
});

/**
 * The talker and the pins are large, but a shared screen has the stage to itself.
 * @param {View} view
 * @param {number} room for that many of the others' cameras
 * @returns {{ tiles: Tile[], hidden: number }}
 */
export function stageTiles(view, room) {
  noteTalkers(view);
  const others = othersIn(view);
  const present = others.filter((member) => !absenceOf(member));
  const talker = latestTalkers.find((name) => present.some((member) => member.name === name));
  /** @param {Member} member */
  const rank = (member) => {
    const latest = latestTalkers.includes(member.name) ? latestTalkers.indexOf(member.name) : others.length;
    const kinds = [member.name === talker, view.pins.includes(member.name), isShown(view, member, false), true];
    return (absenceOf(member) ? kinds.length : kinds.indexOf(true)) * (others.length + 1) + latest;
  };
  const screens = screenTiles(view);
  const cameras = others.sort((a, b) => rank(a) - rank(b)).slice(0, Math.max(room, 1)).map((member, at) =>
    cameraTile(view, member, screens.length === 0 && !absenceOf(member) &&
      (at === 0 || member.name === talker || view.pins.includes(member.name))));
  return {
    tiles: [...screens, ...cameras, ...ownTiles(view, present.length === 0)],
    hidden: others.length - cameras.length,
  };
}

/**
 * One page of everyone at one size. They are in the order of the list of people, so nobody moves by talking.
 * @param {View} view
 * @param {number} size of a page
 * @param {number} page from 0
 */
export function gridTiles(view, size, page) {
  const others = othersIn(view).slice(Math.max(page * size - 1, 0), (page + 1) * size - 1);
  return [...(page === 0 ? ownTiles(view, false) : []), ...others.map((member) => cameraTile(view, member, false))];
}

let talkedLast = false; // the user did, and nobody else

/**
 * The stage as another member would have it, whatever the user is looking at.
 * @param {View} view
 */
export function tilesToRecord(view) {
  const MOST_CAMERAS = 4;
  const { tiles } = stageTiles(view, MOST_CAMERAS);
  if (view.speakers.length > 0) talkedLast = view.speakers.every((name) => name === view.name);
  const screens = tiles.filter(({ screen }) => screen);
  if (screens.length > 0) return screens;
  return tiles.filter(({ key, name, large }) => (talkedLast ? key === "own" || view.pins.includes(name) : large));
}
