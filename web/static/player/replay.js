// @ts-check

/** How far back one can look, in milliseconds. */
export const SPAN = 30_000;

// A frame needs all those since its keyframe. A browser that publishes may make one only every 100 s, which is 44 MB at 3.5 Mbps.
const PLAYER_BYTES = 64e6;
const PAGE_BYTES = 256e6;
const MOST_CHUNKS = 6000;
// No frame is drawn that may be older than this, so a greater step back in time is the wall clock's own.
const DEADLINE = 400;

/**
 * @typedef {object} Coded What the decoder was given.
 * @property {EncodedVideoChunk} chunk Its timestamp is a serial number.
 * @property {VideoDecoderConfig} config
 *
 * @typedef {object} Drawn A frame that has been on the screen.
 * @property {number} number Its chunk's.
 * @property {number} earliest The wall clock's time of its basis, or a little before.
 * @property {number} drawn The wall clock's time of its drawing.
 * @property {'capture' | 'arrival' | 'recorded'} basis
 * @property {string} publisher
 * @property {number} run The publisher's stream, or 0 if that is not known.
 * @property {number} [timestamp] By the run's 90 kHz clock. It is the same on each layer and relay.
 * @property {boolean} [delayed] It was shown as part of a delayed picture.
 * @property {import('./telemetry.js').Telemetry} [telemetry]
 * @property {number} [layer]
 * @property {string} [codec]
 * @property {number} [rotation] The degrees clockwise by which its decoded picture was turned, which gave it this size.
 * @property {number} width
 * @property {number} height
 *
 * @typedef {Drawn & {at: number}} Frame `at` is in milliseconds, on a scale that never goes back.
 */

/** A player's last 30 s of video, as it came: still encoded. */
export class ReplayBuffer {
  /** @type {Coded[][]} Each begins with a keyframe. */
  #groups = [];
  /** @type {Frame[]} */
  #frames = [];
  #bytes = 0;
  #chunks = 0;

  /**
   * Takes what the decoder has just taken.
   * @param {Coded} coded
   * @param {number} players How many share the page's memory.
   */
  add(coded, players) {
    if (coded.chunk.type === 'key') this.#groups.push([]);
    const group = this.#groups.at(-1);
    if (!group) return; // its keyframe is gone
    group.push(coded);
    this.#bytes += coded.chunk.byteLength;
    this.#chunks++;
    while (this.#bytes > Math.min(PLAYER_BYTES, PAGE_BYTES / players) || this.#chunks > MOST_CHUNKS) this.#dropGroup();
  }

  /** @param {Drawn} drawn */
  noteDrawn(drawn) {
    const last = this.#frames.at(-1);
    const frame = { ...drawn, earliest: Math.floor(drawn.earliest), at: 0 };
    if (last) {
      // Both times are bounds, which move with the way that the video takes. No two frames may share one, or change places.
      for (const bound of /** @type {const} */ (['earliest', 'drawn'])) {
        if (frame.run === last.run && last[bound] - frame[bound] < DEADLINE) frame[bound] = Math.max(frame[bound], last[bound] + 1);
      }
      frame.at = last.at + Math.max(1, interval(last, frame));
    }
    this.#frames.push(frame);
    while (this.#frames[0].at < frame.at - SPAN || this.#frames.length > MOST_CHUNKS) this.#frames.shift();
    while (this.#groups[1]?.[0].chunk.timestamp <= this.#frames[0].number) this.#dropGroup();
  }

  /** Takes word that the last frame drawn is of no known age after all. */
  doubtLast() {
    const last = this.#frames.pop();
    if (last) this.#frames.push(last.basis === 'capture' ? { ...last, basis: 'arrival' } : last);
  }

  /** Returns the frames that can be decoded again, and the last in any case. Nothing that is added later changes them. */
  copy() {
    const coded = this.#groups.flat();
    const first = coded[0]?.chunk.timestamp ?? Infinity;
    const frames = this.#frames.filter((frame) => frame.number >= first || frame === this.#frames.at(-1));
    return { coded, frames, truncated: frames.length < this.#frames.length };
  }

  #dropGroup() {
    for (const { chunk } of this.#groups.shift() ?? []) {
      this.#bytes -= chunk.byteLength;
      this.#chunks--;
    }
  }
}

/**
 * Returns the time between two frames: by the camera's clock, which is exact, unless that has jumped or stood still.
 * @param {Drawn} from
 * @param {Drawn} to
 */
function interval(from, to) {
  const byWall = to.earliest - from.earliest;
  if (from.run !== to.run || from.timestamp === undefined || to.timestamp === undefined) return byWall;
  const byCamera = (to.timestamp - from.timestamp | 0) / 90;
  return byCamera > 0 && Math.abs(byCamera - byWall) < DEADLINE ? byCamera : byWall;
}
