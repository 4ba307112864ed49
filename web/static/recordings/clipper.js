// @ts-check

import { el } from '../page.js';
import { saveFile } from '../player/still.js';
import { clip } from './store.js';
import { sentence, utc, write } from './words.js';

// A relay takes at most two minutes to cut a clip, and as a rule under a thirtieth of its length.
const patienceFor = (/** @type {number} */ length) => Math.min(130_000, 15_000 + length / 10);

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
    let from = this.from + 1;
    try {
      for (const to = this.to + 1; from <= to;) {
        const part = await clip({ camera: this.#camera, from, to, take }, { signal, onProgress, patience: patienceFor(to - from) });
        saveFile(part.file);
        receipts.append(...receipt(part));
        from = part.next;
      }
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

/** @param {import('./store.js').Clip} clip */
function receipt({ file, start, end, basis, holes, sha256, checked }) {
  const sum = new File([`${sha256}  ${file.name}\n`], `${file.name}.sha256`);
  return [
    el('p', {}, 'Saved ', el('b', {}, file.name), `, from ${utc(start)} to ${utc(end)} UTC. ${TIMED_BY[basis]}`),
    el('p', { className: holes ? 'bad' : 'good' }, holes ? `It has ${holes} ${holes > 1 ? 'holes' : 'hole'}.` : 'It has no hole.'),
    el('p', {}, checked ? 'SHA-256, checked here: ' : 'SHA-256, which only a page on HTTPS can check: ', el('code', {}, sha256)),
    el('p', {}, el('button', { onclick: () => saveFile(sum) }, 'Save the checksum')),
  ];
}
