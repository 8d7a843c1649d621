// The other members' audio, cameras and screens. Each has a place, and places come in banks.

import { connect } from "./program.js";

const PLACES_PER_BANK = 6;
// Long enough to play on through a change of parent or root.
const BUFFER_MS = 200;
const CODECS = /^audio\/(opus|PCMU|PCMA|G722)$|^video\/VP8$/;

function playable(codec) {
  // A decoder takes the profile from the stream, so one entry serves for all H.264.
  return CODECS.test(codec.mimeType) || /packetization-mode=1;profile-level-id=42e0/.test(codec.sdpFmtpLine);
}

export class Receiver {
  connections = [];
  #places = [];
  #onFailure;

  constructor(onFailure) {
    this.#onFailure = onFailure;
  }

  // One place is always spare, so that a newcomer is heard from their first word.
  prepare(count) {
    while (this.#places.length <= count) this.#addBank();
  }

  place(index) {
    return this.#places[index];
  }

  // Rejects until the browser allows sound, which takes a key or a click if there is no microphone.
  playSound() {
    return Promise.all(this.#places.map(({ sound }) => sound.paused && sound.play()));
  }

  close() {
    for (const connection of this.connections) connection.close();
  }

  #addBank() {
    const connection = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
    const add = (kind) => {
      const transceiver = connection.addTransceiver(kind, { direction: "recvonly" });
      transceiver.setCodecPreferences(RTCRtpReceiver.getCapabilities(kind).codecs.filter(playable));
      transceiver.receiver.jitterBufferTarget = BUFFER_MS;
      return new MediaStream([transceiver.receiver.track]);
    };
    for (let count = 0; count < PLACES_PER_BANK; ++count) {
      const sound = Object.assign(new Audio(), { srcObject: add("audio") });
      this.#places.push({ sound, camera: add("video"), screen: add("video") });
    }
    const bank = this.connections.push(connection) - 1;
    connect(connection, "receive", { bank }).catch(this.#onFailure);
  }
}
