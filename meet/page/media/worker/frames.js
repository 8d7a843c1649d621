// Brings a captured frame into the one form that VP8 can carry: upright, and in the colours of BT.601.

/**
 * Chromium's encoder turns RGB into YUV by the matrix that goes with the frame's primaries, and keeps its range.
 * @type {VideoColorSpaceInit}
 */
const BECOMES_BT601 = { matrix: "rgb", primaries: "bt470bg", transfer: "iec61966-2-1", fullRange: false };

/**
 * A phone's camera gives its picture sideways, with a note of that. This takes the frame over.
 * @param {VideoFrame & { rotation?: number, flip?: boolean }} frame
 */
export function upright(frame) {
  if (!frame.rotation && !frame.flip) return frame;
  const canvas = new OffscreenCanvas(frame.displayWidth, frame.displayHeight);
  canvas.getContext("2d")?.drawImage(frame, 0, 0);
  frame.close();
  return new VideoFrame(canvas, { timestamp: 0 });
}

/**
 * Chromium would encode any other frame by its own matrix and range, of which no viewer is told. Firefox needs none of
 * this, and a browser that cannot copy a frame as RGB sends it as it is. This takes the frame over.
 * @param {VideoFrame} frame
 */
export async function inVp8Colours(frame) {
  const { colorSpace: { matrix, fullRange }, visibleRect, displayWidth, displayHeight } = frame;
  if (!matrix || !visibleRect || (["smpte170m", "bt470bg"].includes(matrix) && !fullRange)) return frame;
  const { width: codedWidth, height: codedHeight } = visibleRect;
  const pixels = new ArrayBuffer(4 * codedWidth * codedHeight);
  const planes = await frame.copyTo(pixels, { format: "BGRX" }).catch(() => []);
  if (planes.length !== 1) return frame;
  frame.close();
  const layout = { format: /** @type {const} */ ("BGRX"), codedWidth, codedHeight, displayWidth, displayHeight, transfer: [pixels] };
  return new VideoFrame(pixels, { ...layout, timestamp: 0, colorSpace: BECOMES_BT601 });
}
