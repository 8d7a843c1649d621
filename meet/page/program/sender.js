// The microphone, the camera in three sizes, and the screen.

import { Link } from "./link.js";

/** @import { Advice, Device } from "../types.js" */

const SIZES = [{ height: 180, kbps: 140 }, { height: 360, kbps: 450 }, { height: 720, kbps: 1400 }];
const SCREEN_KBPS = 1500;
const AUDIO_KBPS = 32;
// Below this share of its rate, a size would only be a worse picture than the next smaller.
const LEAST_SHARE = 0.3;

export class Sender {
  /** @type {Record<Device, MediaStreamTrack | null>} */
  tracks = { microphone: null, camera: null, screen: null };
  /** @type {Advice} */
  #advice = {};
  #tuning = Promise.resolve();
  /** @type {Record<Device, RTCRtpSender[]>} */
  #senders = { microphone: [], camera: [], screen: [] };
  /** @type {Link | undefined} */
  #link;

  connect() {
    this.#link = new Link("send", {}, (connection) => this.#addLines(connection), () => this.#retune());
  }

  get connection() {
    return this.#link?.connection;
  }

  /** @param {RTCPeerConnection} connection */
  #addLines(connection) {
    /** @type {(kind: string, encoding: RTCRtpEncodingParameters & { scalabilityMode?: string }) => RTCRtpSender} */
    const add = (kind, encoding) => {
      const transceiver = connection.addTransceiver(kind, { direction: "sendonly", sendEncodings: [encoding] });
      const wanted = kind === "audio" ? "audio/opus" : "video/VP8";
      const codecs = RTCRtpReceiver.getCapabilities(kind)?.codecs ?? [];
      transceiver.setCodecPreferences(codecs.filter((codec) => codec.mimeType === wanted));
      return transceiver.sender;
    };
    this.#senders = {
      microphone: [add("audio", { maxBitrate: AUDIO_KBPS * 1000 })],
      camera: SIZES.map(() => add("video", { scalabilityMode: "L1T2" })),
      screen: [add("video", { maxFramerate: 10 })],
    };
  }

  /**
   * With null the device is released, so that its light goes out.
   * @param {Device} device
   * @param {MediaStreamTrack | null} track
   */
  set(device, track) {
    this.tracks[device]?.stop();
    this.tracks[device] = track;
    return this.#retune();
  }

  /** @param {Advice} advice */
  follow(advice) {
    if (JSON.stringify(advice) === JSON.stringify(this.#advice)) return;
    this.#advice = advice;
    this.#retune();
  }

  #retune() {
    const tune = async () => {
      const { connection } = this;
      if (!connection?.remoteDescription) return;
      // A connection that is replaced meanwhile refuses, and its successor is tuned afresh.
      await this.#tune(this.#senders).catch((error) => {
        if (connection.signalingState !== "closed") throw error;
      });
    };
    return (this.#tuning = this.#tuning.then(tune, tune));
  }

  /** @param {Record<Device, RTCRtpSender[]>} senders */
  async #tune(senders) {
    for (const device of /** @type {Device[]} */ (Object.keys(senders))) {
      const track = this.tracks[device];
      await Promise.all(senders[device].map((sender) => sender.track !== track && sender.replaceTrack(track)));
    }
    await tuneMicrophone(senders.microphone[0]);
    const { width = 0, height = 0 } = this.tracks.camera?.getSettings() ?? {};
    for (const [layer, size] of SIZES.entries()) {
      const scale = Math.max(Math.min(width, height) / size.height, 1);
      await tuneOne(senders.camera[layer], size.kbps, this.#advice.camera?.[layer], scale);
    }
    await tuneOne(senders.screen[0], SCREEN_KBPS, this.#advice.screen?.[0], 1);
  }
}

/**
 * A line that merely has no track stops its RTP clock, and listeners then hold the picture back to match.
 * One that is made inactive accounts for the pause.
 * @param {RTCRtpSender} sender
 */
function tuneMicrophone(sender) {
  const parameters = sender.getParameters();
  parameters.encodings[0].active = Boolean(sender.track);
  return sender.setParameters(parameters);
}

/**
 * @param {RTCRtpSender} sender
 * @param {number} fullKbps
 */
function tuneOne(sender, fullKbps, advisedKbps = fullKbps, scale = 1) {
  const parameters = sender.getParameters();
  parameters.degradationPreference = "maintain-resolution";
  Object.assign(parameters.encodings[0], {
    active: advisedKbps > 0,
    maxBitrate: 1000 * Math.min(fullKbps, Math.max(advisedKbps, fullKbps * LEAST_SHARE)),
    scaleResolutionDownBy: scale,
  });
  return sender.setParameters(parameters);
}
