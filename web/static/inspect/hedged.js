// @ts-check
// Asking whichever relay answers first. It is for requests that are safe to make twice.

import { knownRelays, token } from '../page.js';
import { fetchWithToken } from '../player/http.js';

const MOST_TRIED = 4;

let lastGood = '';

/** A relay's refusal. */
export class Refusal extends Error {
  /**
   * @param {string} words
   * @param {number} status
   */
  constructor(words, status) {
    super(words);
    this.status = status;
  }

  /** Whether no other relay, and no later try, would answer otherwise. */
  get isFinal() {
    return this.status < 500 && this.status !== 429 || this.status === 501;
  }
}

/**
 * Promises the first good answer. The next relay is asked as soon as one fails, or has taken `after` milliseconds.
 * If none is good, it promises the last that came, or is rejected.
 * @template T
 * @param {string} path
 * @param {{method?: string, body?: string, keepalive?: boolean, after: number, patience: number, isGood?: (answer: T) => boolean, onSilence?: () => void}} how `onSilence` is called for a request that may have been heard, and got no answer.
 * @returns {Promise<T>}
 */
export function hedged(path, { method, body, keepalive, after, patience, isGood = () => true, onSilence }) {
  const relays = [...new Set([lastGood, ...knownRelays()])].filter(Boolean).slice(0, MOST_TRIED);
  let [resolve, reject] = /** @type {[(answer: T) => void, (error: Error) => void]} */ ([() => {}, () => {}]);
  /** @type {Promise<T>} */
  const promise = new Promise((...ends) => { [resolve, reject] = ends; });
  const over = new AbortController();
  let [asking, timer] = [0, 0];
  let conclude = () => reject(new Error('no relay answers'));
  let answered = false;

  async function askNext() {
    const relay = relays.shift();
    if (!relay || over.signal.aborted) return void (asking || conclude());
    clearTimeout(timer);
    timer = setTimeout(() => {
      if (!over.signal.aborted) onSilence?.();
      askNext();
    }, after);
    asking++;
    try {
      const signal = AbortSignal.any([over.signal, AbortSignal.timeout(patience)]);
      const response = await fetchWithToken(relay + path, token, { method, body, keepalive, signal, headers: { 'Content-Type': 'application/json' } });
      const answer = await response.json();
      if (!response.ok) throw new Refusal(answer.error, response.status);
      [conclude, answered] = [() => resolve(answer), true];
      if (isGood(answer)) {
        lastGood = relay;
        return conclude();
      }
    } catch (error) {
      if (error instanceof Refusal && error.isFinal) return reject(error);
      if (error instanceof Refusal && !answered) conclude = () => reject(error);
      if (!(error instanceof Refusal || over.signal.aborted)) onSilence?.();
    }
    asking--;
    return askNext();
  }

  askNext();
  return promise.finally(() => over.abort());
}
