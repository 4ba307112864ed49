import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Window } from '../static/inspect/window.js';
import { flightsOf } from '../static/recordings/flights.js';

const MINUTE = 60_000;

test('a long pause parts two flights, and each finding is within one', () => {
  const spans = [[0, 10], [11, 20], [5, 6], [30, 40]].map(([from, to]) => ({ from: from * MINUTE, to: to * MINUTE }));
  const flights = flightsOf(spans, [3, 41, 100, 120, 200].map((at) => ({ at: at * MINUTE })));
  assert.deepEqual(flights.map(({ from, to, recorded, findings }) => [from / MINUTE, to / MINUTE, recorded, findings.length]),
    [[200, 200, false, 1], [100, 120, false, 2], [30, 41, true, 1], [0, 20, true, 1]]);
});

/** Returns how long a megabyte takes to cross a link, and the longest that anything else would have waited behind it. */
function cross(kbps, roundTrip) {
  const [pace, acknowledgements] = [new Window(), []];
  let [now, left, free, longest] = [0, 1e6, 0, 0];
  while (left > 0 || acknowledgements.length) {
    for (let room; left > 0 && (room = pace.room); left -= room) {
      pace.sent(now, room);
      free = Math.max(free, now) + 8 * room / kbps;
      longest = Math.max(longest, free - now);
      acknowledgements.push(free + roundTrip);
    }
    pace.acknowledged(now = acknowledgements.shift());
  }
  return { took: now, longest };
}

test('an upload fills its link, and leaves the queue short', () => {
  for (const kbps of [300, 1000, 5000, 50_000]) {
    for (const roundTrip of [10, 60, 200]) {
      const { took, longest } = cross(kbps, roundTrip);
      assert.ok(longest < 150, `${longest} ms of queue at ${kbps} kbps and ${roundTrip} ms`);
      assert.ok(took < 1.3 * 8e6 / kbps + 20 * roundTrip, `${took} ms at ${kbps} kbps and ${roundTrip} ms`);
    }
  }
});
