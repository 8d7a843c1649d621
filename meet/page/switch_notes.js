// Which devices the user has switched off in this browser. The program remembers that too, but one that hangs
// never learns of it. These are cookies, because no other storage is shared with the next run's port.

const A_YEAR_S = 365 * 24 * 3600;

const cookieOf = (name, device) => `lanternhall-${device}-${encodeURIComponent(name)}=off`;

export function noteSwitch(name, device, on) {
  document.cookie = `${cookieOf(name, device)}; Path=/; SameSite=Strict; Max-Age=${on ? 0 : A_YEAR_S}`;
}

export const isNotedOff = (name, device) => document.cookie.split("; ").includes(cookieOf(name, device));
