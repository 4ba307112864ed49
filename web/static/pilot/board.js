// @ts-check
// The directions on a pilot's screen, and which of them have been seen there.

import { ringed, styled } from '../inspect/ring.js';
import { el } from '../page.js';

/**
 * @typedef {object} Direction
 * @property {string} id
 * @property {string} sent
 * @property {string} from
 * @property {string} camera
 * @property {string} [text]
 * @property {{jpeg: string, x: number, y: number, age_ms?: number}} [pointer]
 *
 * @typedef {{direction: Direction, sent: number, row: HTMLElement, caption: HTMLElement, whole: boolean, shown: boolean}} Entry
 */

const MOST_KEPT = 20;
const MOST_REMEMBERED = 1000;
const FRESH_FOR = 30_000;
const OLD_FRAME = 3000;

/** @type {(time: number) => string} */
const lengthOf = (time) => (time < 120_000 ? `${Math.floor(time / 1000)} s` : `${Math.floor(time / 60_000)} min`);

/** Reports whether nine tenths of an element are in the window, or it fills as much of that. */
function isInSight(/** @type {HTMLElement} */ element) {
  const { top, bottom, height } = element.getBoundingClientRect();
  return height > 0 && Math.min(bottom, innerHeight) - Math.max(top, 0) >= 0.9 * Math.min(height, innerHeight);
}

export class Board {
  /** @type {Entry[]} The one that was sent last is first, whenever it came. */
  #entries = [];
  /** @type {Set<string>} */
  #known = new Set();
  #list;
  #now;
  #onChange;

  /**
   * @param {HTMLElement} list
   * @param {() => number} now By the relays' clock.
   * @param {() => void} onChange Is called when the report has changed.
   */
  constructor(list, now, onChange) {
    this.#list = list;
    this.#now = now;
    this.#onChange = onChange;
    document.addEventListener('visibilitychange', () => {
      this.#reveal();
      onChange();
    });
    addEventListener('scroll', () => this.#refresh(), { passive: true });
    setInterval(() => this.#refresh(), 500);
  }

  report() {
    const ids = (/** @type {Entry[]} */ entries) => entries.map(({ direction }) => direction.id);
    return { visible: !document.hidden, held: ids(this.#entries), shown: ids(this.#entries.filter(({ shown }) => shown)) };
  }

  /** @param {Direction} direction It may come more than once. */
  async add(direction) {
    const { id, text = '', pointer } = direction;
    if (this.#known.has(id)) return;
    if (this.#known.add(id).size > MOST_REMEMBERED) this.#known.delete([...this.#known][0]);
    const caption = el('small', { className: 'faint', ariaLive: 'off' });
    const entry = { direction, sent: Date.parse(direction.sent), row: el('li', { className: 'card' }, el('bdi', {}, text), caption), caption, whole: !pointer, shown: false };
    this.#entries = [entry, ...this.#entries].sort((a, b) => b.sent - a.sent);
    for (const { row } of this.#entries.splice(MOST_KEPT)) row.remove();
    this.#onChange();
    if (pointer) {
      const picture = el('img', { src: `data:image/jpeg;base64,${pointer.jpeg}`, alt: 'The frame, with a ring where the expert pointed' });
      entry.whole = await styled.then(() => picture.decode()).then(() => true, () => false);
      picture.style.width = `calc(var(--tallest) * ${picture.naturalWidth / picture.naturalHeight})`; // a small layer fills the phone too
      entry.row.prepend(entry.whole ? ringed(picture, pointer) : el('span', { className: 'bad' }, 'A picture came that this phone cannot show.'));
    }
    if (!this.#entries.includes(entry)) return;
    this.#list.insertBefore(entry.row, this.#entries.slice(this.#entries.indexOf(entry)).find(({ row }) => row.isConnected)?.row ?? null);
    if (navigator.userActivation?.hasBeenActive) navigator.vibrate?.(150);
    this.#reveal();
  }

  #reveal() {
    this.#refresh();
    scrollTo(0, 0);
    this.#list.firstElementChild?.scrollIntoView({ block: 'nearest' });
  }

  #refresh() {
    for (const { direction: { from, camera, pointer }, sent, row, caption } of this.#entries) {
      const age = Math.max(0, this.#now() - sent);
      const frameAge = age + (pointer?.age_ms ?? 0);
      const frame = pointer ? `. A frame of ${camera}${frameAge > OLD_FRAME ? `, over ${lengthOf(frameAge)} old` : ''}` : '';
      const text = `${age < 2000 ? 'Just now' : `${lengthOf(age)} ago`}${from && `, from \u2068${from}\u2069`}${frame}`;
      if (caption.textContent !== text) caption.textContent = text;
      row.classList.toggle('fresh', age < FRESH_FOR);
    }
    const inSight = () => (document.hidden ? [] : this.#entries.filter(({ whole, shown, row }) => whole && !shown && isInSight(row)));
    requestAnimationFrame(() => {
      const painting = inSight();
      if (!painting.length) return;
      requestAnimationFrame(() => { // by when the frame before has been painted
        for (const entry of painting) entry.shown = true;
        this.#onChange();
      });
    });
  }
}
