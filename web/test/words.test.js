// What the pages say of tokens and of empty lists, and whom History asks.

import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import test from 'node:test';

import './dom.js';
import { REMOVAL, noViewers, solePublisher } from '../static/cluster/words.js';
import { askAnyRelay } from '../static/history/asking.js';
import { knownRelays, learnRelays, listCameras } from '../static/page.js';
import { plainly } from '../static/player/tokenwords.js';

test('an inspector is told of no flag, claim or format', () => {
  for (const [refusal, want] of [
    ['the token is not a JWT; was it cut short when it was copied?', /^The link or token is not whole\./],
    ['this token may not watch mast; ask for one made with --watch mast', /^This token may not watch mast\. Ask whoever sent you the link for another\.$/],
    ['the token needs an "exp", the "aud" steadycast, and no "nbf" in the future', /^This token is not valid here\./],
    ['the token was not signed by a key that this relay trusts', /^This token is not valid here\./],
    ['no token; send one as "Authorization: Bearer TOKEN", or as ?token=TOKEN', /^You are not signed in\./],
    ['the token has expired; ask for a new one', /^the token has expired; ask for a new one$/],
    ['this relay has no --store', /^this relay has no --store$/],
  ]) assert.match(plainly(refusal), want);
});

test('a list tells which cameras of the wall are not allowed', async (t) => {
  t.mock.method(globalThis, 'fetch', async () => Response.json({ cameras: [], also_allowed: [true, false] }));
  let forbidden;
  await listCameras('also=yard&also=mast', (...said) => { forbidden = said.at(-1); });
  assert.deepEqual(forbidden, ['mast']);
});

test('an empty list of viewers claims no more than was asked and answered', () => {
  for (const [list, asked, want] of [
    [{}, {}, 'No viewers.'],
    [{}, { filtered: true, paged: true }, 'No viewers match.'],
    [{}, { paged: true }, 'No viewers on this page.'],
    [{ unreached: ['a'] }, { filtered: true }, 'No viewers match on the relays that answer.'],
    [{ edges: ['ship'] }, {}, 'No viewers. Those on an edge are listed only by its own relays.'],
  ]) assert.equal(noViewers(list, asked), want);
});

test('a removal warns of the wait at the next start, and names its way out as the guide does', () => {
  const [file] = /start-[a-z]+/.exec(REMOVAL);
  assert.match(REMOVAL, /--peers.*admit nobody/);
  assert.ok(readFileSync(new URL('../../docs/guides/revoking.md', import.meta.url), 'utf8').includes(file));
});

test('a search leaves a relay that is paused or has failed, and waits for one that is slow', async (t) => {
  learnRelays(['https://two.example']);
  const { timeout } = AbortSignal;
  t.mock.method(AbortSignal, 'timeout', (time) => timeout(time < 5000 ? 20 : time));
  const awake = setInterval(() => {}, 1000); // which a signal's timer does not keep node
  t.after(() => clearInterval(awake));
  const never = (signal) => new Promise((_, reject) => { signal.onabort = reject; });
  let [knocks, finish] = [0];
  const conditions = {
    paused: (_, signal) => never(signal),
    dead: () => Promise.reject(new TypeError('refused')),
    stuck: () => Response.json({ error: 'stuck' }, { status: 503 }),
    slow(url) {
      if (!url.includes('/whep/')) return new Promise((resolve) => { finish = resolve; });
      if (++knocks === 3) finish(new Response('first'));
      return new Response('');
    },
  };
  for (const [condition, answer] of Object.entries(conditions)) {
    const [first] = knownRelays();
    t.mock.method(globalThis, 'fetch', async (url, { signal }) => (url.startsWith(first) ? answer(url, signal) : new Response('second')));
    const body = await askAnyRelay('/api/viewings', new AbortController().signal);
    assert.equal(await body.text(), condition === 'slow' ? 'first' : 'second', condition);
  }
});

test('a camera that is only waited for is not said to have a publisher', () => {
  assert.equal(solePublisher({ relay: '', contested_unknown: true }), 'Not known');
  assert.equal(solePublisher({ relay: 'https://a.example', contested_unknown: true }), 'One; not known if another is sending');
  assert.equal(solePublisher({ relay: 'https://a.example', publisher: 'main' }), 'main');
});
