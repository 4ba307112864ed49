// @ts-check
// The page's address, which brings back the same frame, take and marks.

import { settings, writeHash } from '../page.js';

/** @typedef {{camera: string, time?: number, take?: string, from?: number, to?: number, token?: string, signin?: string}} Place */

// Safari allows 100 changes of the address in 10 s.
const REST = 120;

/** @type {Place | undefined} */
let pending;
let resting = false;

/** @type {(value: string | number) => string} */
const text = (value) => (typeof value === 'number' ? new Date(value).toISOString() : value);

/** @param {Place} place */
export const address = (place) => `#${new URLSearchParams(Object.entries(place).filter(([, value]) => value).map(([name, value]) => [name, text(value)]))}`;

/** @type {(name: string) => number} A time of the address, or NaN. A bare + in it is read as a space. */
export const timeIn = (name) => Date.parse(settings.get(name)?.replace(/ (?=\d\d:\d\d$)(?<=:\d\d(\.\d+)? )/, '+').match(/^\d{4}-.*(Z|[+-]\d\d:\d\d)$/)?.[0] ?? '');

/**
 * Puts a place in the address.
 * @param {Place} place
 */
export function bookmark(place) {
  pending = resting ? place : undefined;
  if (pending || location.hash === address(place)) return;
  writeHash(address(place));
  resting = true;
  setTimeout(() => {
    resting = false;
    if (pending) bookmark(pending);
  }, REST);
}
