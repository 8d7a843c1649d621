// Sound and picture through lanternhall-meet, over the browser's own WebRTC.

import { links } from "./link.js";
import { Receiver } from "./receiver.js";
import { Sender } from "./sender.js";

export const sender = new Sender();
export const receiver = new Receiver();
/** @type {string[]} who has each */
let places = [];

/** @type {import("../types.js").Media} */
export const media = {
  start(onchange, onfailure) {
    Object.assign(links, { onchange, onfailure });
    sender.connect();
  },

  follow(view) {
    const ours = /** @type {import("./backend.js").ProgramView} */ (view);
    places = ours.places;
    links.mend(ours.broken_links);
    sender.follow(view.send);
    receiver.prepare(places.length);
  },

  send: (device, track) => sender.set(device, track),
  sent: (device) => sender.tracks[device],
  received: (name, picture) => receiver.place(places.indexOf(name))?.[picture] ?? null,
  playSound: () => receiver.playSound(),
  isDown: () => links.down,
  close: () => links.close(),
};
