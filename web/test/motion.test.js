import assert from 'node:assert/strict';
import test from 'node:test';

import { Motion } from '../static/player/motion.js';

// Each gap is the time before a frame. The last frame then stands for a time.
for (const [rule, gaps, stood, want] of [
  ['a picture that has stood for 200 ms has stopped', [33, 33, 33], 200, true],
  ['one that has only hitched has not', [33, 33, 33], 150, false],
  ['a skip excuses nothing', [33, 33, 1000], 200, true],
  ['a slow camera has not stopped between its frames', [500, 500, 500], 600, false],
  ['but has when one is overdue', [500, 500, 500], 800, true],
  ['a browser that counts no frames tells nothing', [], 5000, false],
]) {
  test(rule, () => {
    const motion = new Motion();
    motion.close();
    let [now, frames] = [0, 0];
    for (const gap of gaps) motion.observe(now += gap, ++frames);
    motion.observe(now + stood, frames);
    assert.equal(motion.stopped, want);
  });
}
