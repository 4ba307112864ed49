// These are expected to fail. Once one passes, take away its mark and its line in the README's known issues.
import assert from 'node:assert/strict';
import test from 'node:test';

import { fetchWithToken } from '../static/player/http.js';
import { Thrift } from '../static/thrift.js';

function knownBug(rule, symptom, body) {
  test(`known bug: ${rule}`, (t) => assert.rejects(async () => body(t), symptom));
}

// These states are all that the page passes on. A fix must pass on more, since a thin link gives the same until the list changes.
knownBug('a dead camera in focus pauses nothing on a plain wall', /small pictures were paused for/, () => {
  const thrift = new Thrift();
  let [now, paused] = [0, 0];
  for (const [state, seconds] of [[{ moving: true }, 10], [{ moving: false }, 10], [{ moving: false, unlisted: true }, 20]]) {
    for (const end = now + 1000 * seconds; now < end; now += 250) {
      thrift.observe(now, { ...state, unchecked: true }, 4);
      if (thrift.allowed < 4) paused += 250;
    }
  }
  assert.equal(paused, 0, `the small pictures were paused for ${paused} ms`);
});

knownBug("a server that poses as a page's http:// relay is sent no token", /it was sent/, async (t) => {
  const { mock } = t.mock.method(globalThis, 'fetch', async () => Response.json({ relay: 'http://localhost:8080', signature: 'made up' }));
  await fetchWithToken('http://localhost:8080/api/relays', 'token', {}).catch(() => {});
  assert.ok(mock.calls.every((call) => !call.arguments[1].headers?.Authorization), 'it was sent');
});
