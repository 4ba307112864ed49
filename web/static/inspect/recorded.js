// @ts-check
// The live page's link to the recordings: it leads to the frame that is held, and says whether the camera is being recorded.

import { detail } from '../links.js';
import { api, el, knownRelays, learnAllRelays } from '../page.js';
import { hasUnsaved } from '../player/saving.js';
import { Refusal, hedged } from './hedged.js';
import { styled } from './ring.js';
import { focusedPlayer, followCamera } from './wall.js';

const ASK_EVERY = 30_000;
const [MOST_TRIED, NEXT_AFTER] = [4, 1000];

const link = /** @type {HTMLAnchorElement} */ (document.getElementById('recordings'));
const sign = el('span', { id: 'recorded', role: 'status', hidden: true });

/** @type {Set<string>} Those whose present this person may not open. */
const closed = new Set();

/** @param {number} ahead The relays' clock, of this device's. */
function pointAtHeld(ahead) {
  const { time, run, timestamp } = focusedPlayer()?.state.held ?? {};
  detail(link, time ? { time: new Date(time + ahead).toISOString(), held: run ? `${run}.${timestamp}` : 'unnamed' } : {});
}

async function ask() {
  const camera = focusedPlayer()?.camera;
  if (!camera || link.hidden || document.hidden || closed.has(camera)) return;
  /** @type {{recording: boolean} | undefined} */
  const answer = await hedged(`/api/recordings/${camera}/latest`, { after: 3000, patience: 12_000 }).catch((error) => {
    if (error instanceof Refusal && error.status === 403) closed.add(camera);
    return undefined;
  });
  if (camera !== focusedPlayer()?.camera) return;
  sign.hidden = !answer;
  sign.className = answer?.recording ? 'on' : '';
  sign.title = answer?.recording ? 'The store has this camera’s video of the last minute.' : 'The store has no video of this camera from the last minute. It may be recording on its own disk, and upload later.';
  const text = answer?.recording ? 'Being recorded' : 'No recent recording';
  if (sign.textContent !== text) sign.replaceChildren(el('span', {}, text));
}

/** Promises the first relay to answer. The next is asked as soon as one fails, or is slow. */
function livingRelay() {
  let turn = Promise.resolve();
  return Promise.any(knownRelays().slice(0, MOST_TRIED).map((relay) => {
    const asked = turn.then(() => api('/api/relays', relay)).catch((error) => { if (!(error.status < 500)) throw error; }); // a refusal is an answer
    turn = turn.then(() => new Promise((next) => {
      const timer = setTimeout(next, NEXT_AFTER);
      asked.then(() => clearTimeout(timer), () => next());
    }));
    return asked.then(() => relay);
  }));
}

/** @param {string} textContent */
const notify = (textContent) => Object.assign(/** @type {HTMLElement} */ (document.getElementById('notice')), { hidden: false, textContent });

/**
 * The browser keeps unsaved findings for this address alone, which may never come back. So this page stays to send them.
 * @param {URL} page
 */
function goTo(page) {
  if (page.origin === location.origin || !hasUnsaved()) location.assign(page);
  else if (!open(page)) notify('Something is not saved yet, and would be left behind. Wait for it, or open the recordings in a new tab.');
}

/**
 * The relay that the link names may have died a moment ago, and the browser's error page would cost the live picture too.
 * @param {MouseEvent} event
 */
function follow(event) {
  if (event.defaultPrevented || event.ctrlKey || event.metaKey || event.shiftKey || event.altKey) return;
  event.preventDefault();
  const { hash } = link; // which has the token only now
  livingRelay().then((relay) => goTo(new URL(`${relay}/recordings${hash}`, location.href)), () => notify('No relay answers, so the recordings cannot be opened now.'));
}

/** @param {import('./rights.js').Me} me */
export async function followRecording({ ahead }) {
  for (const type of ['held', 'resumed']) addEventListener(type, () => pointAtHeld(ahead), true);
  learnAllRelays();
  link.addEventListener('click', follow);
  await styled;
  link.before(sign);
  followCamera(() => {
    sign.hidden = true;
    pointAtHeld(ahead);
    ask();
  });
  document.addEventListener('visibilitychange', ask);
  setInterval(ask, ASK_EVERY);
}
