// Makes the RTCPeerConnections that the Worker asks for, and hands it their audio frames.
// src/browser/carrier decides everything about them.

import { Copying } from "./copying.js";
import { Silence } from "./silence.js";

/** @typedef {import("./messages.js").Command} Command */
/** @typedef {import("./messages.js").ToWorker} ToWorker */

// A browser loads WebRTC and lists its networks for its first connection, which a join need not wait for.
async function warmUp() {
  const connection = new RTCPeerConnection();
  connection.addTransceiver("audio");
  connection.onicecandidate = () => connection.close();
  await connection.setLocalDescription();
}

export class Connections {
  /** @type {Map<number, RTCPeerConnection>} */
  #all = new Map();
  /** @type {WeakSet<RTCPeerConnection>} */
  #resting = new WeakSet();
  #silence = new Silence(() => this.#all.forEach((connection) => this.#feed(connection).catch(() => {})));
  #copying = new Copying();
  #worker;
  #tell;

  /**
   * @param {Worker} worker
   * @param {(message: ToWorker) => void} tell
   */
  constructor(worker, tell) {
    this.#worker = worker;
    this.#tell = tell;
    warmUp().catch(() => {});
    // A browser may hold the silence back until the user next does something.
    for (const gesture of ["click", "keydown"]) addEventListener(gesture, () => this.keepRunning());
  }

  /** @param {Command} command */
  async obey(command) {
    const { id } = command;
    try {
      await this.#carryOut(command);
    } catch (error) {
      // Another of its candidates may still serve.
      if (command.kind === "candidate" || !this.#all.has(id)) return;
      console.warn(error);
      this.#tell({ kind: "failed", id });
    }
  }

  // A page that the browser brings back from its cache makes new ones.
  closeAll() {
    for (const [id, connection] of this.#all) {
      connection.close();
      this.#tell({ kind: "failed", id });
    }
    this.#all.clear();
  }

  end() {
    this.closeAll();
    this.#silence.close();
  }

  keepRunning() {
    this.#silence.keepRunning();
  }

  /** @param {RTCPeerConnection} connection */
  #feed(connection) {
    const track = this.#resting.has(connection) ? null : this.#silence.track;
    return Promise.all(connection.getSenders().map((sender) => sender.replaceTrack(track)));
  }

  /** @param {Command} command */
  #carryOut(command) {
    if (command.kind === "open") return this.#open(command);
    const connection = this.#all.get(command.id);
    if (!connection) return undefined;
    switch (command.kind) {
      case "grow":
        return this.#offer(connection, command);
      case "answer":
        return connection.setRemoteDescription({ type: "answer", sdp: command.sdp });
      case "candidate":
        return connection.addIceCandidate({ candidate: command.line, sdpMLineIndex: 0 });
      case "rest":
        if (command.resting) this.#resting.add(connection);
        else this.#resting.delete(connection);
        return this.#feed(connection);
      case "close":
        this.#all.delete(command.id);
        return connection.close();
    }
  }

  /** @param {{id: number, tracks: number, iceServers: RTCIceServer[]}} command */
  async #open({ id, tracks, iceServers }) {
    this.keepRunning();
    const connection = new RTCPeerConnection({ bundlePolicy: "max-bundle", iceServers });
    this.#all.set(id, connection);
    connection.onicecandidate = ({ candidate }) => candidate?.candidate && this.#showOffer(connection, id);
    connection.onconnectionstatechange = () => {
      const state = connection.connectionState;
      if (state === "connected" || state === "failed") this.#tell({ kind: state, id });
      if (state === "connected") this.#copying.hasFailedOn(connection).then((has) => has && this.#tell({ kind: "failed", id }), () => {});
      if (state === "connected" && iceServers.length > 1) this.#tellIfDirect(connection, id).catch(() => {});
    };
    await this.#offer(connection, { id, tracks });
    // Only this shows that the other end has closed the connection.
    const { transport } = connection.getSenders()[0];
    transport?.addEventListener("statechange", () => {
      if (transport.state === "closed") this.#tell({ kind: "failed", id });
    });
  }

  /**
   * @param {RTCPeerConnection} connection
   * @param {{id: number, tracks: number}} command
   */
  async #offer(connection, { id, tracks }) {
    const codecs = RTCRtpReceiver.getCapabilities("audio")?.codecs ?? [];
    for (let track = connection.getTransceivers().length; track < tracks; ++track) {
      const transceiver = connection.addTransceiver(this.#silence.track);
      transceiver.setCodecPreferences(codecs.filter((codec) => codec.mimeType === "audio/PCMU"));
      // Chromium bypasses a transform that is not set in the task that made its transceiver.
      const streams = track === 0 && this.#copying.streamsOf(transceiver.sender);
      if (streams) this.#worker.postMessage({ kind: "model", id, ...streams }, [streams.readable, streams.writable]);
      else transceiver.sender.transform = new RTCRtpScriptTransform(this.#worker, { id, track, sends: true });
      transceiver.receiver.transform = new RTCRtpScriptTransform(this.#worker, { id, track, sends: false });
    }
    await connection.setLocalDescription();
    this.#showOffer(connection, id);
    if (this.#resting.has(connection)) await this.#feed(connection);
  }

  /**
   * @param {RTCPeerConnection} connection
   * @param {number} id
   */
  async #tellIfDirect(connection, id) {
    const report = await connection.getStats();
    for (const { type, state, localCandidateId } of report.values()) {
      if (type !== "candidate-pair" || state !== "succeeded") continue;
      const { candidateType, relayProtocol } = report.get(localCandidateId);
      if (candidateType !== "relay" && !relayProtocol) this.#tell({ kind: "direct", id });
    }
  }

  /**
   * @param {RTCPeerConnection} connection
   * @param {number} id
   */
  #showOffer(connection, id) {
    this.#tell({ kind: "offer", id, sdp: connection.localDescription?.sdp ?? "" });
  }
}
