// @ts-check
// A clip's telemetry, which is in the JSON of its last box.

/** @import { Clip } from './store.js' */
/** @import { Telemetry } from '../player/telemetry.js' */

/** @typedef {{from_ms: number, measured: string, stale: boolean, by_arrival?: boolean, values: Telemetry['values'] | null}} Reading */

const HEADER = 8;

/**
 * @param {Blob} file
 * @returns {Promise<Reading[]>}
 */
export async function readingsIn(file) {
  for (let at = 0; at + HEADER <= file.size;) {
    const size = Math.max(HEADER, new DataView(await file.slice(at, at + HEADER).arrayBuffer()).getUint32(0));
    if (at + size === file.size) return JSON.parse(await file.slice(at + HEADER).text()).telemetry ?? [];
    at += size;
  }
  return [];
}

/**
 * Returns the telemetry of a clip's frame of that time.
 * @param {Clip} clip
 * @param {number} time
 * @returns {Telemetry | undefined}
 */
export function telemetryAt({ readings, start }, time) {
  const reading = readings.findLast(({ from_ms: from }) => start + from <= time + 0.5);
  return reading?.values ? { values: reading.values, age: time - Date.parse(reading.measured), stale: reading.stale, byArrival: Boolean(reading.by_arrival) } : undefined;
}
