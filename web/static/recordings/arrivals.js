// @ts-check
// What is said of a recording's times. Unless its camera's clock is trusted they are estimates, and what is proved is when each frame reached the agent.

import { VERBS } from '../player/review/captions.js';
import { utc } from './words.js';

/** @import { Interval } from './periods.js' */
/** @import { Clip } from './store.js' */

// A frame that is less late, or a silence that is shorter, is worth no remark.
const NOTABLE = 1000;
const MOST_SILENCES = 5;

const VERBS_OF_TIMES = { capture: VERBS.capture, arrival: 'About', recorded: `${VERBS.recorded} about` };

export const SILENT = 'No frame reached the agent';

/** @type {(ms: number) => string} */
const seconds = (ms) => `${(ms / 1000).toFixed(1)} s`;

/** @type {(listed?: {from: string, to: string}[]) => Interval[]} */
export const parseSilences = (listed = []) => listed.map(({ from, to }) => ({ from: Date.parse(from), to: Date.parse(to) }));

/**
 * Returns the longest of some silences, in order, and how many more are notable.
 * @param {Interval[]} silences
 */
export function notable(silences) {
  const long = silences.filter(({ from, to }) => to - from >= NOTABLE).sort((a, b) => b.to - b.from - (a.to - a.from));
  return { longest: long.slice(0, MOST_SILENCES).sort((a, b) => a.from - b.from), more: Math.max(0, long.length - MOST_SILENCES) };
}

/**
 * Returns when the frame on the screen reached the agent, or NaN if that was not stored.
 * @param {{clip: Pick<Clip, 'start' | 'received'>, frames: number[], presented: number}} part Its frames may lack the clip's first.
 */
export function filmedBy({ clip: { start, received }, frames, presented }) {
  const index = frames.findLastIndex((time) => time < presented + 1);
  return start + (received[received.length - frames.length + index] ?? NaN);
}

/**
 * Says when a frame was filmed, and by when it must have been.
 * @param {Clip['basis']} basis
 * @param {number} time
 * @param {number} by
 */
export function whenFilmed(basis, time, by) {
  const when = `${VERBS_OF_TIMES[basis]} ${utc(time)} UTC`;
  if (basis === 'capture' || !by) return { when, by: '' };
  return { when, by: `Filmed no later than ${utc(by, utc(by, 0, 10) === utc(time, 0, 10) ? 11 : 0)}` };
}

/**
 * Remarks on a frame that came long after its time. With no arrival of its own, only the pieces of its clip tell.
 * @param {Pick<Clip, 'basis' | 'late'>} clip
 * @param {number} time
 * @param {number} by
 */
export function lateness({ basis, late }, time, by) {
  if (basis !== 'arrival') return '';
  if (by) return by - time >= NOTABLE ? `This frame reached the agent ${seconds(by - time)} after its estimated time.` : '';
  return late >= NOTABLE ? `Some frames within seconds of this one came up to ${seconds(late)} after their times.` : '';
}

/**
 * Says what is proved of a position that was matched with a frame by its arrival.
 * @param {number} came
 * @param {number} by
 */
export const lead = (came, by) => (came && by ? `This reached the agent ${seconds(Math.max(0, by - came))} before the frame did.` : '');

/**
 * Says what a clip's times are, and when none of its frames came.
 * @param {Pick<Clip, 'basis' | 'filmedBy' | 'silences'>} clip
 */
export function timesOf({ basis, filmedBy: by, silences }) {
  const { longest, more } = notable(silences);
  const estimates = basis === 'recorded' ? 'Times are estimates of when a file was played' : 'Times are estimates';
  const bound = by ? `: its last frame was filmed no later than ${utc(by)}.` : ', and when its frames arrived is not stated.';
  return [
    basis === 'capture' ? 'Times are of capture.' : estimates + bound,
    ...longest.map(({ from, to }) => `${SILENT} from ${utc(from, 11)} to ${utc(to, 11)}.`),
    ...more ? [`There ${more > 1 ? `are ${more} shorter silences` : 'is 1 shorter silence'}.`] : [],
  ].join(' ');
}
