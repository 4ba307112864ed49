// @ts-check
// The live page's link to the recordings: it leads to the frame that is held, and says whether the camera is being recorded.

import { detail } from '../links.js';
import { el } from '../page.js';
import { Refusal, hedged } from './hedged.js';
import { styled } from './ring.js';
import { focusedPlayer, followCamera } from './wall.js';

const ASK_EVERY = 30_000;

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

/** @param {import('./rights.js').Me} me */
export async function followRecording({ ahead }) {
  for (const type of ['held', 'resumed']) addEventListener(type, () => pointAtHeld(ahead), true);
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
