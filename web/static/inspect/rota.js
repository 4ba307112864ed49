// @ts-check

import { knownRelays } from '../page.js';

const SHUNNED_FOR = 10_000;
const [SOON, LATER] = [100, 1000];

/** Which relay to try next. */
export class Rota {
  /** @type {Map<string, number>} */
  #failedAt = new Map();

  #isShunned(/** @type {string} */ relay) {
    return performance.now() - (this.#failedAt.get(relay) ?? -Infinity) < SHUNNED_FOR;
  }

  /**
   * Returns one that has not failed lately, and if it can, not one that is in use. Otherwise it returns the one that failed longest ago.
   * @param {string} [inUse]
   */
  pick(inUse) {
    const sound = knownRelays().filter((relay) => !this.#isShunned(relay));
    const byFailure = knownRelays().sort((a, b) => Number(this.#failedAt.get(a)) - Number(this.#failedAt.get(b)));
    return sound.find((relay) => relay !== inUse) ?? sound[0] ?? byFailure[0];
  }

  /**
   * Notes a failure, and promises the time for the next try.
   * @param {string} relay
   */
  fail(relay) {
    this.#failedAt.set(relay, performance.now());
    return new Promise((resolve) => { setTimeout(resolve, knownRelays().every((other) => this.#isShunned(other)) ? LATER * (0.5 + Math.random()) : SOON); });
  }
}
