import assert from 'node:assert/strict';
import { test } from 'node:test';

import { captions, parseTelemetry } from '../static/player/telemetry.js';

test('a still says how old its telemetry is, and its text stays as it came', () => {
  const json = '{"distance_m":38.6,"joint_m":"007","m":1,"lamp_on":true}';
  const values = ['distance 38.6 m', 'joint m 007', 'm 1', 'lamp on true'];
  assert.deepEqual(captions(parseTelemetry(json, 0)), values);
  assert.deepEqual(captions(parseTelemetry(json, 2500)), ['measured up to 2500 ms earlier:', ...values]);
  assert.deepEqual(captions(parseTelemetry(json, 2501)), ['STALE: measured 2 s before this frame', ...values]);
});

test('what is no flat object is no telemetry', () => {
  for (const json of ['', '{', '[1]', 'null', '"x"', '{"a":null}', '{"a":{"toString":1}}']) assert.equal(parseTelemetry(json, 0), undefined);
});

test('a still says when its telemetry was matched only by arrival', () => {
  assert.deepEqual(captions(parseTelemetry('{"distance_m":38.6}', 0, true)), ['distance 38.6 m', 'matched only by arrival']);
  assert.deepEqual(captions(parseTelemetry('{"a":1}', 80, true)), ['a 1', 'matched only by arrival']);
  assert.equal(captions(parseTelemetry('{"a":1}', 3000, true))[0], 'STALE: it came 3 s before this frame’s estimated time');
});
