// A dead relay refuses nothing, so a race does not wait for one dial to fail
// before it starts the next.
const HEDGE = 500;
const MAX_DIALS = 4;
// How soon one relay is dialled again: at first, and after many refusals.
const SOONEST_AGAIN = 300;
const LATEST_AGAIN = 1500;
// A relay that fails is passed over for twice as long each time.
const LEAST_SHUN = 5000;
const MOST_SHUN = 300_000;
const MAX_RELAYS = 64;

/** Chooses which relays to offer sessions to, and when. */
export class Dialer {
  /** Why the last offer failed, until one succeeds. After one that is `denied`, nothing more is dialled. */
  refusal;

  #shell;
  #order = []; // best first
  #pending = new Map(); // candidates by session
  #nextDial = -Infinity;
  #insist = false; // the first relay asked may name a better one

  constructor(relays, shell) {
    this.#shell = shell;
    this.prefer(relays);
  }

  /** Moves relays to the front of the order. */
  prefer(relays) {
    const front = relays.map((relay) => this.#candidate(relay) ?? { relay, dialled: -Infinity, refusals: 0, shunned: -Infinity, shunFor: 0 });
    this.#order = [...new Set([...front, ...this.#order])].slice(0, MAX_RELAYS);
  }

  /** Returns lines in the order of their relays. */
  sorted(lines) {
    const rank = ({ relay }) => this.#order.indexOf(this.#candidate(relay)) >>> 0;
    return [...lines].sort((a, b) => rank(a) - rank(b));
  }

  shun(now, relay) {
    const candidate = this.#candidate(relay);
    if (!candidate) return;
    if (now - candidate.shunned > 4 * candidate.shunFor) candidate.shunFor = 0;
    candidate.shunFor = Math.min(Math.max(2 * candidate.shunFor, LEAST_SHUN), MOST_SHUN);
    candidate.shunned = now + candidate.shunFor;
  }

  /**
   * Dials the next relay if it is time, going round all but those `answering`.
   * Those that are `silent`, or have failed lately, come last, the latest last of all: they may have restarted.
   */
  race(now, answering, silent) {
    if (now < this.#nextDial || this.refusal?.denied) return;
    const rested = (c) => now - c.dialled >= Math.min(SOONEST_AGAIN * 2 ** c.refusals, LATEST_AGAIN);
    const failed = (c) => (silent.includes(c.relay) ? now : now < c.shunned ? c.shunned - c.shunFor : -Infinity);
    const [next] = this.#order
      .filter((c) => rested(c) && !answering.includes(c.relay))
      .sort((a, b) => a.dialled - b.dialled || failed(a) - failed(b));
    if (!next) return;
    if (this.#pending.size === MAX_DIALS) this.#giveUp(this.#pending.keys().next().value);
    // On a slow link, more handshakes at once would only slow each other.
    this.#nextDial = now + HEDGE * (this.#pending.size + 1);
    this.#dial(now, next, this.#insist || this.#pending.size > 0);
  }

  /** Ends a race. Dials under way may yet serve as the standby. */
  settle() {
    this.#insist = true;
    this.#nextDial = -Infinity;
    for (const candidate of this.#order) Object.assign(candidate, { dialled: -Infinity, refusals: 0 });
  }

  /** Dials the best relay for a standby, unless that is `standby` already or a dial is under way. */
  seekStandby(now, active, standby) {
    const best = this.#order.find(({ relay, shunned }) => relay !== active && (relay === standby || now >= shunned));
    for (const [id, candidate] of this.#pending) if (candidate !== best) this.#giveUp(id);
    if (best && best.relay !== standby && !this.#pending.size && !this.refusal?.denied) this.#dial(now, best, true);
  }

  /** Takes a session that has opened, and returns its relay. */
  opened(id) {
    this.refusal = undefined;
    return this.#take(id).relay;
  }

  /** Takes a session that never opened. */
  refused(now, id, refusal) {
    const candidate = this.#take(id);
    candidate.refusals++;
    this.#nextDial = -Infinity;
    if (refusal.elsewhere && refusal.relay) {
      // Hedges are given up: one that opened first would leave us where we were told not to be.
      for (const [other, { relay }] of this.#pending) if (relay !== refusal.relay) this.#giveUp(other);
      this.prefer([refusal.relay]);
      this.#insist = true;
      if (this.#pending.size) this.#nextDial = now + HEDGE;
      return;
    }
    if (refusal.relay && !this.#candidate(refusal.relay)) this.prefer([refusal.relay]);
    this.refusal = refusal;
    this.shun(now, candidate.relay);
  }

  #candidate(address) {
    return this.#order.find(({ relay }) => relay === address);
  }

  #dial(now, candidate, insist) {
    candidate.dialled = now;
    this.#pending.set(this.#shell.dial(candidate.relay, insist), candidate);
  }

  #take(id) {
    const candidate = this.#pending.get(id);
    this.#pending.delete(id);
    return candidate;
  }

  #giveUp(id) {
    this.#take(id);
    this.#shell.close(id);
  }
}
