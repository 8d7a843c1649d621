// Loads the media Worker, with all that sound and picture will ever need from the server.

/** @import { FromWorker, SoundCard } from "./messages.js" */

const RETRY_MS = 2000;

/**
 * Keeps trying, since the server may restart just after it has sent the page.
 * @param {() => void} onSetback
 * @returns {Promise<{ worker: Worker, soundCard: SoundCard, readsTracks: boolean }>}
 */
export function loadWorker(onSetback) {
  return new Promise((resolve) => {
    const worker = new Worker(new URL("../media/worker/worker.js", import.meta.url), { type: "module" });
    const retry = () => {
      worker.onerror = worker.onmessage = null;
      worker.terminate();
      onSetback();
      setTimeout(() => resolve(loadWorker(onSetback)), RETRY_MS);
    };
    worker.onerror = retry;
    worker.onmessage = (/** @type {MessageEvent<FromWorker>} */ { data }) =>
      (data.kind === "loaded" ? resolve({ worker, soundCard: data.soundCard, readsTracks: data.readsTracks }) : retry());
  });
}
