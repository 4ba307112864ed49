// @ts-check

import { el, refill } from '../page.js';
import { SILENT, notable } from './arrivals.js';
import { list } from './store.js';
import { sentence, titleOf, utc } from './words.js';

/** @import { Period } from './store.js' */

const MOST_LISTED = 200;

/** A stretch of time, and what is recorded in it. It moves to keep in sight whichever time is asked about. */
export class Bar {
  from = NaN;
  to = NaN;
  /** @type {Period[]} */
  periods = [];
  #camera;
  #parts;
  #scrub;
  #goTo;
  /** @type {Promise<Period[]> | undefined} */
  #listed;
  #clip = el('i', { className: 'clip', hidden: true });
  #drawn = '';

  /**
   * @param {string} camera
   * @param {Record<string, HTMLElement>} parts
   * @param {(time: number) => void} goTo
   */
  constructor(camera, parts, goTo) {
    this.#camera = camera;
    this.#parts = parts;
    this.#goTo = goTo;
    this.#scrub = /** @type {HTMLInputElement} */ (parts.scrub);
    this.#scrub.oninput = () => this.to && goTo(Math.round(this.from + this.#scrub.valueAsNumber));
  }

  get length() {
    return 60_000 * Number(/** @type {HTMLSelectElement} */ (this.#parts.length).value);
  }

  /** @param {number} time */
  centre(time) {
    this.from = Math.max(0, Math.round((time - this.length / 2) / 1000) * 1000);
    this.to = this.from + this.length;
    this.#listed = undefined;
    this.#draw();
  }

  async refresh() {
    const listed = this.#listed = list(this.#camera, this.from, this.to);
    try {
      const periods = await listed;
      if (listed === this.#listed) this.periods = periods;
      this.#draw();
      return periods;
    } catch (error) {
      if (listed === this.#listed) this.#listed = undefined;
      throw error;
    }
  }

  /**
   * Returns those that are known to hold a time.
   * @param {number} time
   */
  at(time, periods = this.periods) {
    return periods.filter(({ from, to }) => from <= time && time < to);
  }

  /**
   * Promises the same, and asks if need be.
   * @param {number} time
   */
  async ask(time) {
    if (!(this.from <= time && time < this.to)) this.centre(time);
    if (this.#listed && this.at(time).some(({ kind }) => kind !== 'unknown')) return this.at(time);
    return this.at(time, await (this.#listed ?? this.refresh()));
  }

  /**
   * @param {number} time
   * @param {{from: number, to: number}} clip
   */
  point(time, { from, to }) {
    Object.assign(this.#scrub, { value: time - this.from, ariaValueText: `${utc(time)} UTC` });
    this.#place(this.#clip, { from: from || to, to: to || from });
  }

  /**
   * @param {HTMLElement} mark
   * @param {{from: number, to: number}} period
   */
  #place(mark, { from, to }) {
    const [left, right] = [from, to].map((time) => 100 * Math.max(0, Math.min(1, (time - this.from) / (this.to - this.from))));
    Object.assign(mark.style, { left: `${left}%`, width: `${right - left}%` });
    return Object.assign(mark, { hidden: !(to >= this.from && from < this.to) });
  }

  #draw() {
    const { marks, ticks, periods } = this.#parts;
    const within = this.periods.filter(({ from, to }) => to >= this.from && from < this.to);
    const drawn = JSON.stringify([this.from, this.to, within]);
    if (drawn === this.#drawn) return;
    this.#drawn = drawn;
    this.#scrub.max = `${this.to - this.from - 1}`;
    marks.replaceChildren(...within.map((period) => this.#place(el('i', { className: period.kind }), period)), this.#clip);
    ticks.replaceChildren(...[utc(this.from, 0, 19), utc((this.from + this.to) / 2, 11, 19), utc(this.to, 0, 19)].map((text) => el('span', {}, text)));
    const days = new Set([this, ...within].flatMap(({ from, to }) => [utc(from, 0, 10), utc(to, 0, 10)]));
    const clock = (/** @type {number} */ time) => utc(time, days.size > 1 ? 5 : 11, 19);
    const items = within.toSorted((a, b) => a.from - b.from).slice(0, MOST_LISTED).map((period) => el('li', {},
      el('button', { 'data-key': `${period.kind} ${period.from}`, onclick: () => this.#goTo(Math.max(period.from, this.from)) },
        el('i', { className: period.kind }), `${clock(period.from)} – ${clock(period.to)}`,
        el('small', {}, period.kind === 'hole' ? `${titleOf(period)}. ${sentence(period.why)}` : titleOf(period)))));
    const { longest, more } = notable(this.periods.flatMap(({ silences = [] }) => silences).filter(({ from, to }) => to >= this.from && from < this.to));
    items.push(...longest.map(({ from, to }) => el('li', {}, `${clock(from)} – ${clock(to)}`, el('small', {}, `${SILENT}.`))));
    if (more) items.push(el('li', {}, `And ${more} shorter ${more > 1 ? 'silences' : 'silence'}.`));
    refill(periods, [...items, ...within.length > MOST_LISTED ? [el('li', {}, `And ${within.length - MOST_LISTED} more. Choose a shorter bar.`)] : []]);
  }
}
