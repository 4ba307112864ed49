// @ts-check
// The card that lists a camera's flights and their findings.

import { el, refill } from '../page.js';
import { guardUnsaved, saveFile } from '../player/saving.js';
import { PAUSE, flightsOf } from './flights.js';
import { ROUNDING, spansOf } from './periods.js';
import { OUTAGE, between, get, list } from './store.js';
import { sentence, utc, write } from './words.js';

/** @import { Interval } from './periods.js' */

/**
 * @typedef {object} Finding As docs/guides/findings.md describes it.
 * @property {string} id
 * @property {number} at Its time.
 * @property {string} note
 * @property {string} author
 * @property {boolean} estimated
 * @property {string} [take]
 * @property {import('../inspect/ring.js').Point} ring
 * @property {{width: number, height: number}} picture
 */

const DAY = 24 * 3_600_000;
const FURTHER = 7 * DAY;
const REFRESH_EVERY = 30_000;
const LATELY = 60_000; // as a relay has it
const TAIL = 10 * 60_000; // of the list, which is asked for again
const MOST_LISTED = 200;
const REPORT_PATIENCE = 30_000;

/** @type {(ms: number) => string} */
const lengthOf = (ms) => (ms < 120_000 ? `${Math.round(ms / 1000)} s` : `${Math.round(ms / 60_000)} min`);

export class Logbook {
  /** @type {Interval[]} */
  #spans = [];
  /** @type {import('./store.js').Period[]} */
  #withheld = [];
  /** @type {Finding[]} */
  #findings = [];
  #unreadable = 0;
  #range = { from: NaN, to: NaN };
  #listedAt = 0; // by the relays' clock
  #loads = 0;
  #reporting = false;
  #camera;
  #parts;
  #page;

  /**
   * @param {string} camera
   * @param {Record<string, HTMLElement>} parts
   * @param {{now: () => number, mayRead: boolean, goTo: (time: number) => void, open: (finding: Finding) => void}} page
   */
  constructor(camera, parts, page) {
    this.#camera = camera;
    this.#parts = parts;
    this.#page = page;
    parts.further.onclick = () => this.#load({ from: Math.max(0, this.#range.from - FURTHER), to: this.#range.from }, { ...this.#range, from: Math.max(0, this.#range.from - FURTHER) });
    setInterval(() => document.hidden || this.refresh(), REFRESH_EVERY);
  }

  /**
   * Lists the day on each side of a time, unless that time is listed.
   * @param {number} time
   */
  follow(time) {
    if (this.#range.from <= time && time < this.#range.to) return;
    [this.#spans, this.#findings, this.#range] = [[], [], { from: Math.max(0, time - DAY), to: time + DAY }];
    [this.#withheld, this.#listedAt] = [[], 0];
    this.refresh();
  }

  /** A long list is dear, so only its end is asked for again. */
  refresh() {
    return this.#range.to ? this.#load({ from: Math.max(this.#range.from, Math.min(this.#range.to, this.#listedAt) - TAIL), to: this.#range.to }, this.#range) : undefined;
  }

  /**
   * @param {Interval} part Whose recording is to be listed.
   * @param {Interval} range All that is then shown.
   */
  async #load(part, range) {
    const [own, now] = [++this.#loads, this.#page.now()];
    try {
      const [periods, found] = await Promise.all([list(this.#camera, part.from, part.to), this.#page.mayRead ? this.#listFindings(range) : undefined]);
      if (own !== this.#loads) return;
      const isOutside = (/** @type {Interval} */ { from, to }) => from < part.from || to > part.to;
      [this.#spans, this.#range] = [[...this.#spans.filter(isOutside), ...spansOf(periods)], range];
      this.#withheld = [...this.#withheld.filter(isOutside), ...periods.filter(({ withheld }) => withheld)];
      [this.#findings, this.#unreadable] = [found?.findings ?? [], found?.unreadable ?? 0];
      if (part.to === range.to) this.#listedAt = now;
      this.#draw(found?.failure);
    } catch (error) {
      if (own === this.#loads) write(this.#parts, { unlisted: `The list may be out of date. ${sentence(/** @type {Error} */ (error).message)}` });
    }
  }

  /** @param {Interval} range */
  async #listFindings({ from, to }) {
    const found = { findings: /** @type {Finding[]} */ ([]), unreadable: 0, failure: '' };
    try {
      for (let after = ''; after !== undefined;) {
        const listing = JSON.parse(await (await get(`/api/findings/${this.#camera}?${between(from, to)}&after=${after}`, { patience: REPORT_PATIENCE })).body.text());
        found.findings.push(...listing.findings.map((/** @type {{time: string}} */ finding) => ({ ...finding, at: Date.parse(finding.time) })));
        found.unreadable += listing.unreadable?.length ?? 0;
        after = listing.next;
      }
      return found;
    } catch (error) {
      return { findings: this.#findings, unreadable: this.#unreadable, failure: `Findings cannot be listed now. ${sentence(/** @type {Error} */ (error).message)}` };
    }
  }

  #draw(failure = '') {
    const flights = flightsOf(this.#spans, this.#findings);
    refill(this.#parts.flights, flights.slice(0, MOST_LISTED).map((flight) => this.#row(flight)));
    const [from, to] = [this.#range.from, this.#range.to].map((time) => utc(time, 0, 16));
    const remarks = [failure, this.#unreadable && `${this.#unreadable} of the findings cannot be read.`, flights.length > MOST_LISTED && `Only the last ${MOST_LISTED} are shown.`];
    const { why } = this.#withheld.at(-1) ?? {};
    const listed = `${flights.length ? 'Listed' : why ? 'None that you may open' : 'None'} from ${from}${this.#range.to < this.#listedAt ? ` to ${to}` : ' on'}, in UTC.`;
    write(this.#parts, { listed: why ? `${listed} Withheld: ${sentence(why)}` : listed, unlisted: remarks.filter(Boolean).join(' ') });
    this.#parts.further.hidden = false;
  }

  /** @param {import('./flights.js').Flight<Finding>} flight */
  #row({ from, to, recorded, findings }) {
    const isCut = from < this.#range.from + PAUSE || to > this.#range.to - PAUSE;
    const isLive = this.#spans.some((span) => span.from >= from && span.to <= to && Math.abs(this.#listedAt - span.to) < LATELY);
    const isCropped = this.#withheld.some((period) => period.to >= from - ROUNDING && period.from <= to + ROUNDING);
    const beyond = isCropped ? ', and more of it may be withheld' : isCut ? ', and it may go on beyond this list' : '';
    const about = recorded ? `${lengthOf(to - from)}${beyond}` : 'No recording is in the store';
    return el('li', {},
      el('button', { 'data-key': `flight ${from}`, onclick: () => this.#page.goTo(from) },
        el('b', {}, `${utc(from, 5, 16)} – ${utc(to, utc(to, 0, 10) === utc(from, 0, 10) ? 11 : 5, 16)}`), el('small', {}, about), ...isLive ? [el('small', { className: 'on' }, 'Recorded in the last minute')] : []),
      ...findings.map((finding) => el('button', { className: 'finding', 'data-key': finding.id, onclick: () => this.#page.open(finding) },
        el('bdi', {}, finding.note || '(no note)'), el('small', {}, `${finding.estimated ? 'About ' : ''}${utc(finding.at, 11, 19)}, by `, el('bdi', {}, finding.author)))),
      ...findings.length ? [el('button', { className: 'report', 'data-key': `report ${from}`, onclick: () => this.#report(from, to) }, 'Download the report')] : []);
  }

  /**
   * Promises a flight's ends as they are now. It may have gone on since it was listed, and have further findings.
   * @param {Interval} listed
   */
  async #present({ from, to }) {
    const end = Math.max(this.#range.to, to + DAY);
    const [periods, found] = await Promise.all([list(this.#camera, to, end), this.#listFindings({ from: this.#range.from, to: end })]);
    if (found.failure) throw new Error(found.failure);
    const same = flightsOf([...this.#spans, ...spansOf(periods)], found.findings).filter((flight) => flight.from <= to && flight.to >= from);
    return between(Math.min(from, ...same.map((flight) => flight.from)), Math.max(to, ...same.map((flight) => flight.to)));
  }

  /**
   * @param {number} from
   * @param {number} to
   */
  async #report(from, to) {
    if (this.#reporting) return;
    const [say, release] = [(/** @type {string} */ textContent, className = 'faint') => Object.assign(this.#parts.reported, { textContent, className }), guardUnsaved()];
    this.#reporting = true;
    try {
      say('Making the report…');
      const onProgress = (/** @type {number} */ _, /** @type {number} */ loaded) => say(`Fetching the report: ${(loaded / 1e6).toFixed(1)} MB`);
      const path = `/api/findings/${this.#camera}/report?${await this.#present({ from, to })}`;
      const { headers, body } = await get(path, { patience: REPORT_PATIENCE, pause: REPORT_PATIENCE, outlasts: OUTAGE, onProgress });
      this.refresh();
      const name = /filename="?([^"]+)/.exec(headers.get('Content-Disposition') ?? '')?.[1] ?? `${this.#camera}.zip`;
      await saveFile(new File([body], name, { type: 'application/zip' }));
      say(`Saved ${name}. Unpack it, and open report.html, which says if a clip is missing.`, 'good');
    } catch (error) {
      say(`The report was not saved. ${sentence(/** @type {Error} */ (error).message)}`, 'bad');
    }
    this.#reporting = false;
    release();
  }
}
