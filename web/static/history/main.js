// @ts-check
// The operator's search of past viewings: by name and time, and as CSV.

import { el } from '../page.js';
import { saveFile } from '../player/saving.js';
import { askAnyRelay } from './asking.js';
import { showDownloads } from './downloads.js';
import { showTimeline } from './timeline.js';
import { PICTURES, clock, duration, host, table } from './words.js';

/** @import { Answer, Viewing } from './words.js' */

const LISTED = 200;

/** @param {string} id */
const part = (id) => /** @type {HTMLElement} */ (document.getElementById(`past-${id}`));
/** @param {string} id */
const field = (id) => /** @type {HTMLInputElement} */ (part(id));

/** @type {Map<string, AbortController>} */
const asking = new Map();

/**
 * Asks the relays, and shows the answer or the failure. Only the last question for each path is answered.
 * @param {string} path
 * @param {Record<string, string>} query
 * @param {(answer: Blob) => Promise<void>} show
 */
async function ask(path, query, show) {
  const question = new AbortController();
  const { signal } = question;
  asking.get(path)?.abort();
  asking.set(path, question);
  Object.assign(part('status'), { className: 'faint', textContent: 'Asking…' });
  let failure = '';
  try {
    await show(await askAnyRelay(`${path}?${new URLSearchParams(query)}`, signal));
  } catch (error) {
    failure = /** @type {Error} */ (error).message;
  }
  if (!signal.aborted) Object.assign(part('status'), { className: 'bad', textContent: failure.replace(/^./, (first) => first.toUpperCase()) });
}

/** Returns what the form asks for, and the moment in question, if it names one. */
function wanted() {
  const at = field('at').value ? new Date(field('at').value).getTime() : undefined;
  const reach = Number(field('reach').value) * 60_000;
  /** @type {Record<string, string>} */
  const query = { name: field('name').value.trim(), camera: field('camera').value.trim(), from: String(Math.max(0, (at ?? Date.now()) - reach)) };
  if (at !== undefined) query.to = String(Math.max(0, at + reach));
  return { at, query };
}

/** Says what an answer lacks. Relays that lack the same for the same reason share a line. @param {Answer} answer */
function showGaps({ gaps, caveats, complete }) {
  /** @type {Map<string, string[]>} */
  const alike = new Map();
  for (const gap of gaps) {
    const rest = `from ${clock(gap.from)} to ${clock(gap.to)}: ${gap.reason}`;
    alike.set(rest, [...alike.get(rest) ?? [], host(gap.relay)]);
  }
  const lines = [...caveats, ...[...alike].map(([rest, relays]) => `no record of ${relays.join(', ')} ${rest}`)];
  const items = lines.map((line) => el('li', {}, `${line[0].toUpperCase()}${line.slice(1)}.`));
  const summary = el('summary', {}, 'This answer is incomplete: a relay’s record is missing for some of this time.');
  part('gaps').replaceChildren(...complete ? [] : [el('details', { open: lines.length < 4 }, summary, el('ul', {}, ...items))]);
}

/** @param {Viewing} viewing */
function shares({ ms, from, to }) {
  const pieces = Object.entries(ms).map(([picture, length]) => el('i', { className: `is-${picture}`, style: `flex: ${length} 0 0` }));
  return el('span', {}, el('span', { className: 'bar' }, ...pieces), to > from ? `${Math.floor((100 * ms.good) / (to - from))}%` : '');
}

/** @param {SubmitEvent} event */
function search(event) {
  event.preventDefault();
  const { at, query } = wanted();
  /** @param {Viewing} chosen */
  const choose = ({ id, name, camera }) => ask('/api/viewings', { ...query, id, name, camera }, async (body) => {
    const viewing = /** @type {Answer} */ (JSON.parse(await body.text())).viewings.find((v) => v.name === name && v.camera === camera);
    if (viewing) showTimeline(part('viewing'), viewing, at);
    else part('viewing').replaceChildren(el('p', { className: 'fair' }, 'No relay that answers has that viewing now. Search again.'));
    part('viewing').scrollIntoView({ block: 'nearest', behavior: 'smooth' });
  });
  for (const id of ['gaps', 'viewings', 'viewing']) part(id).replaceChildren();
  showDownloads(part('downloads'), query);
  ask('/api/viewings', { ...query, limit: String(LISTED) }, async (body) => {
    const answer = /** @type {Answer} */ (JSON.parse(await body.text()));
    const { viewings, total } = answer;
    const found = total > viewings.length ? `The latest ${viewings.length} of ${total} viewings` : total === 1 ? 'One viewing' : `${total || 'No'} viewings`;
    const matching = !total && (query.name || query.camera) ? ' that match are' : '';
    showGaps(answer);
    part('viewings').replaceChildren(el('p', { className: 'faint' }, `${found}${matching} on record from ${clock(answer.from)} to ${clock(answer.to)}.`));
    if (!total) return;
    part('viewings').append(table(viewings, {
      Viewer: (v) => el('button', { onclick: () => choose(v) }, v.name || v.addresses[0]),
      Camera: (v) => v.camera,
      From: (v) => clock(v.from),
      For: (v) => duration(v.to - v.from),
      [PICTURES.good]: shares,
      [PICTURES.stopped]: (v) => (v.ms.stopped ? el('span', { className: 'bad' }, duration(v.ms.stopped)) : ''),
      Relay: (v) => v.relays.map(host).join(' → '),
      'Main reason': (v) => v.reason && el('span', { className: 'prose' }, v.reason),
    }));
    if (total === 1) choose(viewings[0]);
  });
}

function exportCSV() {
  if (!field('form').reportValidity()) return;
  ask('/api/viewings.csv', wanted().query, (body) => saveFile(new File([body], 'viewings.csv', { type: body.type })));
}

part('form').addEventListener('submit', search);
part('csv').addEventListener('click', exportCSV);
part('zone').textContent = Intl.DateTimeFormat().resolvedOptions().timeZone;
