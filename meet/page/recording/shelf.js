// Recordings in the browser's storage. Each part goes to the disk as it is made, so a long recording takes little
// memory, and a tab that crashes loses only its last seconds.

/** @type {Promise<IDBDatabase> | undefined} */
let opened;

/** @returns {Promise<IDBDatabase>} */
function open() {
  const opening = indexedDB.open("recordings");
  opening.onupgradeneeded = () => opening.result.createObjectStore("parts");
  return new Promise((resolve, reject) => {
    opening.onsuccess = () => resolve(opening.result);
    opening.onerror = () => reject(opening.error);
  });
}

/**
 * @template T
 * @param {IDBTransactionMode} mode
 * @param {(parts: IDBObjectStore) => IDBRequest<T>} use
 * @returns {Promise<T>}
 */
async function withParts(mode, use) {
  const transaction = (await (opened ??= open())).transaction("parts", mode);
  const asked = use(transaction.objectStore("parts"));
  return new Promise((resolve, reject) => {
    transaction.oncomplete = () => resolve(asked.result);
    transaction.onabort = () => reject(transaction.error);
  });
}

// A recording is known by the Unix time at which it began.
/** @param {number} began */
const partsOf = (began) => IDBKeyRange.bound([began], [began, Infinity]);
/** @param {number} began */
const lockOf = (began) => `recording ${began}`;

export const shelf = {
  /** @type {(began: number, number: number, part: Blob) => Promise<unknown>} */
  async add(began, number, part) {
    // Chromium's garbage collector does not count a Blob's bytes, so it would keep every part. It counts a buffer's.
    const copy = new Blob([await part.arrayBuffer()]);
    return withParts("readwrite", (parts) => parts.add(copy, [began, number]));
  },
  /** @type {(began: number) => Promise<Blob[]>} The parts stay on the disk. */
  read: (began) => withParts("readonly", (parts) => parts.getAll(partsOf(began))),
  /** @param {number} began */
  discard: (began) => withParts("readwrite", (parts) => parts.delete(partsOf(began))),

  /** @type {(began: number, done: Promise<unknown>) => Promise<unknown>} Until then no tab lists it. */
  hide: (began, done) => navigator.locks.request(lockOf(began), () => done),

  async list() {
    if (!(await indexedDB.databases()).some(({ name }) => name === "recordings")) return [];
    const keys = /** @type {number[][]} */ (await withParts("readonly", (parts) => parts.getAllKeys()));
    const { held = [] } = await navigator.locks.query();
    return [...new Set(keys.map(([began]) => began))].filter((began) => !held.some(({ name }) => name === lockOf(began)));
  },
};
