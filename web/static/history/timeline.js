// @ts-check
// One past viewing: a strip of its whole time, and the reasons for one minute of it.

import { el, formatRate } from '../page.js';
import { LAYER_NAMES } from '../player/words.js';
import { PICTURES, clock, duration, host, table } from './words.js';

/** @import { Period, Picture, Viewing } from './words.js' */

const MINUTE = 60_000;
const MOST_ROWS = 500;

/** @param {Picture} picture @param {string} words */
const keyed = (picture, words) => el('span', { className: 'key' }, el('i', { className: `is-${picture}` }), words);

/** @param {Period} period */
function sent({ picture, layer = -1, delayed }) {
  const name = LAYER_NAMES[layer]?.concat(delayed ? ', delayed by choice' : '');
  return keyed(picture, !name ? PICTURES[picture] : picture === 'undelivered' ? `${name}, late or lost` : name);
}

/** @param {Period[]} periods */
const rows = (periods) => table(periods, {
  From: (p) => clock(p.from),
  For: (p) => duration(p.to - p.from),
  Sent: sent,
  Why: (p) => el('span', { className: 'prose' }, p.reason),
  Relay: (p) => host(p.relay ?? ''),
  'Least capacity': (p) => (p.capacity ? formatRate(p.capacity) : ''),
  'Worst round trip': (p) => (p.rtt_ms ? `${Math.ceil(p.rtt_ms)} ms` : ''),
  'Worst loss': (p) => (p.loss === undefined ? '' : `${+(100 * p.loss).toFixed(1)}%`),
});

/**
 * @param {HTMLElement} parent
 * @param {Viewing} viewing
 * @param {number} [minute] when the minute in question begins; without it, the whole viewing is listed
 */
export function showTimeline(parent, viewing, minute) {
  const { from, to, periods = [] } = viewing;
  /** @param {number} at */
  const along = (at) => (100 * (Math.min(Math.max(at, from), to) - from)) / (to - from);
  const strip = el('div', { className: 'strip', title: 'Choose a minute' });
  for (const p of periods) strip.append(el('i', { className: `is-${p.picture}`, style: `left: ${along(p.from)}%; width: ${along(p.to) - along(p.from)}%` }));
  strip.onclick = (/** @type {MouseEvent} */ { clientX }) => {
    const { left, width } = strip.getBoundingClientRect();
    showTimeline(parent, viewing, Math.floor((from + ((clientX - left) / width) * (to - from)) / MINUTE) * MINUTE);
  };
  let listed = periods;
  const caption = el('p', { className: 'minute' });
  if (minute !== undefined) {
    listed = periods.filter((p) => p.to > minute && p.from < minute + MINUTE);
    if (listed.length) strip.append(el('b', { style: `left: ${along(minute)}%; width: ${along(minute + MINUTE) - along(minute)}%` }));
    caption.append(
      listed.length ? `In the minute from ${clock(minute)}:` : `This viewing has nothing on record in the minute from ${clock(minute)}.`,
      el('button', { onclick: () => showTimeline(parent, viewing) }, 'Show all of it'),
    );
  } else if (periods.length > MOST_ROWS) {
    caption.append(`The first ${MOST_ROWS} of ${periods.length} periods. Choose a time to see others.`);
  }
  const pictures = /** @type {Picture[]} */ (Object.keys(PICTURES)).filter((picture) => viewing.ms[picture]);
  parent.replaceChildren(
    el('h3', {}, `${viewing.name || viewing.addresses[0]} watching ${viewing.camera}`),
    strip,
    el('div', { className: 'ends faint' }, el('span', {}, clock(from)), el('span', {}, clock(to))),
    el('div', { className: 'legend' }, ...pictures.map((picture) => keyed(picture, `${PICTURES[picture]}: ${duration(viewing.ms[picture])}`))),
    caption,
    el('div', { className: 'rows' }, ...listed.length ? [rows(listed.slice(0, MOST_ROWS))] : []),
  );
}
