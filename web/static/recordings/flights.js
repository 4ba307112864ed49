// @ts-check
// A camera's flights: the runs of its recording, with the findings of each.

/** @import { Interval } from './periods.js' */

/**
 * @template F
 * @typedef {Interval & {recorded: boolean, findings: F[]}} Flight
 */

/** A pause of this length parts two flights. A shorter one is a hole in one. */
export const PAUSE = 2 * 60_000;
// Findings of which nothing is recorded are far sparser than frames.
const UNRECORDED_PAUSE = 30 * 60_000;

/**
 * Returns the flights, the latest first. Each finding is in one, and within its two ends.
 * @template {{at: number}} F
 * @param {Interval[]} spans
 * @param {F[]} findings
 */
export function flightsOf(spans, findings) {
  const marks = findings.map((finding) => ({ from: finding.at, to: finding.at, recorded: false, findings: [finding] }));
  /** @type {Flight<F>[]} */
  const all = [...spans.map(({ from, to }) => ({ from, to, recorded: true, findings: [] })), ...marks].sort((a, b) => a.from - b.from);
  const near = join(all, (last, next) => next.from - last.to < PAUSE);
  return join(near, (last, next) => !last.recorded && !next.recorded && next.from - last.to < UNRECORDED_PAUSE).reverse();
}

/**
 * @template F
 * @param {Flight<F>[]} flights In order of their starts.
 * @param {(last: Flight<F>, next: Flight<F>) => boolean} belongs
 */
function join(flights, belongs) {
  /** @type {Flight<F>[]} */
  const joined = [];
  for (const next of flights) {
    const last = joined.at(-1);
    if (last && belongs(last, next)) Object.assign(last, { to: Math.max(last.to, next.to), recorded: last.recorded || next.recorded, findings: [...last.findings, ...next.findings] });
    else joined.push({ ...next });
  }
  return joined;
}
