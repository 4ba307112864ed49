// What the page of recordings says of a clip that it has saved, or has not.

import assert from 'node:assert/strict';
import { createHash } from 'node:crypto';
import test from 'node:test';

import { asksBeforeLeaving, downloads, newParts } from './dom.js';

const { Clipper } = await import('../static/recordings/clipper.js');

const START = Date.parse('2027-01-08T10:40:00Z');
const at = (seconds) => START + 1000 * seconds;
const iso = (seconds) => new Date(at(seconds)).toISOString();
const span = (from, to, take = 'a') => ({ from: iso(from), to: iso(to), take });
const EMPTY_MP4 = new Uint8Array([0, 0, 0, 10, ...Buffer.from('free{}')]);

/** Returns a clipper, whose relay has 30 s with a hole at 4 s, and cuts a file at each 10 s. `damaged` picks the files that it refuses. */
function clipperOf(t, { spans = [span(0, 30)], damaged = () => false } = {}) {
  t.mock.method(globalThis, 'fetch', async (url) => {
    const { pathname, searchParams } = new URL(url);
    if (!pathname.endsWith('/clip')) return Response.json({ spans, unknown: [], holes: [{ from: iso(4), to: iso(6), cause: 'source', why: 'no pictures came' }] });
    const from = 10 * Math.floor((Date.parse(searchParams.get('from')) - START) / 10_000);
    if (damaged(from, searchParams.get('take'))) return Response.json({ error: 'a piece has changed on its disk' }, { status: 409 });
    const labels = { Start: iso(from), End: iso(from + 10), Next: iso(from + 10), Basis: 'capture', Sha256: createHash('sha256').update(EMPTY_MP4).digest('hex') };
    return new Response(EMPTY_MP4, { headers: Object.entries(labels).map(([name, value]) => [`Steadycast-${name}`, value]) });
  });
  downloads.length = 0;
  const parts = newParts();
  const clipper = new Clipper('mast', parts);
  const mark = (from, to) => Object.entries({ from, to }).forEach(([end, time]) => clipper.mark(end, at(time)));
  return { clipper, mark, said: () => parts.receipts.innerText };
}

test('a receipt goes when another clip is chosen', async (t) => {
  const { clipper, mark, said } = clipperOf(t);
  for (const change of [() => mark(1, 8), () => mark(0, 3), () => clipper.chooseAnew()]) {
    mark(1, 3);
    await clipper.download();
    mark(1, 3);
    assert.match(said(), /^It has no hole\.\nSaved/);
    change();
    assert.equal(said(), '');
  }
});

test('a receipt that comes under other marks names its own, and stays', async (t) => {
  const { clipper, mark, said } = clipperOf(t);
  mark(1, 3);
  const download = clipper.download();
  mark(1, 8);
  await download;
  mark(2, 8);
  assert.match(said(), /^Of the earlier clip, 10:40:01\.000 – 10:40:03\.000:\nIt has no hole/);
});

test('a download that fails lists the holes of what it saved, and its failure stays', async (t) => {
  const { clipper, mark, said } = clipperOf(t, { damaged: (from) => from === 20 });
  mark(1, 25);
  await clipper.download();
  assert.equal(downloads.length, 2);
  assert.match(said(), /^Nothing was saved from 10:40:20 on\. A piece has changed on its disk\.\nWhat was saved has 1 hole\.\n10:40:04\.000 – 10:40:06\.000: .*\nIt is in 2 files/);
  mark(2, 3);
  assert.match(said(), /^Of the earlier clip, 10:40:01\.000 – 10:40:25\.000:\nNothing was saved from 10:40:20 on\. .*$/);
});

test('a download that saves nothing says nothing of holes', async (t) => {
  const { clipper, mark, said } = clipperOf(t, { damaged: () => true });
  mark(11, 13);
  await clipper.download();
  assert.match(said(), /^Nothing was saved from 10:40:11 on\. .*$/);
});

test('a download of several takes says which it did not save', async (t) => {
  const { clipper, mark, said } = clipperOf(t, { spans: [...'abc'].map((take) => span(0, 30, take)), damaged: (_, take) => take === 'b' });
  mark(11, 13);
  await clipper.download();
  assert.match(said(), /^Nothing of take b was saved from 10:40:11 on\. Nothing of take c was saved from 10:40:11 on\./);
});

test('the page is not left during a download without a question', async (t) => {
  const { clipper, mark } = clipperOf(t, { damaged: (from) => from === 10 });
  for (const from of [1, 11]) {
    mark(from, from + 2);
    const download = clipper.download();
    assert.equal(asksBeforeLeaving(), true);
    await download;
    assert.equal(asksBeforeLeaving(), false);
  }
});
