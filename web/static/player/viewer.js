import { Clock } from './clock.js';
import { Kind, Why } from './control.js';
import { Dialer } from './dialer.js';
import { Handover } from './handover.js';
import { Line } from './line.js';
import { Remnant } from './remnant.js';

// How often a line is pinged: when in doubt, when active, and on standby.
const PROBE_EVERY = 60;
const ACTIVE_EVERY = 250;
const STANDBY_EVERY = 1000;
// There is doubt when a Ping is this late, or no frame has come for this long.
const OVERDUE = 120;
const STALLED = 120;
// For how long a standby must outdo the active line. It spans several Pings, so chance loss does not do it.
// It is doubled for SHAKEN after the standby has been late too, since the link is then at fault.
const LEAD = 2 * PROBE_EVERY;
const SHAKEN = 3000;
// When every line's Pings are this late, further relays are dialled.
const ALL_LATE = 350;
// A standby that the active line has outdone for this long is replaced.
const STANDBY_DEAD = 2500;
const MAX_SPARES = 3;
// A relay that has lost the camera is given this long to find it again.
const DRY_FOR = 850;
// A standby is dialled at a random time in this span, which keeps its handshake
// clear of the first keyframe, and a crowd's from coming at once.
const STANDBY_AFTER = 300;
const STANDBY_SPREAD = 1500;
const REPEAT_WISH = 2000;

const hasCamera = (line) => line.pong.why !== Why.NO_CAMERA;

/**
 * Watches one camera across sessions: it connects, keeps a standby, and fails
 * over, as docs/protocol.md lays down. It does no I/O and reads no clock.
 *
 * Silence cannot tell a dead relay from a gap in our own link. The standby can,
 * because it crosses the same link: a relay is at fault only when the standby
 * keeps answering Pings that the active line does not.
 *
 * The shell has dial(relay, insist), which returns a session's id; send(id,
 * message); close(id); and admit(id, clock), which lets a session's frames
 * through its Gate.
 */
export class Viewer {
  clock = new Clock();
  /** The highest layer to ask for, and whether to ask for the relay's view of the link. */
  wants = { maxLayer: 2, reports: false };

  #shell;
  #random;
  #dialer;
  #active;
  #spares = [];
  // For the next relay: the layer that the gate has proved, and what the last relay learnt of the link, unread.
  #proof = { layer: 0 };
  #epoch = 0;
  #failovers = 0;
  #remnant = new Remnant();
  #stumbled = -Infinity; // when a spare line last answered late
  #standbyAt;
  #handover;
  #frame = { at: -Infinity };
  #wished = {};
  #report;

  constructor(relays, shell, random) {
    this.#shell = shell;
    this.#random = random;
    this.#dialer = new Dialer(relays, shell);
  }

  state(now) {
    const active = this.#active;
    return {
      session: active?.id,
      relay: active?.relay,
      standby: this.#spares[0]?.relay,
      heard: Boolean(active) && active.late(now) < OVERDUE,
      layer: active?.pong.layer,
      why: active?.pong.why,
      late: this.#frame.late,
      report: active && now - this.#report?.at < 2 * ACTIVE_EVERY ? this.#report : undefined,
      refusal: this.#dialer.refusal?.detail,
      denied: this.#dialer.refusal?.denied,
      failovers: this.#failovers,
    };
  }

  opened(id) {
    const line = new Line(id, this.#dialer.opened(id), (message) => this.#shell.send(id, message));
    this.#spares = this.#dialer.sorted([...this.#spares, line]);
  }

  /** Takes a session that has ended, or never opened. */
  closed(now, id, refusal) {
    const line = this.#line(id);
    if (line) this.#abandon(now, line);
    else this.#dialer.refused(now, id, refusal);
  }

  receive(now, id, message) {
    const line = this.#line(id);
    if (!line) return;
    if (message.kind === Kind.PONG) this.#hearPong(now, line, message);
    if (message.kind === Kind.HANDOVER && line === this.#handover?.line) this.#handover.hear(message);
    if (line !== this.#active) return;
    if (message.kind === Kind.PROOF) this.#proof.link = message.link;
    if (message.kind === Kind.STATUS) this.#report = { ...message, at: now };
    if (message.kind === Kind.ROUTE) {
      line.hearRoute(message);
      this.#dialer.prefer(line.route.relays ?? []);
      this.#spares = this.#dialer.sorted(this.#spares);
    }
  }

  /** Takes the gate's verdict on a frame. */
  frame(now, id, { timestamp, late, refused, proven }) {
    this.#proof.layer = proven;
    if (id === this.#handover?.line.id) this.#completeHandover(now);
    if (id !== this.#active?.id) return;
    this.#frame = { at: now, late };
    if (refused) this.#active.send(Kind.PROOF, { layer: proven, refused });
    if (this.clock.disprovedBy(now, timestamp)) this.clock = new Clock();
  }

  /** Does what is due. It must be called every few tens of milliseconds. */
  advance(now) {
    if (this.#active && this.#spares.some((line) => this.#outdoes(now, line))) this.#abandon(now, this.#active);
    if (this.#handover?.line.late(now) > DRY_FOR) this.#abandon(now, this.#handover.line);
    if (!this.#active || (this.#active.route.leaving && !this.#remnant.at(now))) this.#moveOn(now);

    const active = this.#active;
    const troubled = !active || active.late(now) > OVERDUE;
    const starting = active && active.pong.epoch !== active.grant.epoch;
    const stalled = now - this.#frame.at > STALLED && now - this.#frame.at < 10 * STALLED;
    this.#pingAll(now, troubled || starting || stalled || active.route.leaving || active.route.dry);

    const relays = (late) => this.#lines().filter((line) => (line.late(now) >= ALL_LATE) === late).map(({ relay }) => relay);
    const answering = relays(false);
    if (!answering.length || (active?.route.adrift && now - this.#frame.at >= DRY_FOR)) {
      for (const line of this.#spares.slice(MAX_SPARES)) this.#drop(line);
      this.#dialer.race(now, answering, relays(true));
    } else if (!troubled && !this.#handover) {
      this.#keepStandby(now);
    }
  }

  #lines() {
    return this.#active ? [this.#active, ...this.#spares] : this.#spares;
  }

  #line(id) {
    return this.#lines().find((line) => line.id === id);
  }

  #hearPong(now, line, pong) {
    if (line !== this.#active && line.late(now) > OVERDUE) this.#stumbled = now;
    const asked = line.hearPong(now, pong);
    if (asked !== undefined && pong.clock !== undefined) this.clock.learn(asked, pong.clock);
    if (line === this.#handover?.line && pong.epoch === this.#handover.grant.epoch) this.#completeHandover(now);
    if (line === this.#active || line === this.#handover?.line) this.#shell.admit(line.id, this.clock);
  }

  #outdoes(now, spare) {
    const dry = this.#active.route.dry && now - this.#frame.at >= DRY_FOR;
    const lead = now - this.#stumbled < SHAKEN ? 2 * LEAD : LEAD;
    if (!spare.fresh(now)) return false;
    const refuge = this.#active.route.dry && this.#active.route.cut_off && !spare.pong.cutOff;
    return refuge || (dry && hasCamera(spare)) || spare.leadOver(this.#active) >= lead;
  }

  // An heir may start at any moment, so while there is one no other line is taken.
  #moveOn(now) {
    const ready = (this.#handover ? [this.#handover.line] : this.#spares).filter((line) => line.fresh(now));
    const line = ready.find(hasCamera) ?? ready.find(({ pong }) => !pong.cutOff) ?? ready[0];
    if (!line) return;
    const grant = () => ({ epoch: ++this.#epoch, ...line.terms() });
    if (!this.#active) this.#activate(now, line, this.#handover?.grant ?? grant());
    else this.#handover ??= new Handover(this.#active, line, grant(), this.#random);
  }

  #activate(now, line, grant) {
    this.#handover = undefined;
    this.#frame = { at: now };
    this.#spares = this.#spares.filter((spare) => spare !== line);
    this.#active = line;
    this.#standbyAt = undefined;
    this.#wished = {};
    this.#dialer.settle();
    line.activate(grant);
    this.#shell.admit(line.id, this.clock);
  }

  #completeHandover(now) {
    const { line, grant } = this.#handover;
    if (this.#active) {
      this.#dialer.shun(now, this.#active.relay);
      this.#drop(this.#active);
    }
    this.#activate(now, line, grant);
  }

  // A browser acknowledges packets by itself, and does not say when the last
  // one came. So the old relay's lease is counted from the closing.
  #abandon(now, line) {
    const { lease } = line === this.#handover?.line ? this.#handover.grant : line.grant;
    this.#remnant.add(now, lease, line.bond(now));
    if (line === this.#active) this.#failovers++;
    this.#dialer.shun(now, line.relay);
    this.#drop(line);
  }

  #drop(line) {
    if (line === this.#handover?.line) this.#handover = undefined;
    if (line === this.#active) this.#active = undefined;
    this.#spares = this.#spares.filter((spare) => spare !== line);
    this.#shell.close(line.id);
  }

  #pingAll(now, inDoubt) {
    const active = this.#active;
    // To name a partner is to ask that a seat be kept for the day when all its viewers come.
    // That may be refused where there is a seat for this one, who needs it now.
    const seated = active?.route.version > 0;
    const serving = seated && !active.route.dry && active.late(now) < OVERDUE;
    if (active?.due(now, inDoubt ? PROBE_EVERY : ACTIVE_EVERY)) {
      if (active.pong.epoch !== active.grant.epoch) active.send(Kind.PROOF, this.#proof);
      active.ping(now, seated ? this.#spares[0]?.relay : undefined, this.#remnant.at(now));
      this.#wish(now);
      if (this.wants.reports) active.send(Kind.STATUS);
    }
    for (const line of this.#spares) {
      if (!line.due(now, inDoubt ? PROBE_EVERY : line.late(now) > OVERDUE ? ACTIVE_EVERY : STANDBY_EVERY)) continue;
      line.ping(now, serving ? active.relay : undefined);
      if (line === this.#handover?.line) this.#handover.repeat(this.#proof, Math.max(0, active?.pong.layer ?? 0));
    }
  }

  #wish(now) {
    const cap = this.wants.maxLayer;
    if (cap === this.#wished.cap && this.#active.pong.epoch && now - this.#wished.at < REPEAT_WISH) return;
    this.#wished = { cap, at: now };
    this.#active.send(Kind.WISH, { cap });
  }

  // The work of calm times: to have one spare line, that answers, on the relay
  // that the camera itself would move to.
  #keepStandby(now) {
    const active = this.#active;
    const remote = (line) => line.pong?.cutOff && !active.route.cut_off && !active.route.dry;
    const dead = this.#spares.find((line) => line.relay === active.relay || remote(line) || active.leadOver(line) > STANDBY_DEAD);
    if (dead) this.#abandon(now, dead);
    if (this.#spares[0]?.answered > -Infinity) for (const line of this.#spares.slice(1)) this.#drop(line);
    this.#standbyAt ??= now + STANDBY_AFTER + STANDBY_SPREAD * this.#random();
    if (now >= this.#standbyAt || active.route.leaving) this.#dialer.seekStandby(now, active.relay, this.#spares[0]?.relay);
  }
}
