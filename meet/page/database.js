// A database of the browser's IndexedDB, with one store in it.

const RETRY_MS = 100;
const MOST_RETRIES = 100;

export class Database {
  /** @type {Promise<IDBDatabase> | undefined} */
  #opened;
  #name;
  #store;
  #durability;
  /** @type {Set<(error: Error) => void>} Firefox ends no transaction of a database that it drops. */
  #underWay = new Set();
  /** If the browser drops the database, a new one is made for this to fill. */
  refill = () => {};

  /**
   * @param {string} name
   * @param {string} store
   * @param {IDBTransactionDurability} durability
   */
  constructor(name, store, durability = "default") {
    this.#name = name;
    this.#store = store;
    this.#durability = durability;
  }

  /**
   * Reading makes no database, so a mere visit leaves nothing in the browser.
   * @template T
   * @param {(store: IDBObjectStore) => IDBRequest<T[]>} ask
   * @returns {Promise<T[]>}
   */
  async read(ask) {
    const known = this.#opened ? undefined : await indexedDB.databases?.();
    return known?.every(({ name }) => name !== this.#name) ? [] : this.#transact("readonly", ask);
  }

  /** @param {(store: IDBObjectStore) => IDBRequest} change */
  write(change) {
    return this.#transact("readwrite", change);
  }

  /** @returns {Promise<IDBDatabase>} */
  open() {
    return this.#opened ??= this.#connect();
  }

  /** @returns {Promise<IDBDatabase>} */
  #connect(retries = 0) {
    return new Promise((resolve, reject) => {
      const opening = indexedDB.open(this.#name, 1);
      opening.onupgradeneeded = () => opening.result.createObjectStore(this.#store);
      opening.onsuccess = () => resolve(Object.assign(opening.result, { onclose: () => this.#onDropped() }));
      opening.onerror = () => {
        // Chromium aborts every opening for as long as it is dropping the site's data.
        if (opening.error?.name === "AbortError" && retries < MOST_RETRIES) {
          setTimeout(() => resolve(this.#connect(retries + 1)), RETRY_MS);
        } else {
          this.#opened = undefined;
          reject(opening.error);
        }
      };
    });
  }

  #onDropped() {
    for (const reject of this.#underWay) reject(new DOMException("", "AbortError"));
    this.#underWay.clear();
    this.#opened = undefined;
    this.refill();
  }

  /**
   * @template T
   * @param {IDBTransactionMode} mode
   * @param {(store: IDBObjectStore) => IDBRequest<T>} use
   * @returns {Promise<T>}
   */
  async #transact(mode, use) {
    const transaction = (await this.open()).transaction(this.#store, mode, { durability: this.#durability });
    const asked = use(transaction.objectStore(this.#store));
    // A page that closes just now would otherwise abort the write. A read must end by itself, because Chromium
    // fetches a value of over 64 kB separately, and would report the transaction complete before it has that.
    if (mode === "readwrite") transaction.commit();
    return new Promise((resolve, reject) => {
      this.#underWay.add(reject);
      transaction.oncomplete = transaction.onabort = ({ type }) => {
        this.#underWay.delete(reject);
        if (type === "abort") reject(transaction.error);
        else resolve(asked.result);
      };
    });
  }
}
