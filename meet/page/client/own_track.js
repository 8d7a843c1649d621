// An application mutes its own track by stopping or disabling it, and neither has an event. A timer would notice only
// while the page runs, and a Worker goes on sending behind a dialog. So the track itself is made to tell.

/** @type {WeakMap<MediaStreamTrack, EventTarget>} */
const watched = new WeakMap();

/** @param {MediaStreamTrack} track */
function watch(track) {
  const changes = new EventTarget();
  const tell = () => changes.dispatchEvent(new Event("change"));
  const property = Object.getOwnPropertyDescriptor(MediaStreamTrack.prototype, "enabled");
  const stop = track.stop.bind(track);
  track.stop = () => {
    stop();
    tell();
  };
  Object.defineProperty(track, "enabled", {
    ...property,
    set(enabled) {
      property?.set?.call(track, enabled);
      tell();
    },
  });
  watched.set(track, changes);
  return changes;
}

/**
 * @param {MediaStreamTrack} track
 * @param {() => void} onChange is called inside the application's own `stop()`, or as it sets `enabled`
 * @param {AbortSignal} signal
 */
export function followOwnTrack(track, onChange, signal) {
  (watched.get(track) ?? watch(track)).addEventListener("change", onChange, { signal });
}
