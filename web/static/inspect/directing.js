// @ts-check
// The expert's side of directing a pilot: sending pointers and messages, and learning whether each was shown.

import { el, learnAllRelays } from '../page.js';
import { plainly } from '../player/tokenwords.js';
import { Refusal, hedged } from './hedged.js';
import { holdTyping, mark, oneLine } from './marker.js';
import { base64Of, jpegOf, newID } from './picture.js';
import { covers } from './rights.js';
import { styled } from './ring.js';
import { addCard, addKey, chooseFrame, focusedPlayer, followCamera } from './wall.js';

/**
 * @typedef {{state: keyof typeof STATES, pilot?: string}} Receipt
 * @typedef {{pilots: {name: string, visible: boolean, held?: string[], shown?: string[]}[], complete: boolean, now: string}} Presence
 * @typedef {{id: string, camera: string, rank: number, row: HTMLElement, status: HTMLElement}} Sent
 */

/** What is said of a direction, from the least that is known to have happened to it. */
const STATES = {
  no_pilot: ['bad', 'Not shown: no pilot’s page is open.'],
  unreached: ['bad', 'Not confirmed: no pilot’s page was found, and a relay does not answer.'],
  unconfirmed: ['bad', 'Not confirmed. It may yet be shown.'],
  received: ['fair', 'On the phone, but not on its screen yet.'],
  shown: ['good', 'Shown'],
};
const rankOf = (/** @type {string} */ state) => Object.keys(STATES).indexOf(state);

// A picture of this size crosses a link of 1 Mbps in a third of a second, and fills a phone's width.
const PICTURE = { side: 800, bytes: 30_000, qualities: [0.7, 0.45, 0.25, 0.1] };
const HEDGE = { after: 500, patience: 5000 };
const MOST_LENGTH = 200;
const TRY_FOR = 8000; // after that it would mislead more than help
const CHECK_EVERY = 1500;
const MOST_LISTED = 8;

const presence = el('p', { id: 'pilot-presence', role: 'status' });
const input = el('input', { id: 'pilot-text', maxLength: MOST_LENGTH, placeholder: 'A short message', ariaLabel: 'A message to the pilot', autocomplete: 'off' });
const list = el('ul', { id: 'pilot-sent', ariaLive: 'polite' });
const form = el('form', { onsubmit: say }, input, el('button', {}, 'Send'));
const card = el('details', { id: 'pilot', className: 'card inspecting', ontoggle: check },
  el('summary', {}, el('h2', {}, 'Direct the pilot')), presence, el('button', { id: 'pilot-point', title: 'P', onclick: point }, 'Point at this frame'), form, list);

/** @type {Sent[]} The newest is first. */
let sent = [];
let ahead = 0; // the relays' clock, of this device's
let checking = false;

/** @type {(element: HTMLElement, className: string, text: string) => void} */
function write(element, className, text) {
  if (element.textContent !== text) Object.assign(element, { className, textContent: text });
}

/**
 * @param {Sent} direction
 * @param {Receipt} receipt
 */
function note(direction, { state, pilot }) {
  if (rankOf(state) < direction.rank) return;
  direction.rank = rankOf(state);
  const [className, text] = STATES[state];
  write(direction.status, className, state === 'shown' ? `${text}${pilot ? ` to ${pilot}` : ''}.` : text);
}

/**
 * @param {string} camera
 * @param {string} text
 * @param {{jpeg: string, x: number, y: number, age_ms: number}} [pointer]
 */
async function send(camera, text, pointer) {
  const [status, began] = [el('small', { className: 'faint' }, 'Sending…'), Date.now()];
  const row = el('li', {}, el('small', { className: 'faint' }, `${new Date().toLocaleTimeString()}, ${camera}${pointer ? ', a pointer' : ''}`), el('bdi', {}, text), status);
  const direction = { id: newID(), camera, rank: 0, row, status };
  sent = [direction, ...sent].slice(0, MOST_LISTED);
  list.replaceChildren(...sent.map((each) => each.row));
  const body = JSON.stringify({ id: direction.id, sent: new Date(began + ahead), text, pointer });
  const onSilence = () => { direction.rank = Math.max(direction.rank, rankOf('unconfirmed')); }; // that relay may have handed it on
  const isGood = (/** @type {Receipt} */ { state }) => {
    if (state === 'unconfirmed') onSilence();
    return state !== 'unreached' && state !== 'unconfirmed';
  };
  while (direction.rank < rankOf('received') && Date.now() - began < TRY_FOR) {
    try {
      const receipt = await hedged(`/api/directions/${camera}`, { ...HEDGE, method: 'POST', body, isGood, onSilence });
      note(direction, receipt);
      if (direction.rank === rankOf('no_pilot')) return;
    } catch (error) {
      if (error instanceof Refusal && error.isFinal && direction.rank < rankOf('unconfirmed')) return write(status, 'bad', `Not sent: ${plainly(error.message)}`);
    }
    if (direction.rank !== rankOf('unreached')) note(direction, { state: 'unconfirmed' });
    await new Promise((resolve) => { setTimeout(resolve, HEDGE.after); });
  }
}

/** @param {Event} event */
function say(event) {
  event.preventDefault();
  const [camera, text] = [focusedPlayer()?.camera, oneLine(input.value)];
  if (!camera || !text) return;
  input.value = '';
  send(camera, text);
}

async function point() {
  card.open = true;
  const release = holdTyping();
  try {
    const { camera, shot, middle } = await chooseFrame();
    const jpeg = jpegOf(shot.image, PICTURE).then(base64Of);
    const marked = await mark({
      title: `To the pilot of ${camera}`, hint: 'Click to move the ring, and press Enter to send it.', placeholder: 'A message with it, if you like', verb: 'Send',
      maxLength: MOST_LENGTH, image: shot.image, point: middle, text: input.value,
    });
    if (!marked) return;
    input.value = '';
    await send(camera, marked.text, { jpeg: await jpeg, x: marked.x, y: marked.y, age_ms: Math.max(0, Math.round(Date.now() - shot.drawn)) });
  } catch (error) {
    list.prepend(el('li', { className: 'bad' }, `No pointer was sent. ${/** @type {Error} */ (error).message}`));
  } finally {
    release();
  }
}

/** @param {string} camera */
async function findPilots(camera) {
  /** @type {Presence} */
  const found = await hedged(`/api/directions/${camera}`, { ...HEDGE, isGood: (/** @type {Presence} */ { complete, pilots }) => complete || pilots.length > 0 });
  for (const direction of sent.filter((each) => each.camera === camera)) {
    for (const { name, held, shown } of found.pilots) {
      if (held?.includes(direction.id)) note(direction, { state: shown?.includes(direction.id) ? 'shown' : 'received', pilot: name });
    }
  }
  return found;
}

/**
 * @param {Presence} found
 * @returns {[string, string]}
 */
function describe({ pilots, complete }) {
  const names = (/** @type {Presence['pilots']} */ some) => [...new Set(some.map(({ name }) => name || 'A pilot'))].join(', ');
  const watching = pilots.filter(({ visible }) => visible);
  if (watching.length) return ['good', `On the screen of: ${names(watching)}`];
  if (pilots.length) return ['fair', `Connected, but the page is not on the screen: ${names(pilots)}`];
  return complete ? ['faint', 'No pilot’s page is open.'] : ['fair', 'No pilot’s page was found, and a relay does not answer.'];
}

/** Each check is a question to every relay, so none is made while the card is shut. */
async function check() {
  const camera = focusedPlayer()?.camera;
  if (!camera || !card.open || card.hidden || document.hidden || checking) return;
  checking = true;
  const awaited = sent.find((each) => each.camera !== camera && each.rank >= rankOf('unconfirmed') && each.rank < rankOf('shown'));
  if (awaited) findPilots(awaited.camera).catch(() => {});
  const [className, text] = await findPilots(camera).then(describe, ({ message }) => ['bad', `It is not known who is there: ${plainly(message)}`]);
  if (camera === focusedPlayer()?.camera) write(presence, className, text);
  checking = false;
}

/** @param {import('./rights.js').Me} me */
export async function offerDirecting(me) {
  ({ ahead } = me);
  learnAllRelays();
  await styled;
  followCamera((camera) => {
    card.hidden = !covers(me.direct, camera);
    write(presence, 'faint', 'Looking for the pilot…');
    check();
  });
  addCard(card);
  addKey('p', 'Point, for the pilot', () => card.hidden || point());
  setInterval(check, CHECK_EVERY);
}
