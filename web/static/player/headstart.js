// @ts-check
// What a player can do while a first visit downloads the module: show a still, and connect.

import { takePreview } from './preview.js';
import { dialAhead, loading } from './watch.js';

/** @import { Order, Preview } from './preview.js' */

// A download that is not half done after SLOW_AFTER is from the network, and not from the cache.
const SLOW_AFTER = 70;
// A relay keeps a silent session for some seconds. The module's end is mostly zeros, so about half of the time that is said to be left is.
const DIAL_WITHIN = 5000;

export class HeadStart {
  /** @type {Preview | undefined} */
  preview;
  #order;
  #onPreview;
  #closed = false;
  #slow = false;
  /** @type {number | undefined} */
  #timer;
  /** @type {ReturnType<typeof dialAhead> | undefined} */
  #call;

  /**
   * @param {() => Order} order
   * @param {() => void} onPreview
   */
  constructor(order, onPreview) {
    this.#order = order;
    this.#onPreview = onPreview;
  }

  /** Is called whenever the download has got further. */
  follow() {
    const { begun, left = Infinity, codecs } = /** @type {{begun?: boolean, left?: number, codecs?: string[]}} */ (loading);
    if (begun) this.#timer ??= setTimeout(() => this.#judge(), SLOW_AFTER);
    if (this.#slow && left < DIAL_WITHIN && codecs?.length) this.#call ??= dialAhead(this.#order());
  }

  #judge() {
    this.#slow = loading.progress < 0.5;
    if (!this.#slow) return;
    takePreview(this.#order()).then((preview) => {
      if (this.#closed) return;
      this.preview = preview;
      this.#onPreview();
    }, () => {}); // the video will say what is wrong
  }

  /** Gives up the call that it has made, if any. */
  takeCall() {
    const call = this.#call;
    this.#call = undefined;
    return call;
  }

  close() {
    clearTimeout(this.#timer);
    this.#closed = true;
    this.takeCall()?.close();
    this.preview?.element.remove();
  }
}
