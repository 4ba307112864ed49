// The token goes to the relays that the module is told of, and to their sessions' addresses.

import assert from 'node:assert/strict';
import test from 'node:test';

import { fetchWithToken, sessionAt } from '../static/player/http.js';
import { Module } from '../static/player/module.js';
import { newProver } from './prover.js';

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
  const prover = await newProver();
  const relay = async (url) => Response.json(await prover.prove(url));
  for (const stranger of [() => Response.json({}), () => new Response('<html>'), () => new Response('', { status: 404 }), () => new Response('', { status: 502 })]) {
    const shown = [];
    for (const server of [relay, stranger, relay]) {
      t.mock.method(globalThis, 'fetch', async (url, { headers }) => {
        if (headers?.Authorization) shown.push(server);
        return server(url);
      });
      await fetchWithToken('http://localhost:8080/api/relays', 'token', {}).catch(() => {});
      t.mock.restoreAll();
    }
    assert.deepEqual(shown, [relay, relay]);
  }
});

let lastPort = 9000;

/** Has some servers take one port in turn, each with its way to answer a challenge. It promises which were sent the token. */
async function sentTo(t, ...servers) {
  const [address, sent] = [`http://localhost:${++lastPort}/api/relays`, []];
  for (const prove of servers) {
    const { mock } = t.mock.method(globalThis, 'fetch', async (url) => Response.json(await prove(url)));
    await fetchWithToken(address, 'token', {}).catch(() => {});
    sent.push(mock.calls.some((call) => call.arguments[1].headers?.Authorization));
    t.mock.restoreAll();
  }
  return sent;
}

test("a server that poses as a page's http:// relay is sent no token", async (t) => {
  const [ours, theirs] = [await newProver(), await newProver()];
  const madeUp = (url) => ({ relay: new URL(url).origin, signature: 'made up' });
  assert.deepEqual(await sentTo(t, madeUp), [false]);
  for (const [how, impostor] of Object.entries({
    'it makes a signature up': madeUp,
    'it has a key of its own': theirs.prove,
    'it endorses that itself': async (url) => ({ ...await theirs.prove(url), endorsement: await theirs.endorse(theirs.key) }),
    'it claims our key': async (url) => ({ ...await theirs.prove(url), key: ours.key }),
    'it repeats an old proof': (url) => ours.prove(url.replace('challenge=', 'challenge=old')),
    'it asks another relay of ours': (url) => ours.prove(url, 'http://localhost:1'),
  })) {
    assert.deepEqual(await sentTo(t, ours.prove, impostor, impostor, ours.prove), [true, false, false, true], how);
  }
});

test("a page follows a change of the cluster's secret, and a balancer's choice of relay", async (t) => {
  const [old, next] = [await newProver(), await newProver()];
  const endorsed = async (url) => ({ ...await next.prove(url), endorsement: await old.endorse(next.key) });
  assert.deepEqual(await sentTo(t, old.prove, endorsed, old.prove, next.prove), [true, true, true, true]);
  assert.deepEqual(await sentTo(t, ...['http://a', 'http://b'].map((relay) => (url) => old.prove(url, relay))), [true, true]);
});

for (const subtle of [crypto.subtle, undefined]) {
  test(`a relay that a page ${subtle ? 'with' : 'without'} WebCrypto did not need while the secret was changed is still its own`, async (t) => {
    const [old, next] = [await newProver(), await newProver()];
    const [busy, idle] = [`http://localhost:${++lastPort}`, `http://localhost:${++lastPort}`];
    let secrets, answers = [];
    const answer = async (url) => {
      const marks = (name) => secrets.map(({ key }) => key + new URL(url).searchParams.get(name));
      const proof = { ...await secrets[0].prove(url), endorsement: await secrets[1]?.endorse(secrets[0].key), marks: marks('challenge'), next_marks: marks('next') };
      return { json: () => proof };
    };
    t.mock.method(globalThis, 'fetch', (url) => (answers = [...answers, answer(url)]).at(-1));
    if (!subtle) t.mock.method(crypto.subtle, 'importKey', () => Promise.reject(new DOMException('', 'NotSupportedError')));
    for (const [round, asked] of [[[old], [busy, idle]], [[old, next], [busy]], [[next, old], [busy]], [[next], [busy, idle]]]) {
      secrets = round;
      for (const relay of asked) await fetchWithToken(relay, 'token', {});
      await Promise.all(answers);
      await new Promise(setImmediate);
    }
  });
}

test('a page with no WebCrypto knows its relay by its signature, once that is of a release with no marks', async (t) => {
  const [ours, theirs] = [await newProver(), await newProver()];
  const address = `http://localhost:${++lastPort}`;
  const foretelling = async (url) => ({ ...await ours.prove(url), next_marks: [(await ours.prove(`${address}?challenge=${new URL(url).searchParams.get('next')}`)).signature] });
  t.mock.method(crypto.subtle, 'importKey', () => Promise.reject(new DOMException('', 'NotSupportedError')));
  let prove;
  t.mock.method(globalThis, 'fetch', async (url) => Response.json(await prove(url)));
  const sent = [];
  for (prove of [foretelling, ours.prove, theirs.prove]) sent.push(await fetchWithToken(address, 'token', {}).then(() => true, () => false));
  assert.deepEqual(sent, [true, true, false]);
});
