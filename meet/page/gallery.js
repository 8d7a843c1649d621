// Lays out the tiles.

import { byId, find, reconcile, say, setButton, setInitial, setText } from "./elements.js";
import { countTiles, gridTiles, stageTiles, tilesToRecord } from "./tiles.js";
import { t } from "./words.js";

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

const GRID_WIDTH = 210;
const MOST_ROWS = 4;
// A tile that is wider needs more than a camera's smallest size.
const SHARP_UP_TO = 400;

// The call takes a tile of up to this many pixels to need only the smallest size.
const SMALLEST_HEIGHT = 240;
// Nobody sees finer detail in a moving picture.
const MOST_PIXEL_RATIO = 2;

const UPRIGHT_PHONE = matchMedia("(max-width: 560px) and (orientation: portrait)");

const element = byId("gallery");
/** @type {number | null} of the grid, from 0. With none, the stage is shown */
let page = null;
let pages = 1;
let byScreen = false;
let heights = { large: 0, small: 0 };

function innerWidth() {
  return element.clientWidth - 2 * parseFloat(getComputedStyle(element).paddingLeft);
}

/**
 * How many other members' cameras there is room for: a large one, and small ones beside one's own.
 * @param {number} height
 */
function capacity(height) {
  const rows = Math.max(Math.floor(height / (SMALL_WIDTH * 9 / 16)), 1);
  return Math.min(Math.max(Math.floor(innerWidth() / SMALL_WIDTH), 3) * rows, MOST_TILES);
}

function pageSize() {
  const columns = Math.min(Math.max(Math.floor(innerWidth() / GRID_WIDTH), 2), MOST_ROWS);
  const rows = Math.round(element.clientHeight / (innerWidth() / columns * 9 / 16));
  return columns * Math.min(Math.max(rows || 0, 1), MOST_ROWS);
}

/**
 * The largest 16:9 tiles of which `count` fit.
 * @param {number} count
 * @param {number} width
 * @param {number} height
 */
export function fit(count, width, height, gap = GAP) {
  let best = { width: 0, height: 0, columns: 1, total: 0 };
  for (let columns = 1; columns <= count; ++columns) {
    const rows = Math.ceil(count / columns);
    const each = Math.floor(Math.min(width / columns - gap, (height / rows - gap) * 16 / 9));
    if (each > best.width) best = { width: each, height: each * 9 / 16, columns, total: rows * (each * 9 / 16 + gap) };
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
  // On an upright phone a wide picture would leave most of the screen empty, so the talker's is cropped.
  const room = element.clientHeight - small.total - GAP;
  const crops = largeCount === 1 && !tiles.some(({ screen }) => screen) && UPRIGHT_PHONE.matches && room > large.height;
  element.classList.toggle("cropping", crops);
  if (crops) large.height = Math.min(room, innerWidth() * 4 / 3);
  heights = { large: large.height, small: small.height };
  // Large tiles fill their rows, so that no small one slips in beside them.
  const sizes = { "small-width": small.width, "small-height": small.height,
    "large-width": innerWidth() / large.columns - GAP, "large-height": large.height };
  for (const [name, pixels] of Object.entries(sizes)) element.style.setProperty(`--${name}`, `${pixels}px`);
}

/**
 * Of the whole tile, since a video that fills the screen gets the browser's own controls, and a click pauses it.
 * An iPhone has no full screen for that, so there the tile fills the window.
 * @param {HTMLElement} figure
 */
function toggleFullScreen(figure) {
  if (!document.fullscreenEnabled) return figure.classList.toggle("enlarged");
  return document.fullscreenElement ? document.exitFullscreen() : figure.requestFullscreen();
}

/**
 * @param {HTMLElement} figure
 * @param {Tile} tile
 * @param {View} view
 * @param {(name: string) => void} togglePin
 */
function drawTile(figure, tile, view, togglePin) {
  const video = find(figure, ".own", HTMLVideoElement);
  const { track = null, picture = null } = tile;
  const shown = figure.querySelector(":is(canvas, video):not(.own)");
  if (shown !== picture) {
    shown?.remove();
    if (picture) video.before(picture);
  }
  if ((/** @type {MediaStream | null} */ (video.srcObject)?.getTracks()[0] ?? null) !== track) {
    video.srcObject = track && new MediaStream([track]);
  }
  figure.classList.toggle("dark", !track && !picture);
  figure.classList.toggle("large", Boolean(tile.large));
  if (!tile.screen || !tile.large) figure.classList.remove("enlarged");
  figure.classList.toggle("warns", Boolean(tile.warns));
  figure.classList.toggle("mirrored", tile.key === "own");
  figure.classList.toggle("talking", !tile.screen && !tile.warns && view.speakers.includes(tile.name));
  const place = tile.screen ? 0 : view.meeting.hands.indexOf(tile.name) + 1;
  const hand = find(figure, ".raised", HTMLElement);
  say(hand, place ? String(place) : "");
  hand.ariaLabel = t`Raised hand, number ${place}`;
  setInitial(figure, tile.name);
  setText(figure, ".name", tile.name);
  setText(figure, ".note", tile.note);
  setButton(figure, ".pin", { shown: Boolean(tile.pinnable), label: t`Pin ${tile.name}`,
    pressed: view.pins.includes(tile.name), onPress: () => togglePin(tile.name) });
  setButton(figure, ".enlarge", { shown: Boolean(tile.screen && tile.large),
    label: t`Enlarge ${tile.name}'s screen`, onPress: () => toggleFullScreen(figure) });
  video.onpause = () => video.isConnected && video.play().catch(() => {}); // as by a media key
}

/** @param {View} view */
function layOutStage(view) {
  byId("pager").hidden = true;
  const share = element.clientHeight * (byScreen ? SMALL_SHARE_BY_SCREEN : SMALL_SHARE);
  const smallHeight = Math.min(Math.max(share, LEAST_SMALL_HEIGHT), element.clientHeight / 2);
  const room = capacity(smallHeight);
  const { tiles, hidden } = stageTiles(view, room);
  size(tiles, smallHeight);
  return { tiles, hidden, room, sharp: tiles.filter((tile) => tile.large || view.pins.includes(tile.name)) };
}

/** @param {View} view */
function layOutGrid(view) {
  byId("more").hidden = true;
  byId("pager").hidden = countTiles(view) <= pageSize(); // which may leave less room
  pages = Math.max(Math.ceil(countTiles(view) / pageSize()), 1);
  page = Math.min(page ?? 0, pages - 1);
  say(byId("page-number"), t`Page ${page + 1} of ${pages}`);
  const tiles = gridTiles(view, pageSize(), page);
  size(tiles, element.clientHeight);
  const { width } = fit(tiles.length, innerWidth(), element.clientHeight);
  return { tiles, hidden: 0, room: tiles.length, sharp: width > SHARP_UP_TO ? tiles : [] };
}

/** @param {Tile[]} tiles */
const camerasIn = (tiles) => [...new Set(tiles.filter(({ pinnable }) => pinnable).map(({ name }) => name))];

/**
 * In steps, so that the call is not asked again at each pixel of a resizing.
 * @param {number} height
 */
const inPixels = (height) => Math.ceil(height * Math.min(devicePixelRatio, MOST_PIXEL_RATIO) / 30) * 30;

/**
 * Returns what to ask of the call: how many cameras, whose at their best, whose are on this page, and how high they are.
 * @param {View} view
 * @param {(name: string) => void} togglePin
 */
export function drawGallery(view, togglePin) {
  // The grid shows no screens, so nobody should miss that one has begun.
  if (byScreen !== (byScreen = view.showing.some(({ screen }) => screen)) && byScreen) page = null;
  const { tiles, hidden, room, sharp } = page === null ? layOutStage(view) : layOutGrid(view);
  /** @param {string} name */
  const onPin = (name) => {
    if (!view.pins.includes(name)) page = null;
    togglePin(name);
  };
  reconcile(element, "tile", tiles, (figure, tile) => drawTile(figure, tile, view, onPin), { ordered: page !== null });
  say(byId("more"), hidden ? t`+${hidden} not shown` : "");
  byId("unseen-screen").hidden = !byScreen || page === null;
  byId("grid").ariaPressed = String(page !== null);
  const recorded = view.records ? tilesToRecord(view) : [];
  if (document.hidden) return { tiles: recorded.length, best: camerasIn(recorded), page: [] };
  const best = camerasIn([...sharp, ...recorded]);
  const stage = tiles.some(({ large, screen }) => large && !screen) ? heights.large : heights.small;
  const sizes = { stage_height: view.records ? 0 : inPixels(stage), tile_height: Math.min(inPixels(heights.small), SMALLEST_HEIGHT) };
  return page === null ? { tiles: room, best, page: [], ...sizes } : { tiles: room + recorded.length, best, page: camerasIn(tiles), ...sizes };
}

/** @param {() => void} redraw */
export function followGallery(redraw) {
  /** @type {(id: string, next: () => number | null) => void} */
  const turnBy = (id, next) => byId(id).addEventListener("click", () => {
    page = next();
    redraw();
  });
  turnBy("grid", () => (page === null ? 0 : null));
  turnBy("show-screen", () => null);
  turnBy("more", () => 0);
  turnBy("page-before", () => ((page ?? 0) + pages - 1) % pages);
  turnBy("page-after", () => ((page ?? 0) + 1) % pages);
  new ResizeObserver(redraw).observe(element);
}
