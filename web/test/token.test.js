// The token goes to the relays that the module is told of, and to their sessions' addresses.

import assert from 'node:assert/strict';
import test from 'node:test';

import { fetchWithToken, sessionAt } from '../static/player/http.js';
import { Module } from '../static/player/module.js';

test('a session is on the relay that answered, whatever its address says', () => {
  for (const given of ['/session/1', 'https://stranger.example/session/1', '//stranger.example/1', '/.//stranger.example/1', 'x:@stranger.example', 'x:.stranger.example']) {
    assert.equal(sessionAt(given, 'https://relay.example/whep/mast').origin, 'https://relay.example', given);
  }
  assert.equal(sessionAt('/session/1', 'http://relay.example:8080/whep/mast?steered=1').href, 'http://relay.example:8080/session/1');
});

test('the module is told of no relay but those in the list', () => {
  const module = Object.assign(new Module(), { go: { memory: { buffer: new ArrayBuffer(1 << 16) } } });
  const relaysRead = (lines) => module.text(0, module.putLines(lines)).split('\n').slice(1);
  const relays = ['https://a.example.com', 'https://b.example.com'];
  assert.deepEqual(relaysRead(['mast\nhttps://stranger.example', ...relays]), relays);
  for (let size = 16_300; size < 16_400; size++) {
    for (const relay of relaysRead(['m'.repeat(size), ...relays])) assert.ok(relays.includes(relay), relay);
  }
});

test("another server that takes the port of a page's http:// relay is sent no token, however soon", async (t) => {
  const relay = () => Response.json({ relay: 'http://localhost:8080', signature: 'signed' });
  for (const stranger of [() => Response.json({}), () => new Response('<html>'), () => new Response('', { status: 404 }), () => new Response('', { status: 502 })]) {
    const shown = [];
    for (const server of [relay, stranger, relay]) {
      t.mock.method(globalThis, 'fetch', async (_, { headers }) => {
        if (headers?.Authorization) shown.push(server);
        return server();
      });
      await fetchWithToken('http://localhost:8080/api/relays', 'token', {}).catch(() => {});
      t.mock.restoreAll();
    }
    assert.deepEqual(shown, [relay, relay]);
  }
});
