import assert from 'node:assert/strict';
import test from 'node:test';

import { Peer } from '../static/player/peer.js';

globalThis.RTCPeerConnection = class {
  connectionState = 'new';
  localDescription = { sdp: '' };
  async setLocalDescription() {}
  async setRemoteDescription() {}
  close() { this.connectionState = 'closed'; }
};

const settled = () => new Promise(setImmediate);

/** Offers, and returns the requests that have been made and a function that answers the offer. */
async function offering(t) {
  t.mock.timers.enable({ apis: ['setTimeout'] });
  t.mock.method(performance, 'now', () => 0);
  const [peer, methods] = [new Peer(), []];
  let answer;
  t.mock.method(globalThis, 'fetch', (url, { method, signal }) => new Promise((resolve, reject) => {
    methods.push(method);
    signal.addEventListener('abort', reject);
    if (method === 'PATCH') reject(new TypeError('no network'));
    if (method === 'POST') answer = () => resolve({ ok: true, url, headers: new Headers({ Location: '/session/1' }), text: async () => '' });
  }));
  peer.offer({ url: 'https://relay.example/whep/mast', onEnd: () => assert.fail('it ended') });
  await settled();
  return { peer, methods, answer };
}

for (const [wait, want] of [[200, ['POST', 'DELETE']], [600, ['POST']]]) {
  test(`an offer that is answered ${wait} ms after it was given up makes ${want}`, async (t) => {
    const { peer, methods, answer } = await offering(t);
    peer.close();
    t.mock.timers.tick(wait);
    answer();
    await settled();
    assert.deepEqual(methods, want);
  });
}

test('a new token is shown again until the connection is closed', async (t) => {
  const { peer, methods, answer } = await offering(t);
  answer();
  await settled();
  peer.renew('new');
  for (let second = 0; second < 6; second++) {
    await settled();
    if (second === 2) peer.close();
    t.mock.timers.tick(1000);
  }
  assert.deepEqual(methods, ['POST', 'PATCH', 'PATCH', 'PATCH', 'DELETE']);
});

test('an offer whose token is denied falls back on an earlier one, and then renews', async (t) => {
  const shown = [];
  t.mock.method(globalThis, 'fetch', async (url, { method, headers: { Authorization } }) => {
    shown.push(`${method} ${Authorization.slice(7)}`);
    if (method === 'POST' && Authorization !== 'Bearer good') return { ok: false, status: 401, json: async () => ({}) };
    return { ok: true, status: 201, url, headers: new Headers({ Location: '/session/1' }), text: async () => '' };
  });
  new Peer().offer({ url: 'https://relay.example/whep/mast', token: 'early', earlier: ['bad', 'good', 'expired'], onEnd: () => assert.fail('it ended') });
  await settled();
  assert.deepEqual(shown, ['POST early', 'POST bad', 'POST good', 'PATCH early']);
});
