// The notes of a page that lanternhall-meet serves. They are cookies, because no other storage is shared with the
// port of the program's next run. They never leave this machine.

const A_YEAR_S = 365 * 24 * 3600;
// A browser writes cookies late. So a "wanted" that outlived its crash could overrule an "off" that the program has.
const LIFE = { "off": `; Max-Age=${A_YEAR_S}`, "wanted": "", "": "; Max-Age=0" };

/** @type {(name: string, device: string) => string} */
const keyOf = (name, device) => `lanternhall-${device}-${encodeURIComponent(name)}=`;

/** @type {import("../types.js").SwitchNotes} */
export const switchNotes = {
  has: (name, device, note) => document.cookie.split("; ").includes(keyOf(name, device) + note),
  set(name, device, note) {
    document.cookie = `${keyOf(name, device)}${note}; Path=/; SameSite=Strict${LIFE[note]}`;
  },
};
