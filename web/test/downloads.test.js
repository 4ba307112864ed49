// How the history joins the short clips in which a page plays a recording.

import assert from 'node:assert/strict';
import test from 'node:test';

import './dom.js';

const { joined } = await import('../static/history/downloads.js');

const time = (seconds) => new Date(1000 * seconds).toISOString();
const clip = (at, from, to, name = 'bo') => ({ at: time(at), from: time(from), to: time(to), name, token_id: name, address: '192.0.2.7', camera: 'mast', bytes: 1 });

test('a row has only time that one person fetched in one sitting', () => {
  const oldestFirst = [clip(1000, 0, 10), clip(1001, 10, 20, 'cy'), clip(1008, 10, 20), clip(1009, 50, 60), clip(2000, 20, 30)];
  assert.deepEqual(joined(oldestFirst.toReversed()).map(({ first, from, to, clips }) => [first.name, from / 1000, to / 1000, clips]),
    [['bo', 20, 30, 1], ['bo', 50, 60, 1], ['cy', 10, 20, 1], ['bo', 0, 20, 2]]);
});
