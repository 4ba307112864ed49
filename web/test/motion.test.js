import assert from 'node:assert/strict';
import test from 'node:test';

import { Motion, framesOf } from '../static/player/motion.js';

// Each gap is the time before a frame. The last frame then stands for a time.
for (const [rule, gaps, stood, want] of [
  ['a picture that has stood for 200 ms has stopped', [33, 33, 33], 200, true],
  ['one that has only hitched has not', [33, 33, 33], 150, false],
  ['a skip excuses nothing', [33, 33, 1000], 200, true],
  ['nor do two, after quick frames', [33, 33, 33, 33, 33, 1000, 1000], 200, true],
  ['a camera that has become slow is allowed for', [33, 33, 33, 33, 33, 1000, 1000, 1000, 1000], 1000, false],
  ['a slow camera has not stopped between its frames', [500, 500, 500], 600, false],
  ['but has when one is overdue', [500, 500, 500], 800, true],
  ['an uneven one has not stopped in its longer gap', [200, 400, 200, 400, 200], 450, false],
  ['nor one whose frames come in pairs', [50, 450, 50, 450, 50, 450, 50, 450, 50], 450, false],
  ['a slow camera’s skip excuses nothing', [200, 200, 200, 1000], 350, true],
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

test('Firefox’s frames are counted as it paints them', () => {
  assert.equal(framesOf({ getVideoPlaybackQuality: () => ({ totalVideoFrames: 0 }), mozPaintedFrames: 260 }), 260);
});

test('a picture that is decoded and not painted has not stopped for long', () => {
  const motion = new Motion();
  motion.close();
  const seen = [0, 200, 400, 600, 800].map((now) => {
    motion.observe(now, 1);
    motion.decoded();
    return motion.stopped;
  });
  assert.deepEqual(seen, [false, true, true, true, false]);
  motion.observe(1000, 2);
  motion.observe(1200, 2);
  assert.ok(motion.stopped, 'once it is painted again, a stop counts');
});
