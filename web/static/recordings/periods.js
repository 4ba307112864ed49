// @ts-check
// What a list of periods says of a time.

/** @import { Period } from './store.js' */
/** @typedef {{from: number, to: number}} Interval */

// Times are given to the millisecond, so two that are this close may be one.
export const ROUNDING = 3;

/** @type {(period: Period) => boolean} Whether it is a hole that has frames, which may be garbled. */
export const isDamage = ({ cause, empty }) => (cause === 'loss' || cause === 'doubt') && !empty;

/** @type {(period: Period) => boolean} Whether it says that no take has frames. */
export const isBlank = (period) => period.kind !== 'recorded' && !period.take && !isDamage(period);

/**
 * Returns the periods as one take has them: its own holes are plain ones, and another's are none.
 * @param {Period[]} periods
 * @param {string} [chosen]
 * @returns {Period[]}
 */
export const seenIn = (periods, chosen) => periods.flatMap((period) => {
  const { take, ...plain } = period;
  if (!chosen || !take || period.kind !== 'hole') return [period];
  return take === chosen ? [plain] : [];
});

/** @type {(periods: Period[], take?: string) => Period[]} */
export const spansOf = (periods, take) => periods.filter((period) => period.kind === 'recorded' && (!take || period.take === take));

/** @type {(periods: Period[], marks: Interval, take?: string) => boolean} */
export const isUnchecked = (periods, marks, take) => spansOf(periods, take).some(({ unchecked, from, to }) => unchecked && to > marks.from && from <= marks.to);

/** @type {(intervals: Interval[], cuts: Interval[]) => Interval[]} */
const less = (intervals, cuts) => cuts.reduce((left, cut) => left.flatMap(({ from, to }) => [{ from, to: Math.min(to, cut.from) }, { from: Math.max(from, cut.to), to }])
  .filter(({ from, to }) => from < to), intervals);

/** @type {(period: Period) => boolean} Whether it is a piece that the store has, and that cannot be read. */
export const isSpoilt = ({ cause }) => cause === 'spoilt';

/**
 * Returns the periods, with a hole in place of a piece that cannot be read.
 * @param {Period[]} periods
 * @param {Interval & {take?: string}} piece
 * @returns {Period[]}
 */
export function spoil(periods, { from, to, take }) {
  const meeting = spansOf(periods).filter((span) => span.from < to && span.to > from);
  const hit = spansOf(meeting, take);
  if (!hit.length) return periods;
  const why = 'the store’s copy has changed since it was written';
  const rest = periods.flatMap((period) => (hit.includes(period) ? less([period], [{ from, to }]).map((part) => ({ ...period, ...part })) : [period]));
  return [...rest, { kind: 'hole', cause: 'spoilt', from, to, why, ...hit.length < meeting.length && { take } }];
}

/**
 * Returns the first piece that cannot be read, at a time or after it.
 * @param {Period[]} periods
 * @param {number} time
 * @param {string} [take]
 */
export const nextSpoilt = (periods, time, take) => seenIn(periods, take).filter((period) => isSpoilt(period) && period.to > time).sort((a, b) => a.from - b.from).at(0);

/**
 * Returns the nearest time that has a frame, from `time` on or back, if there is one.
 * @param {Period[]} periods
 * @param {number} time
 * @param {-1 | 1} heading
 */
export function nearestFrame(periods, time, heading) {
  const runs = less(spansOf(periods), periods.filter(isBlank));
  if (runs.some(({ from, to }) => from <= time && time < to)) return time;
  const ends = runs.map(({ from, to }) => (heading > 0 ? from : Math.max(from, to - ROUNDING)));
  return ends.filter((end) => heading * (end - time) > 0).sort((a, b) => heading * (a - b)).at(0);
}

/**
 * Returns where playing starts from a time: there, or else where a take next has frames, if it has.
 * @param {Period[]} periods
 * @param {number} time
 * @param {string} [take]
 */
export function playFrom(periods, time, take) {
  const next = nearestFrame(seenIn(periods, take), time + ROUNDING, 1); // a part may end just short of its hole
  return next === time + ROUNDING ? time : next;
}

/**
 * Returns the damage at a time, if the frame that a browser gives for that time is from before a hole. The browser has then dropped the damaged frames.
 * @param {Period[]} periods
 * @param {number} frame
 * @param {number} time
 */
export function damageBeyondHole(periods, frame, time) {
  const crossed = periods.some((period) => isBlank(period) && frame < period.from && period.to <= time + 1);
  return crossed ? periods.find((period) => isDamage(period) && period.from <= time + 1 && time + 1 < period.to) : undefined;
}

/**
 * Returns the takes that claim one time with another, somewhere in an interval.
 * @param {Period[]} periods
 * @param {Interval} interval
 */
export function rivalTakes(periods, { from, to }) {
  const spans = spansOf(periods);
  const rivals = spans.filter((a) => spans.some((b) => a.take !== b.take && Math.max(a.from, b.from, from) < Math.min(a.to, b.to, to + 1)));
  return rivals.map(({ take }) => take ?? '');
}

/**
 * Returns where playing goes on, once a take has been played until a time. An agent begins another take when it dates
 * its frames anew. Those follow the last one's, though they claim some of its time.
 * @param {Period[]} periods
 * @param {number} time
 * @param {string} [take]
 */
export function onward(periods, time, take = '') {
  if (spansOf(periods, take).some(({ to }) => to > time + ROUNDING)) return { time, take };
  const [run, number] = take.split('-');
  const numberOf = (/** @type {Period} */ span) => Number(span.take?.replace(`${run}-`, ''));
  const [next] = spansOf(periods).filter((span) => Number.isInteger(numberOf(span)) && numberOf(span) > Number(number)).sort((a, b) => numberOf(a) - numberOf(b));
  return next?.from < time ? { time: next.from, take: next.take } : { time, take };
}

/**
 * Returns the take that was chosen. If none was, since the rivals lie beyond the bar, it returns each, or else no name.
 * @param {Period[]} periods
 * @param {Interval} marks
 * @param {string} [take]
 */
export function takesToSave(periods, marks, take) {
  if (take || !rivalTakes(periods, marks).length) return [take];
  return [...new Set(spansOf(periods).filter(({ from, to }) => to > marks.from && from <= marks.to).map((span) => span.take))];
}

/**
 * Returns each time between two marks, both included, of which some files have no sound video.
 * @param {Period[]} periods
 * @param {Interval} marks
 * @param {Interval[]} files
 * @param {string} [take] The only one that they were cut from.
 * @returns {Period[]}
 */
export function lacking(periods, { from, to }, files, take) {
  const holes = seenIn(periods, take).filter((period) => period.kind !== 'recorded' && period.to > from && period.from <= to);
  /** @type {[Interval[], string][]} */
  const needs = [[spansOf(periods, take), 'only another take has this time'], [files, 'it is recorded, but could not be put in a clip']];
  for (const [covered, why] of needs) {
    for (const rest of less([{ from, to }], [...covered, ...holes])) if (rest.to - rest.from > ROUNDING) holes.push({ ...rest, kind: 'omitted', why });
  }
  return holes.map((hole) => ({ ...hole, from: Math.max(from, hole.from), to: Math.min(to, hole.to) })).sort((a, b) => a.from - b.from);
}
