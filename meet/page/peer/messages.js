// What the page's thread and the Worker tell each other.

/**
 * @typedef {{kind: "open", id: number, tracks: number, iceServers: {urls: string[]}[]}
 *   | {kind: "grow", id: number, tracks: number}
 *   | {kind: "answer", id: number, sdp: string}
 *   | {kind: "candidate", id: number, line: string}
 *   | {kind: "rest", id: number, resting: boolean}
 *   | {kind: "close", id: number}} Command
 */

/**
 * @typedef {Command
 *   | {kind: "loaded"}
 *   | {kind: "started"}
 *   | {kind: "failed", why: string}
 *   | {kind: "room", text: string}
 *   | {kind: "event", text: string}} FromWorker
 */

/**
 * @typedef {{kind: "start", name: string, link: string, token: string, isSomeoneElse: boolean, awaitsGrant: boolean}
 *   | {kind: "grant", text: string}
 *   | {kind: "prepare", server: string}
 *   | {kind: "look", link: string, awaitsGrant: boolean}
 *   | {kind: "kept minutes", number: number}
 *   | {kind: "room", text: string}
 *   | {kind: "media", port: MessagePort}
 *   | {kind: "online" | "closing"}
 *   | {kind: "view taken"}
 *   | {kind: "device", phone: boolean, hidden: boolean}
 *   | {kind: "model", id: number, readable: ReadableStream, writable: WritableStream}
 *   | {kind: "offer", id: number, sdp: string}
 *   | {kind: "connected" | "direct" | "failed", id: number}} ToWorker
 */

/** @typedef {{id: number, track: number, sends: boolean}} TransformOptions */

export {};
