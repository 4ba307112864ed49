import assert from 'node:assert/strict';
import test from 'node:test';

import { Clock, TICKS_PER_MS } from '../static/player/clock.js';
import { Gate } from '../static/player/gate.js';
import { label } from '../static/player/order.js';
import { Restart } from '../static/player/restart.js';

// The camera's clock is nothing like ours, and wraps one second in.
const stamp = (ms) => (2 ** 32 + (ms - 1000) * TICKS_PER_MS) >>> 0;

test('an age is never under the truth, however lopsided the path', () => {
  for (const [there, back] of [[1, 200], [200, 1], [30, 30]]) {
    const clock = new Clock();
    clock.learn(500, stamp(500 + there));
    const age = clock.age(1500 + back, stamp(1400 + back));
    assert.ok(age >= 100 && age <= 100 + there + 1, `${there} ms there and ${back} back: ${age}`);
  }
});

test('a slow answer does not loosen the bound, and a quick one tightens it', () => {
  const clock = new Clock();
  assert.equal(clock.age(0, 0), Infinity);
  clock.learn(0, stamp(20));
  clock.learn(250, stamp(250 + 300));
  assert.equal(Math.round(clock.age(500, stamp(500))), 20);
  clock.learn(500, stamp(505));
  assert.equal(Math.round(clock.age(600, stamp(600))), 5);
});

// A camera makes 30 frames a second, and their numbers wrap with its clock.
const frame = (kind, captured, layer = 0) => ({
  timestamp: stamp(captured), key: kind === 'K', captured, ...label([(1 << 24) | (layer << 16) | ((Math.round(captured * 0.03) - 30) & 0xffff)]),
});

// Frames are written as kind, capture time and arrival time. The result lists
// the capture times of those passed, with ? where a keyframe was asked for.
for (const [rule, frames, want] of [
  ['nothing passes before a keyframe', 'd0@50 K33@80 d66@110', '? 33 66'],
  ['a late frame stops all until a keyframe', 'K0@50 d33@400 d66@410 d100@420 K133@430 d166@440', '0 ? 133 166'],
  ['a late keyframe opens nothing', 'K0@50 K33@500 d300@510', '0 ?'],
  ['no keyframe is asked for while frames are still late', 'K0@50 d33@500 d66@600 d100@700', '0'],
  ['the request is repeated, but not for each frame', 'd0@10 d33@40 d300@320 d333@340', '? ?'],
  ['a frame repaired in time passes after its successors', 'K0@50 d66@110 d33@200 d100@210', '0 66 33 100'],
  ['one that is lost for good is not waited for past its deadline', 'K0@50 d66@110 d100@140 d400@440 K433@480 d466@510', '0 66 100 ? 433 466'],
  ['frames that overtook their keyframe follow it in', 'd0@40 d66@110 d100@140 K33@200 d133@210', '? 66 100 33 133'],
  ['a straggler from before the keyframe stops nothing', 'K0@50 K400@450 d33@460 d433@480', '0 400 433'],
  ['a frame from the future has no known age', 'K0@50 K900@100 d933@130', '0'],
  ['timestamps may wrap', 'K966@1000 d1000@1030 d1033@1060 d1066@1500', '966 1000 1033'],
]) {
  test(rule, () => {
    const gate = new Gate();
    gate.clock.learn(0, stamp(0));
    const got = frames.split(' ').flatMap((text) => {
      const [captured, arrived] = text.slice(1).split('@').map(Number);
      const { pass, ask } = gate.admit(arrived, frame(text[0], captured));
      return [...pass.map((frame) => frame.captured), ...(ask ? ['?'] : [])];
    });
    assert.equal(got.join(' '), want);
  });
}

// Layer 1 is proven, and relay a has sent frames 0 and 33 on layer 2. What follows is written as relay, kind,
// layer, capture time and arrival time. The result lists those passed, with ! where one was refused.
for (const [rule, frames, want] of [
  ['a handover that skips nothing keeps an unproven layer', 'bK2:66@110 bd2:100@140', '66 100'],
  ['so does one that was only held up', 'bK2:66@300', '66'],
  ['one that freezes comes back no higher than is proven', 'bK2:400@450 bd2:433@480 bK1:600@650 bd1:633@680', '! 600 633'],
  ['so does one that skips a frame', 'bK2:100@140 bK0:200@240', '! 200'],
  ['so does a freeze on the same relay', 'aK2:400@450 ad2:433@480 aK1:600@650', '! 600'],
  ['a refusal is repeated for as long as the relay insists', 'bK2:400@450 bK2:800@850', '! !'],
  ['a climb may skip a frame', 'aK1:66@110 aK2:133@180', '66 133'],
  ['a climb may follow a restart', 'bK1:400@450 bd1:433@480 bK2:466@510', '400 433 466'],
  ['a decoder that waits for a lost frame is frozen, whatever else comes', 'ad2:100@140 ad2:166@200 ad2:233@270 ad2:266@300 aK2:300@340', '100 166 233 266 !'],
  ['a repaired frame is not taken for the newest', 'ad2:100@140 ad2:133@170 ad2:66@180 bK2:166@210', '100 133 66 166'],
]) {
  test(rule, () => {
    const restart = Object.assign(new Restart(), { proven: 1 });
    const gates = { a: new Gate(restart), b: new Gate(restart) };
    for (const gate of Object.values(gates)) gate.clock.learn(0, stamp(0));
    const got = `aK2:0@50 ad2:33@80 ${frames}`.split(' ').flatMap((text) => {
      const [layer, captured, arrived] = text.slice(2).split(/[:@]/).map(Number);
      const { pass, refused } = gates[text[0]].admit(arrived, frame(text[1], captured, layer));
      return refused ? ['!'] : pass.map((frame) => frame.captured);
    });
    assert.equal(got.join(' '), `0 33 ${want}`);
  });
}

// A step is a layer, for how long it is sent, and how far into that a frame is lost.
for (const [rule, steps, want] of [
  ['a layer that has held for 2 s is proven', [[2, 5000]], 2],
  ['a layer that has not is not', [[1, 5000], [2, 1000]], 1],
  ['nor is one that has been left', [[2, 5000], [0, 500]], 0],
  ['even if it has just been reached again', [[2, 5000], [0, 500], [2, 500]], 0],
  ['nor one whose last frames were whole, but never shown', [[1, 5000], [2, 2300, 2000]], 1],
]) {
  test(rule, () => {
    const restart = new Restart();
    const gate = new Gate(restart);
    gate.clock.learn(0, stamp(0));
    let began = 0;
    for (const [layer, duration, lost] of steps) {
      for (let n = 0; n < duration * 0.03; n++) {
        const captured = began + n / 0.03;
        if (n !== lost * 0.03) gate.admit(captured + 50, frame(n ? 'd' : 'K', captured, layer));
      }
      began += duration;
    }
    assert.equal(restart.proven, want);
  });
}

test('a browser that hides the labels still has a picture', () => {
  const gate = new Gate();
  gate.clock.learn(0, stamp(0));
  for (let at = 0; at < 1000; at += 33) assert.equal(gate.admit(at, { timestamp: stamp(at), key: !at, ...label(undefined) }).pass.length, 1);
});

test('nothing passes while the camera’s clock is unknown', () => {
  assert.deepEqual(new Gate().admit(0, { timestamp: 0, key: true }).pass, []);
});

test('a frame that waited while the computer slept is late', () => {
  const gate = new Gate();
  const passes = (now, captured, wall) => gate.admit(now, { timestamp: stamp(captured), key: true }, wall).pass.length > 0;
  const hour = 3600_000;
  gate.clock.learn(0, stamp(0));
  assert.deepEqual([passes(50, 0, 50), passes(90, 33, hour + 90), passes(150, 100, hour + 150)], [true, false, true]);
});
