// @ts-check

import { el } from '../page.js';
import { saveFile } from '../player/still.js';
import { isUnchecked, lacking, takesToSave } from './periods.js';
import { clip, list } from './store.js';
import { UNCHECKED, sentence, titleOf, utc, write } from './words.js';

// A relay takes at most two minutes to cut a clip, and as a rule under a thirtieth of its length.
const patienceFor = (/** @type {number} */ length) => Math.min(130_000, 15_000 + length / 10);

const MOST_LISTED = 20;

// Chromium drops a page's downloads past ten in a second, and does not say so.
const BETWEEN_FILES = 250;
const SEVERAL = 'If the browser has asked whether this page may save several files, it has only the first until you allow that.';

const TIMED_BY = { capture: 'Times are of capture.', arrival: 'Times are of arrival: the camera’s own delay is not known.', recorded: 'Times are those at which a file was played.' };

/** The clip that is being chosen, and its download. */
export class Clipper {
  from = NaN;
  to = NaN;
  #camera;
  #parts;
  /** @type {AbortController | undefined} */
  #downloading;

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
    this[end] = time;
    if (this.from > this.to) this[end === 'from' ? 'to' : 'from'] = NaN;
    this.#show();
  }

  /**
   * Saves it, in as many files as it takes. A second call stops that.
   * @param {string} [take]
   */
  async download(take) {
    if (this.#downloading || !(this.from <= this.to)) return this.#downloading?.abort();
    const { fetched, receipts } = this.#parts;
    const { signal } = this.#downloading = new AbortController();
    const onProgress = (/** @type {number} */ share) => fetched.setAttribute('value', `${share}`);
    fetched.removeAttribute('value');
    receipts.replaceChildren();
    this.#show();
    // A frame's time is known to a millisecond, and may be that much early.
    const marks = { from: Math.floor(this.from) + 1, to: Math.floor(this.to) + 1 };
    let { from } = marks;
    try {
      const periods = await list(this.#camera, marks.from, marks.to + 1); // first, so that it has nothing which the files lack
      const files = [];
      for (const each of takesToSave(periods, marks, take)) {
        for ({ from } = marks; from <= marks.to;) {
          const part = await clip({ camera: this.#camera, from, to: marks.to, take: each }, { signal, onProgress, patience: patienceFor(marks.to - from) });
          if (files.length) await new Promise((resolve) => { setTimeout(resolve, BETWEEN_FILES); });
          saveFile(part.file);
          receipts.append(...receipt(part));
          files.push({ from: part.start, to: part.end });
          from = part.next;
        }
      }
      receipts.prepend(...account(lacking(periods, marks, files, take), isUnchecked(periods, marks, take)), ...files.length > 1 ? [el('p', {}, `It is in ${files.length} files. ${SEVERAL}`)] : []);
    } catch (error) {
      const why = signal.aborted ? 'You stopped it.' : sentence(/** @type {Error} */ (error).message);
      receipts.append(el('p', { className: 'bad' }, `Nothing was saved from ${utc(from, 11, 19)} on. ${why}`));
    }
    this.#downloading = undefined;
    return this.#show();
  }

  #show() {
    const [from, to] = [this.from, this.to].map((time) => (time ? utc(time) : '–'));
    write(this.#parts, { from, to, download: this.#downloading ? 'Stop' : 'Download' });
    this.#parts.download.toggleAttribute('disabled', !this.#downloading && !(this.from <= this.to));
    this.#parts.fetched.hidden = !this.#downloading;
  }
}

/**
 * @param {import('./store.js').Period[]} holes All that are known between the marks.
 * @param {boolean} unchecked
 */
function account(holes, unchecked) {
  const count = holes.length;
  return [
    ...count ? [el('p', { className: 'bad' }, `It has ${count} ${count > 1 ? 'holes' : 'hole'}.`)] : [],
    ...unchecked ? [el('p', {}, UNCHECKED)] : [],
    ...count || unchecked ? [] : [el('p', { className: 'good' }, 'It has no hole.')],
    ...holes.slice(0, MOST_LISTED).map((hole) => el('p', {}, `${utc(hole.from, 11)} – ${utc(hole.to, 11)}: ${titleOf(hole)}. ${sentence(hole.why)}`)),
    ...count > MOST_LISTED ? [el('p', {}, `And ${count - MOST_LISTED} more.`)] : [],
  ];
}

/** @param {import('./store.js').Clip} clip */
function receipt({ file, start, end, basis, sha256, checked }) {
  const sum = new File([`${sha256}  ${file.name}\n`], `${file.name}.sha256`);
  return [
    el('p', {}, 'Saved ', el('b', {}, file.name), `, from ${utc(start)} to ${utc(end)} UTC. ${TIMED_BY[basis]}`),
    el('p', {}, checked ? 'SHA-256, checked here: ' : 'SHA-256, which only a page on HTTPS can check: ', el('code', {}, sha256)),
    el('p', {}, el('button', { onclick: () => saveFile(sum) }, 'Save the checksum')),
  ];
}
