// Firefox's WebSockets through an outage.

import assert from 'node:assert/strict';
import test from 'node:test';

import { knock, mustKnock, noteSocket } from '../static/player/knock.js';

const [relay, firefox] = ['https://one.example', 'Gecko/20100101 Firefox/153.0'];

test('only Firefox knocks, and only where its last WebSocket failed', () => {
  assert.equal(mustKnock(relay, firefox), false);
  noteSocket(relay, false);
  assert.deepEqual([mustKnock(relay, firefox), mustKnock('https://two.example', firefox), mustKnock(relay, 'Chrome/156')], [true, false, false]);
  noteSocket(relay, true);
  assert.equal(mustKnock(relay, firefox), false);
});

test("a proxy's word that the relay is gone is no answer", async () => {
  for (const [status, answered] of [[200, true], [404, true], [502, false], [0, false]]) {
    globalThis.fetch = async () => (status ? { status } : Promise.reject(new TypeError('refused')));
    assert.equal(await knock(relay), answered, `status ${status}`);
  }
});
