// Lays out the tiles.

import { byId, find, reconcile, setButton, setText } from "./elements.js";
import { chooseTiles } from "./tiles.js";

/** @import { Tile } from "./tiles.js" */
/** @import { View } from "./types.js" */

const GAP = 8;
const SMALL_WIDTH = 170;
// Of the height, beside a large camera and beside a screen.
const SMALL_SHARE = 0.3;
const SMALL_SHARE_BY_SCREEN = 0.2;
// A label would cover most of a lower one.
const LEAST_SMALL_HEIGHT = 56;
const MOST_TILES = 49;

const element = byId("gallery");

function innerWidth() {
  return element.clientWidth - 2 * parseFloat(getComputedStyle(element).paddingLeft);
}

/**
 * How many other members' cameras there is room for: a large one, and small ones beside one's own.
 * @param {number} height
 */
function capacity(height) {
  if (document.hidden) return 0;
  const rows = Math.max(Math.floor(height / (SMALL_WIDTH * 9 / 16)), 1);
  return Math.min(Math.max(Math.floor(innerWidth() / SMALL_WIDTH), 3) * rows, MOST_TILES);
}

/**
 * The largest 16:9 tiles of which `count` fit.
 * @param {number} count
 * @param {number} width
 * @param {number} height
 */
function fit(count, width, height) {
  let best = { width: 0, height: 0, columns: 1, total: 0 };
  for (let columns = 1; columns <= count; ++columns) {
    const rows = Math.ceil(count / columns);
    const each = Math.floor(Math.min(width / columns - GAP, (height / rows - GAP) * 16 / 9));
    if (each > best.width) best = { width: each, height: each * 9 / 16, columns, total: rows * (each * 9 / 16 + GAP) };
  }
  return best;
}

/**
 * @param {Tile[]} tiles
 * @param {number} smallHeight
 */
function size(tiles, smallHeight) {
  const largeCount = tiles.filter((tile) => tile.large).length;
  const small = fit(tiles.length - largeCount, innerWidth(), smallHeight);
  const large = fit(largeCount, innerWidth(), element.clientHeight - small.total);
  // Large tiles fill their rows, so that no small one slips in beside them.
  const sizes = { "small-width": small.width, "small-height": small.height,
    "large-width": innerWidth() / large.columns - GAP, "large-height": large.height };
  for (const [name, pixels] of Object.entries(sizes)) element.style.setProperty(`--${name}`, `${pixels}px`);
}

/**
 * Of the whole tile, since a video that fills the screen gets the browser's own controls, and a click pauses it.
 * @param {HTMLElement} figure
 */
function toggleFullScreen(figure) {
  return document.fullscreenElement ? document.exitFullscreen() : figure.requestFullscreen();
}

/**
 * @param {HTMLElement} figure
 * @param {Tile} tile
 * @param {View} view
 * @param {(name: string) => void} togglePin
 */
function drawTile(figure, tile, view, togglePin) {
  const video = find(figure, "video", HTMLVideoElement);
  const { track = null, canvas = null } = tile;
  if (figure.querySelector("canvas") !== canvas) {
    figure.querySelector("canvas")?.remove();
    if (canvas) video.after(canvas);
  }
  if ((/** @type {MediaStream | null} */ (video.srcObject)?.getTracks()[0] ?? null) !== track) {
    video.srcObject = track && new MediaStream([track]);
  }
  figure.classList.toggle("dark", !track && !canvas);
  figure.classList.toggle("large", Boolean(tile.large));
  figure.classList.toggle("warns", Boolean(tile.warns));
  figure.classList.toggle("mirrored", tile.key === "own");
  figure.classList.toggle("talking", !tile.screen && !tile.warns && view.speakers.includes(tile.name));
  setText(figure, ".initial", [...tile.name][0]?.toUpperCase());
  setText(figure, ".name", tile.name);
  setText(figure, ".note", tile.note);
  setButton(figure, ".pin", { shown: Boolean(tile.pinnable), label: `Pin ${tile.name}`,
    pressed: view.pins.includes(tile.name), onPress: () => togglePin(tile.name) });
  setButton(figure, ".enlarge", { shown: Boolean(tile.screen && tile.large),
    label: `Enlarge ${tile.name}'s screen`, onPress: () => toggleFullScreen(figure) });
  video.onpause = () => video.isConnected && video.play().catch(() => {}); // as by a media key
}

/**
 * Returns what to ask of the call: how many cameras, and whose are large.
 * @param {View} view
 * @param {(name: string) => void} togglePin
 */
export function drawGallery(view, togglePin) {
  const byScreen = view.showing.some(({ screen }) => screen);
  const share = element.clientHeight * (byScreen ? SMALL_SHARE_BY_SCREEN : SMALL_SHARE);
  const smallHeight = Math.min(Math.max(share, LEAST_SMALL_HEIGHT), element.clientHeight / 2);
  const room = capacity(smallHeight);
  const { tiles, hidden } = chooseTiles(view, room);
  size(tiles, smallHeight);
  reconcile(element, "tile", tiles, (figure, tile) => drawTile(figure, tile, view, togglePin));
  Object.assign(byId("more"), { hidden: hidden === 0, textContent: `+${hidden} not shown` });
  const wanted = tiles.filter((tile) => tile.pinnable && (tile.large || view.pins.includes(tile.name)));
  return { tiles: room, best: wanted.map(({ name }) => name) };
}
