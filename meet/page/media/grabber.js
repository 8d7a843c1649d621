// Takes a video track's frames, where the browser cannot hand them to a Worker by itself.

export class Grabber {
  #video = Object.assign(document.createElement("video"), { muted: true, playsInline: true });
  #shownAt = -Infinity;
  #onFrame;

  /**
   * @param {MediaStreamTrack} track
   * @param {(frame: VideoFrame | null) => void} onFrame
   */
  constructor(track, onFrame) {
    this.#onFrame = onFrame;
    this.#video.srcObject = new MediaStream([track]);
    const follow = () => this.#video.requestVideoFrameCallback?.(() => {
      if (!this.#video.srcObject) return;
      follow();
      this.#shownAt = performance.now();
      onFrame(this.#frame());
    });
    follow();
  }

  /** A page that is hidden is not told of new frames, so the Worker asks too. Each call is answered. */
  grab() {
    const TOLD_WITHIN_MS = 250;
    if (this.#video.paused) this.#video.play().catch(() => {});
    const isTold = !document.hidden || performance.now() - this.#shownAt < TOLD_WITHIN_MS;
    this.#onFrame(isTold && this.#shownAt > 0 ? null : this.#frame());
  }

  close() {
    this.#video.srcObject = null;
  }

  #frame() {
    try {
      return new VideoFrame(this.#video, { timestamp: 0 });
    } catch {
      return null; // it has none yet
    }
  }
}
