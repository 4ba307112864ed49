/** What is left of the leases of relays that the viewer has left. The next relay is told, and waits it out. */
export class Remnant {
  #ends = -Infinity;
  #bond = 0;

  /** Takes a lease that starts now, with the bond that covers it or 0. A bond speaks for one lease only. */
  add(now, lease, bond) {
    if (!lease) return;
    this.#bond = now >= this.#ends ? bond : 0;
    this.#ends = Math.max(this.#ends, now + lease);
  }

  /** The fields for an activation, or undefined if nothing is left. */
  at(now) {
    return now < this.#ends ? { wait: Math.ceil(this.#ends - now), bond: this.#bond } : undefined;
  }
}
