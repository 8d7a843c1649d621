// What the user chose for a device, where the room may think otherwise. One that hangs never learns of an "off", and
// a device that is "wanted" but has not started is off to the room. These are cookies, because no other storage is
// shared with the port of lanternhall-meet's next run.

/** @typedef {"off" | "wanted" | ""} Note */

const A_YEAR_S = 365 * 24 * 3600;

/** @type {(name: string, device: string) => string} */
const keyOf = (name, device) => `lanternhall-${device}-${encodeURIComponent(name)}=`;

/** @type {(name: string, device: string, note: Note) => void} */
export const noteSwitch = (name, device, note) => {
  document.cookie = `${keyOf(name, device)}${note}; Path=/; SameSite=Strict; Max-Age=${note ? A_YEAR_S : 0}`;
};

/** @type {(name: string, device: string, note: Note) => boolean} */
export const isNoted = (name, device, note) => document.cookie.split("; ").includes(keyOf(name, device) + note);
