// @ts-check
// A small still, which stands in for the picture while a first visit downloads the player. It never moves, and is never called live.

import { fetchWithToken } from './http.js';
import { upright } from './upright.js';

/** @import { Description } from './review/download.js' */

/** @typedef {{relay: string, camera: string, token: string}} Order */
/** @typedef {{element: HTMLCanvasElement, basis: string, age: () => number}} Preview Its age is the most that it can be, in milliseconds. */

/**
 * Promises a still's picture, the right way up.
 * @param {Pick<Description, 'type' | 'rotation'>} description
 * @param {Uint8Array<ArrayBuffer>} bytes
 */
export async function decodeStill({ type, rotation }, bytes) {
  const decoded = await (type === 'video/h264' ? decodeKeyframe(bytes) : createImageBitmap(new Blob([bytes], { type })));
  return rotation ? createImageBitmap(upright(decoded, rotation)).finally(() => decoded.close()) : decoded;
}

/** @param {Uint8Array} data */
async function decodeKeyframe(data) {
  /** @type {VideoFrame[]} */
  const frames = [];
  const decoder = new VideoDecoder({ output: (frame) => frames.push(frame), error() {} }); // flush reports it
  decoder.configure({ codec: 'avc1.42e01f' });
  decoder.decode(new EncodedVideoChunk({ type: 'key', timestamp: 0, data }));
  await decoder.flush();
  decoder.close();
  return createImageBitmap(frames[0]).finally(() => frames[0]?.close());
}

/** @type {{order: Order, preview: Promise<Preview>} | undefined} */
let expected;

/**
 * Asks for one before there is a player to want it.
 * @param {Order} order
 */
export function expectPreview(order) {
  expected = { order, preview: fetchPreview(order) };
  expected.preview.catch(() => {});
}

/**
 * Promises a camera's newest picture. It rejects if there is none to be had.
 * @param {Order} order
 */
export function takePreview(order) {
  const ready = expected?.order.camera === order.camera && expected.order.token === order.token ? expected.preview : undefined;
  if (ready) expected = undefined;
  return ready ?? fetchPreview(order);
}

/**
 * @param {Order} order
 * @returns {Promise<Preview>}
 */
async function fetchPreview({ relay, camera, token }) {
  const [asked, askedByWall] = [performance.now(), Date.now()];
  const response = await fetchWithToken(`${relay}/api/still/${encodeURIComponent(camera)}?quality=preview`, token, { priority: 'high' });
  const description = JSON.parse(response.headers.get('Steadycast-Still') ?? '');
  if (!(description.age_ms > 0)) throw new Error('Its age is not known.');
  const image = await decodeStill(description, new Uint8Array(await response.arrayBuffer()));
  const element = Object.assign(document.createElement('canvas'), { width: image.width, height: image.height });
  element.getContext('bitmaprenderer')?.transferFromImageBitmap(image);
  // The relay dated it at some time after it was asked for. Only the wall clock shows a sleep.
  return { element, basis: description.basis, age: () => description.age_ms + Math.max(performance.now() - asked, Date.now() - askedByWall) };
}
