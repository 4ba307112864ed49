// @ts-check
// The times of a clip's frames, from its sample table (ISO/IEC 14496-12 §8.6.1). A browser does not give them.

const HEADER = 8;

/**
 * Returns the body of the box at a path.
 * @param {DataView} within
 * @param {string[]} path
 * @returns {DataView | undefined}
 */
export function box(within, [type, ...rest]) {
  if (!type) return within;
  for (let at = 0, size; at + HEADER <= within.byteLength; at += size) {
    size = Math.max(HEADER, within.getUint32(at));
    const start = within.byteOffset + at;
    if (String.fromCharCode(...new Uint8Array(within.buffer, start + 4, 4)) === type) return box(new DataView(within.buffer, start + HEADER, size - HEADER), rest);
  }
  return undefined;
}

/**
 * Returns each sample's value, from a table of counts and values.
 * @param {DataView | undefined} table
 * @returns {number[]}
 */
const expand = (table) => (table ? Array.from({ length: table.getUint32(4) }, (_, i) => Array(table.getUint32(8 + 8 * i)).fill(table.getInt32(12 + 8 * i))).flat() : []);

/**
 * Returns when each frame of an MP4 file is shown, in that order, in milliseconds from the first.
 * @param {ArrayBuffer} file
 * @param {number} whole The first sample that has a whole picture. What is shown before that is left out.
 */
export function frameTimes(file, whole = 0) {
  const media = (/** @type {string[]} */ ...path) => box(new DataView(file), ['moov', 'trak', 'mdia', ...path]);
  const header = media('mdhd');
  if (!header) throw new Error('What came is no clip.');
  const timescale = header.getUint32(header.getUint8(0) ? 20 : 12);
  const offsets = expand(media('minf', 'stbl', 'ctts'));
  let decoded = 0;
  const times = expand(media('minf', 'stbl', 'stts')).map((duration, i) => (decoded += duration) - duration + (offsets[i] ?? 0));
  const since = whole ? Math.max(...times.slice(0, whole), times[whole] ?? Infinity) : -Infinity;
  return times.sort((a, b) => a - b).filter((time) => time >= since).map((time) => 1000 * (time - times[0]) / timescale);
}
