// The other members' audio, cameras and screens. Each has a place, and places come in banks.

import { Link } from "./link.js";

const PLACES_PER_BANK = 6;
// Long enough to play on through a change of parent or root.
const BUFFER_MS = 200;
const CODECS = /^audio\/(opus|PCMU|PCMA|G722)$|^video\/VP8$/;

/** @param {RTCRtpCodec} codec */
function playable(codec) {
  // A decoder takes the profile from the stream, so one entry serves for all H.264.
  return CODECS.test(codec.mimeType) || /packetization-mode=1;profile-level-id=42e0/.test(codec.sdpFmtpLine ?? "");
}

export class Receiver {
  /** @type {Link[]} */
  #links = [];
  /** @type {{ sound: HTMLAudioElement, camera: MediaStream, screen: MediaStream }[]} */
  #places = [];

  get connections() {
    return this.#links.map((link) => link.connection);
  }

  /**
   * One place is always spare, so that a newcomer is heard from their first word.
   * @param {number} count
   */
  prepare(count) {
    while (this.#places.length <= count) this.#addBank();
  }

  /** @param {number} index */
  place(index) {
    return this.#places[index];
  }

  // Rejects until the browser allows sound, which takes a key or a click if there is no microphone.
  playSound() {
    return Promise.all(this.#places.map(({ sound }) => sound.paused && sound.play()));
  }

  #addBank() {
    const places = Array.from({ length: PLACES_PER_BANK }, () => ({
      sound: Object.assign(new Audio(), { srcObject: new MediaStream() }),
      camera: new MediaStream(),
      screen: new MediaStream(),
    }));
    /** @param {RTCPeerConnection} connection */
    const addLines = (connection) => {
      for (const { sound, camera, screen } of places) {
        receiveInto(/** @type {MediaStream} */ (sound.srcObject), connection, "audio");
        receiveInto(camera, connection, "video");
        receiveInto(screen, connection, "video");
      }
    };
    this.#places.push(...places);
    this.#links.push(new Link("receive", { bank: String(this.#links.length) }, addLines));
  }
}

/**
 * A stream outlives its connections, so that whatever plays it plays on.
 * @param {MediaStream} stream
 * @param {RTCPeerConnection} connection
 * @param {"audio" | "video"} kind
 */
function receiveInto(stream, connection, kind) {
  const transceiver = connection.addTransceiver(kind, { direction: "recvonly" });
  transceiver.setCodecPreferences(RTCRtpReceiver.getCapabilities(kind)?.codecs.filter(playable) ?? []);
  transceiver.receiver.jitterBufferTarget = BUFFER_MS;
  const [old] = stream.getTracks();
  stream.addTrack(transceiver.receiver.track); // first, because an empty stream ends its player
  if (old) stream.removeTrack(old);
}
