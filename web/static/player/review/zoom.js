// @ts-check

export const MOST_ZOOM = 16;

/** @typedef {[number, number]} Point Across and down from the player's centre, in shares of its width and height. */

/** Which part of a picture fills the player. */
export class Zoom {
  scale = 1;
  /** @type {Point} Where the picture's centre is. */
  shift = [0, 0];
  /** The shares of the player's width and height that the whole picture takes. */
  #fit = [1, 1];

  /** The scale, and the point of the picture that is in the middle, from 0 to 1 across and down. */
  get view() {
    const [x, y] = this.shift.map((shift, axis) => 0.5 - shift / (this.scale * this.#fit[axis]));
    return { scale: this.scale, x, y };
  }

  set view({ scale, x, y }) {
    this.scale = Math.max(1, Math.min(MOST_ZOOM, scale));
    this.#place((axis) => (0.5 - [x, y][axis]) * this.scale * this.#fit[axis]);
  }

  /**
   * Takes the shapes of the picture and the player, as width over height. The same point stays in the middle.
   * @param {number} picture
   * @param {number} player
   */
  reshape(picture, player) {
    const [{ view }, ratio] = [this, picture / player];
    if (!(ratio > 0 && ratio < Infinity)) return; // one of them has no size yet
    this.#fit = [Math.min(1, ratio), Math.min(1, 1 / ratio)];
    this.view = view;
  }

  /**
   * Magnifies by a factor, and brings what was at one point to another: a pinch, a drag, or a turn of the wheel.
   * @param {number} factor
   * @param {Point} from
   * @param {Point} to
   */
  move(factor, from = [0, 0], to = from) {
    const before = this.scale;
    this.scale = before * factor < 1.001 ? 1 : Math.min(MOST_ZOOM, before * factor);
    this.#place((axis) => to[axis] + (this.shift[axis] - from[axis]) * this.scale / before);
  }

  /** @param {(axis: number) => number} wanted The shift, which is granted as far as the picture's edges allow. */
  #place(wanted) {
    const [x, y] = this.#fit.map((fit, axis) => {
      const most = Math.max(0, (fit * this.scale - 1) / 2);
      return Math.max(-most, Math.min(most, wanted(axis)));
    });
    this.shift = [x, y];
  }
}

/**
 * Returns the arguments of Zoom.move for one finger or two that have moved.
 * @param {Point[]} before
 * @param {Point[]} after
 * @returns {[number, Point, Point]}
 */
export function gesture(before, after) {
  const middle = (/** @type {Point[]} */ [a, b = a]) => /** @type {Point} */ ([(a[0] + b[0]) / 2, (a[1] + b[1]) / 2]);
  const spread = (/** @type {Point[]} */ [a, b = a]) => Math.hypot(a[0] - b[0], a[1] - b[1]);
  return [spread(before) && spread(after) ? spread(after) / spread(before) : 1, middle(before), middle(after)];
}
