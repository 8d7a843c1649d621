// The last step from the page's AudioContext to the loudspeaker. That is direct, but for two kinds of browser:
//
// - iOS lowers all sound but a MediaStream's while the microphone is on, so there it is played by an <audio> element.
// - Chromium on Android and ChromeOS cancels only the echo of what it receives by WebRTC, unless the device has a
//   canceller of its own. Once an echo is heard, the sound therefore goes through a connection within the page.
//
// The direct way stays on whenever the other is not playing.

// Its codec and jitter buffer add about this much.
const LOOP_DELAY_MS = 60;
const IS_IOS = "audioSession" in navigator && navigator.maxTouchPoints > 0;
const IS_CHROMIUM = "setSinkId" in AudioContext.prototype;

export class Outlet {
  #source;
  #direct;
  #element = new Audio();
  /** @type {RTCPeerConnection[]} */
  #loop = [];
  /** @type {MediaStreamAudioDestinationNode | undefined} */
  #stream;

  /** @param {AudioNode} source */
  constructor(source) {
    this.#source = source;
    this.#direct = new GainNode(source.context);
    source.connect(this.#direct).connect(source.context.destination);
    this.#element.onplaying = () => (this.#direct.gain.value = 0);
    this.#element.onpause = this.#element.onemptied = () => (this.#direct.gain.value = 1);
    if (IS_IOS) this.#play(this.#asStream());
  }

  get delayMs() {
    return this.#loop.length > 0 && !this.#element.paused ? LOOP_DELAY_MS : 0;
  }

  /** A browser may have paused the element, as for a phone call. */
  wake() {
    if (this.#element.srcObject && this.#element.paused) this.#element.play().catch(() => {});
  }

  onEcho() {
    if (IS_CHROMIUM && this.#loop.length === 0) this.#openLoop().catch(() => this.close());
  }

  close() {
    for (const end of this.#loop.splice(0)) end.close();
    this.#element.srcObject = null;
  }

  #asStream() {
    if (!this.#stream) {
      this.#stream = new MediaStreamAudioDestinationNode(/** @type {AudioContext} */ (this.#source.context), { channelCount: 1 });
      this.#source.connect(this.#stream);
    }
    return this.#stream.stream;
  }

  /** @param {MediaStream} stream */
  #play(stream) {
    this.#element.srcObject = stream;
    this.wake();
  }

  async #openLoop() {
    const [near, far] = (this.#loop = [new RTCPeerConnection(), new RTCPeerConnection()]);
    near.onicecandidate = ({ candidate }) => candidate && far.addIceCandidate(candidate).catch(() => {});
    far.onicecandidate = ({ candidate }) => candidate && near.addIceCandidate(candidate).catch(() => {});
    // A change of network can break it. The echo then comes back, and another is made.
    far.onconnectionstatechange = () => {
      if (far.connectionState === "connected") this.#play(new MediaStream([far.getReceivers()[0].track]));
      else if (far.connectionState !== "connecting") this.close();
    };
    near.addTransceiver(this.#asStream().getTracks()[0], { direction: "sendonly", sendEncodings: [{ maxBitrate: 128_000 }] });
    await near.setLocalDescription();
    await far.setRemoteDescription(/** @type {RTCSessionDescription} */ (near.localDescription));
    await far.setLocalDescription();
    await near.setRemoteDescription(/** @type {RTCSessionDescription} */ (far.localDescription));
  }
}
