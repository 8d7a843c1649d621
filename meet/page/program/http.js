// The page's requests to lanternhall-meet.

import { Gone, Replaced } from "../client/index.js";

// The browser drops its connections, even on loopback, whenever a network comes or goes.
const TRIES = 6;
const RETRY_MS = 200;

/** The program's number for this page, once it has taken over from any other. */
export let page = "";

/**
 * @param {string} address
 * @param {RequestInit} options
 */
async function exchange(address, options) {
  for (let tries = 1; ; ++tries) {
    try {
      const response = await fetch(address, options);
      return { status: response.status, text: await response.text() };
    } catch {
      if (tries === TRIES) throw new Gone();
      await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
    }
  }
}

/**
 * @param {string} path
 * @param {Record<string, string>} parameters
 * @param {string} [body]
 */
export async function ask(path, parameters = {}, body = undefined) {
  const query = new URLSearchParams({ page, ...parameters });
  const { status, text } = await exchange(`${path}?${query}`, { method: body === undefined ? "GET" : "POST", body });
  if (status === 409) throw new Replaced();
  if (status !== 200) throw new Error(text || "lanternhall-meet refused this page");
  return text;
}

export async function takeOver() {
  page = await ask("open", {}, "");
}
