// @ts-check
// How much of an upload may be on its way. TCP alone would fill the uplink's queue, and the live video's reports would wait behind it.

const LEAST_PART = 512;
const MOST_PART = 32_768;
const MOST_QUEUE = 25; // milliseconds

/** A congestion window that gives way to any delay, as LEDBAT's does (RFC 6817). */
export class Window {
  #size = 4 * LEAST_PART;
  #leastRoundTrip = Infinity;
  /** @type {{bytes: number, at: number}[]} */
  #flying = [];

  /** The bytes in the next part, or 0 if it must wait. */
  get room() {
    const part = Math.round(Math.max(LEAST_PART, Math.min(MOST_PART, this.#size / 32)));
    const flying = this.#flying.reduce((sum, { bytes }) => sum + bytes, 0);
    return !flying || flying + part <= this.#size ? part : 0;
  }

  /**
   * @param {number} now
   * @param {number} bytes
   */
  sent(now, bytes) {
    this.#flying.push({ bytes, at: now });
  }

  /**
   * Takes the acknowledgement of the oldest part.
   * @param {number} now
   */
  acknowledged(now) {
    const { bytes, at } = this.#flying.shift() ?? { bytes: 0, at: -Infinity };
    this.#leastRoundTrip = Math.min(this.#leastRoundTrip, now - at);
    const isClear = now - at < this.#leastRoundTrip + MOST_QUEUE;
    this.#size = Math.max(LEAST_PART, this.#size + (isClear ? bytes : -bytes) / 2);
  }
}
