// The notes of a page that is a member by itself. Of a browser's storage, only IndexedDB is written at once.
// But a recording can fill that, so an "off" also goes to localStorage, which has room of its own.

import { Database } from "./database.js";
import { keep, recall } from "./storage.js";

const database = new Database("switches", "notes", "strict");
/** @type {Map<string, string>} */
const notes = new Map();

/** @type {(name: string, device: string) => string} Other capitals make no other member. */
const keyOf = (name, device) => `${device} ${name.normalize("NFKC").toUpperCase().replace(/[\s\p{Cf}]/gu, "")}`;

/** @type {(key: string, note: string) => Promise<unknown>} */
const write = (key, note) => {
  notes.set(key, note);
  keep("localStorage", `off ${key}`, note === "off");
  return database.write((all) => all.put([key, note], key)).catch(() => notes.delete(key));
};

/** @type {Map<string, string>} Only these are stored again, since whoever clears the site's data must be rid of its names. */
const ofThisVisit = new Map();
database.refill = () => ofThisVisit.forEach((note, key) => write(key, note));
export const closeSwitchNotes = () => (database.refill = () => {});

export async function loadSwitchNotes() {
  for (const [key, note] of await database.read((all) => all.getAll()).catch(() => [])) notes.set(key, note);
  // Release 0.5.0 kept them in cookies, which tell the server every name.
  for (const [, device, name, note] of document.cookie.matchAll(/\blanternhall-(microphone|camera)-([^=;]*)=(\w*)/g)) {
    if (note === "off") await write(keyOf(decodeURIComponent(name), device), note);
    document.cookie = `lanternhall-${device}-${name}=; Path=/; Max-Age=0`;
  }
}

/** @type {import("./types.js").SwitchNotes} */
export const switchNotes = {
  has(name, device, note) {
    const key = keyOf(name, device);
    return note === (recall("localStorage", `off ${key}`, false) ? "off" : notes.get(key));
  },
  set(name, device, note) {
    ofThisVisit.set(keyOf(name, device), note);
    return write(keyOf(name, device), note);
  },
};
