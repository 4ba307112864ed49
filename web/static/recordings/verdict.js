// @ts-check
// What is said of a clip as a whole: its holes, and what could not be saved.

import { isUnchecked, lacking } from './periods.js';
import { UNCHECKED, sentence, titleOf, utc } from './words.js';

/** @import { Interval } from './periods.js' */
/** @import { Period } from './store.js' */
/** @typedef {{text: string, className?: string}} Line */

/**
 * @typedef {object} Attempt A download, as far as it has got.
 * @property {Interval} marks
 * @property {string} [take] The one that was chosen.
 * @property {Period[]} periods
 * @property {(Interval & {take?: string})[]} files Those that were saved.
 * @property {{take?: string, from: number}[]} owed Where each take that is not wholly saved goes on.
 */

const MOST_LISTED = 20;
const SEVERAL = 'If the browser has asked whether this page may save several files, it has only the first until you allow that.';

/**
 * Returns the lines to show. If some of the clip was not saved, the first says so.
 * @param {Attempt} attempt
 * @param {string} [failure] Why it ended early.
 * @returns {Line[]}
 */
export function verdict({ marks, take, periods, files, owed }, failure) {
  const byTake = new Set([...files, ...owed].map((each) => each.take)).size > 1;
  const unsaved = owed.map((rest) => `Nothing${byTake ? ` of take ${rest.take}` : ''} was saved from ${utc(rest.from, 11, 19)} on.`);
  const lost = owed.length ? [{ className: 'bad', text: [...unsaved, failure].join(' ') }] : [];
  if (owed.length && !files.length) return lost;
  const saved = owed.length ? { from: marks.from, to: Math.min(marks.to, Math.max(owed[0].from, ...files.map(({ to }) => to)) - 1) } : marks;
  return [
    ...lost,
    ...account(owed.length ? 'What was saved' : 'It', lacking(periods, saved, files, take), isUnchecked(periods, saved, take)),
    ...files.length > 1 ? [{ text: `It is in ${files.length} files. ${SEVERAL}` }] : [],
  ];
}

/**
 * @param {string} subject
 * @param {Period[]} holes All that are known in it.
 * @param {boolean} unchecked
 * @returns {Line[]}
 */
function account(subject, holes, unchecked) {
  const count = holes.length;
  return [
    ...count ? [{ className: 'bad', text: `${subject} has ${count} ${count > 1 ? 'holes' : 'hole'}.` }] : [],
    ...unchecked ? [{ text: UNCHECKED }] : [],
    ...count || unchecked ? [] : [{ className: 'good', text: `${subject} has no hole.` }],
    ...holes.slice(0, MOST_LISTED).map((hole) => ({ text: `${utc(hole.from, 11)} – ${utc(hole.to, 11)}: ${titleOf(hole)}. ${sentence(hole.why)}` })),
    ...count > MOST_LISTED ? [{ text: `And ${count - MOST_LISTED} more.` }] : [],
  ];
}
