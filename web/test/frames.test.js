// The times of a clip's frames.

import assert from 'node:assert/strict';
import test from 'node:test';

import { frameTimes } from '../static/recordings/frames.js';

const words = (...values) => values.flatMap((value) => [24, 16, 8, 0].map((shift) => value >> shift & 0xff));
const box = (type, ...body) => [...words(8 + body.flat().length), ...new TextEncoder().encode(type), ...body.flat()];

test('B-frames that are shown before the first whole picture are left out', () => {
  const offsets = [0, 2, -1, -1, 2, -1, -1].flatMap((offset) => [1, offset]);
  const table = box('stbl', box('stts', words(0, 1, 7, 1)), box('ctts', words(0, 7, ...offsets)));
  const file = new Uint8Array(box('moov', box('trak', box('mdia', box('mdhd', words(0, 0, 0, 1000)), box('minf', table))))).buffer;
  assert.deepEqual([0, 1, 7].map((whole) => frameTimes(file, whole)), [[0, 1, 2, 3, 4, 5, 6], [3, 4, 5, 6], []]);
});
