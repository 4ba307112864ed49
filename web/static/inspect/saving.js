// @ts-check
// Seeing a finding into the store, and saying how that goes.

import { el, renewals } from '../page.js';
import { remindUnsaved, saveFile, warnUnsaved } from '../player/saving.js';
import { plainly } from '../player/tokenwords.js';
import { Refusal } from './hedged.js';
import { Rota } from './rota.js';
import { upload } from './upload.js';

const WITHDRAWN = 409;

const rota = new Rota();
/** @type {Promise<unknown>} One is sent at a time, since they share a link. */
let turn = Promise.resolve();

/** @type {Map<Saving, string>} Those that are not saved, with why the last try failed. */
const unsaved = new Map();

// A row may be below the fold, or outside a picture that fills the screen.
function remind() {
  const why = [...unsaved.values()].findLast(Boolean);
  const which = unsaved.size > 1 ? `${unsaved.size} findings` : [...unsaved.keys()][0]?.title;
  remindUnsaved(unsaved, which ? `Not saved yet: ${which}.${why ? ` ${why.replace(/^./, (first) => first.toUpperCase())}.` : ''}` : '');
}

/** One finding on its way, and the row that says how that goes. */
export class Saving {
  #status = el('small', { role: 'status' });
  #actions = el('span', { className: 'actions' });
  #entry;

  /** @param {import('./outbox.js').Entry} entry */
  constructor(entry) {
    const { camera, note, entered } = this.#entry = entry;
    const date = new Date(entered);
    const when = date.toDateString() === new Date().toDateString() ? date.toLocaleTimeString() : date.toLocaleString();
    this.title = `the finding${note && ` “${note}”`} of ${camera}`;
    /** @type {HTMLElement} */
    this.row = el('li', {}, el('small', { className: 'faint' }, `${when}, ${camera}`), el('bdi', {}, note), this.#status, this.#actions);
    this.#note('');
  }

  /** @param {string} textContent */
  say(textContent, className = 'fair') {
    Object.assign(this.#status, { textContent, className });
  }

  /** @param {string} why */
  #note(why) {
    unsaved.set(this, why);
    remind();
  }

  /** @param {string} why It will not be tried again. */
  giveUp(why) {
    this.say(`Not saved: ${why}`, 'bad');
    warnUnsaved(`Not saved: ${this.title}. ${why}`);
  }

  end() {
    unsaved.delete(this);
    remind();
  }

  /**
   * Reports, once the store has it or its author has let it go, which of those it was.
   * @param {import('./outbox.js').Frame} frame
   */
  async persist({ jpeg, fields, size, lack }) {
    const { id: nonce, camera, note, ring } = this.#entry;
    const [finding, picture] = [JSON.stringify({ ...fields, note, ring, nonce }), new Blob([jpeg], { type: 'image/jpeg' })];
    const onProgress = (/** @type {number} */ share) => this.say(share < 1 ? `Not saved yet. Sending, ${Math.floor(100 * share)}%` : 'Not saved yet. Waiting for the store.');
    this.say('Not saved yet. Sending.');
    for (;;) {
      let relay = '';
      const attempt = turn.then(() => upload({ relay: relay = rota.pick(), camera, finding, picture, onProgress }));
      turn = attempt.catch(() => {});
      const failure = await attempt.then(() => undefined, (error) => error);
      if (!failure) break;
      if (failure.status === WITHDRAWN) {
        this.say('It was saved, and has since been withdrawn.', 'faint');
        return false;
      }
      const why = failure instanceof Refusal ? plainly(failure.message).replace(/\.$/, '') : 'no relay answers';
      this.#note(why);
      if (failure instanceof Refusal && failure.isFinal) {
        if (!await this.#ask(why, finding, picture)) return false;
        continue;
      }
      this.say(`Not saved yet, and still trying: ${why}.`, 'bad');
      await rota.fail(relay);
    }
    this.say(`Saved, at ${size}${lack ? `, as it was shown: ${lack}` : ''}.`, lack ? 'fair' : 'good');
    return true;
  }

  /**
   * Promises whether to try again, which a new token does by itself.
   * @param {string} why
   * @param {string} finding
   * @param {Blob} picture
   * @returns {Promise<boolean>}
   */
  #ask(why, finding, picture) {
    const name = `${this.#entry.camera}_${JSON.parse(finding).time.replaceAll(':', '')}_unsaved`;
    const keepHere = () => Promise.all([new File([picture], `${name}.jpg`), new File([finding], `${name}.json`)].map(saveFile));
    this.say(`Not saved: ${why}.`, 'bad');
    return new Promise((resolve) => {
      renewals.addEventListener('change', () => resolve(true), { once: true });
      this.#actions.append(el('button', { onclick: () => resolve(true) }, 'Try again'), el('button', { onclick: () => keepHere().then(() => resolve(false)) }, 'Download it'));
    }).finally(() => this.#actions.replaceChildren());
  }
}
