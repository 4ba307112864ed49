// @ts-check
// Older recordings of VP9 say that they are RGB, which Chromium refuses. Their clips must keep their checksums, so only the page's copy is mended.

import { box } from './frames.js';

const TO_ENTRIES = 8;
const TO_CONFIG = 78; // in a visual sample entry (ISO/IEC 14496-12 §12.1.3)
const TO_COLOURS = 7;
const UNSPECIFIED = 2;

/** @type {(within: DataView | undefined, skip: number, type: string) => DataView | undefined} */
const child = (within, skip, type) => within && box(new DataView(within.buffer, within.byteOffset + skip, within.byteLength - skip), [type]);

/** @param {ArrayBuffer} file */
export function unspecifyColours(file) {
  const entries = box(new DataView(file), ['moov', 'trak', 'mdia', 'minf', 'stbl', 'stsd']);
  const config = child(child(entries, TO_ENTRIES, 'vp09'), TO_CONFIG, 'vpcC');
  const colours = config && new Uint8Array(file, config.byteOffset + TO_COLOURS, 3);
  if (colours?.every((code) => !code)) colours.fill(UNSPECIFIED);
}
