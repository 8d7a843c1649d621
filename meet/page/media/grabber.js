// Takes a video track's frames, where the browser cannot hand them to a Worker by itself.

export class Grabber {
  /** The browser lets it play only after the user's next click. */
  isHeld = false;
  #video;
  #isClosed = false;
  #shownAt = -Infinity;
  #onFrame;

  /**
   * @param {HTMLVideoElement} video
   * @param {MediaStreamTrack} track
   * @param {(frame: VideoFrame | null) => void} onFrame
   */
  constructor(video, track, onFrame) {
    this.#video = video;
    this.#onFrame = onFrame;
    this.#video.srcObject = new MediaStream([track]);
    const follow = () => this.#video.requestVideoFrameCallback?.(() => {
      if (this.#isClosed) return;
      follow();
      this.#shownAt = performance.now();
      onFrame(this.#frame());
    });
    follow();
  }

  /** A page that is hidden is not told of new frames, so the Worker asks too. Each call is answered. */
  grab() {
    const TOLD_WITHIN_MS = 250;
    if (this.#video.paused) this.#video.play().catch(({ name }) => (this.isHeld = name === "NotAllowedError"));
    else this.isHeld = false;
    const isTold = !document.hidden || performance.now() - this.#shownAt < TOLD_WITHIN_MS;
    this.#onFrame(isTold && this.#shownAt > 0 ? null : this.#frame());
  }

  close() {
    this.#isClosed = true;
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
