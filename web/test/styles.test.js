import assert from 'node:assert/strict';
import { readFileSync, readdirSync } from 'node:fs';
import test from 'node:test';

test('no text of the pages is under 12 pixels', () => {
  const root = new URL('../static/', import.meta.url);
  const sizes = readdirSync(root, { recursive: true }).filter((name) => /\.(css|js)$/.test(name)).flatMap((name) =>
    [...readFileSync(new URL(name, root), 'utf8').matchAll(/font(?:-size)?: (?:clamp\(|')?([\d.]+)px/g)].map(([, size]) => ({ name, size: Number(size) })));
  assert.ok(sizes.length > 20);
  assert.deepEqual(sizes.filter(({ size }) => size < 12), []);
});
