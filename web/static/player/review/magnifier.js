// @ts-check

import { MOST_ZOOM, Zoom, gesture } from './zoom.js';

/** @import { Point } from './zoom.js' */

/** Zooms and pans a player's pictures by mouse and touch. The compositor does the work, so no frame is drawn twice. */
export class Magnifier {
  #zoom = new Zoom();
  #parts;
  #shape;
  /** @type {Map<number, Point>} The pointers that are down, in pixels. */
  #pointers = new Map();

  /**
   * @param {Record<string, HTMLElement>} parts
   * @param {() => number} shape Returns the picture's width over its height.
   */
  constructor(parts, shape) {
    this.#parts = parts;
    this.#shape = shape;
    const { frame } = parts;
    frame.onpointerdown = (event) => {
      const target = /** @type {Element} */ (event.target);
      if (event.button || target.closest('button, input') || !this.#offered()) return;
      target.setPointerCapture(event.pointerId);
      if (event.isPrimary) this.#pointers.clear();
      this.#pointers.set(event.pointerId, [event.clientX, event.clientY]);
    };
    frame.onpointermove = (event) => {
      if (!this.#pointers.has(event.pointerId) || !event.buttons) return;
      const before = [...this.#pointers.values()];
      this.#pointers.set(event.pointerId, [event.clientX, event.clientY]);
      const [factor, from, to] = gesture(before, [...this.#pointers.values()]);
      this.move(factor, this.#within(from), this.#within(to));
    };
    frame.onpointerup = frame.onpointercancel = (event) => void this.#pointers.delete(event.pointerId);
    frame.addEventListener('wheel', (event) => this.#wheel(event), { passive: false });
    new ResizeObserver(() => this.move(1)).observe(frame);
  }

  get view() {
    return this.#zoom.view;
  }

  set view(view) {
    this.move(1);
    this.#zoom.view = view;
    this.move(1);
  }

  /** @type {Zoom['move']} */
  move(factor, from, to) {
    const { frame, whole, closer } = this.#parts;
    this.#zoom.reshape(this.#shape(), frame.clientWidth / frame.clientHeight);
    this.#zoom.move(factor, from, to);
    const { scale, shift: [x, y] } = this.#zoom;
    frame.style.setProperty('--zoom', scale > 1 ? `translate(${100 * x}%, ${100 * y}%) scale(${scale})` : 'none');
    frame.toggleAttribute('data-zoomed', scale > 1);
    whole.textContent = `${+scale.toFixed(1)}×`;
    closer.ariaDisabled = `${scale === MOST_ZOOM}`;
  }

  /**
   * The wheel scrolls the page until the inspector has turned to this picture. A touchpad's pinch comes with Ctrl.
   * @param {WheelEvent} event
   */
  #wheel(event) {
    if (!this.#offered() || !event.ctrlKey && !this.#parts.frame.matches('[data-zoomed], .held, :focus-within')) return;
    event.preventDefault();
    const pixels = event.deltaY * (event.deltaMode ? 40 : 1) * (event.ctrlKey ? 4 : 1);
    this.move(2 ** (-Math.max(-150, Math.min(150, pixels)) / 300), this.#within([event.clientX, event.clientY]));
  }

  #offered() {
    return !(/** @type {ShadowRoot} */ (this.#parts.frame.getRootNode())).host?.hasAttribute('thumbnail');
  }

  /**
   * @param {Point} pixels
   * @returns {Point}
   */
  #within([x, y]) {
    const { left, top, width, height } = this.#parts.frame.getBoundingClientRect();
    return [(x - left) / width - 0.5, (y - top) / height - 0.5];
  }
}
