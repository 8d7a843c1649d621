// A Chromium that draws without a GPU captures a tab in the colours of BT.601, though its frames say BT.709.

const SOFTWARE_RENDERERS = /SwiftShader|llvmpipe|Basic Render/;

// No API says so. WebGL is then missing or emulated, and a canvas is kept in the byte order of the software rasteriser.
function drawsWithoutGpu() {
  const webgl = new OffscreenCanvas(1, 1).getContext("webgl");
  const about = webgl?.getExtension("WEBGL_debug_renderer_info");
  const isEmulated = !about || SOFTWARE_RENDERERS.test(webgl?.getParameter(about.UNMASKED_RENDERER_WEBGL));
  webgl?.getExtension("WEBGL_lose_context")?.loseContext();
  const canvas = new OffscreenCanvas(320, 320);
  canvas.getContext("2d")?.fillRect(0, 0, 1, 1);
  const frame = new VideoFrame(canvas, { timestamp: 0 });
  const { format } = frame;
  frame.close();
  return isEmulated && format === "BGRA";
}

/** @param {MediaStreamTrack} track */
export const hasFalseColourSpace = (track) => track.getSettings().displaySurface === "browser" && drawsWithoutGpu();
