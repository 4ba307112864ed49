// @ts-check
// What is said of a held frame.

/** @import { Frame } from '../replay.js' */
/** @import { Timeline } from './timeline.js' */

const KEPT = 60_000; // still.Kept
const NOTICE = 20_000;

export const VERBS = { capture: 'Captured', arrival: 'Captured before', recorded: 'Recording, played' };

/**
 * Returns the time that a frame goes by. "Before" needs the latest that it can have been.
 * @param {Frame} frame
 */
export const timeOf = ({ basis, drawn, earliest }) => (basis === 'arrival' ? drawn : earliest);

/**
 * Says what a frame's time is, and of what. It is in UTC, as on a still.
 * @param {Frame} frame
 */
export const when = (frame) => `${VERBS[frame.basis]} ${new Date(timeOf(frame)).toISOString().slice(11, 23)} UTC`;

/**
 * @param {Frame} frame
 * @param {number} now
 */
export function ago(frame, now) {
  const seconds = Math.max(0, Math.floor((now - timeOf(frame)) / 1000));
  if (!seconds) return '';
  return `${frame.basis === 'arrival' ? 'over ' : ''}${seconds < 120 ? `${seconds} s` : `${Math.floor(seconds / 60)} min`} ago`;
}

/**
 * Warns that a frame's camera will soon have let it go, or has.
 * @param {Frame} frame
 * @param {number} now
 */
export function fading({ run, earliest, drawn }, now) {
  if (!run) return '';
  if (now - drawn > KEPT) return 'This frame is too old to sharpen: its camera keeps only a minute.';
  return now - earliest > KEPT - NOTICE ? 'Sharpen or save this frame now: its camera keeps only a minute.' : '';
}

/**
 * Says what is missing beside a frame, or has changed there.
 * @param {Timeline} timeline
 * @param {number} index
 */
export function breaks(timeline, index) {
  const span = (/** @type {number} */ ms) => (ms < 1000 ? `${Math.round(ms)} ms` : `${(ms / 1000).toFixed(1)} s`);
  const [before, after] = [timeline.gapBefore(index), timeline.gapBefore(index + 1)];
  return [
    before && `Gap of ${span(before)} before this frame.`,
    timeline.beginsRun(index) && 'A new stream begins here.',
    after && `Gap of ${span(after)} after this frame.`,
  ].filter(Boolean).join(' ');
}
