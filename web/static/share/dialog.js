// @ts-check
// Making, listing and revoking one's own links.

import { api, el, knownRelays } from '../page.js';
import { recordingsOf, termsOf } from './words.js';

/** @import { Link } from './words.js' */

const MINUTE = 60_000;
const USUAL_SPAN = 60 * MINUTE;
const USUAL_KEEP = 7 * 24 * 60 * MINUTE;
const MOST_TRIED = 3;

/** @type {(title: string, input: HTMLElement) => HTMLElement} */
const labelled = (title, input) => el('label', {}, el('span', {}, title), input);
/** @type {(id: string) => HTMLInputElement} */
const timeField = (id) => el('input', { id, type: 'datetime-local', step: 1, required: true, min: '1970-01-02T00:00', max: '8999-01-01T00:00' });

const label = el('input', { id: 'share-label', required: true, maxLength: 80, placeholder: 'Bo, of the blade repairers', autofocus: true });
const camera = el('input', { id: 'share-camera', required: true, pattern: '[\\w\\-]{1,64}', title: '1 to 64 letters, digits, - and _', autocapitalize: 'off' });
const [from, to, expires] = ['share-from', 'share-to', 'share-expires'].map(timeField);
const recordings = el('input', { id: 'share-recordings', type: 'checkbox', onchange: showExpiry });
const findings = el('input', { id: 'share-findings', type: 'checkbox' });
const withFindings = el('label', { className: 'tick' }, findings, 'And its findings, with their notes and authors');
const expiry = labelled('They can be opened until', expires);
const submit = el('button', { id: 'share-make', className: 'primary' }, 'Make the link');
const status = el('p', { id: 'share-status', role: 'status' });
const address = el('input', { id: 'share-address', readOnly: true, 'aria-label': 'The link', onfocus: () => address.select() });
const made = el('div', { className: 'made', hidden: true }, address, el('button', { onclick: copy }, 'Copy'));
const list = el('ul', { id: 'share-links' });
const dialog = el('dialog', { id: 'sharing', className: 'card', 'aria-label': 'Share one flight' },
  el('div', { className: 'title' }, el('h2', {}, 'Share one flight'), el('button', { onclick: () => dialog.close() }, 'Close')),
  el('form', { onsubmit: make },
    labelled('For whom', label), labelled('Camera', camera),
    labelled(`From, in ${Intl.DateTimeFormat().resolvedOptions().timeZone}`, from), labelled('To', to),
    el('label', { className: 'tick' }, recordings, 'With the recordings of that time'), withFindings, expiry, submit),
  status, made, el('h2', {}, 'Your links'), list);
dialog.addEventListener('keydown', (/** @type {Event} */ event) => event.stopPropagation()); // or the page would take it for its own

/** @type {(field: HTMLInputElement, time: number) => void} */
const setTime = (field, time) => { field.valueAsNumber = time - new Date(time).getTimezoneOffset() * MINUTE; };
/** @type {(field: HTMLInputElement) => string} */
const timeOf = (field) => new Date(field.value).toISOString();

/** @type {(text: string, className?: string) => void} */
const say = (text, className = 'faint') => { Object.assign(status, { className, textContent: text.replace(/^./, (first) => first.toUpperCase()) }); };

let hasFindings = false;
let ahead = 0; // the relays' clock, of this device's

function showExpiry() {
  expiry.hidden = expires.disabled = !recordings.checked;
  withFindings.hidden = !recordings.checked || !hasFindings;
}

/**
 * Asks the relays in turn, until one gives an answer that another would not better.
 * @param {string} method
 * @param {string} path
 * @param {object} [body]
 */
async function askAnyRelay(method, path, body) {
  let failure;
  for (const relay of knownRelays().slice(0, MOST_TRIED)) {
    try {
      return await api(path, relay, method, body);
    } catch (error) {
      failure = /** @type {Error & {status?: number}} */ (error);
      if ((failure.status ?? 500) < 500) break;
    }
  }
  throw failure?.status ? failure : new Error('No relay answers.');
}

/** Promises this page's own address, which may stand for all the relays, unless that is dead. */
async function bestAddress() {
  const own = new URL('.', location.href).href.slice(0, -1);
  const response = await fetch(`${own}/healthz`, { signal: AbortSignal.timeout(2000) }).catch(() => undefined);
  return response?.ok ? own : knownRelays()[0];
}

/** @param {Event} event */
async function make(event) {
  event.preventDefault();
  [submit.disabled, made.hidden] = [true, true];
  say('Making the link…');
  try {
    const terms = { label: label.value, camera: camera.value, from: timeOf(from), to: timeOf(to), ...recordings.checked && { recordings: true, expires: timeOf(expires), ...findings.checked && { findings: true } } };
    /** @type {Link} */
    const link = await askAnyRelay('POST', '/api/links', terms);
    const page = Date.parse(link.to) > Date.now() + ahead ? `#camera=${link.camera}` : recordingsOf(link);
    [address.value, made.hidden] = [`${await bestAddress()}/${page}&token=${link.token}`, false];
    say('Whoever has this link can use it. Copy it now: it is not shown again.', 'good');
    address.focus();
  } catch (error) {
    say(/** @type {Error} */ (error).message, 'bad');
  }
  submit.disabled = false;
  await showLinks();
}

async function copy() {
  await navigator.clipboard.writeText(address.value).then(() => say('Copied.', 'good'), () => address.focus());
}

/** @param {Pick<Link, 'id' | 'label'>} link */
async function revoke(link) {
  say('Revoking…');
  await askAnyRelay('DELETE', `/api/links/${link.id}`).then(
    () => say(`The link for ${link.label} is revoked. It stops working within 5 s.`, 'good'),
    ({ message }) => say(`The link for ${link.label} may still work: ${message}`, 'bad'));
  await showLinks();
}

let listings = 0; // only the last that was asked for is shown

async function showLinks() {
  const own = ++listings;
  const row = (/** @type {Link} */ link) => el('li', {},
    el('span', {}, el('b', {}, link.label), el('small', { className: 'faint' }, termsOf(link))),
    link.revoked ? el('span', { className: 'faint' }, 'Revoked') : el('button', { onclick: () => revoke(link) }, 'Revoke'));
  const unreadableRow = (/** @type {string} */ id) => el('li', {},
    el('span', {}, el('b', {}, id), el('small', { className: 'bad' }, 'The store’s copy of this link cannot be read.')), el('button', { onclick: () => revoke({ id, label: id }) }, 'Revoke'));
  const rows = await askAnyRelay('GET', '/api/links').then(
    ({ links, unreadable = [] }) => (links.length + unreadable.length ? [...links.map(row), ...unreadable.map(unreadableRow)] : [el('li', { className: 'faint' }, 'You have none that have not expired.')]),
    ({ message }) => [el('li', { className: 'bad' }, `They cannot be listed: ${message}`)]);
  if (own === listings) list.replaceChildren(...rows);
}

/** Offers the camera that the page shows: the clip that is marked in its recording, or else the coming hour. */
function open() {
  const place = new URLSearchParams(location.hash.slice(1));
  const [start, end] = ['from', 'to'].map((name) => Date.parse(place.get(name) ?? '') / 1000);
  const [now, marked] = [1000 * Math.floor((Date.now() + ahead) / 1000), start < end];
  camera.value = place.get('camera') ?? '';
  setTime(from, marked ? 1000 * Math.floor(start) : now);
  setTime(to, marked ? 1000 * Math.ceil(end) : now + USUAL_SPAN);
  setTime(expires, now + USUAL_KEEP);
  [recordings.checked, findings.checked, made.hidden, address.value] = [marked, false, true, ''];
  showExpiry();
  say('');
  dialog.showModal();
  showLinks();
}

/**
 * Returns the button that opens all this.
 * @param {{findings?: string[], now: string}} me
 */
export function offerSharing(me) {
  [hasFindings, ahead] = [Boolean(me.findings), Date.parse(me.now) - Date.now()];
  document.head.append(el('link', { rel: 'stylesheet', href: new URL('style.css', import.meta.url) }));
  document.body.append(dialog);
  return el('button', { id: 'share', onclick: open }, 'Share');
}
