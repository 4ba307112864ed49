import assert from 'node:assert/strict';
import { readFileSync, readdirSync } from 'node:fs';
import { test } from 'node:test';

test('a slow first visit fetches each file of review/ ahead', () => {
  const listed = /const REVIEW = \[(.*)\]/.exec(readFileSync(new URL('../static/player/headstart.js', import.meta.url), 'utf8'))[1].match(/\w+/g);
  assert.deepEqual(listed.map((name) => `${name}.js`).sort(), readdirSync(new URL('../static/player/review', import.meta.url)).sort());
});
