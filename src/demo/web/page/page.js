// Draws the call from /state. Names and chat are other people's text: they reach the page only
// through textContent and attributes.

const REFRESH_MS = 150;
const COLUMN_PX = 150;
const MIN_ROW_PX = 104;
const MIN_ZOOM = 0.7;
const HALF_CARD_PX = 40;
const NOTICEABLE_MS = 150;
const LONG_MS = 1000;
const LOSS_STEP = 10;
const MAX_LOSS = 30;
const NEWS_KEPT = 50;

const byId = (id) => document.getElementById(id);
const cards = new Map();
const links = new Map();
let call = { peers: [], loss_percent: 0 };

const hostOf = (peers) => peers.filter((peer) => peer.host).sort((a, b) => b.term - a.term)[0];
const isSilent = (peer) => peer.silent_ms > NOTICEABLE_MS;
const press = (button, value = "") => fetch(button, { method: "POST", body: String(value) });

// Leaves take one column each, and a parent sits over the middle of its children.
function layOut(peers) {
  const cells = new Map();
  let columns = 0;
  const place = (peer, row) => {
    const cell = { row };
    cells.set(peer.name, cell);
    const below = peers
      .filter((child) => child.parent === peer.name && !cells.has(child.name))
      .map((child) => place(child, row + 1));
    cell.column = below.length ? (below[0] + below.at(-1)) / 2 : columns++;
    return cell.column;
  };
  const hasParent = (peer) => peers.some((other) => other.name === peer.parent);
  for (const peer of peers) if (!hasParent(peer)) place(peer, peer.host ? 0 : 1);
  for (const peer of peers) if (!cells.has(peer.name)) place(peer, 1);
  return fit(cells, columns);
}

// A tree that is too wide spreads each level evenly instead. A level that is still too wide takes
// several rows in turn, so that the lines to the lower cards pass between the upper ones.
function stagger(cells, columns) {
  const levels = [];
  for (const cell of cells.values()) (levels[cell.row] ??= []).push(cell);
  let top = levels[0] ? 0 : 1;
  for (const level of levels.filter(Boolean)) {
    const rows = level.length <= columns ? 1 : Math.ceil(level.length / Math.max(1, columns - 1));
    const spread = Math.min(columns - 1, level.length - 1);
    const step = spread / Math.max(1, level.length - 1);
    level.forEach((cell, place) => {
      cell.column = (columns - 1 - spread) / 2 + place * step;
      cell.row = top + (place % rows);
    });
    top += rows;
  }
}

function fit(cells, leaves) {
  const frame = byId("tree").parentElement;
  const columns = Math.max(1, Math.min(leaves, Math.floor(frame.clientWidth / COLUMN_PX)));
  if (columns < leaves) stagger(cells, columns);
  const rows = Math.max(2, ...[...cells.values()].map((cell) => cell.row + 1));
  const zoom = Math.max(MIN_ZOOM, Math.min(1, frame.clientHeight / (rows * MIN_ROW_PX)));
  const width = Math.floor(frame.clientWidth / zoom);
  const height = Math.floor(Math.max(frame.clientHeight / zoom, rows * MIN_ROW_PX));
  Object.assign(byId("tree").style, { width: `${width}px`, height: `${height}px`, zoom });
  for (const cell of cells.values()) {
    cell.x = ((cell.column + 0.5) * width) / columns;
    cell.y = ((cell.row + 0.5) * height) / rows;
  }
  return cells;
}

// Keeps one element for each wanted key, so that moves are animated and buttons stay put.
function sync(elements, wanted, create, update) {
  for (const [key, element] of elements) {
    if (wanted.has(key)) continue;
    element.remove();
    elements.delete(key);
  }
  for (const [key, value] of wanted) {
    if (!elements.has(key)) elements.set(key, create(key));
    update(elements.get(key), value);
  }
}

function createCard(name) {
  const card = byId("card").content.firstElementChild.cloneNode(true);
  card.querySelector(".name").textContent = card.title = name;
  card.querySelector(".kill").setAttribute("aria-label", `Kill ${name}`);
  card.querySelector(".kill").addEventListener("click", () => press("kill", name));
  return byId("tree").appendChild(card);
}

function fillCard(card, peer, cell) {
  const write = (part, text) => (card.querySelector(part).textContent = text);
  const roles = [peer.host && `host · term ${peer.term}`, peer.speaking && "speaking"];
  const trouble = peer.state === "connected" ? null : peer.state;
  write(".about", peer.visitor ? "joined by invite" : trouble ?? `${peer.access} · ${peer.region}`);
  write(".generation", peer.visitor ? "" : `gen ${peer.generation}`);
  write(".gap", "gap_ms" in peer ? `${Math.round(peer.gap_ms)} ms` : "");
  write(".role", roles.filter(Boolean).join(" · "));
  for (const flag of ["host", "voter", "visitor"]) card.classList.toggle(flag, Boolean(peer[flag]));
  card.dataset.parent = peer.parent;
  card.classList.toggle("silent", isSilent(peer));
  card.querySelector(".gap").classList.toggle("noticeable", peer.gap_ms > NOTICEABLE_MS);
  card.querySelector(".gap").classList.toggle("long", peer.gap_ms > LONG_MS);
  Object.assign(card.style, { left: `${cell.x}px`, top: `${cell.y}px` });
}

// From the top of the child's card up to the other's, or over an arch to one that is no higher.
function curve(child, other) {
  const start = child.y - HALF_CARD_PX;
  const above = other.y < child.y;
  const end = other.y + (above ? HALF_CARD_PX : -HALF_CARD_PX);
  const bend = above ? (start + end) / 2 : start - HALF_CARD_PX;
  return `M${child.x} ${start}C${child.x} ${bend} ${other.x} ${bend} ${other.x} ${end}`;
}

function drawLinks(peers, cells) {
  const wanted = new Map();
  for (const peer of peers) {
    const feed = isSilent(peer) ? "feed silent" : "feed";
    for (const [role, style] of [["standby", "standby"], ["parent", feed]]) {
      if (!cells.has(peer[role])) continue;
      const shape = curve(cells.get(peer.name), cells.get(peer[role]));
      wanted.set(`${role} ${peer.name}`, { style, shape });
    }
  }
  const svg = byId("links");
  const create = () => svg.appendChild(document.createElementNS(svg.namespaceURI, "path"));
  sync(links, wanted, create, (path, link) => {
    path.setAttribute("class", link.style);
    path.setAttribute("d", link.shape);
  });
}

function changeOf(before, after) {
  if (!after) return `${before.name} is gone`;
  if (!before) return `${after.name} joins`;
  if (after.host && !before.host) return `${after.name} takes over as host`;
  if (after.parent === before.parent || !after.parent) return null;
  const fence = after.visitor ? "" : `, generation ${after.generation}`;
  return `${after.name} is under ${after.parent}${fence}`;
}

function tell(news) {
  const line = document.createElement("li");
  line.textContent = `${new Date().toLocaleTimeString()} · ${news}`;
  byId("news").prepend(line);
  byId("news").children[NEWS_KEPT]?.remove();
}

function tellNews(before, after) {
  const find = (state, name) => state.peers.find((peer) => peer.name === name);
  for (const name of new Set([...before.peers, ...after.peers].map((peer) => peer.name))) {
    const change = changeOf(find(before, name), find(after, name));
    if (change) tell(change);
  }
  const told = before.chats.at(-1)?.index ?? 0;
  for (const chat of after.chats) if (chat.index > told) tell(`${chat.from}: ${chat.text}`);
}

function draw() {
  const { peers, loss_percent: loss } = call;
  const cells = layOut(peers);
  const byName = new Map(peers.map((peer) => [peer.name, peer]));
  sync(cards, byName, createCard, (card, peer) => fillCard(card, peer, cells.get(peer.name)));
  drawLinks(peers, cells);

  const host = hostOf(peers);
  const worst = Math.round(Math.max(0, ...peers.map((peer) => peer.gap_ms ?? 0)));
  const hosting = host ? `${host.name} hosts` : "no host";
  const repairs = peers.reduce((sum, peer) => sum + (peer.repairs ?? 0), 0).toLocaleString("en");
  byId("summary").textContent =
    `${peers.length} peers · ${hosting} · worst gap ${worst} ms · ${repairs} packet repairs`;
  byId("loss").textContent = `${loss}% loss`;
  byId("kill-host").disabled = !host || Boolean(host.visitor);
  byId("add-fibre").disabled = !call.can_add;
  byId("lower-loss").disabled = loss <= 0;
  byId("raise-loss").disabled = loss >= MAX_LOSS;
}

async function refresh() {
  const state = await fetch("state").then((response) => response.json()).catch(() => null);
  if (!state) {
    byId("summary").textContent = "The demo has ended.";
  } else if (state.peers) {
    if (call.peers.length) tellNews(call, state);
    call = state;
    draw();
  }
  setTimeout(refresh, REFRESH_MS);
}

byId("kill-host").addEventListener("click", () => press("kill", hostOf(call.peers).name));
byId("add-fibre").addEventListener("click", () => press("fibre"));
byId("lower-loss").addEventListener("click", () => press("loss", call.loss_percent - LOSS_STEP));
byId("raise-loss").addEventListener("click", () => press("loss", call.loss_percent + LOSS_STEP));
refresh();
