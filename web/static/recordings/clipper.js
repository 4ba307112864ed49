// @ts-check

import { el } from '../page.js';
import { guardUnsaved, saveFile } from '../player/saving.js';
import { timesOf } from './arrivals.js';
import { ROUNDING, isSpoilt, nextSpoilt, spansOf, takesToSave } from './periods.js';
import { NewDamage, OUTAGE, clip, list } from './store.js';
import { verdict } from './verdict.js';
import { sentence, utc, write } from './words.js';

// A relay takes at most two minutes to cut a clip, and as a rule under a thirtieth of its length.
const patienceFor = (/** @type {number} */ length) => Math.min(130_000, 15_000 + length / 10);

/** The clip that is being chosen, and its download. */
export class Clipper {
  from = NaN;
  to = NaN;
  #camera;
  #parts;
  /** @type {AbortController | undefined} */
  #downloading;
  /** Names the clip that the receipts are of, in case another is chosen while it downloads. */
  #heading = el('p', { className: 'faint' });
  /** @type {HTMLElement[]} The receipts that stay when another clip is chosen. */
  #lasting = [];

  /**
   * @param {string} camera
   * @param {Record<string, HTMLElement>} parts
   */
  constructor(camera, parts) {
    this.#camera = camera;
    this.#parts = parts;
  }

  /**
   * @param {'from' | 'to'} end
   * @param {number} time
   */
  mark(end, time) {
    if (time !== this[end]) this.chooseAnew();
    this[end] = time;
    if (this.from > this.to) [this.from, this.to] = end === 'to' ? [this.to, this.from] : [this.from, NaN]; // a later start begins another clip
    this.#show();
  }

  /** Takes the receipts away, since they are of another clip than is now chosen. Word of what was not saved stays. */
  chooseAnew() {
    this.#heading.hidden = false;
    if (!this.#downloading) this.#parts.receipts.replaceChildren(...this.#lasting);
  }

  /**
   * Saves it, in as many files as it takes. A second call stops that.
   * @param {string} [take]
   */
  async download(take) {
    if (this.#downloading || !(this.from <= this.to)) return this.#downloading?.abort();
    const { fetched, receipts } = this.#parts;
    const { signal } = this.#downloading = new AbortController();
    const release = guardUnsaved();
    fetched.removeAttribute('value');
    receipts.replaceChildren(Object.assign(this.#heading, { hidden: true, textContent: `Of the earlier clip, ${utc(this.from, 11)} – ${utc(this.to, 11)}:` }));
    this.#show();
    // A frame's time is known to a millisecond, and may be that much early.
    const marks = { from: Math.floor(this.from) + 1, to: Math.floor(this.to) + 1 };
    /** @type {import('./verdict.js').Attempt} */
    const attempt = { marks, take, periods: [], files: [], owed: [{ take, from: marks.from }] };
    const failure = await this.#save(attempt, signal).catch(({ message }) => (signal.aborted ? 'You stopped it.' : sentence(message)));
    const lines = verdict(attempt, failure).map(({ text, className = '' }) => el('p', { className }, text));
    this.#heading.after(...lines);
    if (!this.#heading.hidden) this.#lasting = /** @type {HTMLElement[]} */ ([...receipts.children]); // the next mark may follow too soon to read them
    else this.#lasting = failure ? [this.#heading, lines[0]] : [];
    this.#downloading = undefined;
    release();
    return this.#show();
  }

  /**
   * Saves an attempt's files, and notes in it how far that has got.
   * @param {import('./verdict.js').Attempt} attempt
   * @param {AbortSignal} signal
   * @returns {Promise<undefined>}
   */
  async #save(attempt, signal) {
    const { fetched, receipts } = this.#parts;
    const { marks, files } = attempt;
    const onProgress = (/** @type {number} */ share) => fetched.setAttribute('value', `${share}`);
    attempt.periods = await list(this.#camera, marks.from, marks.to + 1); // first, so that it has nothing which the files lack
    attempt.owed = takesToSave(attempt.periods, marks, attempt.take).map((take) => ({ take, from: marks.from }));
    while (attempt.owed.length) {
      const [{ take, from }] = attempt.owed;
      const spoilt = nextSpoilt(attempt.periods, from, take);
      const to = Math.min(marks.to, (spoilt?.from ?? Infinity) - ROUNDING);
      let next = spoilt?.to ?? Infinity;
      const hasSpoilt = attempt.periods.some(isSpoilt);
      if (from <= to && (!hasSpoilt || spansOf(attempt.periods, take).some((span) => span.to > from && span.from <= to))) {
        const options = { signal, onProgress, patience: patienceFor(to - from), outlasts: OUTAGE };
        const part = await clip({ camera: this.#camera, from, to, take }, options).catch((error) => (error instanceof NewDamage ? undefined : Promise.reject(error)));
        if (!part) {
          attempt.periods = await list(this.#camera, marks.from, marks.to + 1);
          continue;
        }
        await saveFile(part.file);
        receipts.append(...receipt(part));
        files.push({ from: part.start, to: part.end, take });
        if (part.next <= to) ({ next } = part);
      }
      if (next <= marks.to) attempt.owed[0].from = next;
      else attempt.owed.shift();
    }
    if (files.length) return;
    attempt.owed = [{ take: attempt.take, from: marks.from }];
    throw new Error('All of its video is damaged in the store.');
  }

  #show() {
    const [from, to] = [this.from, this.to].map((time) => (time ? utc(time) : '–'));
    write(this.#parts, { from, to, download: this.#downloading ? 'Stop' : 'Download' });
    this.#parts.download.toggleAttribute('disabled', !this.#downloading && !(this.from <= this.to));
    this.#parts.fetched.hidden = !this.#downloading;
  }
}

/** @param {import('./store.js').Clip} saved */
function receipt(saved) {
  const { file, start, end, sha256, checked } = saved;
  const sum = new File([`${sha256}  ${file.name}\n`], `${file.name}.sha256`);
  return [
    el('p', {}, 'Saved ', el('b', {}, file.name), `, from ${utc(start)} to ${utc(end)} UTC. ${timesOf(saved)}`),
    el('p', {}, checked ? 'SHA-256, checked here: ' : 'SHA-256, which only a page on HTTPS can check: ', el('code', {}, sha256)),
    el('p', {}, el('button', { onclick: () => saveFile(sum) }, 'Save the checksum')),
  ];
}
