import assert from 'node:assert/strict';
import { test } from 'node:test';

import { filmedBy, lateness, lead, timesOf, whenFilmed } from '../static/recordings/arrivals.js';

const start = Date.parse('2027-01-08T23:59:50Z');

test('a frame has its own arrival, though the first of its clip are not shown', () => {
  const clip = { start, received: [5, 45, 8085, null] };
  const frames = [40, 80, 120].map((time) => start + time);
  assert.deepEqual(frames.map((presented) => filmedBy({ clip, frames, presented }) - start), [45, 8085, NaN]);
  assert.equal(filmedBy({ clip: { start, received: [] }, frames, presented: frames[2] }), NaN);
});

test('only a time of capture is not called an estimate', () => {
  assert.deepEqual(whenFilmed('capture', start, start + 50), { when: 'Captured 2027-01-08 23:59:50.000 UTC', by: '' });
  assert.deepEqual(whenFilmed('arrival', start, start + 50), { when: 'About 2027-01-08 23:59:50.000 UTC', by: 'Filmed no later than 23:59:50.050' });
  assert.equal(whenFilmed('arrival', start, start + 11_000).by, 'Filmed no later than 2027-01-09 00:00:01.000');
  assert.deepEqual(whenFilmed('recorded', start, NaN), { when: 'Recording, played about 2027-01-08 23:59:50.000 UTC', by: '' });
});

test('a frame that came in time has no remark, however late others were', () => {
  const clip = { basis: 'arrival', late: 7900 };
  assert.equal(lateness(clip, start, start + 50), '');
  assert.equal(lateness(clip, start, start + 7900), 'This frame reached the agent 7.9 s after its estimated time.');
  assert.match(lateness(clip, start, NaN), /^Some frames within seconds of this one came up to 7\.9 s/);
  assert.equal(lateness({ ...clip, late: 0 }, start, NaN), '');
});

test('nothing is said of arrivals that were not stored', () => {
  assert.equal(timesOf({ basis: 'arrival', filmedBy: NaN, silences: [] }), 'Times are estimates, and when its frames arrived is not stated.');
  assert.equal(lead(NaN, start), '');
  assert.equal(lead(start, NaN), '');
});

test('a receipt has the longest silences', () => {
  const silences = [1, 7, 2, 0.5, 3, 4, 5].map((length, i) => ({ from: start - 100_000 + 10_000 * i, to: start - 100_000 + 10_000 * i + 1000 * length }));
  const said = timesOf({ basis: 'arrival', filmedBy: start, silences });
  assert.match(said, /^Times are estimates: its last frame was filmed no later than 2027-01-08 23:59:50\.000\. No frame reached the agent from 23:58:20\.000 to 23:58:27\.000\. .* There is 1 shorter silence\.$/);
  assert.equal(said.match(/No frame/g).length, 5);
});
