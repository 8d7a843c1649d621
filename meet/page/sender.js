// The microphone, the camera in three sizes, and the screen.

import { connect } from "./program.js";

const SIZES = [{ height: 180, kbps: 140 }, { height: 360, kbps: 450 }, { height: 720, kbps: 1400 }];
const SCREEN_KBPS = 1500;
const AUDIO_KBPS = 32;
// Below this share of its rate, a size would only be a worse picture than the next smaller.
const LEAST_SHARE = 0.3;

export class Sender {
  connection = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
  tracks = { microphone: null, camera: null, screen: null };
  #advice = {};
  #tuning = Promise.resolve();
  #senders = {
    microphone: [this.#add("audio", { maxBitrate: AUDIO_KBPS * 1000 })],
    camera: SIZES.map(() => this.#add("video", { scalabilityMode: "L1T2" })),
    screen: [this.#add("video", { maxFramerate: 10 })],
  };
  ready = connect(this.connection, "send");

  #add(kind, encoding) {
    const init = { direction: "sendonly", sendEncodings: [encoding] };
    const transceiver = this.connection.addTransceiver(kind, init);
    const wanted = kind === "audio" ? "audio/opus" : "video/VP8";
    const { codecs } = RTCRtpReceiver.getCapabilities(kind);
    transceiver.setCodecPreferences(codecs.filter((codec) => codec.mimeType === wanted));
    return transceiver.sender;
  }

  // With null the device is released, so that its light goes out.
  async set(device, track) {
    this.tracks[device]?.stop();
    this.tracks[device] = track;
    await this.ready;
    await Promise.all(this.#senders[device].map((sender) => sender.replaceTrack(track)));
    this.#retune();
  }

  follow(advice) {
    if (JSON.stringify(advice) === JSON.stringify(this.#advice)) return;
    this.#advice = advice;
    this.#retune();
  }

  #retune() {
    const tune = async () => {
      await this.ready;
      const { width = 0, height = 0 } = this.tracks.camera?.getSettings() ?? {};
      for (const [layer, size] of SIZES.entries()) {
        const scale = Math.max(Math.min(width, height) / size.height, 1);
        await tuneOne(this.#senders.camera[layer], size.kbps, this.#advice.camera?.[layer], scale);
      }
      await tuneOne(this.#senders.screen[0], SCREEN_KBPS, this.#advice.screen?.[0], 1);
    };
    this.#tuning = this.#tuning.then(tune, tune);
  }
}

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
