// Looking again: what is kept, which frame is shown, and what is said of it.

import assert from 'node:assert/strict';
import test from 'node:test';

import { ReplayBuffer } from '../static/player/replay.js';
import { ago, breaks, when } from '../static/player/review/captions.js';
import { Cursor } from '../static/player/review/cursor.js';
import { Pictures } from '../static/player/review/pictures.js';
import { Timeline } from '../static/player/review/timeline.js';
import { Zoom, gesture } from '../static/player/review/zoom.js';

const range = (from, to) => Array.from({ length: to - from }, (_, i) => from + i);
const bytesOf = ({ coded }) => coded.reduce((sum, { chunk }) => sum + chunk.byteLength, 0);

/** Plays frames by their numbers, at 25 a second. Their timestamps wrap at the hundredth. */
function play(numbers, { buffer = new ReplayBuffer(), period = 50, byteLength = 1000, players = 1, alter } = {}) {
  for (const number of numbers) {
    buffer.add({ chunk: { type: number % period ? 'delta' : 'key', timestamp: number, byteLength }, config: {} }, players);
    buffer.noteDrawn({ number, timestamp: (number - 100) * 3600 >>> 0, earliest: 40 * number, drawn: 40 * number + 80, basis: 'capture', run: 1, width: 1280, height: 720, ...alter?.(number) });
  }
  return buffer;
}

test('30 s are kept, with the keyframe that they need and no more', () => {
  const { frames, coded, truncated } = play(range(0, 2021)).copy();
  assert.deepEqual(frames.map(({ number }) => number), range(1270, 2021));
  assert.deepEqual([coded[0].chunk.timestamp, truncated], [1250, false]);
});

test('memory is bounded for a player and for a page, and a shorter past says so', () => {
  for (const [players, most] of [[1, 64e6], [16, 16e6]]) {
    const past = play(range(0, 2000), { byteLength: 200e3, players }).copy();
    assert.ok(bytesOf(past) <= most && bytesOf(past) > most - 10e6 && past.truncated);
    assert.equal(past.frames[0].number, past.coded[0].chunk.timestamp);
  }
});

test('once its only keyframe has gone, a stream has only its last frame, until the next keyframe', () => {
  const buffer = play(range(0, 7000), { period: 7000 });
  assert.deepEqual([buffer.copy().frames.map(({ number }) => number), buffer.copy().coded, buffer.copy().truncated], [[6999], [], true]);
  assert.equal(play(range(7000, 7010), { buffer, period: 7000 }).copy().frames.length, 10);
});

test('what is held outlasts all that comes after', () => {
  const buffer = play(range(0, 100));
  const held = buffer.copy();
  const before = structuredClone(held);
  buffer.doubtLast();
  assert.equal(buffer.copy().frames.at(-1).basis, 'arrival');
  play(range(100, 5000), { buffer });
  assert.deepEqual(held, before);
});

test('no two frames share a time or change places, though a new relay is further away', () => {
  const { frames } = play(range(0, 20), { alter: (n) => n >= 10 && { earliest: 40 * n - 100, drawn: 900 } }).copy();
  for (const i of range(1, 20)) assert.ok(frames[i].earliest > frames[i - 1].earliest && frames[i].earliest <= 40 * i && frames[i].drawn > frames[i - 1].drawn);
  assert.deepEqual(frames.map(({ at }) => at), range(0, 20).map((n) => 40 * n));
});

test('a clock that is set back keeps the order, and a sleep leaves nothing from before it', () => {
  const moved = (by) => play(range(0, 20), { alter: (n) => n >= 10 && { earliest: 40 * n + by } }).copy().frames;
  assert.ok(moved(-3600e3).every(({ at }, i, all) => !i || at > all[i - 1].at));
  assert.equal(moved(-3600e3)[10].earliest, 400 - 3600e3);
  assert.equal(moved(3600e3)[0].number, 10);
});

test('one missing frame is a gap, a wrapped timestamp is none, and a new stream is named', () => {
  const numbers = [...range(0, 110), ...range(111, 120), ...range(450, 460)];
  const timeline = new Timeline(play(numbers, { alter: (n) => n >= 450 && { run: n === 450 ? 0 : 2 } }).copy().frames);
  assert.deepEqual(numbers.map((n, i) => [n, breaks(timeline, i)]).filter(([, words]) => words), [
    [109, 'Gap of 80 ms after this frame.'], [111, 'Gap of 80 ms before this frame.'],
    [119, 'Gap of 13.2 s after this frame.'], [450, 'Gap of 13.2 s before this frame.'], [451, 'A new stream begins here.'],
  ]);
  const moves = [timeline.skip(118, 5000), timeline.skip(119, -5000), timeline.skip(50, -1000), timeline.skip(50, -Infinity), timeline.step(0, Infinity), timeline.nearest(17_000)];
  assert.deepEqual(moves.map((i) => numbers[i]), [450, 119, 25, 0, 459, 450]);
});

test("a slow camera's intervals are no gaps", () => {
  const timeline = new Timeline(play(range(0, 20).map((n) => 25 * n)).copy().frames);
  assert.ok(timeline.frames.every((_, i) => !timeline.gapBefore(i)));
});

test('a time says what it is the time of', () => {
  const said = ['capture', 'arrival', 'recorded'].map((basis) => ({ basis, earliest: 1000, drawn: 1080 })).map((frame) => `${when(frame)}, ${ago(frame, 13_500)}`);
  assert.deepEqual(said, ['Captured 00:00:01.000 UTC, 12 s ago', 'Captured before 00:00:01.080 UTC, over 12 s ago', 'Recording, played 00:00:01.000 UTC, 12 s ago']);
});

/** Holds some frames, with a decoder that gives a picture only after all those since its keyframe. */
function hold({ broken, format = 'I420' } = {}) {
  const [open, buffers] = [new Set(), new Set()];
  const picture = (timestamp) => {
    const image = {
      timestamp, format, visibleRect: {}, colorSpace: { toJSON() {} }, allocationSize: () => 4, close: () => open.delete(image),
      async copyTo(planes) {
        await new Promise(setImmediate);
        buffers.add(planes);
        new Uint32Array(planes)[0] = timestamp;
      },
    };
    open.add(image);
    return image;
  };
  globalThis.createImageBitmap = async ({ timestamp }) => picture(timestamp);
  globalThis.VideoFrame = class { constructor(planes) { return picture(new Uint32Array(planes)[0]); } };
  globalThis.VideoDecoder = class {
    chunks = [];
    constructor({ output }) { this.output = output; }
    configure() { assert.notEqual(this.state, 'closed'); }
    close() { this.state = 'closed'; }
    decode(chunk) {
      assert.ok(this.chunks.length ? chunk.timestamp === this.chunks.at(-1).timestamp + 1 : chunk.type === 'key');
      this.chunks.push(chunk);
    }
    async flush() {
      for (const { timestamp } of this.chunks) {
        await new Promise(setImmediate);
        if (timestamp === broken || this.state === 'closed') throw new Error('no picture');
        this.output(picture(timestamp));
      }
    }
  };
  const { coded, frames } = play(range(0, 200)).copy();
  const painted = [];
  const cursor = new Cursor(new Pictures(coded, frames, picture(199)), 199, (image) => {
    assert.ok(open.has(image) && open.size + buffers.size <= 43 + 4, `${open.size} pictures are open`);
    assert.equal(image.timestamp, frames[cursor.shown].number);
    painted.push(image.timestamp);
  });
  return { cursor, painted, open };
}

test('each step paints its own frame, in bounded memory that is all given back', async () => {
  for (const format of ['I420', null]) {
    const { cursor, painted, open } = hold({ format });
    const walk = [...range(0, 199).reverse(), ...range(1, 200), 3, 120, 121, 119];
    for (const index of walk) await cursor.moveTo(index);
    assert.deepEqual(painted, walk);
    await cursor.close();
    assert.equal(open.size, 0);
  }
});

test('a quick scrub decodes its first and last frames, and a return paints nothing more', async () => {
  const { cursor, painted, open } = hold();
  await Promise.all([10, 60, 110, 160].map((index) => cursor.moveTo(index)));
  const late = cursor.moveTo(149);
  for (let turns = 0; turns < 5; turns++) await new Promise(setImmediate);
  await cursor.close();
  await late;
  assert.deepEqual([painted, open.size], [[10, 160], 0]);
});

test('a frame that cannot be decoded leaves the last one, with its own time', async () => {
  const { cursor } = hold({ broken: 55 });
  await cursor.moveTo(60);
  assert.deepEqual([cursor.shown, cursor.failed], [199, true]);
  await cursor.moveTo(40);
  assert.deepEqual([cursor.shown, cursor.failed], [40, false]);
});

test('zooming keeps the point under the pointer, and stops at the edges', () => {
  const zoom = new Zoom();
  zoom.move(2, [0.25, 0]);
  assert.deepEqual(zoom.view, { scale: 2, x: 0.625, y: 0.5 });
  zoom.move(1, [0, 0], [9, -9]);
  assert.deepEqual(zoom.view, { scale: 2, x: 0.25, y: 0.75 });
  zoom.move(100);
  assert.equal(zoom.scale, 16);
  zoom.move(0);
  assert.deepEqual(zoom.view, { scale: 1, x: 0.5, y: 0.5 });
});

test('a picture that does not fill the player stays in its middle', () => {
  const zoom = new Zoom();
  zoom.view = { scale: 2, x: 0.3, y: 0.3 };
  zoom.reshape(2, 1);
  zoom.reshape(NaN, 1);
  assert.deepEqual(zoom.view, { scale: 2, x: 0.3, y: 0.5 });
});

test('one finger drags, and two pinch about their middle', () => {
  assert.deepEqual(gesture([[1, 2]], [[3, 4]]), [1, [1, 2], [3, 4]]);
  assert.deepEqual(gesture([[0, 0], [10, 0]], [[0, 0], [30, 0]]), [3, [5, 0], [15, 0]]);
});

test('a layer with half the pictures has no gaps but those of its own rate', () => {
  const low = range(50, 80).map((n) => 2 * n).filter((n) => n !== 130);
  const timeline = new Timeline(play([...range(0, 100), ...low, ...range(160, 260)], { alter: (n) => ({ layer: low.includes(n) ? 0 : 2 }) }).copy().frames);
  assert.deepEqual(timeline.frames.flatMap(({ number }, i) => (timeline.gapBefore(i) ? [number] : [])), [132]);
});
