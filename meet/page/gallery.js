// Which tiles are on screen, and how large.

import { byId, reconcile, setButton } from "./elements.js";

const GAP = 8;
const SMALL_WIDTH = 170;
const SMALL_SHARE = 0.3; // of the height, beside a large tile
const MOST_TILES = 49;

const element = byId("gallery");
let latestTalkers = []; // the latest first

function innerWidth() {
  return element.clientWidth - 2 * parseFloat(getComputedStyle(element).paddingLeft);
}

// How many other members' cameras there is room for: a large one, and small ones beside one's own.
export function capacity() {
  if (document.hidden) return 0;
  const rows = Math.max(Math.floor(element.clientHeight * SMALL_SHARE / (SMALL_WIDTH * 9 / 16)), 1);
  return Math.min(Math.max(Math.floor(innerWidth() / SMALL_WIDTH), 3) * rows, MOST_TILES);
}

function noteTalkers(view) {
  const talking = view.speakers.filter((name) => name !== view.name);
  if (talking.includes(latestTalkers[0])) return;
  latestTalkers = [...new Set([...talking, ...latestTalkers])].filter((name) => view.places.includes(name));
}

function chooseTiles(view, sender, receiver) {
  const shown = (name, screen) => view.showing.some((one) => one.name === name && one.screen === screen);
  const place = (name) => receiver.place(view.places.indexOf(name));
  const others = view.members.filter(({ name }) => name !== view.name);
  const rank = ({ name }) => {
    const latest = latestTalkers.includes(name) ? latestTalkers.indexOf(name) : others.length;
    return (view.pins.includes(name) ? 0 : latest === 0 ? 1000 : shown(name, false) ? 2000 : 3000) + latest;
  };
  const screens = others.filter(({ name }) => shown(name, true)).map(({ name }) => (
    { key: `screen ${name}`, name, note: "screen", stream: place(name).screen, large: true }));
  const cameras = others.sort((a, b) => rank(a) - rank(b)).slice(0, Math.max(capacity(), 1)).map((member, at) => ({
    key: `camera ${member.name}`, name: member.name, note: noteOn(member), pinnable: true,
    stream: shown(member.name, false) && member.camera && !member.muted ? place(member.name).camera : null,
    large: view.pins.includes(member.name) || (at === 0 && screens.length === 0),
  }));
  const own = { key: "own", name: view.name, note: "you", track: sender.tracks.camera, large: others.length === 0 };
  return [...screens, ...cameras, own];
}

function noteOn(member) {
  return member.muted ? "muted by a moderator" : member.microphone ? "" : "microphone off";
}

// The largest 16:9 tiles of which `count` fit.
function fit(count, width, height) {
  let best = { width: 0, height: 0, total: 0 };
  for (let columns = 1; columns <= count; ++columns) {
    const rows = Math.ceil(count / columns);
    const each = Math.floor(Math.min(width / columns - GAP, (height / rows - GAP) * 16 / 9));
    if (each > best.width) best = { width: each, height: each * 9 / 16, columns, total: rows * (each * 9 / 16 + GAP) };
  }
  return best;
}

function size(tiles) {
  const largeCount = tiles.filter((tile) => tile.large).length;
  const small = fit(tiles.length - largeCount, innerWidth(), element.clientHeight * SMALL_SHARE);
  const large = fit(largeCount, innerWidth(), element.clientHeight - small.total);
  // Large tiles fill their rows, so that no small one slips in beside them.
  const sizes = { "small-width": small.width, "small-height": small.height,
    "large-width": innerWidth() / large.columns - GAP, "large-height": large.height };
  for (const [name, pixels] of Object.entries(sizes)) element.style.setProperty(`--${name}`, `${pixels}px`);
}

export function drawGallery(view, sender, receiver, togglePin) {
  noteTalkers(view);
  const tiles = chooseTiles(view, sender, receiver);
  size(tiles);
  reconcile(element, "tile", tiles, (figure, tile) => {
    const video = figure.querySelector("video");
    const track = tile.track ?? tile.stream?.getTracks()[0];
    if (track && video.srcObject?.getTracks()[0] !== track) video.srcObject = tile.stream ?? new MediaStream([track]);
    figure.classList.toggle("dark", !track);
    figure.classList.toggle("large", tile.large);
    figure.classList.toggle("mirrored", tile.key === "own");
    figure.classList.toggle("talking", tile.note !== "screen" && view.speakers.includes(tile.name));
    figure.querySelector(".initial").textContent = [...tile.name][0]?.toUpperCase();
    figure.querySelector(".name").textContent = tile.name;
    figure.querySelector(".note").textContent = tile.note;
    setButton(figure.querySelector(".pin"), { shown: Boolean(tile.pinnable), label: `Pin ${tile.name}`,
      pressed: view.pins.includes(tile.name), onPress: () => togglePin(tile.name) });
  });
}
