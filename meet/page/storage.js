// A browser may be set to keep nothing, and then throws at any use of its storage.

/** @typedef {"localStorage" | "sessionStorage"} Area */

/**
 * @template T
 * @param {Area} area
 * @param {string} key
 * @param {T} fallback
 * @returns {T}
 */
export function recall(area, key, fallback) {
  try {
    return JSON.parse(window[area].getItem(key) ?? "null") ?? fallback;
  } catch {
    return fallback;
  }
}

/**
 * @param {Area} area
 * @param {string} key
 * @param {unknown} value
 */
export function keep(area, key, value) {
  try {
    window[area].setItem(key, JSON.stringify(value));
  } catch {
    // The page works without.
  }
}

let hasAskedToPersist = false;
/**
 * Without this, a browser that is short of disk may delete all that the site has stored. Firefox asks its user, so
 * call it only for what cannot be made again.
 */
export function askToPersist() {
  if (!hasAskedToPersist) navigator.storage?.persist?.().catch(() => {});
  hasAskedToPersist = true;
}
