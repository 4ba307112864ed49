// These are expected to fail. Once one passes, take away its mark and its line in the README's known issues.
import assert from 'node:assert/strict';
import test from 'node:test';

import { fetchWithToken } from '../static/player/http.js';

function knownBug(rule, symptom, body) {
  test(`known bug: ${rule}`, (t) => assert.rejects(async () => body(t), symptom));
}

knownBug("a server that poses as a page's http:// relay is sent no token", /it was sent/, async (t) => {
  const { mock } = t.mock.method(globalThis, 'fetch', async () => Response.json({ relay: 'http://localhost:8080', signature: 'made up' }));
  await fetchWithToken('http://localhost:8080/api/relays', 'token', {}).catch(() => {});
  assert.ok(mock.calls.every((call) => !call.arguments[1].headers?.Authorization), 'it was sent');
});
