// Two ways to put a decoded frame on a canvas. Each takes the frame, and gives a function that draws it at once, turned by so many degrees.

import { put, upright } from './upright.js';

// Without a GPU, as on a virtual desktop, Chromium asks the page's main thread for one at every frame that it
// is to convert, and waits. A busy page would then stop the worker: the picture, and its reports too.
const drawingWaitsForPage = 'userAgentData' in navigator && !hasGPU();

function hasGPU() {
  const gl = new OffscreenCanvas(1, 1).getContext('webgl', { failIfMajorPerformanceCaveat: true });
  const renderer = gl?.getParameter(gl.getExtension('WEBGL_debug_renderer_info')?.UNMASKED_RENDERER_WEBGL ?? gl.RENDERER);
  gl?.getExtension('WEBGL_lose_context')?.loseContext();
  return Boolean(renderer) && !renderer.includes('SwiftShader');
}

/** Returns the painter that suits this computer. */
export function painterFor(pen) {
  const byBrowser = (image) => (rotation) => put(pen, upright(image, rotation));
  const byHand = converter(pen);
  return drawingWaitsForPage ? (image) => (isPlain(image) ? byHand : byBrowser)(image) : byBrowser;
}

const isPlain = ({ format, visibleRect, displayWidth, displayHeight }) => (
  format === 'I420' && visibleRect.width === displayWidth && visibleRect.height === displayHeight);

/** Returns a painter that converts frames itself. It takes one at a time, since it reuses its memory. */
export function converter(pen) {
  let planes, pixels;
  return async (image) => {
    const { width, height } = image.visibleRect;
    if (pixels?.width !== width || pixels.height !== height) [planes, pixels] = [new Uint8Array(image.allocationSize()), new ImageData(width, height)];
    toRGB(planes, await image.copyTo(planes), image.colorSpace, pixels);
    return (rotation) => put(pen, upright(pixels, rotation));
  };
}

// How much of luma is red, and how much blue (ITU-T H.273). Video that does not say is BT.601.
const WEIGHTS = { bt709: [0.2126, 0.0722], 'bt2020-ncl': [0.2627, 0.0593] };
const BT601 = [0.299, 0.114];

const ONE = 1 << 16; // in fixed point
const MARGIN = 384; // how far a colour can fall outside 0 to 255
const CLAMPED = Uint8ClampedArray.from({ length: 256 + 2 * MARGIN }, (_, i) => i - MARGIN);

/** Converts I420, laid out in planes as VideoFrame.copyTo says, into an ImageData. */
function toRGB(planes, [ys, us, vs], { matrix, fullRange }, { data, width, height }) {
  const [red, blue] = WEIGHTS[matrix] ?? BT601;
  const green = 1 - red - blue;
  const [black, lumaGain, chromaGain] = fullRange ? [0, ONE, ONE] : [16, Math.round(ONE * 255 / 219), ONE * 255 / 224];
  const gain = (share) => Math.round(2 * chromaGain * share) | 0;
  const [vToRed, uToBlue] = [gain(1 - red), gain(1 - blue)];
  const [vToGreen, uToGreen] = [gain((1 - red) * red / green), gain((1 - blue) * blue / green)];
  const base = (MARGIN + 0.5) * ONE - black * lumaGain | 0;
  const out = new Int32Array(data.buffer);
  for (let row = 0, at = 0; row < height; row++) {
    let [y, u, v] = [ys.offset + row * ys.stride, us.offset + (row >> 1) * us.stride, vs.offset + (row >> 1) * vs.stride];
    for (let column = 0, r = 0, g = 0, b = 0; column < width; column++) {
      if ((column & 1) === 0) { // two pixels share their colour
        const cb = planes[u++] - 128;
        const cr = planes[v++] - 128;
        r = base + Math.imul(vToRed, cr) | 0;
        g = base - Math.imul(vToGreen, cr) - Math.imul(uToGreen, cb) | 0;
        b = base + Math.imul(uToBlue, cb) | 0;
      }
      const luma = Math.imul(planes[y++], lumaGain);
      out[at++] = CLAMPED[luma + r >> 16] | CLAMPED[luma + g >> 16] << 8 | CLAMPED[luma + b >> 16] << 16 | 0xff << 24;
    }
  }
}
