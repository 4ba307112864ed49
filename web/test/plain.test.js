import assert from 'node:assert/strict';
import test from 'node:test';

import { PlainWatch } from '../static/player/plain.js';

const connections = [];
globalThis.document = { createElement: () => ({ pause() {}, animate: () => ({ cancel() {} }) }) };
globalThis.RTCPeerConnection = class {
  connectionState = 'new';
  localDescription = { sdp: '' };
  constructor() { connections.push(this); }
  addTransceiver() { return { receiver: { track: {} } }; }
  async setLocalDescription() {}
  async setRemoteDescription({ sdp }) { this.answeredBy = sdp; }
  async getStats() { return new Map(); }
  close() { this.connectionState = this.signalingState = 'closed'; }
};

/** Watches relays that each take so many ms to answer, some with a refusal's status, and returns what came of it after a time. */
async function watchFor(t, time, delays, statuses = {}) {
  let now = 0;
  const requests = [];
  connections.length = 0;
  t.mock.timers.enable({ apis: ['setTimeout', 'setInterval'] });
  t.mock.method(performance, 'now', () => now);
  t.mock.method(globalThis, 'fetch', (url, { method, signal }) => new Promise((resolve, reject) => {
    const { host } = new URL(url);
    requests.push(`${method} ${host}`);
    signal?.addEventListener('abort', reject);
    const answer = () => resolve({ ok: true, url, headers: new Headers({ Location: '/session/1' }), text: async () => host });
    const refuse = () => resolve({ ok: false, status: statuses[host], json: async () => ({ error: 'no' }) });
    if (delays[host] < Infinity) setTimeout(statuses[host] ? refuse : answer, delays[host]);
  }));
  const watch = new PlainWatch({ camera: 'mast', relays: Object.keys(delays).map((host) => `https://${host}`), onChange() {} });
  for (; now < time; now += 20) {
    t.mock.timers.tick(20);
    await new Promise(setImmediate);
  }
  const open = connections.filter((c) => c.connectionState !== 'closed').map((c) => c.answeredBy);
  const result = { open, answered: connections.filter((c) => c.answeredBy).length, relay: watch.state.relay, state: watch.state, requests: [...requests] };
  watch.close();
  assert.ok(connections.every((c) => c.connectionState === 'closed'), 'a connection outlives the watch');
  return result;
}

test('relays that are paused are not waited out', async (t) => {
  const { open, relay } = await watchFor(t, 2000, { a: Infinity, b: Infinity, c: 100 });
  assert.deepEqual([open, relay], [['c'], 'https://c']);
});

test('a relay that answers in time is the only one asked', async (t) => {
  assert.deepEqual((await watchFor(t, 3000, { a: 400, b: 100 })).requests, ['POST a']);
});

test('on a slow link the first answer is taken, and no other', async (t) => {
  const { open, answered } = await watchFor(t, 5500, { a: 4000, b: 4000, c: 4000, d: 4000, e: 4000 });
  assert.deepEqual([open, answered], [['a'], 1]);
});

test('the last of many relays is reached', async (t) => {
  const { open } = await watchFor(t, 5000, { a: Infinity, b: Infinity, c: Infinity, d: Infinity, e: Infinity, f: 100 });
  assert.deepEqual(open, ['f']);
});

test('a refusal is shown while a relay is paused, and the camera is still sought', async (t) => {
  const { state, requests } = await watchFor(t, 8000, { a: Infinity, b: 100, c: 100 }, { b: 404, c: 404 });
  assert.deepEqual([state.refusal, state.denied], ['No.', false]);
  assert.ok(requests.length > 3);
});

test('a denial is shown while a relay is paused, and is not asked for again', async (t) => {
  const { state, requests } = await watchFor(t, 20000, { a: Infinity, b: 100, c: 100 }, { b: 401, c: 401 });
  assert.deepEqual([state.denied, requests], [true, ['POST a', 'POST b', 'POST c']]);
});

test('a join outlives one given relay with the wrong key', async (t) => {
  const { state, open } = await watchFor(t, 3000, { a: 100, b: 100 }, { a: 401 });
  assert.deepEqual([state.denied, open], [false, ['b']]);
});

test('a denial does not outlast an answer from a slower relay', async (t) => {
  const { state, open } = await watchFor(t, 9000, { a: 7000, b: 100 }, { b: 401 });
  assert.deepEqual([state.denied, open], [false, ['a']]);
});

test("a relay on another machine cannot name this one's localhost", async (t) => {
  let now = 0;
  const offered = new Set();
  t.mock.timers.enable({ apis: ['setTimeout', 'setInterval'] });
  t.mock.method(performance, 'now', () => now);
  t.mock.method(RTCPeerConnection.prototype, 'getStats', async () => new Map(now < 1000 ? [[1, { type: 'inbound-rtp', framesDecoded: now }]] : []));
  t.mock.method(globalThis, 'fetch', async (url, { method }) => {
    const { host, pathname } = new URL(url);
    if (method === 'POST') offered.add(host);
    if (now >= 1000) throw new Error('no answer');
    if (pathname === '/api/relays') return { json: async () => ({ relays: ['http://localhost:8080', 'https://a'] }) };
    return { ok: true, url, headers: new Headers({ Location: '/session/1' }), text: async () => host };
  });
  const watch = new PlainWatch({ camera: 'mast', token: 'pass', relays: ['https://b'], onChange() {} });
  for (; now < 15000; now += 20) {
    t.mock.timers.tick(20);
    await new Promise(setImmediate);
  }
  watch.close();
  assert.deepEqual([...offered], ['b', 'a']);
});

test('one relay names the others', async (t) => {
  let now = 0;
  const offers = [];
  t.mock.timers.enable({ apis: ['setTimeout', 'setInterval'] });
  t.mock.method(performance, 'now', () => now);
  t.mock.method(RTCPeerConnection.prototype, 'getStats', async () => new Map(now < 1000 ? [[1, { type: 'inbound-rtp', framesDecoded: now }]] : []));
  t.mock.method(globalThis, 'fetch', async (url, { method, headers }) => {
    const { host, pathname } = new URL(url);
    if (method === 'POST') offers.push(host);
    if (now >= 1000) throw new Error('no answer');
    if (pathname === '/api/relays' && headers.Authorization === 'Bearer pass') return { json: async () => ({ relays: [...'abcdef'].map((name) => `https://${name}`) }) };
    return { ok: true, url, headers: new Headers({ Location: '/session/1' }), text: async () => host };
  });
  const watch = new PlainWatch({ camera: 'mast', token: 'pass', relays: ['https://b'], onChange() {} });
  for (; now < 15000; now += 20) {
    t.mock.timers.tick(20);
    await new Promise(setImmediate);
  }
  watch.close();
  assert.deepEqual(offers.slice(0, 5), [...'bacdb']);
});

/** Watches by relay a, which names b and c. `status` is how a relay takes an offer at a time, with 0 for dead. It returns the offers. */
async function watchByOne(t, time, { status, framesUntil = 0, connected = false }) {
  let now = 0;
  const offers = [];
  t.mock.timers.enable({ apis: ['setTimeout', 'setInterval'] });
  t.mock.method(performance, 'now', () => now);
  t.mock.method(RTCPeerConnection.prototype, 'setRemoteDescription', async function () {
    if (!connected) return;
    this.connectionState = this.iceConnectionState = 'connected';
    this.oniceconnectionstatechange();
  });
  t.mock.method(RTCPeerConnection.prototype, 'getStats', async () => new Map(now < framesUntil ? [[1, { type: 'inbound-rtp', framesDecoded: now }]] : []));
  t.mock.method(globalThis, 'fetch', async (url, { method }) => {
    const { host, pathname } = new URL(url);
    const code = status(host, now);
    if (method === 'POST') offers.push({ host, at: now });
    if (!code) throw new Error('no answer');
    if (pathname === '/api/relays') return { json: async () => ({ relays: [...'abc'].map((name) => `https://${name}`) }) };
    return { ok: code === 201, status: code, url, headers: new Headers({ Location: '/session/1' }), text: async () => host, json: async () => ({ error: 'no' }) };
  });
  const watch = new PlainWatch({ camera: 'mast', relays: ['https://a'], onChange() {} });
  for (; now < time; now += 20) {
    t.mock.timers.tick(20);
    await new Promise(setImmediate);
  }
  watch.close();
  return { offers, hosts: offers.map(({ host }) => host).join(''), denied: watch.state.denied };
}

test('a denial by a relay that was not given is not final', async (t) => {
  const { hosts, denied } = await watchByOne(t, 9000, { framesUntil: 1000, status: (host) => (host === 'a' ? 201 : 401) });
  assert.deepEqual([hosts, denied], ['abca', false]);
});

test('a denial by the relay that was given is final, whatever others it has named', async (t) => {
  const { hosts, denied } = await watchByOne(t, 20000, { framesUntil: 1000, status: (_, now) => (now < 1000 ? 201 : 401) });
  assert.deepEqual([hosts, denied], ['abca', true]);
});

test('a pause of the camera leads to the same relay, once', async (t) => {
  const { hosts } = await watchByOne(t, 12000, { framesUntil: 1000, connected: true, status: () => 201 });
  assert.equal(hosts, 'aab');
});

test('a dead relay that is tried again delays the next by no more than a look', async (t) => {
  const { offers } = await watchByOne(t, 6000, { framesUntil: 1000, connected: true, status: (host, now) => (host === 'a' && now >= 1000 ? 0 : 201) });
  assert.ok(offers.find(({ host }) => host === 'b').at <= 4200);
});

for (const waiting of [201, 404]) {
  test(`a player that waits for its camera after a ${waiting} learns of the others`, async (t) => {
    const { hosts } = await watchByOne(t, 9000, { connected: true, status: (host, now) => (host === 'a' && now >= 500 ? 0 : waiting) });
    assert.match(hosts, /b/);
  });
}

test('a player that waits for its camera keeps to the relay that it was given, while that is there', async (t) => {
  assert.equal((await watchByOne(t, 20000, { connected: true, status: () => 201 })).hosts, 'aaaa');
});
