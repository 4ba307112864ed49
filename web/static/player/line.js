import { Kind } from './control.js';

// A round trip that has not been measured is taken to be this.
const FIRST_RTT = 100;
// Answers to Pings sent further apart than this are not one run.
const RUN_GAP = 310;
// A relay that spoke this lately has a stamp worth echoing.
const FRESH = 160;
// What a lease allows beyond the round trip: for queues, and for reports that
// are waited for, lost, or read late.
const LEASE_SLACK = 800;
const LONGEST_LEASE = 1500;
// A pledge must last from one Pong until the line is closed, round trips aside.
const PLEDGE = 700;
// Standing is said this many times, since nothing acknowledges it.
const REPEATS = 3;

const stampAt = (now) => Math.floor(now) >>> 0;

/** When a stamp of ours was made, rounded down, or undefined if not in the last minute. */
function instantOf(stamp, now) {
  const ago = (stampAt(now) - stamp) >>> 0;
  return stamp && ago < 60_000 ? Math.floor(now) - ago : undefined;
}

/** One open session, and what its Pings have shown. */
export class Line {
  /** What its Pings carry: epoch 0 is a standby's. */
  grant = { epoch: 0, lease: 0 };
  pong;
  pongAt = -Infinity;
  route = { version: 0 };
  /** When the newest Ping to be answered was sent. Those since runStart were answered without a long gap. */
  answered = -Infinity;
  runStart = -Infinity;

  #send;
  #rtt;
  #pinged = -Infinity;
  #waiting; // when the first Ping after `answered` was sent
  #partner;
  #untold = 0;
  #pledged = { bond: 0, until: -Infinity };

  constructor(id, relay, send) {
    this.id = id;
    this.relay = relay;
    this.#send = send;
  }

  send(kind, fields) {
    this.#send({ kind, ...fields });
  }

  /** How far past its expected answer the oldest open Ping is. */
  late(now) {
    return this.#waiting === undefined ? 0 : now - this.#waiting - (this.#rtt ?? FIRST_RTT);
  }

  /** A lease and a pledge long enough for this line's round trip. */
  terms() {
    const rtt = Math.round(this.#rtt ?? FIRST_RTT);
    return { lease: Math.min(LEASE_SLACK + rtt, LONGEST_LEASE), pledge: PLEDGE + 2 * rtt };
  }

  /** The bond that the relay has pledged for whatever it has sent until now, or 0. */
  bond(now) {
    return now < this.#pledged.until ? this.#pledged.bond : 0;
  }

  fresh(now) {
    return now - this.pongAt < FRESH;
  }

  /** For how long this line has kept answering Pings sent since the last that `other` answered or is owed. */
  leadOver(other) {
    return other.#waiting === undefined ? 0 : this.answered - Math.max(this.runStart, other.#waiting);
  }

  /** Makes its Pings carry a grant, starting at once. */
  activate(grant) {
    this.grant = grant;
    this.#pinged = -Infinity;
  }

  due(now, every) {
    return now - this.#pinged >= every;
  }

  /** Sends a Ping, and says where the viewer's other line is and what is left of earlier leases. */
  ping(now, partner, remnant) {
    this.#pinged = now;
    this.#waiting ??= now;
    if (partner && partner !== this.#partner) [this.#partner, this.#untold] = [partner, REPEATS];
    if (this.#untold-- > 0) this.#sendStanding();
    this.send(Kind.PING, { sent: stampAt(now), echo: this.pong?.sent ?? 0, ...this.grant, ...remnant });
  }

  /** Takes a Pong, and returns when its Ping was sent, if that is known. */
  hearPong(now, pong) {
    if (!this.pong || ((pong.sent - this.pong.sent) | 0) >= 0) [this.pong, this.pongAt] = [pong, now];
    const asked = instantOf(pong.echo, now);
    if (asked > this.answered) {
      if (pong.bond) this.#pledged = { bond: pong.bond, until: asked + this.grant.pledge };
      if (asked - this.answered > RUN_GAP) this.runStart = asked;
      this.answered = asked;
      this.#waiting = stampAt(this.#pinged) === pong.echo ? undefined : this.#pinged;
      // A fall is believed at once. A rise is mostly a queue, and passes.
      const rtt = now - asked;
      this.#rtt = rtt > this.#rtt ? this.#rtt + Math.min(rtt - this.#rtt, this.#rtt) / 8 : rtt;
    }
    return asked;
  }

  hearRoute(route) {
    if (route.version >= this.route.version) this.route = route;
    this.#sendStanding();
  }

  #sendStanding() {
    this.send(Kind.STANDING, { route: this.route.version, partner: this.#partner });
  }
}
