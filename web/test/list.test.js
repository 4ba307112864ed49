// The list of cameras, while the relays cannot all reach each other.

import assert from 'node:assert/strict';
import test from 'node:test';

Object.assign(globalThis, { location: new URL('https://one.example/'), history: { replaceState() {} }, addEventListener() {} });
const { learnRelays, listCameras } = await import('../static/page.js');

const listing = (...names) => names.map((name) => ({ name, relays: [] }));

/** Lists once, from relays that answer so. Any other is silent. It returns each list that was shown. */
async function shown(answers) {
  globalThis.fetch = (url) => new Promise((resolve) => {
    const { status = 200, ...body } = answers[new URL(url).origin] ?? { status: 0 };
    if (status) resolve({ status, ok: status === 200, json: async () => body });
  });
  const lists = [];
  await listCameras('', (cameras) => lists.push(cameras.map(({ name }) => name).join('')));
  await new Promise((resolve) => setTimeout(resolve));
  return lists;
}

test('the cameras beyond a cut are listed, and a dead relay is not waited for', async () => {
  const cut = {
    'https://one.example': { cameras: listing('b'), unreached: ['https://dead.example', 'https://two.example'] },
    'https://two.example': { cameras: listing('a', 'b', 'c') },
  };
  assert.deepEqual(await shown(cut), ['b', 'abc']);
  assert.deepEqual(await shown(cut), ['abc', 'abc']);
  assert.deepEqual(await shown({ 'https://one.example': { cameras: listing('b') } }), ['b']);
});

test('beyond a large cut every side is asked, but not every relay', async () => {
  const far = [...'abcdefghijklmnopqrst'].map((name) => `https://${name}.example`);
  const cut = { 'https://one.example': { cameras: [], unreached: far } };
  for (const relay of far) cut[relay] = { cameras: listing('a'), unreached: ['https://one.example', far[19]] };
  cut[far[19]] = { cameras: listing('t') };
  const lists = await shown(cut);
  assert.equal(lists.at(-1), 'at');
  assert.equal(lists.length, 1 + 8 + 1);
  await shown({ 'https://one.example': { cameras: [] } });
});

test('a list is not made complete by those that a relay names, if it may not know all', async () => {
  for (const knowsAll of [false, undefined]) {
    const body = { cameras: [], complete: false, knows_all: knowsAll, unreached: ['https://two.example'] };
    globalThis.fetch = async () => ({ status: 200, ok: true, json: async () => body });
    let said;
    await listCameras('', (_, complete) => (said = complete));
    await new Promise((resolve) => setTimeout(resolve));
    assert.equal(said, knowsAll ?? true);
  }
});

test('a relay that says to ask another is left', async () => {
  learnRelays(['https://two.example']);
  const answers = { 'https://one.example': { status: 503, error: 'stuck' }, 'https://two.example': { cameras: listing('a') } };
  await assert.rejects(shown(answers));
  assert.deepEqual(await shown(answers), ['a']);
});

test("a page from another machine does not take its token to this one's localhost", async () => {
  learnRelays(['http://localhost:8080', 'http://127.0.0.1:8080']);
  const asked = new Set();
  globalThis.fetch = async (url) => {
    asked.add(new URL(url).protocol);
    throw new Error('down');
  };
  for (let tries = 0; tries < 5; tries++) await assert.rejects(listCameras('', () => {}));
  assert.deepEqual([...asked], ['https:']);
});

test('nor does it give that address to a player, but its own', async () => {
  const cameras = [{ name: 'a', relays: ['http://localhost:8080'] }, { name: 'b', relays: ['https://two.example', 'http://[::1]'] }];
  globalThis.fetch = async () => ({ status: 200, ok: true, json: async () => ({ cameras }) });
  let given;
  await listCameras('', (list) => (given = list.map(({ relays }) => relays)));
  assert.deepEqual(given, [['https://one.example'], ['https://two.example']]);
});

test('a cluster that is named by loopback keeps its names only on its own machine, and on the operator\'s word', async (t) => {
  const relays = ['http://127.0.0.1:8001', 'http://127.0.0.1:8002'];
  let plainHTTP;
  globalThis.fetch = async () => ({ status: 200, ok: true, json: async () => ({ cameras: [{ name: 'a', relays }], plain_http: plainHTTP }) });
  let given;
  await listCameras('', ([camera]) => (given = camera.relays));
  assert.deepEqual(given, ['https://one.example']);

  const home = globalThis.location;
  t.after(() => (globalThis.location = home));
  for (const [page, word, want] of [['127.0.0.1', false, [relays[1]]], ['myhost', true, ['https://one.example']], ['127.0.0.1', true, relays]]) {
    [globalThis.location, plainHTTP] = [new URL(`http://${page}:8002/#token=x`), word];
    await listCameras('', ([camera]) => (given = camera.relays));
    assert.deepEqual(given, want);
  }
});
