// @ts-check
// A keyframe of H.264 may only begin a gradual refresh. A browser that seeks from there has no picture until that is complete, and shows a later one.
// Firefox can also lack a picture if it seeks from the keyframe of an open GOP.

import { box } from './frames.js';

const SEI = 6;
const RECOVERY_POINT = 6;

/**
 * Returns after how many pictures a decoder that starts at a sample has a whole one (H.264 §D.2.8), or nothing if it is no recovery point.
 * @param {DataView} sample
 */
export function refreshOf(sample) {
  for (let at = 4, end; at < sample.byteLength; at = end + 4) {
    end = Math.min(at + sample.getUint32(at - 4), sample.byteLength);
    if ((sample.getUint8(at++) & 0x1f) !== SEI) continue;
    for (let size; at + 2 < end; at += size) {
      const type = sample.getUint8(at++);
      for (size = 0; at + 2 < end && sample.getUint8(at) === 0xff; at++) size += 0xff;
      size += sample.getUint8(at++);
      if (type !== RECOVERY_POINT || at + 4 > sample.byteLength) continue;
      const bits = sample.getUint32(at);
      return (bits >>> 31 - 2 * Math.clz32(bits)) - 1; // Exp-Golomb
    }
  }
  return undefined;
}

/**
 * Reports whether later pictures may be built on a sample. Only those count toward a refresh.
 * @param {DataView} sample
 */
function isReference(sample) {
  for (let at = 4; at < sample.byteLength; at += sample.getUint32(at - 4) + 4) {
    if ((sample.getUint8(at) & 0x1f) < SEI) return sample.getUint8(at) >> 5 > 0;
  }
  return true;
}

/**
 * Strikes each such keyframe but the first from a clip's table, so that a seek begins there. Returns how many frames come before a whole one.
 * @param {ArrayBuffer} file
 */
export function unlistRefreshes(file) {
  const table = (/** @type {string} */ type) => box(new DataView(file), ['moov', 'trak', 'mdia', 'minf', 'stbl', type]);
  const [entries, keys, sizes, samples] = [table('stsd'), table('stss'), table('stsz'), box(new DataView(file), ['mdat'])];
  if (!entries || !keys || !sizes || !samples || String.fromCharCode(...new Uint8Array(file, entries.byteOffset + 12, 3)) !== 'avc') return 0;
  const starts = [samples.byteOffset];
  for (let n = 0; n < sizes.getUint32(8); n++) starts.push(starts[n] + (sizes.getUint32(4) || sizes.getUint32(12 + 4 * n)));
  const sample = (/** @type {number} */ number) => new DataView(file, starts[number - 1], starts[number] - starts[number - 1]);
  const listed = Array.from({ length: keys.getUint32(4) }, (_, i) => keys.getUint32(8 + 4 * i)).filter((number, i) => !i || refreshOf(sample(number)) === undefined);
  for (const [i, value] of [listed.length, ...listed].entries()) keys.setUint32(4 + 4 * i, value);
  let before = 0;
  for (let left = refreshOf(sample(1)) ?? 0; left > 0 && ++before < starts.length - 1;) left -= Number(isReference(sample(before + 1)));
  return before;
}
