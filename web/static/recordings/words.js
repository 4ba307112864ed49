// @ts-check

import { plainly } from '../player/tokenwords.js';

import { isDamage, isSpoilt } from './periods.js';

const KINDS = { recorded: 'Recorded', hole: 'Not recorded', unknown: 'Not known', omitted: 'Left out', withheld: 'Not open to this token', spoilt: 'Damaged' };

export const UNCHECKED = 'Its recorder has yet to check that no picture lacks a part.';

/** @param {import('./store.js').Period} period */
export const titleOf = (period) => (isDamage(period) ? 'May be damaged' : KINDS[period.withheld ? 'withheld' : isSpoilt(period) ? 'spoilt' : period.kind]) + (period.kind === 'hole' && period.take ? ` in take ${period.take}` : '');

/** @type {(time: number, from?: number, to?: number) => string} Some of `2027-01-08 10:41:07.233`. */
export const utc = (time, from = 0, to = 23) => new Date(time).toISOString().replace('T', ' ').slice(from, to);

/** Makes a sentence of the API's words. */
export const sentence = (text = '') => plainly(text).replace(/^./, (first) => first.toUpperCase()).replace(/[^.]$/, '$&.');

/**
 * Sets elements' texts. One that has not changed is left alone, or a screen reader would repeat it.
 * @param {Record<string, HTMLElement>} parts
 * @param {Record<string, string>} texts
 */
export function write(parts, texts) {
  for (const [id, text] of Object.entries(texts)) if (parts[id].textContent !== text) parts[id].textContent = text;
}
