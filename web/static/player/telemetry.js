// @ts-check
// What was known of a camera when it took a frame, in words. It is the publisher's, and is only ever shown as text.

/**
 * @typedef {object} Telemetry
 * @property {Record<string, number | string | boolean>} values
 * @property {number} age How many milliseconds before the frame they were measured.
 * @property {boolean} stale
 * @property {boolean} byArrival Some were matched with the frame only by when they came.
 */

const LASTS = 2500; // media.TelemetryLasts
const UNITS = new Map([['m', ' m'], ['mm', ' mm'], ['ft', ' ft'], ['deg', '°'], ['pct', '%']]);

/**
 * Returns a frame's telemetry, or nothing if it has none that can be read.
 * @param {string} json
 * @param {number} age
 * @param {boolean} [byArrival]
 * @returns {Telemetry | undefined}
 */
export function parseTelemetry(json, age, byArrival = false) {
  try {
    const values = json.startsWith('{') && JSON.parse(json);
    return values && Object.values(values).every((value) => typeof value !== 'object') ? { values, age, stale: age > LASTS, byArrival } : undefined;
  } catch {
    return undefined;
  }
}

/**
 * Returns each value's label and text. A name's last word may be its unit.
 * @param {Telemetry} telemetry
 */
const rows = ({ values, byArrival }) => Object.entries(values).map(([name, value]) => {
  const words = name.split('_');
  const unit = words.length > 1 && typeof value === 'number' && UNITS.get(words[words.length - 1]) || '';
  return [(unit ? words.slice(0, -1) : words).join(' '), `${value}${unit}`];
}).concat(byArrival ? [['matched', 'only by arrival']] : []);

/** @param {Telemetry} telemetry */
const staleness = ({ stale, age, byArrival }) => (stale ? `STALE: ${byArrival ? 'it came' : 'measured'} ${age < 120_000 ? `${Math.floor(age / 1000)} s` : `over ${Math.floor(age / 60_000)} min`} before this frame${byArrival ? '’s estimated time' : ''}` : '');

/**
 * Returns what a still says of it.
 * @param {Telemetry} telemetry
 */
export function captions(telemetry) {
  const age = staleness(telemetry) || !telemetry.byArrival && telemetry.age && `measured up to ${telemetry.age} ms earlier:`;
  return [...age ? [age] : [], ...rows(telemetry).map((row) => row.join(' '))];
}

/**
 * Fills a card that has a paragraph and a list, or hides it.
 * @param {HTMLElement} card
 * @param {Telemetry | undefined} telemetry
 * @param {string} [remark] What else is to be said of the values.
 */
export function showTelemetry(card, telemetry, remark = '') {
  const [warning, list] = card.querySelectorAll('p, dl');
  const texts = telemetry ? [staleness(telemetry) || remark, ...rows(telemetry).flat()] : [''];
  card.hidden = !telemetry;
  card.classList.toggle('stale', Boolean(texts[0]));
  while (list.children.length >= texts.length) list.lastChild?.remove();
  while (list.children.length < texts.length - 1) list.append(document.createElement(list.children.length % 2 ? 'dd' : 'dt'));
  [warning, ...list.children].forEach((part, i) => {
    if (part.textContent !== texts[i]) part.textContent = texts[i]; // so that what has not changed can be selected
  });
}
