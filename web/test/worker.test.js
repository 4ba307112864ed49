// The worker's WebSockets, with stand-ins for the browser and for the Go viewer.

import assert from 'node:assert/strict';
import test from 'node:test';

import { Module } from '../static/player/module.js';
import { newProver } from './prover.js';

const [sockets, ended] = [[], []];
const canvas = { getContext: () => ({ canvas, clearRect() {}, fillRect() {}, fillText() {} }) };
let browser;

Object.defineProperty(globalThis, 'navigator', { value: { userAgent: 'Gecko/20100101 Firefox/153.0' } });
Object.assign(globalThis, {
  self: globalThis,
  postMessage() {},
  Worker: class { postMessage() {} },
  VideoDecoder: { isConfigSupported: async () => ({ supported: true }) },
  WebSocket: class { constructor() { sockets.push(this); } },
});
Object.assign(Module.prototype, {
  async load(imports) {
    browser = imports;
    this.go = { start() {}, stepped() {}, advance: () => Infinity, movingUntil: () => 0, ended: (id, at, connection) => ended.push(connection) };
  },
  text: (text) => text,
  putLines() {},
});
await import('../static/player/worker.js');
await new Promise(setImmediate);

/** Dials a WebSocket while a plain request would get a status, and returns what the worker did. */
async function dial(status) {
  let knocked = false;
  globalThis.fetch = async () => {
    knocked = true;
    return { status };
  };
  sockets.length = 0;
  const connection = browser.dial(1, 'websocket', 0, 'https://one.example', 0);
  await new Promise(setImmediate);
  return { knocked, opened: sockets.length > 0, ended: ended.includes(connection) };
}

test('after one has failed, Firefox opens no WebSocket until the relay answers', async () => {
  self.onmessage({ data: { id: 1, type: 'start', canvas, signs: [canvas, canvas], camera: 'mast', relays: [], aliases: new Map() } });
  assert.deepEqual(await dial(502), { knocked: false, opened: true, ended: false });
  sockets[0].onerror?.();
  assert.deepEqual(await dial(502), { knocked: true, opened: false, ended: true });
  assert.deepEqual(await dial(404), { knocked: true, opened: true, ended: false });
  sockets[0].onopen?.();
  assert.deepEqual(await dial(404), { knocked: false, opened: true, ended: false });
});

async function outcomeOf(connection) {
  do await new Promise(setImmediate); while (!sockets.length && !ended.includes(connection));
}

test('a token goes to an http:// relay only if the page lists it, or the relays allow plain HTTP', async () => {
  const prover = await newProver();
  let id = 1;
  for (const [relay, token, plainHTTP, opens] of [['listed', 'x', false, true], ['named', 'x', false, false], ['named', 'x', true, true], ['named', '', false, true]]) {
    globalThis.fetch = async (url) => {
      if (url.includes('/api/proof')) return { json: () => prover.prove(url) };
      assert.equal(url, 'http://listed/api/relays');
      return { ok: true, json: async () => ({ plain_http: plainHTTP }) };
    };
    self.onmessage({ data: { id: ++id, type: 'start', canvas, signs: [canvas, canvas], camera: 'mast', token, relays: ['http://listed'], aliases: new Map() } });
    sockets.length = 0;
    const connection = browser.dial(id, 'websocket', 0, `http://${relay}`, 0);
    await outcomeOf(connection);
    assert.deepEqual([sockets.length > 0, ended.includes(connection)], [opens, !opens]);
  }
});

test('the worker holds an address to the key that the page has seen there', async () => {
  const [ours, theirs] = [await newProver(), await newProver()];
  self.onmessage({ data: { type: 'pin', origin: 'http://seen', keys: [ours.key], own: true } });
  self.onmessage({ data: { id: 20, type: 'start', canvas, signs: [canvas, canvas], camera: 'mast', token: 'x', relays: ['http://seen'], aliases: new Map() } });
  for (const prover of [theirs, ours]) {
    globalThis.fetch = async (url) => ({ json: () => prover.prove(url) });
    sockets.length = 0;
    await outcomeOf(browser.dial(20, 'websocket', 0, 'http://seen', 0));
    assert.equal(sockets.length > 0, prover === ours);
  }
});
