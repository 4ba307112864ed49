// Fetching a sharp still once its player has turned to another camera.

import assert from 'node:assert/strict';
import { createHash } from 'node:crypto';
import test from 'node:test';

import { Download } from '../static/player/review/download.js';

const body = 'a picture';
const description = { of: 'source', height: 720, size: body.length, sha256: createHash('sha256').update(body).digest('hex') };
const after = (ms, signal, answer) => new Promise((resolve, reject) => {
  const timer = setTimeout(() => resolve(answer), ms);
  signal.addEventListener('abort', () => {
    clearTimeout(timer);
    reject(signal.reason);
  });
});

test('a paused relay is left for the next, and one that waits for a slow camera is not', async (t) => {
  const asked = [];
  t.mock.method(globalThis, 'fetch', (url, { signal }) => {
    const { host, pathname } = new URL(url);
    const still = pathname.startsWith('/api/still/');
    if (still) asked.push(host);
    if (host === 'paused') return after(60_000, signal);
    return after(still ? 5000 : 0, signal, new Response(body, { headers: { 'Steadycast-Still': JSON.stringify(description) } }));
  });
  const fetchFrom = (...relays) => new Download({ camera: 'mast', frame: { run: 1, timestamp: 2, height: 180 }, line: () => ({ token: '', relays }) }).finish();
  const stills = await Promise.all([fetchFrom('https://paused', 'https://next'), fetchFrom('https://slow', 'https://spare')]);
  assert.deepEqual([stills.map(({ bytes }) => bytes.length), asked], [[body.length, body.length], ['paused', 'slow', 'next']]);
});

test('the top layer is fetched for a frame of a middle layer that is as large', async (t) => {
  t.mock.method(globalThis, 'fetch', async () => new Response(body, { headers: { 'Steadycast-Still': JSON.stringify({ ...description, of: 'layer', height: 720 }) } }));
  const fetchFor = (layer) => new Download({ camera: 'mast', frame: { run: 1, timestamp: 2, height: 720, layer }, line: () => ({ token: '', relays: ['https://relay'] }) }).finish();
  assert.deepEqual([(await fetchFor(1))?.bytes.length, await fetchFor(2)], [body.length, undefined]);
});
