// The notes of a page that is a member by itself. Of a browser's storage, only IndexedDB is written at once.

import { Database } from "./database.js";

const database = new Database("switches", "notes", "strict");
/** @type {Map<string, string>} */
const notes = new Map();

/** @type {(name: string, device: string) => string} */
const keyOf = (name, device) => `${device}-${encodeURIComponent(name)}`;

/** @type {(key: string, note: string) => Promise<unknown>} */
const write = (key, note) => {
  notes.set(key, note);
  return database.write((all) => all.put([key, note], key)).catch(() => notes.delete(key));
};

export async function loadSwitchNotes() {
  for (const [key, note] of await database.read((all) => all.getAll()).catch(() => [])) notes.set(key, note);
  // Release 0.5.0 kept them in cookies, which tell the server every name.
  for (const [, key, note] of document.cookie.matchAll(/\blanternhall-((?:microphone|camera)-[^=;]*)=(\w*)/g)) {
    await write(key, note);
    document.cookie = `lanternhall-${key}=; Path=/; Max-Age=0`;
  }
}

/** @type {import("./types.js").SwitchNotes} */
export const switchNotes = {
  has: (name, device, note) => notes.get(keyOf(name, device)) === note,
  set: (name, device, note) => write(keyOf(name, device), note),
};
