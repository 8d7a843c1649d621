// Plays the <video> elements that show the user's own camera and screen. With strict settings, a browser plays only an
// element on which play() was once called inside a click or a key press. So every such gesture is passed on to them.

/** @type {HTMLVideoElement[]} */
const unseen = [];

/** Makes an element that stays outside the document. Make it before the user's click, and use it again. */
export function unseenVideo() {
  const video = Object.assign(document.createElement("video"), { muted: true, playsInline: true });
  unseen.push(video);
  return video;
}

function playAll() {
  for (const video of [...unseen, ...document.querySelectorAll("video")]) if (video.paused) video.play().catch(() => {});
}

for (const gesture of ["click", "keydown"]) addEventListener(gesture, playAll, { capture: true });
