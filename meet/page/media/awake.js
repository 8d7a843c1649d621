// Keeps a phone from stopping the page in the middle of a meeting.

/** @type {WakeLockSentinel | undefined} */
let lock;
let wanted = false;

// A browser takes the lock back whenever the page is hidden.
async function lockScreen() {
  if (!wanted || document.hidden || lock?.released === false) return;
  lock = await navigator.wakeLock?.request("screen").catch(() => undefined);
  if (!wanted) lock?.release();
}

/** @param {boolean} awake */
export function stayAwake(awake) {
  wanted = awake;
  // Safari stops a hidden page's sound, and obeys the silent switch, unless the page says that this is a call.
  const { audioSession } = /** @type {{ audioSession?: { type: string } }} */ (navigator);
  if (audioSession) audioSession.type = awake ? "play-and-record" : "auto";
  if (awake) lockScreen();
  else lock?.release();
}

/** Chrome on Android freezes a hidden page that has been silent for a minute, even with a live microphone. */
export const mustBeAudible = () => document.hidden && /Android/.test(navigator.userAgent);

document.addEventListener("visibilitychange", lockScreen);
