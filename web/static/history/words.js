// @ts-check
// What /api/viewings answers, and how that is put into words.

import { el } from '../page.js';

/**
 * @typedef {keyof typeof PICTURES} Picture
 * @typedef {{from: number, to: number}} Interval
 * @typedef {Interval & {picture: Picture, reason: string, relay?: string, layer?: number, capacity?: number, rtt_ms?: number, loss?: number, delayed?: boolean}} Period
 * @typedef {Interval & {id: string, name: string, camera: string, addresses: string[], relays: string[], ms: Record<Picture, number>, reason: string, periods?: Period[]}} Viewing
 * @typedef {Interval & {viewings: Viewing[], total: number, complete: boolean, gaps: (Interval & {relay: string, reason: string})[], caveats: string[]}} Answer
 */

export const PICTURES = { good: 'As asked for', reduced: 'Reduced', undelivered: 'Late or lost', stopped: 'None sent', unknown: 'Not known' };

/** @param {string} address */
export const host = (address) => address.replace(/^https?:\/\//, '');

/** A time in the browser's zone, with its date unless that is today. @param {number} ms */
export function clock(ms) {
  const date = new Date(ms);
  return date.toDateString() === new Date().toDateString() ? date.toLocaleTimeString() : date.toLocaleString();
}

/** @param {number} ms */
export function duration(ms) {
  const s = Math.round(ms / 1000);
  if (s < 120) return ms < 950 ? 'under 1 s' : `${s} s`;
  return s < 7200 ? `${Math.round(s / 60)} min` : `${(s / 3600).toFixed(1)} h`;
}

/**
 * @template T
 * @param {T[]} items
 * @param {Record<string, (item: T) => string | Node>} columns
 * @returns {HTMLTableElement}
 */
export function table(items, columns) {
  const head = el('tr', {}, ...Object.keys(columns).map((title) => el('th', {}, title)));
  return el('table', {}, head, ...items.map((item) => el('tr', {}, ...Object.entries(columns).map(([title, cell]) => el('td', { 'data-title': title }, cell(item))))));
}
