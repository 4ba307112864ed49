// @ts-check

/** @import { Frame } from '../replay.js' */

// An interval this many times the usual one has room for another frame.
const GAP = 1.75;
// Fewer intervals than this may be mostly gaps.
const ENOUGH = 5;

const streamOf = (/** @type {Frame} */ { run, layer }) => `${run} ${layer}`;
const median = (/** @type {number[]} */ intervals) => intervals.sort((a, b) => a - b)[intervals.length - 1 >> 1] ?? 1000 / 30;

/** Where held frames lie in time, and where there are none. */
export class Timeline {
  /** @type {Map<string, number>} The median interval of each layer of each run. A low layer may have only every second picture. */
  #usual = new Map();

  /** @param {Frame[]} frames At least one, oldest first. */
  constructor(frames) {
    this.frames = frames;
    this.last = frames.length - 1;
    this.length = frames[this.last].at - frames[0].at;
    const intervals = (/** @type {(frame: Frame) => boolean} */ belongs) => frames.flatMap((frame, i) => (i && belongs(frame) && belongs(frames[i - 1]) ? [frame.at - frames[i - 1].at] : []));
    for (const [stream, { run }] of new Map(frames.map((frame) => [streamOf(frame), frame]))) {
      const own = intervals((frame) => streamOf(frame) === stream);
      this.#usual.set(stream, median(own.length < ENOUGH ? intervals((frame) => frame.run === run) : own));
    }
  }

  /**
   * Returns how long after the first frame another lies.
   * @param {number} index
   */
  offset(index) {
    return this.frames[index].at - this.frames[0].at;
  }

  /**
   * Returns the length of the gap that ends at a frame, or 0 if none does.
   * @param {number} index
   */
  gapBefore(index) {
    const [before, frame] = [this.frames[index - 1], this.frames[index]];
    if (!before || !frame) return 0;
    const usual = Math.max(...[before, frame].filter(({ run }) => run === before.run).map((one) => this.#usual.get(streamOf(one)) ?? 0));
    return frame.at - before.at > GAP * usual ? frame.at - before.at : 0;
  }

  /**
   * Reports whether a frame is known to be of another stream than those before it.
   * @param {number} index
   */
  beginsRun(index) {
    const { run } = this.frames[index];
    while (run && index--) if (this.frames[index].run) return this.frames[index].run !== run;
    return false;
  }

  /**
   * Returns the index of the frame that is nearest to an offset.
   * @param {number} offset
   */
  nearest(offset) {
    const after = this.frames.findIndex((_, i) => this.offset(i) >= offset);
    if (after < 0) return this.last;
    return after && offset - this.offset(after - 1) < this.offset(after) - offset ? after - 1 : after;
  }

  /**
   * Returns the index so many frames on, as far as there are any.
   * @param {number} index
   * @param {number} frames
   */
  step(index, frames) {
    return Math.max(0, Math.min(this.last, index + Math.trunc(frames)));
  }

  /**
   * Returns the index so many milliseconds on. It is at least one frame on, or a long gap could not be crossed.
   * @param {number} index
   * @param {number} time
   */
  skip(index, time) {
    const nearest = this.nearest(this.offset(index) + time);
    return nearest === index ? this.step(index, Math.sign(time)) : nearest;
  }
}
