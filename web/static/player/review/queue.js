// @ts-check

import { Download } from './download.js';

// A camera keeps twice as many stills, for all of its viewers.
const MOST_WAITING = 32;

/**
 * Fetches one player's stills in turn, since they share what its link has to spare. That can take longer than a camera
 * keeps a frame, so each that must wait is reserved at once. Those are in turn too: a relay allows a token two at a time.
 */
export class Queue {
  /** How many are on their way. */
  length = 0;
  /** @type {Promise<unknown>} */
  #fetching = Promise.resolve();
  /** @type {Promise<unknown>} */
  #reserving = Promise.resolve();

  /**
   * Promises what a Download finishes with.
   * @param {import('./download.js').Order} order
   * @param {() => void} onStart Is called when its turn has come.
   */
  async fetch(order, onStart) {
    if (this.length >= MOST_WAITING) throw new Error(`${MOST_WAITING} are on their way already`);
    const download = new Download(order);
    let waits = this.length++ > 0;
    const reserved = this.#reserving = this.#reserving.then(() => download.reserve(() => waits));
    const fetched = this.#fetching.then(async () => {
      waits = false;
      onStart();
      await reserved;
      return download.finish();
    }).finally(() => this.length--);
    this.#fetching = fetched.catch(() => {});
    return fetched;
  }
}
