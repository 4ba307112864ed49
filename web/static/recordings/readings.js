// @ts-check
// A clip's telemetry and arrivals, which are in the JSON of its last box.

/** @import { Clip } from './store.js' */
/** @import { Telemetry } from '../player/telemetry.js' */

/** @typedef {{from_ms: number, measured: string, stale: boolean, by_arrival?: boolean, before_arrival_ms?: number, values: Telemetry['values'] | null}} Reading */

const HEADER = 8;

/**
 * @param {Blob} file
 * @returns {Promise<{telemetry?: Reading[], arrivals?: {received_ms: (number | null)[], silences: {from: string, to: string}[]}}>}
 */
export async function noteIn(file) {
  for (let at = 0; at + HEADER <= file.size;) {
    const size = Math.max(HEADER, new DataView(await file.slice(at, at + HEADER).arrayBuffer()).getUint32(0));
    if (at + size === file.size) return JSON.parse(await file.slice(at + HEADER).text());
    at += size;
  }
  return {};
}

/**
 * Returns the telemetry of a clip's frame of that time.
 * @param {Clip} clip
 * @param {number} time
 * @returns {Telemetry & {came: number} | undefined} With when it reached the agent, if that is stated, or NaN.
 */
export function telemetryAt({ readings, start }, time) {
  const reading = readings.findLast(({ from_ms: from }) => start + from <= time + 0.5);
  if (!reading?.values) return undefined;
  const measured = Date.parse(reading.measured);
  return { values: reading.values, age: time - measured, stale: reading.stale, byArrival: Boolean(reading.by_arrival), came: reading.before_arrival_ms ? measured : NaN };
}
