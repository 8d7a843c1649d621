// One member's list of entries in IndexedDB, under a Web Lock. src/browser/page_store.h gives them meaning.

const ENTRIES = "entries";
// A tab that is being reloaded holds its lock a little longer.
const LOCK_WITHIN_MS = 3000;

// As Tab::Loading.
const READ = 0;
const NO_STORAGE = 1;
const LOCKED = 2;

/**
 * @template T
 * @param {IDBRequest<T>} request
 * @returns {Promise<T>}
 */
function resultOf(request) {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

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

function openDatabase() {
  const request = indexedDB.open("lanternhall", 1);
  request.onupgradeneeded = () => request.result.createObjectStore(ENTRIES);
  return resultOf(request);
}

export class Storage {
  /** @type {IDBDatabase | null} */
  #database = null;
  #key = "";
  #count = 0;

  get #range() {
    return IDBKeyRange.bound([this.#key, 0], [this.#key, Infinity]);
  }

  /**
   * @param {string} key
   * @returns {Promise<{outcome: number, entries: Uint8Array[]}>}
   */
  async load(key) {
    this.#key = key;
    try {
      await lock(`lanternhall ${key}`);
      const database = await openDatabase();
      const entries = await resultOf(database.transaction(ENTRIES).objectStore(ENTRIES).getAll(this.#range));
      this.#database = database;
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
    if (!this.#database) return "";
    try {
      const transaction = this.#database.transaction(ENTRIES, "readwrite", { durability: "strict" });
      const entries = transaction.objectStore(ENTRIES);
      const place = replacesAll ? 0 : this.#count;
      if (replacesAll) entries.delete(this.#range);
      entries.put(entry, [this.#key, place]);
      await new Promise((resolve, reject) => {
        transaction.oncomplete = resolve;
        transaction.onabort = () => reject(transaction.error);
      });
      this.#count = place + 1;
      return "";
    } catch (error) {
      return error instanceof Error ? error.name : "it was aborted";
    }
  }
}
