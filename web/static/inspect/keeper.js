// @ts-check
// Marking a finding, on either page, and seeing it into the store.

import { el, renewals } from '../page.js';
import { guardUnsaved, saveFile, warnUnsaved } from '../player/saving.js';
import { plainly } from '../player/tokenwords.js';
import { Refusal } from './hedged.js';
import { mark } from './marker.js';
import { jpegOf, newID } from './picture.js';
import { Rota } from './rota.js';
import { upload } from './upload.js';

/**
 * @typedef {object} Evidence All of a finding but its ring and its note. docs/guides/findings.md has the fields.
 * @property {ImageBitmap} image
 * @property {Blob} [jpeg] The camera's own file of that.
 * @property {{time: string, basis: string, dated_by: string, of: string, filmed_by?: string, take?: string}} frame
 * @property {import('../player/telemetry.js').Telemetry} [telemetry]
 * @property {string} [lack] Why it is less than was asked for.
 */

const MOST_NOTE = 500;
const PICTURE = { side: 8192, bytes: 8 << 20, qualities: [0.95, 0.85, 0.6] };
const LASTS = 2500; // media.TelemetryLasts
const WARN_AFTER = 30_000;

const rota = new Rota();
/** @type {Promise<unknown>} One is sent at a time, since they share a link. */
let turn = Promise.resolve();

/** @param {Evidence['telemetry']} telemetry */
const positionOf = (telemetry) => (telemetry && Object.keys(telemetry.values).length
  ? { values: telemetry.values, age_ms: Math.min(2 ** 31 - 1, Math.max(Math.round(telemetry.age), telemetry.stale ? LASTS + 1 : 0)), by_arrival: telemetry.byArrival }
  : undefined);

/** One finding on its way, and the row that says how that goes. */
class Saving {
  #status = el('small', { role: 'status' });
  #actions = el('span', { className: 'actions' });
  #camera;
  #title;

  /**
   * @param {string} camera
   * @param {string} note
   */
  constructor(camera, note) {
    this.#camera = camera;
    this.#title = `The finding${note && ` “${note}”`} of ${camera}`;
    /** @type {HTMLElement} */
    this.row = el('li', {}, el('small', { className: 'faint' }, `${new Date().toLocaleTimeString()}, ${camera}`), el('bdi', {}, note), this.#status, this.#actions);
  }

  /** @param {string} textContent */
  say(textContent, className = 'fair') {
    Object.assign(this.#status, { textContent, className });
  }

  /**
   * Reports, once the store has it or its author has let it go, which of those it was.
   * @param {string} finding
   * @param {Blob} picture
   */
  async persist(finding, picture) {
    const onProgress = (/** @type {number} */ share) => this.say(share < 1 ? `Not saved yet. Sending, ${Math.floor(100 * share)}%` : 'Not saved yet. Waiting for the store.');
    for (let warnAt = performance.now() + WARN_AFTER; ;) {
      let relay = '';
      const attempt = turn.then(() => upload({ relay: relay = rota.pick(), camera: this.#camera, finding, picture, onProgress }));
      turn = attempt.catch(() => {});
      const failure = await attempt.then(() => undefined, (error) => error);
      if (!failure) return true;
      const why = failure instanceof Refusal ? plainly(failure.message).replace(/\.$/, '') : 'no relay answers';
      if (failure instanceof Refusal && failure.isFinal) {
        if (!await this.#ask(why, finding, picture)) return false;
        continue;
      }
      this.say(`Not saved yet, and still trying: ${why}.`, 'bad');
      if (performance.now() > warnAt) {
        warnUnsaved(`${this.#title} has been slow to save: ${why}. Keep this page open until it says Saved.`);
        warnAt = Infinity;
      }
      await rota.fail(relay);
    }
  }

  /**
   * Promises whether to try again, which a new token does by itself.
   * @param {string} why
   * @param {string} finding
   * @param {Blob} picture
   * @returns {Promise<boolean>}
   */
  #ask(why, finding, picture) {
    const name = `${this.#camera}_${JSON.parse(finding).time.replaceAll(':', '')}_unsaved`;
    const keepHere = () => Promise.all([new File([picture], `${name}.jpg`), new File([finding], `${name}.json`)].map(saveFile));
    this.say(`Not saved: ${why}.`, 'bad');
    warnUnsaved(`${this.#title} was not saved: ${why}.`);
    return new Promise((resolve) => {
      renewals.addEventListener('change', () => resolve(true), { once: true });
      this.#actions.append(el('button', { onclick: () => resolve(true) }, 'Try again'), el('button', { onclick: () => keepHere().then(() => resolve(false)) }, 'Download it'));
    }).finally(() => this.#actions.replaceChildren());
  }
}

/**
 * Has a frame marked, and reports whether the store has come to have that finding.
 * @param {object} choice
 * @param {string} choice.camera
 * @param {ImageBitmap} choice.image As it is on the screen.
 * @param {Promise<Evidence>} choice.evidence Of the same frame.
 * @param {import('./ring.js').Point} choice.point
 * @param {(row: HTMLElement) => void} choice.show Is given what says how the saving goes.
 */
export async function keepFinding({ camera, image, evidence, point, show }) {
  const marked = await mark({
    title: `A finding of ${camera}`, hint: 'Click to move the ring.', placeholder: 'What is it?', verb: 'Save',
    maxLength: MOST_NOTE, image, point, sharper: evidence.then((best) => best.image),
  });
  if (!marked) return false;
  const [saving, release] = [new Saving(camera, marked.text), guardUnsaved()];
  show(saving.row);
  try {
    saving.say('Not saved yet. Fetching the sharp frame.');
    const { image: best, jpeg, frame, telemetry, lack } = await evidence;
    const picture = jpeg && jpeg.size <= PICTURE.bytes ? jpeg : await jpegOf(best, PICTURE);
    saving.say('Not saved yet. Sending.');
    const finding = JSON.stringify({ ...frame, note: marked.text, ring: { x: marked.x, y: marked.y }, position: positionOf(telemetry), nonce: newID() });
    if (!await saving.persist(finding, picture)) return false;
    saving.say(`Saved, at ${best.width}×${best.height}${lack ? `, as it was shown: ${lack}` : ''}.`, lack ? 'fair' : 'good');
    return true;
  } catch (error) {
    saving.say(`Not saved: ${/** @type {Error} */ (error).message}`, 'bad');
    warnUnsaved(`A finding of ${camera} was not saved.`);
    return false;
  } finally {
    release();
  }
}
