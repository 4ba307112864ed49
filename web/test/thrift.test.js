import assert from 'node:assert/strict';
import test from 'node:test';

import { Why } from '../static/player/words.js';
import { Thrift } from '../static/thrift.js';

const STOPPED = { moving: false, why: Why.TOO_SLOW };
const NO_CAMERA = { moving: false, why: Why.NO_CAMERA };
const ON_BASE = { moving: true, layer: 0, why: Why.LINK };
const LIMITED = { ...ON_BASE, why: Why.CAPPED };
const PLAIN = { moving: true, unchecked: true };
const ROOMY = { moving: true, layer: 1, why: Why.LINK };

// Each step is the focused picture's state, and for how many seconds. There are four others.
for (const [rule, steps, want] of [
  ['a failover pauses nothing', [[ROOMY, 10], [STOPPED, 2], [ROOMY, 1]], 4],
  ['a camera whose pictures are withheld pauses nothing', [[{ moving: false, why: Why.DOUBTED }, 60]], 4],
  ['a camera that is away pauses nothing', [[NO_CAMERA, 60]], 4],
  ['nor does an outage', [[ROOMY, 10], [STOPPED, 1], [{ ...STOPPED, silent: true }, 60]], 4],
  ['half are paused when the focused picture struggles', [[ROOMY, 10], [STOPPED, 3]], 2],
  ['and in the end all', [[STOPPED, 16]], 0],
  ['they stay paused while there is only just room', [[STOPPED, 16], [ON_BASE, 300]], 0],
  ['a limit on the quality is no sign of room', [[STOPPED, 16], [ON_BASE, 10], [LIMITED, 150]], 0],
  ['but it is tried in the end', [[STOPPED, 16], [ON_BASE, 10], [LIMITED, 170]], 4],
  ['and soon, if the link was never seen to be thin', [[LIMITED, 10], [STOPPED, 3], [LIMITED, 8]], 4],
  ['though not twice', [[STOPPED, 16], [LIMITED, 6], [STOPPED, 16], [LIMITED, 150]], 0],
  ['a limited picture above the base layer has room', [[STOPPED, 16], [{ ...ROOMY, why: Why.CAPPED }, 6]], 4],
  ['they come back when there is more', [[STOPPED, 16], [ROOMY, 6]], 4],
  ['or when the focused camera has stopped', [[STOPPED, 16], [NO_CAMERA, 6]], 4],
  ['or is refused', [[STOPPED, 16], [{ moving: false, refusal: 'the token is not for this camera' }, 6]], 4],
  ['or is kept low by a link that is not ours', [[STOPPED, 16], [{ ...ON_BASE, why: Why.RELAY_LINK }, 6]], 4],
  ['but not for a failover of the camera', [[STOPPED, 16], [NO_CAMERA, 3], [ON_BASE, 10]], 0],
  ['nor for an outage', [[STOPPED, 16], [{ ...NO_CAMERA, silent: true }, 60]], 0],
  ['a camera that is too far away pauses nothing', [[{ moving: false, why: Why.FAR_CAMERA }, 60]], 4],
  ['or when a plain picture moves, which tells nothing of the room', [[{ ...PLAIN, moving: false }, 16], [PLAIN, 6]], 4],
  ['or when the camera of a plain player has left the list', [[{ ...PLAIN, moving: false }, 6], [{ ...PLAIN, moving: false, unlisted: true }, 6]], 4],
  ['a plain picture that gets some video and stops is given room', [[PLAIN, 10], [{ ...PLAIN, moving: false, othersMove: true }, 3]], 2],
  ['and so is one that gets none, if the others stop too', [[PLAIN, 10], [{ ...PLAIN, moving: false, dry: true }, 3]], 2],
  ['but later, if they did not fit last time', [[STOPPED, 16], [ROOMY, 6], [STOPPED, 16], [ROOMY, 9]], 0],
]) {
  test(rule, () => {
    const thrift = new Thrift();
    let now = 0;
    for (const [state, seconds] of steps) {
      for (const end = now + 1000 * seconds; now < end; now += 250) thrift.observe(now, state, 4);
    }
    assert.equal(Math.min(thrift.allowed, 4), want);
  });
}

test('a dead camera in focus pauses nothing on a plain wall', () => {
  const thrift = new Thrift();
  let [now, paused] = [0, 0];
  for (const [state, seconds] of [[{ moving: true }, 10], [{ moving: false }, 10], [{ moving: false, unlisted: true }, 20]]) {
    for (const end = now + 1000 * seconds; now < end; now += 250) {
      thrift.observe(now, { ...state, unchecked: true, dry: true, othersMove: true }, 4);
      if (thrift.allowed < 4) paused += 250;
    }
  }
  assert.equal(paused, 0, `the small pictures were paused for ${paused} ms`);
});
