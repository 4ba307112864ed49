// @ts-check

/** @import { Frame } from '../replay.js' */
/** @import { Shot } from './sharp.js' */

// That is 30 pictures at 1080p, or 7 at 4K, in 256 MB.
const MOST_PIXELS = 64e6;

/**
 * Names a frame, on whichever layer.
 * @param {Pick<Frame, 'run' | 'timestamp'>} frame
 */
export const nameOf = ({ run, timestamp }) => `${run} ${timestamp}`;

/** The sharp stills of a hold. The camera may no longer have their frames, so they are kept, but for those seen longest ago. */
export class Sharpened {
  /** @type {Map<string, Shot>} The one that was seen last is last. */
  #shots = new Map();

  /** @param {Shot} shot */
  keep(shot) {
    this.#shots.delete(nameOf(shot));
    this.#shots.set(nameOf(shot), shot);
    let pixels = 0;
    for (const [name, { image }] of [...this.#shots].reverse()) {
      pixels += image.width * image.height;
      if (pixels > MOST_PIXELS && image !== shot.image) this.#shots.delete(name);
    }
  }

  /** @param {Pick<Frame, 'run' | 'timestamp'>} frame */
  of(frame) {
    const shot = this.#shots.get(nameOf(frame));
    if (shot) this.keep(shot);
    return shot;
  }
}
