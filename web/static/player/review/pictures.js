// @ts-check

import { upright } from '../upright.js';

/** @import { Coded, Frame } from '../replay.js' */

// That is 43 pictures at 720p, and 60 MB as most decoders lay them out.
const CACHE_PIXELS = 40e6;
const MOST_CACHED = 90;

/** @typedef {import('../upright.js').Picture} Picture */
/** @typedef {{planes: ArrayBuffer, init: VideoFrameBufferInit} | {bitmap: ImageBitmap}} Copy */

/** Decodes held frames again, with a decoder of its own, so the live picture waits for none of them. */
export class Pictures {
  #coded;
  #frames;
  #newest;
  /** @type {Pass | undefined} */
  #pass;
  /** @type {ArrayBuffer[]} Each pass uses the last one's. */
  #buffers = [];
  /** @type {ImageData | undefined} */
  #pixels;

  /**
   * @param {Coded[]} coded
   * @param {Frame[]} frames
   * @param {ImageBitmap} newest The last frame's picture, from the screen.
   */
  constructor(coded, frames, newest) {
    this.#coded = coded;
    this.#frames = frames;
    this.#newest = newest;
    if (frames.length > 1) this.#decodeAround(frames.length - 2, -1); // a step back is the likeliest next move
  }

  /**
   * Lends a frame's picture to a function. Calls must not overlap.
   * @param {number} index
   * @param {number} heading -1 or 1 if the frames on that side are likely to be wanted next, or else 0.
   * @param {(picture: Picture) => void} use
   */
  async lend(index, heading, use) {
    if (index === this.#frames.length - 1) return use(this.#newest);
    const { number, rotation } = this.#frames[index];
    const copy = await (this.#pass?.copies.get(number) ?? this.#decodeAround(index, heading).copies.get(number));
    if (!copy) {
      this.#pass?.copies.delete(number); // so it can be tried again
      throw new Error('The decoder gave no picture.');
    }
    if ('bitmap' in copy) return use(upright(copy.bitmap, rotation));
    const picture = new VideoFrame(copy.planes, copy.init);
    try {
      return use(upright(await this.#toPixels(picture).catch(() => picture), rotation));
    } finally {
      picture.close();
    }
  }

  close() {
    this.#newest.close();
    return this.#pass?.close();
  }

  /**
   * Without a GPU, Chromium keeps over 400 MB of the frames that have been drawn on a canvas, and none of those that were put there.
   * @param {VideoFrame} picture
   */
  async #toPixels(picture) {
    const { displayWidth: width, displayHeight: height } = picture;
    // A browser that cannot convert may ignore the format.
    if (picture.visibleRect?.width !== width || picture.allocationSize({ format: 'RGBA' }) !== 4 * width * height) return picture;
    if (this.#pixels?.width !== width || this.#pixels.height !== height) this.#pixels = new ImageData(width, height);
    await picture.copyTo(this.#pixels.data, { format: 'RGBA' });
    return this.#pixels;
  }

  /**
   * @param {number} index
   * @param {number} heading
   */
  #decodeAround(index, heading) {
    const { number, width, height } = this.#frames[index];
    const others = Math.max(1, Math.min(MOST_CACHED, Math.floor(CACHE_PIXELS / (width * height)))) - 1;
    const first = number - Math.round(others * (1 - heading) / 2);
    const start = this.#coded.findLastIndex(({ chunk }) => chunk.type === 'key' && chunk.timestamp <= number);
    const end = this.#coded.findIndex(({ chunk }, i) => i > start && (chunk.type === 'key' || chunk.timestamp > first + others));
    return this.#pass = new Pass(this.#coded.slice(start, end < 0 ? undefined : end), first, this.#buffers, this.#pass?.close());
  }
}

/** One run of a decoder, from a keyframe. It keeps copies, since a hardware decoder stops when a few of its own frames are kept. */
class Pass {
  /** @type {Map<number, Promise<Copy | void>>} By the frame's number. Each settles as soon as it can. */
  copies = new Map();
  /** @type {Map<number, (copy?: Promise<Copy | void>) => void>} */
  #owed = new Map();
  #decoder;
  #done;

  /**
   * @param {Coded[]} coded
   * @param {number} first The number of the first frame to keep.
   * @param {ArrayBuffer[]} buffers
   * @param {Promise<void>} [free] When those may be written to.
   */
  constructor(coded, first, buffers, free) {
    for (const { chunk: { timestamp } } of coded) {
      if (timestamp >= first) this.copies.set(timestamp, new Promise((resolve) => this.#owed.set(timestamp, resolve)));
    }
    let slot = 0;
    this.#decoder = new VideoDecoder({
      output: (image) => {
        const settle = this.#owed.get(image.timestamp);
        this.#owed.delete(image.timestamp);
        if (settle) settle(copyOf(image, buffers, slot++).catch(() => {}).finally(() => image.close()));
        else image.close();
      },
      error() {}, // flush reports it
    });
    this.#done = this.#run(coded, free).catch(() => {}).then(() => {
      this.#stop();
      for (const settle of this.#owed.values()) settle();
    });
  }

  async close() {
    this.#stop();
    await this.#done;
    for (const copy of await Promise.all(this.copies.values())) if (copy && 'bitmap' in copy) copy.bitmap.close();
  }

  /**
   * @param {Coded[]} coded
   * @param {Promise<void>} [free]
   */
  async #run(coded, free) {
    await free;
    this.#decoder.configure(coded[0].config);
    for (const { chunk } of coded) this.#decoder.decode(chunk);
    await this.#decoder.flush();
  }

  #stop() {
    if (this.#decoder.state !== 'closed') this.#decoder.close();
  }
}

/**
 * Copies a frame's planes as they are: to convert them takes longer than to decode them, and most are never shown.
 * @param {VideoFrame} image
 * @param {ArrayBuffer[]} buffers
 * @param {number} slot
 * @returns {Promise<Copy>}
 */
async function copyOf(image, buffers, slot) {
  const { format, visibleRect, displayWidth, displayHeight, colorSpace, timestamp } = image;
  if (!format || !visibleRect) return { bitmap: await createImageBitmap(image) }; // it is on a GPU, and cannot be read
  const size = image.allocationSize();
  if (buffers[0]?.byteLength !== size) buffers.length = 0;
  const planes = buffers[slot] ??= new ArrayBuffer(size);
  const shape = { codedWidth: visibleRect.width, codedHeight: visibleRect.height, displayWidth, displayHeight };
  return { planes, init: { format, timestamp, ...shape, colorSpace: colorSpace.toJSON(), layout: await image.copyTo(planes) } };
}
