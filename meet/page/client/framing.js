// The stock page in an application's frame, whose user has signed in with the application.
//
// The frame's name tells the framed page who its user is. The name does not go in the address, where the server would
// learn it. The framed page asks its parent for the grant with a message, and gets the answer through that message's port.
// Browsers let only the origins that the server lists be that parent.

import { messageOf } from "./errors.js";

/** @import { Visit } from "../types.js" */

const MARK = "lanternhall user ";
const PERMISSIONS = "camera; microphone; display-capture; autoplay; clipboard-write; fullscreen; screen-wake-lock";

/**
 * A frame with the meeting's own page, for the application to put in its document.
 * @param {{ link: string } & Partial<Pick<Visit, "name" | "grant">>} visit With `grant`, the user joins under `name`.
 */
export function meetingFrame({ link, name, grant }) {
  const { origin } = new URL(link);
  // A frame is otherwise 300 by 150 pixels. Any rule of the application's style sheets overrides these attributes.
  const size = { width: "100%", height: "640" };
  const frame = Object.assign(document.createElement("iframe"), { src: link, allow: PERMISSIONS, title: "Meeting", ...size });
  if (grant === undefined && name === undefined) return frame;
  if (typeof grant !== "function" || !name) throw new TypeError("A frame takes a name and the function for its grant together.");
  frame.name = MARK + name;
  addEventListener("message", async ({ source, origin: sender, data, ports: [port] }) => {
    if (source !== frame.contentWindow || sender !== origin || !data?.wantsGrant) return;
    try {
      port.postMessage({ text: await grant(data.wantsGrant) });
    } catch (error) {
      port.postMessage({ error: messageOf(error) });
    }
  });
  return frame;
}

/**
 * For the stock page: its user, if it is in such a frame.
 * @returns {Required<Pick<Visit, "name" | "grant">> | undefined}
 */
export function framedUser() {
  if (parent === window || !window.name.startsWith(MARK)) return undefined;
  return {
    name: window.name.slice(MARK.length),
    grant: (wantsGrant) => new Promise((resolve, reject) => {
      const { port1, port2 } = new MessageChannel();
      port1.onmessage = ({ data }) => ("error" in data ? reject(new Error(data.error)) : resolve(data.text));
      parent.postMessage({ wantsGrant }, "*", [port2]);
    }),
  };
}
