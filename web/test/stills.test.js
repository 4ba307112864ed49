// Each save of a frame ends in a sharp file, or in a warning that stays.

import assert from 'node:assert/strict';
import { createHash } from 'node:crypto';
import test from 'node:test';

import { downloads, newParts } from './dom.js';
import { fading } from '../static/player/review/captions.js';
import { Stills } from '../static/player/review/sharp.js';
import { Sharpened } from '../static/player/review/sharpened.js';

const START = Date.parse('2027-01-08T10:40:00Z');
const SHARP = { width: 1920, height: 1080 };
globalThis.createImageBitmap = async () => SHARP;

const line = () => ({ session: 'https://relay/session/key', token: '' });
const choice = (n) => ({ camera: 'mast', line, shot: { run: 1, timestamp: n, layer: 0, basis: 'capture', earliest: START + n, image: { width: 320, height: 180 } } });
const frames = (count) => Array.from({ length: count }, (_, n) => n);
const warnings = () => document.body.innerText.split('\n').filter((text) => text && text !== 'Dismiss');
const until = async (holds) => { while (!holds()) await new Promise(setImmediate); };

/** Returns a player's stills, and their camera. That keeps each still that it has made, and sends none until `send` is called. */
function setUp(t, { describe = () => ({}) } = {}) {
  const camera = { hasFrames: true, made: new Map(), asked: [] };
  const sending = new Promise((resolve) => { camera.send = resolve; });
  t.mock.method(globalThis, 'fetch', async (url, { method, headers, signal }) => {
    const timestamp = Number(new URL(url).searchParams.get('timestamp'));
    const body = `frame ${timestamp}`;
    const sha256 = createHash('sha256').update(body).digest('hex');
    camera.asked.push(`${method} ${timestamp}`);
    const kept = headers['If-Range'] === `"${camera.made.get(timestamp)}"`;
    if (!camera.hasFrames && !kept) {
      return Response.json({ error: 'that frame is not kept' }, { status: 410 });
    }
    camera.made.set(timestamp, sha256);
    if (method === 'GET') await Promise.race([sending, new Promise((resolve) => { signal.onabort = resolve; })]);
    signal.throwIfAborted();
    const description = { ...SHARP, run: 1, timestamp, of: 'source', type: 'image/jpeg', size: body.length, sha256, ...describe(timestamp) };
    return new Response(body, { headers: { 'Steadycast-Still': JSON.stringify(description) } });
  });
  downloads.length = 0;
  document.body.children[0]?.children[1].click();
  const parts = newParts();
  return { camera, parts, stills: new Stills(parts, () => {}) };
}

test('saves that wait for longer than the camera keeps their frames are all sharp', async (t) => {
  const { camera, parts, stills } = setUp(t);
  const saves = frames(12).map((n) => stills.save(choice(n)));
  await until(() => camera.made.size === 12 || downloads.length);
  camera.hasFrames = false;
  camera.send();
  await Promise.all(saves);
  assert.deepEqual(downloads, frames(12).map((n) => `mast_2027-01-08T104000.${`${n}`.padStart(3, '0')}Z.png`));
  assert.deepEqual(warnings(), []);
  assert.equal(parts.outcome.textContent, 'Saved at 1920×1080, the camera’s own size. (mast, captured 10:40:00.011 UTC)');
});

test('a save that is not sharp has a warning that names its frame, and outlasts the next that is', async (t) => {
  const { camera, parts, stills } = setUp(t);
  camera.send();
  for (const n of frames(3)) {
    camera.hasFrames = n !== 1;
    await stills.save(choice(n));
  }
  assert.match(parts.outcome.textContent, /^Saved at 1920×1080/);
  assert.deepEqual(warnings(), ['No sharp still: that frame is not kept. Saved as shown, 320×180. (mast, captured 10:40:00.001 UTC)']);
});

test('so has each that is stopped, or is one too many', async (t) => {
  const { camera, parts, stills } = setUp(t);
  const saves = frames(34).map((n) => stills.save(choice(n)));
  await until(() => camera.made.size === 32);
  parts.enough.click();
  await Promise.all(saves);
  assert.equal(downloads.filter((name) => name.endsWith('_as_shown.png')).length, 34);
  assert.deepEqual([/you stopped it/, /32 are on their way/].map((why) => warnings().filter((text) => why.test(text)).length), [32, 2]);
});

test('so has another frame, a small one with none sharper, and one that the player cannot name', async (t) => {
  const { camera, stills } = setUp(t, { describe: (n) => [{ of: 'keyframe', timestamp: 90_000 }, { of: 'layer', height: 180 }][n] });
  camera.send();
  for (const n of frames(2)) await stills.save(choice(n));
  await stills.save({ ...choice(2), shot: { ...choice(2).shot, run: 0 } });
  assert.equal(downloads.length, 3);
  assert.match(warnings().join('\n'), /cannot tell which frame.*\nSaved at 320×180.*\n.*1\.00 s after the frame you chose/);
});

test('a warning is moved into what fills the screen, and goes when it is dismissed', async (t) => {
  const { camera, parts, stills } = setUp(t);
  camera.hasFrames = false;
  await stills.save(choice(0));
  for (const screen of [parts.wall, undefined]) {
    document.fullscreenElement = screen;
    document.dispatchEvent(new Event('fullscreenchange'));
    assert.match((screen ?? document.body).innerText, /^No sharp still/);
  }
  document.body.children[0].children[1].click();
  assert.equal(document.body.innerText, '');
});

test('a frame that is sharpened and saved twice meanwhile is fetched once, and is one file', async (t) => {
  const { camera, stills } = setUp(t);
  const all = [stills.show(choice(0)), stills.show(choice(1)), stills.save(choice(0)), stills.save(choice(0))];
  camera.send();
  await Promise.all(all);
  assert.deepEqual([camera.asked.filter((ask) => ask.startsWith('GET')), downloads.length], [['GET 0', 'GET 1'], 1]);
});

test('a hold keeps its sharp frames, but for those seen longest ago', () => {
  const sharpened = new Sharpened();
  for (const timestamp of frames(40)) {
    sharpened.keep({ run: 1, timestamp, image: { ...SHARP } });
    sharpened.of({ run: 1, timestamp: 0 });
  }
  assert.deepEqual(frames(40).filter((timestamp) => sharpened.of({ run: 1, timestamp })), [0, ...frames(40).slice(11)]);
});

test('a held frame warns before its camera lets it go, and after', () => {
  const said = [30, 45, 61].map((age) => fading({ run: 1, earliest: START, drawn: START + 200 }, START + 1000 * age));
  assert.match(said.join('|'), /^\|Sharpen or save this frame now.*\|This frame is too old/);
});
