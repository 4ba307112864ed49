// Recordings: what the page makes of a list of periods.

import assert from 'node:assert/strict';
import test from 'node:test';

import { isUnchecked, lacking, nearestFrame, onward, playFrom, rivalTakes, takesToSave } from '../static/recordings/periods.js';

const recorded = (from, to, take = 'a') => ({ kind: 'recorded', from, to, take });
const hole = (from, to, cause = 'stall') => ({ kind: 'hole', from, to, cause });
const flight = [recorded(0, 1000), hole(1000, 2000), recorded(2000, 5000), hole(2500, 2600, 'loss'), hole(3000, 3500), { kind: 'unknown', from: 5000, to: 9000 }];

test('a clip accounts for all the time between its marks', () => {
  const takes = [recorded(0, 2000), recorded(1000, 3000, 'b')];
  for (const [rule, [from, to], files, want, periods = flight, take] of [
    ['one that ends just before a hole has none', [100, 999], [[0, 1000]], []],
    ['a hole between two files', [100, 2400], [[0, 1000], [2000, 2433]], ['hole 1000 2000']],
    ['one that begins in a hole', [1500, 2400], [[2000, 2433]], ['hole 1500 2000']],
    ['one that ends where nothing is known', [4000, 6000], [[3500, 5000]], ['unknown 5000 6000']],
    ['damage counts', [2000, 4000], [[2000, 4033]], ['hole 2500 2600', 'hole 3000 3500']],
    ['a file that begins late', [100, 900], [[500, 933]], ['omitted 100 500']],
    ['time that only another take has', [500, 2500], [[0, 2000]], ['omitted 2000 2500'], takes, 'a'],
    ['a hole that another take fills', [500, 1900], [[0, 2000]], ['hole 1200 1500'], [...takes, { ...hole(1200, 1500), take: 'a' }], 'a'],
    ['another take’s damage', [500, 1900], [[0, 2000]], [], [...takes, { ...hole(1200, 1500, 'loss'), take: 'b' }], 'a'],
  ]) {
    const got = lacking(periods, { from, to }, files.map(([from, to]) => ({ from, to })), take);
    assert.deepEqual(got.map((period) => `${period.kind} ${period.from} ${period.to}`), want, rule);
  }
});

test('a clip is not called whole while a gateway has yet to check some of it', () => {
  const periods = [recorded(0, 1000), { ...recorded(1000, 2000), unchecked: true }];
  assert.deepEqual([999, 1000].map((to) => isUnchecked(periods, { from: 0, to })), [false, true]);
});

test('a step crosses a loss that has no frames', () => {
  assert.equal(nearestFrame([recorded(0, 9000), { ...hole(1000, 6000, 'loss'), empty: true }], 1001, 1), 6000);
});

test('a step crosses a hole to the nearest frame, and stays in damage', () => {
  for (const [time, heading, want] of [[1001, 1, 2000], [1997, -1, 997], [3100, 1, 3500], [2550, 1, 2550], [8000, -1, 4997], [5001, 1, undefined]]) {
    assert.equal(nearestFrame(flight, time, heading), want, `from ${time}, by ${heading}`);
  }
});

test('Play goes on after a hole of any length, in a run or between two', () => {
  const periods = [recorded(0, 90_000), { ...hole(1000, 60_000, 'loss'), empty: true }, hole(60_000, 61_000), hole(70_000, 80_000, 'loss'),
    { ...hole(81_000, 89_000), take: 'a' }, recorded(81_000, 89_000, 'b'), recorded(200_000, 201_000)];
  for (const [rule, time, want, take] of [
    ['where there is video it stays', 500, 500],
    ['two holes in a row are crossed', 1000, 61_000],
    ['so they are from just short of the first', 998, 61_000],
    ['damage is played', 75_000, 75_000],
    ['a take’s own hole is crossed', 81_000, 89_000, 'a'],
    ['and is none to another', 81_000, 81_000, 'b'],
    ['the next run follows', 90_000, 200_000],
    ['and nothing follows the last', 201_000, undefined],
  ]) assert.equal(playFrom(periods, time, take), want, rule);
});

test('takes are offered where they claim one time, and not where one follows another', () => {
  const periods = [recorded(0, 2000), recorded(1000, 3000, 'b'), recorded(3000, 4000, 'c')];
  assert.deepEqual(rivalTakes(periods, { from: 500, to: 3500 }), ['a', 'b']);
  assert.deepEqual(rivalTakes(periods, { from: 1000, to: 1000 }), ['a', 'b']);
  assert.deepEqual(rivalTakes(periods, { from: 2500, to: 3500 }), []);
});

test('each take is saved where the marks span rivals and none was chosen', () => {
  const periods = [['a', 0, 100], ['b', 200, 400], ['c', 300, 500]].map(([take, from, to]) => ({ kind: 'recorded', take, from, to }));
  assert.deepEqual(takesToSave(periods, { from: 50, to: 450 }), ['a', 'b', 'c']);
  assert.deepEqual(takesToSave(periods, { from: 50, to: 450 }, 'b'), ['b']);
  assert.deepEqual(takesToSave(periods, { from: 50, to: 250 }), [undefined]);
});

test('playing leaves out no frame of takes that overlap', () => {
  const periods = [recorded(0, 2000, 'aa-1'), recorded(500, 9000, 'bb-7'), recorded(1400, 3000, 'aa-3'), recorded(5000, 6000, 'aa-12')];
  for (const [rule, time, take, want] of [
    ['it keeps to its take', 1500, 'aa-1', [1500, 'aa-1']],
    ['and goes on from the start of the next', 2000, 'aa-1', [1400, 'aa-3']],
    ['but not past a hole', 3000, 'aa-3', [3000, 'aa-3']],
    ['nor back to another agent’s', 9000, 'bb-7', [9000, 'bb-7']],
  ]) assert.deepEqual(Object.values(onward(periods, time, take)), want, rule);
});
