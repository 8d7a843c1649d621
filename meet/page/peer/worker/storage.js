// One member's list of entries in IndexedDB, under a Web Lock. src/browser/page_store.h gives them meaning.

import { Database } from "../../database.js";

const database = new Database("lanternhall", "entries", "strict");
// A tab that is being reloaded holds its lock a little longer.
const LOCK_WITHIN_MS = 3000;

// As Tab::Loading.
const READ = 0;
const NO_STORAGE = 1;
const LOCKED = 2;

/**
 * Holds it until the Worker ends.
 * @param {string} name
 */
function lock(name) {
  return new Promise((resolve, reject) => {
    const hold = () => new Promise(() => resolve(undefined));
    const patience = new AbortController();
    setTimeout(() => patience.abort(), LOCK_WITHIN_MS);
    navigator.locks.request(name, { signal: patience.signal }, hold).catch(reject);
  });
}

/** @param {string} key */
const rangeOf = (key) => IDBKeyRange.bound([key, 0], [key, Infinity]);

/** @type {(key: string) => Promise<Uint8Array[]>} */
const entriesOf = (key) => database.read((entries) => entries.getAll(rangeOf(key)));

/**
 * Each key that begins so, with its entries.
 * @param {string} prefix
 */
export async function list(prefix) {
  /** @type {Map<string, Uint8Array[]>} */
  const found = new Map();
  try {
    const places = await database.read((entries) => entries.getAllKeys(IDBKeyRange.bound([prefix], [`${prefix}\uffff`])));
    for (const [key] of /** @type {[string, number][]} */ (places)) found.set(key, found.get(key) ?? await entriesOf(key));
  } catch {
    // Joining tells the user of a browser that stores nothing.
  }
  return found;
}

export class Storage {
  #works = false;
  #key = "";
  #count = 0;

  /** @param {() => void} onLost */
  constructor(onLost) {
    database.refill = onLost;
  }

  /**
   * @param {string} key
   * @returns {Promise<{outcome: number, entries: Uint8Array[]}>}
   */
  async load(key) {
    this.#key = key;
    try {
      await lock(`lanternhall ${key}`);
      await database.open();
      const entries = await entriesOf(key);
      this.#works = true;
      this.#count = entries.length;
      return { outcome: READ, entries };
    } catch (error) {
      const timedOut = error instanceof DOMException && error.name === "AbortError";
      return { outcome: timedOut ? LOCKED : NO_STORAGE, entries: [] };
    }
  }

  /**
   * Without storage it keeps nothing, and the member ends with the tab.
   * @param {Uint8Array} entry
   * @param {boolean} replacesAll
   * @returns {Promise<string>} Why it failed, or nothing.
   */
  async store(entry, replacesAll) {
    if (!this.#works) return "";
    try {
      const place = replacesAll ? 0 : this.#count;
      await database.write((entries) => {
        if (replacesAll) entries.delete(rangeOf(this.#key));
        return entries.put(entry, [this.#key, place]);
      });
      this.#count = place + 1;
      return "";
    } catch (error) {
      return error instanceof Error ? error.name : "it was aborted";
    }
  }
}
