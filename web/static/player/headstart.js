// @ts-check
// What a player can do while a first visit downloads the module: show a still, and connect.

import { takePreview } from './preview.js';
import { dialAhead, loading } from './watch.js';

/** @import { Order, Preview } from './preview.js' */

// A download that is not half done after SLOW_AFTER is from the network, and not from the cache.
const SLOW_AFTER = 70;
// A relay keeps a silent session's seat for some seconds. The module's end is mostly zeros, so about half of the time that is said to be left is.
const DIAL_WITHIN = 5000;
// If the download's first bytes took FAR, a dial takes about as long as the rest of it, and begins at once.
const FAR = 250;

// The files of review/. Imported at once, they would put a fifth of a second of queue in front of a thin link's first frames.
const REVIEW = ['review', 'captions', 'controls', 'cursor', 'download', 'magnifier', 'pictures', 'queue', 'sharp', 'sharpened', 'timeline', 'zoom'];
const MOST_GENTLY = 2500; // a far link would take longer, and has no live picture to spare

/** Brings them into the browser's cache one at a time. In a portal's own bundle they are not there to fetch. */
async function fetchReviewGently() {
  const folder = import.meta.url.replace(/headstart\.js$/, ''); // scripts/pack-player makes this empty
  const signal = AbortSignal.timeout(MOST_GENTLY);
  for (const name of folder.includes('/static/v-') ? REVIEW : []) {
    await (await fetch(`${folder}review/${name}.js`, { signal })).blob();
    await new Promise((resolve) => setTimeout(resolve, 40));
  }
}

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
    const { begun, left = Infinity, waited = 0, codecs } = /** @type {{begun?: boolean, left?: number, waited?: number, codecs?: string[]}} */ (loading);
    if (begun) this.#timer ??= setTimeout(() => this.#judge(), SLOW_AFTER);
    if (this.#slow && (left < DIAL_WITHIN || waited > FAR) && codecs?.length) this.#call ??= dialAhead(this.#order());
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

  /** Promises a time to import the controls for looking again. Call it at the first frame. */
  async roomForReview() {
    if (this.#slow) await fetchReviewGently().catch(() => {}); // the import will try again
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
