// Recordings in the browser's storage. Each part goes to the disk as it is made, so a long recording takes little
// memory, and a tab that crashes loses only its last seconds.

import { Database } from "../database.js";

const database = new Database("recordings", "parts");

// A recording is known by the Unix time at which it began.
/** @param {number} began */
const partsOf = (began) => IDBKeyRange.bound([began], [began, Infinity]);
/** @param {number} began */
const lockOf = (began) => `recording ${began}`;

export const shelf = {
  /** @param {() => void} tell Is called if the browser deletes every recording. */
  watch(tell) {
    database.refill = tell;
  },
  /** @type {(began: number, number: number, part: Blob) => Promise<unknown>} */
  async add(began, number, part) {
    // Chromium's garbage collector does not count a Blob's bytes, so it would keep every part. It counts a buffer's.
    const copy = new Blob([await part.arrayBuffer()]);
    return database.write((parts) => parts.add(copy, [began, number]));
  },
  /** @type {(began: number) => Promise<Blob[]>} The parts stay on the disk. */
  read: (began) => database.read((parts) => parts.getAll(partsOf(began))),
  /** @param {number} began */
  discard: (began) => database.write((parts) => parts.delete(partsOf(began))),

  /** @type {(began: number, done: Promise<unknown>) => Promise<unknown>} Until then no tab lists it. */
  hide: (began, done) => navigator.locks.request(lockOf(began), () => done),

  async list() {
    const keys = /** @type {number[][]} */ (await database.read((parts) => parts.getAllKeys()));
    const { held = [] } = await navigator.locks.query();
    return [...new Set(keys.map(([began]) => began))].filter((began) => !held.some(({ name }) => name === lockOf(began)));
  },
};
