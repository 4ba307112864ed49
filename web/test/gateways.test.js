import assert from 'node:assert/strict';
import { test } from 'node:test';

import { gatewayState, recordingState } from '../static/cluster/gateways.js';

test('a gateway is green only while it takes pilots, and an upgrade says what is left', () => {
  const of = (state, more) => gatewayState({ state, heard_ms: 200, draining: 0, processes: 1, ...more });
  assert.deepEqual(of('ready', { processes: 2, draining: 1 }), ['good', '● Ready; an older process has 1 pilot']);
  assert.deepEqual(of('silent', { heard_ms: 300_000 }), ['bad', '● Silent for 5 min']);
  for (const state of ['full', 'draining', 'cut_off', 'stopped', 'of a later release']) assert.notEqual(of(state)[0], 'good');
});

test('the worst of a recording is said', () => {
  const of = (more) => recordingState({ unsaved_ms: 300, unsent_ms: 10_000, disk_free: 0.4, ...more })[1];
  assert.equal(recordingState(undefined)[1], 'Off');
  assert.equal(of({ lost_ago_ms: 3_600_000 }), 'On; 40% of the disk is free');
  assert.equal(of({ unsent_ms: 900_000 }), 'The store lacks 15 min; 40% of the disk is free');
  assert.equal(of({ unsent_ms: 900_000, lost_ago_ms: 5000 }), 'Frames were lost 5 s ago');
  assert.equal(of({ unsaved_ms: 20_000, lost_ago_ms: 5000 }), 'Video has waited 20 s for the disk');
});
