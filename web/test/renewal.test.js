// A session ends with its token, so a new one is shown until the relay has taken it.

import assert from 'node:assert/strict';
import test from 'node:test';

import { renew } from '../static/player/http.js';

async function tries(t, answers, wanted = () => true) {
  t.mock.method(globalThis, 'setTimeout', (then) => queueMicrotask(then));
  const fetch = t.mock.method(globalThis, 'fetch', async () => {
    const status = answers.shift();
    if (!status) throw new TypeError('no network');
    return { status, ok: status < 300 };
  });
  await renew('https://relay.example/session/1', 'new', () => wanted(fetch.mock.callCount()));
  return fetch.mock.callCount();
}

test('a renewal outlasts an outage, and a relay that has yet to get its key', async (t) => assert.equal(await tries(t, [0, 0, 401, 502, 204, 204]), 5));
test('it ends with its session', async (t) => assert.equal(await tries(t, [0, 404, 204]), 2));
test('or when it is no longer wanted', async (t) => assert.equal(await tries(t, [], (made) => made < 3), 3));
