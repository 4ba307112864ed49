// @ts-check

/** @import { Coded, Frame } from '../replay.js' */

// Of decoded pictures, at four bytes a pixel: 17 at 720p.
const CACHE_BYTES = 64e6;
const MOST_CACHED = 30;

/** Decodes held frames again, with a decoder of its own, so the live picture waits for none of them. */
export class Pictures {
  #coded;
  #frames;
  #newest;
  /** @type {Map<number, ImageBitmap>} By the frame's number. */
  #cache = new Map();
  /** @type {VideoDecoder | undefined} */
  #decoder;
  #closed = false;

  /**
   * @param {Coded[]} coded
   * @param {Frame[]} frames
   * @param {ImageBitmap} newest The last frame's picture, from the screen.
   */
  constructor(coded, frames, newest) {
    this.#coded = coded;
    this.#frames = frames;
    this.#newest = newest;
  }

  /**
   * Returns a frame's picture, which is valid until the next call. Calls must not overlap.
   * @param {number} index
   * @param {number} heading -1 or 1 if the frames on that side are likely to be wanted next, or else 0.
   */
  async get(index, heading) {
    if (index === this.#frames.length - 1) return this.#newest;
    const { number } = this.#frames[index];
    if (!this.#cache.has(number)) await this.#decode(number, heading);
    const picture = this.#cache.get(number);
    if (!picture) throw new Error('The decoder gave no picture.');
    return picture;
  }

  close() {
    this.#closed = true;
    this.#newest.close();
    this.#clear();
  }

  /**
   * Decodes from the frame's keyframe. It keeps copies, since a hardware decoder stops when a few of its own frames are kept.
   * @param {number} number
   * @param {number} heading
   */
  async #decode(number, heading) {
    this.#clear();
    const start = this.#coded.findLastIndex(({ chunk }) => chunk.type === 'key' && chunk.timestamp <= number);
    /** @type {Promise<unknown>[]} */
    const copies = [];
    const decoder = this.#decoder = new VideoDecoder({
      output: (image) => {
        const { timestamp, displayWidth, displayHeight } = image;
        const room = Math.min(MOST_CACHED, Math.floor(CACHE_BYTES / (4 * displayWidth * displayHeight)));
        const ahead = (timestamp - number) * heading;
        if (timestamp === number || ahead > 0 && ahead < room) {
          copies.push(createImageBitmap(image).then((copy) => this.#cache.set(timestamp, copy), () => {}).finally(() => image.close()));
        } else {
          image.close();
        }
      },
      error() {}, // flush reports it
    });
    try {
      decoder.configure(this.#coded[start].config);
      const last = heading > 0 ? number + MOST_CACHED - 1 : number;
      for (const [i, { chunk }] of this.#coded.slice(start).entries()) {
        if (chunk.timestamp > last || i && chunk.type === 'key') break;
        decoder.decode(chunk);
      }
      await decoder.flush();
    } finally {
      if (decoder.state !== 'closed') decoder.close();
      await Promise.all(copies);
      if (this.#closed) this.#clear();
    }
  }

  #clear() {
    if (this.#decoder?.state === 'configured') this.#decoder.close();
    for (const picture of this.#cache.values()) picture.close();
    this.#cache.clear();
  }
}
