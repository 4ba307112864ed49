const NUMBERS = 1 << 16;

/**
 * Reads the label that a relay puts among a frame's contributing sources: its
 * layer, and its number in the session. A browser that hides them gets neither,
 * and each frame is then taken for the next of the base layer.
 */
export function label([source] = []) {
  return source === undefined ? { layer: 0 } : { layer: (source >> 16) & 0xff, number: source % NUMBERS };
}

/** Follows the decoder, which takes frames in any order but shows none until it has all before it. */
export class Order {
  /** The frames that are waiting for an earlier one. */
  waiting = [];

  #next;

  /** Takes a frame that the decoder is given, and returns those that it can now show. */
  add(frame) {
    if (frame.number === undefined) return [frame];
    if (frame.key) {
      this.#next = frame.number;
      this.waiting = this.waiting.filter(({ number }) => ((number - frame.number) & (NUMBERS - 1)) < NUMBERS / 2);
    }
    this.waiting.push(frame);
    const shown = [];
    for (let i; (i = this.waiting.findIndex(({ number }) => number === this.#next)) >= 0; this.#next = (this.#next + 1) % NUMBERS) {
      shown.push(...this.waiting.splice(i, 1));
    }
    return shown;
  }
}
