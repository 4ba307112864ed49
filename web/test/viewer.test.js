import assert from 'node:assert/strict';
import test from 'node:test';

import { Kind, Why, decode, encode } from '../static/player/control.js';
import { Viewer } from '../static/player/viewer.js';

const ONE_WAY = 20;
const STEP = 10;
const BOND = 77;

/** A viewer and three relays, a, b and c, that keep the protocol, in virtual time. */
class World {
  now = 1e6;
  relays = { a: {}, b: {}, c: {} }; // each may be dead, leaving, adrift or cutOff, or have a refusal
  linkDown = false;
  proven = 2;
  sessions = [];
  sent = []; // {at, relay, message}
  frames = []; // {at, relay}, as the relays sent them
  #events = [];

  constructor(relays = ['a', 'b', 'c']) {
    this.viewer = new Viewer(relays, {
      dial: (relay, insist) => this.#dial(relay, insist),
      send: (id, message) => this.#send(this.sessions[id], message),
      close: (id) => (this.sessions[id].closed = true),
      admit: (id) => (this.sessions[id].admitted = true),
    }, () => 0.5);
  }

  get state() { return this.viewer.state(this.now); }

  run(duration) {
    for (const end = this.now + duration; this.now < end; this.now += STEP) {
      while (this.#events[0]?.at <= this.now) this.#events.shift().happen();
      for (const session of this.sessions) this.#feed(session);
      this.viewer.advance(this.now);
    }
    return this;
  }

  #cross(session, happen, delay = ONE_WAY) {
    if (this.linkDown || this.relays[session.relay].dead) return;
    this.#events.push({ at: this.now + delay, happen: () => session.closed || happen() });
    this.#events.sort((x, y) => x.at - y.at);
  }

  #dial(relay, insist) {
    const session = { id: this.sessions.length, relay, insist, epoch: 0 };
    const { refusal } = this.relays[relay];
    this.sessions.push(session);
    if (refusal) this.#cross(session, () => this.viewer.closed(this.now, session.id, refusal));
    else this.#cross(session, () => this.viewer.opened(session.id), 10 * ONE_WAY);
    return session.id;
  }

  #send(session, message) {
    this.sent.push({ at: this.now, relay: session.relay, message });
    const reply = (answer) => this.#cross(session, () => this.viewer.receive(this.now, session.id, answer));
    this.#cross(session, () => {
      const { leaving, adrift, cutOff } = this.relays[session.relay];
      if (message.kind === Kind.HANDOVER && message.to === session.relay) {
        session.handover = message;
        reply(message);
      } else if (message.kind === Kind.HANDOVER) {
        const heir = this.sessions.find(({ handover }) => handover?.ticket === message.ticket);
        session.released = true;
        Object.assign(heir, { epoch: message.epoch, until: message.echo + message.lease_ms });
      } else if (message.kind === Kind.PING) {
        if (message.epoch) {
          session.from ??= this.now + (message.wait ?? 0);
          Object.assign(session, { epoch: message.epoch, until: message.echo + message.lease });
        }
        reply({ kind: Kind.PONG, bond: message.pledge && BOND, cutOff, sent: this.now, echo: message.sent, epoch: session.epoch, clock: 90 * this.now, layer: 2, why: adrift ? Why.NO_CAMERA : Why.BEST });
        const relays = Object.keys(this.relays).filter((relay) => relay !== session.relay);
        if (session.epoch) reply({ kind: Kind.ROUTE, version: 1, relays, leaving, dry: adrift, adrift, cut_off: cutOff });
      }
    });
  }

  #feed(session) {
    const { dead, adrift } = this.relays[session.relay];
    if (this.now % 30 || !(this.now < session.until) || this.now < session.from || session.released || dead || adrift) return;
    const timestamp = 90 * this.now;
    this.frames.push({ at: this.now, relay: session.relay });
    this.#cross(session, () => this.viewer.frame(this.now, session.id, { timestamp, proven: this.proven }));
  }

  longestGap() {
    return Math.max(...this.frames.slice(1).map(({ at }, i) => at - this.frames[i].at));
  }

  /** The relays that sent video, in turn. One that sent beside another comes up more than once. */
  senders() {
    return this.frames.map(({ relay }) => relay).filter((relay, i, all) => relay !== all[i - 1]).join('');
  }
}

test('a viewer joins its first relay, and keeps one standby on the next', () => {
  const world = new World().run(20_000);
  assert.deepEqual(world.sessions.map(({ relay, insist }) => [relay, insist]), [['a', false], ['b', true]]);
  assert.equal(world.senders(), 'a');
  assert.equal(world.state.standby, 'b');
});

test('one relay’s address is enough to find a standby', () => {
  assert.equal(new World(['c']).run(3000).state.standby, 'a');
});

test('a viewer goes where it is sent, and insists there', () => {
  const world = new World();
  world.relays.a.refusal = { elsewhere: true, relay: 'c' };
  world.run(1000);
  assert.equal(world.state.relay, 'c');
  assert.ok(world.sessions[1].insist);
});

test('a bad token is shown, and not tried again', () => {
  const world = new World();
  world.relays.a.refusal = { denied: true, detail: 'Expired.' };
  world.run(10_000);
  assert.equal(world.state.refusal, 'Expired.');
  assert.equal(world.sessions.length, 1);
});

test('a camera that is away is asked for calmly, and watched when it comes', () => {
  const world = new World();
  for (const relay of Object.values(world.relays)) relay.refusal = { detail: 'Nobody is publishing.' };
  world.run(30_000);
  assert.ok(world.sessions.length < 70, `${world.sessions.length} offers`);
  for (const relay of Object.values(world.relays)) relay.refusal = undefined;
  assert.ok(world.run(2000).frames.length);
});

for (const [rule, dead, heir, limit] of [
  ['a dead relay gives way to the standby', 'a', 'b', 1500],
  ['a dead standby too gives way to a third', 'ab', 'c', 2000],
]) {
  test(rule, () => {
    const world = new World().run(5000);
    for (const relay of dead) world.relays[relay].dead = true;
    world.run(10_000);
    assert.equal(world.senders(), `a${heir}`);
    assert.ok(world.longestGap() <= limit, `${world.longestGap()} ms`);
  });
}

test('a viewer that needs a seat now does not ask that one be kept for later', () => {
  const world = new World().run(5000);
  world.relays.a.dead = world.relays.b.dead = true;
  const partners = world.run(3000).sent.filter(({ relay }) => relay === 'c').map(({ message }) => message.partner);
  assert.equal(world.senders(), 'ac');
  assert.ok(!partners.includes('a'));
});

test('the standby does not start while the old relay may still send', () => {
  const world = new World().run(5000);
  world.viewer.closed(world.now, world.state.session, {});
  world.sessions[0].closed = true; // the relay does not know, and sends until its lease ends
  assert.equal(world.run(5000).senders(), 'ab');
});

test('the standby is given the bond of a relay that has just pledged it, and no other', () => {
  for (const [unheardFor, want] of [[0, BOND], [2000, 0]]) {
    const world = new World().run(5000);
    world.relays.a.dead = true;
    world.linkDown = true;
    world.run(unheardFor).linkDown = false;
    const { message } = world.run(3000).sent.find(({ relay, message }) => relay !== 'a' && message.epoch);
    assert.equal(message.bond, want, `after ${unheardFor} ms`);
  }
});

test('an outage of the viewer’s own link is not taken for a relay’s death', () => {
  for (const outage of [300, 1000, 2040, 6000]) {
    const world = new World().run(5000);
    world.linkDown = true;
    world.run(outage).linkDown = false;
    world.run(5000);
    assert.equal(world.senders(), 'a', `after ${outage} ms`);
    assert.ok(world.now - world.frames.at(-1).at < 50);
  }
});

test('a dead standby is replaced, and the picture does not notice', () => {
  const world = new World().run(5000);
  world.relays.b.dead = true;
  assert.equal(world.run(4800).state.standby, 'c');
  assert.equal(world.longestGap(), 30);
});

test('a relay that is leaving hands over with no gap', () => {
  const world = new World().run(5000);
  world.relays.a.leaving = true;
  world.run(5000);
  assert.equal(world.senders(), 'ab');
  assert.equal(world.longestGap(), 30);
  assert.deepEqual([world.state.failovers, world.state.standby], [0, 'c']);
});

test('a relay that has lost the camera is left for one that has it, and only then', () => {
  const world = new World().run(5000);
  for (const relay of Object.values(world.relays)) relay.adrift = true;
  assert.equal(world.run(5000).state.relay, 'a');
  world.relays.c.adrift = false;
  assert.equal(world.run(3000).senders(), 'ac');
});

test('a relay that is cut off is left once its camera has gone, and is no place to stand by', () => {
  const world = new World().run(5000);
  world.relays.a.cutOff = true;
  assert.equal(world.run(1000).state.relay, 'a');
  world.relays.a.adrift = world.relays.b.adrift = true;
  assert.equal(world.run(400).state.relay, 'b');
  world.relays.b.adrift = false;
  assert.equal(world.run(12_000).state.standby, 'c');
});

test('the layer that the gate has proved is carried to the next relay', () => {
  const world = new World().run(5000);
  Object.assign(world, { proven: 1 }).run(500).relays.a.dead = true;
  const toHeir = world.run(3000).sent.filter(({ relay, message }) => relay === 'b' && (message.kind === Kind.PROOF || message.epoch));
  assert.deepEqual([toHeir[0].message.kind, toHeir[0].message.layer], [Kind.PROOF, 1]);
});

test('the heir’s gate is opened, and the heir is told what it has refused', () => {
  const world = new World().run(5000);
  world.relays.a.leaving = true;
  const { session, relay } = world.run(800).state;
  assert.deepEqual([relay, world.sessions[session].admitted], ['b', true]);
  world.viewer.frame(world.now, session, { timestamp: 90 * world.now, refused: true, proven: 1 });
  assert.deepEqual(world.sent.at(-1), { at: world.now, relay, message: { kind: Kind.PROOF, layer: 1, refused: true } });
});

test('a JSON message comes back as it was sent, and rubbish as nothing', () => {
  const message = { kind: Kind.ROUTE, version: 7, relays: ['https://é.example'] };
  const datagram = encode(message);
  assert.equal(datagram.length % 4, 0);
  assert.deepEqual(decode(datagram.buffer), message);
  for (let length = 0; length < datagram.length - 4; length++) assert.equal(decode(datagram.slice(0, length).buffer), undefined);
});
