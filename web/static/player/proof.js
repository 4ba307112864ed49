// Both are a little stricter than the promise, which another clock judges.
export const FREEZE = 190;
const PROVEN_AFTER = 2100;

/** What a viewer carries to its next relay, so that it starts no higher than is safe, and need not start lower. */
export class Proof {
  /** What the last relay learnt of the link. It is opaque to us. */
  link;

  #proven = 0; // the last layer to be delivered for long enough without a freeze, or any lower since
  #run = { layer: 0, since: -Infinity, until: -Infinity };

  delivered(now, layer) {
    const run = this.#run;
    if (layer < 0) return;
    if (layer !== run.layer || now - run.until > FREEZE) Object.assign(run, { layer, since: now });
    run.until = now;
    if (layer < this.#proven || now - run.since >= PROVEN_AFTER) this.#proven = layer;
  }

  message() {
    return { layer: this.#proven, link: this.link };
  }
}
