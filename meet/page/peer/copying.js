// Whether this page sends copies of one frame, which saves a quarter of the cost of making a frame for each datagram.
//
// Only Chromium's older createEncodedStreams() takes copies. The standard transform drops them without a word, and so
// might that one day. So until copies have been seen to leave, each connection is checked, and one that has sent nothing
// ends the copying for this page.

const SENDS_WITHIN_MS = 1000;

/** @typedef {{ readable: ReadableStream, writable: WritableStream }} Streams */

export class Copying {
  #works = "createEncodedStreams" in RTCRtpSender.prototype;
  #isProven = false;
  /** @type {WeakSet<RTCRtpSender>} */
  #senders = new WeakSet();

  /**
   * Nothing if the sender needs a standard transform.
   * @param {RTCRtpSender & { createEncodedStreams?(): Streams }} sender
   */
  streamsOf(sender) {
    try {
      const streams = this.#works ? sender.createEncodedStreams?.() : undefined;
      if (streams) this.#senders.add(sender);
      return streams;
    } catch {
      return undefined;
    }
  }

  /**
   * Call this as a connection comes up, since the member then sends on it at once. If true, it must be made anew.
   * @param {RTCPeerConnection} connection
   */
  async hasFailedOn(connection) {
    const [sender] = connection.getSenders();
    if (this.#isProven || !this.#senders.has(sender)) return false;
    await new Promise((resolve) => setTimeout(resolve, SENDS_WITHIN_MS));
    if (connection.connectionState !== "connected") return false;
    const report = await sender.getStats();
    this.#isProven ||= [...report.values()].some(({ type, packetsSent }) => type === "outbound-rtp" && packetsSent > 0);
    this.#works = this.#isProven;
    return !this.#isProven;
  }
}
