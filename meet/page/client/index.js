// Lanternhall's browser SDK. docs/sdk.md is its manual. The meeting's own page uses nothing else of the call.

export { Call } from "./call.js";
export { canShare } from "./capture.js";
export { Gone, isLoss, messageOf, Refused, Removed, Replaced, Unknown } from "./errors.js";
export { framedUser, meetingFrame } from "./framing.js";
export { sizeOf } from "../media/pictures.js";
export { unseenVideo } from "../media/playing.js";
export { whyUnsupported } from "../peer/peer.js";

/** @typedef {import("../types.js").Device} Device */
/** @typedef {import("../types.js").Meeting} Meeting */
/** @typedef {import("../types.js").Member} Member */
/** @typedef {import("../types.js").Vote} Vote */
/** @typedef {import("./call.js").CallEvent} CallEvent */
/** @typedef {import("./call.js").CallRequest} CallRequest */
/** @typedef {import("./call.js").Ending} Ending */
/** @typedef {import("./devices.js").DeviceState} DeviceState */
