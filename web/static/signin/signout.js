// @ts-check
// Signing out: here at once, and then through any relay at every other address.

import { Refusal, hedged } from '../inspect/hedged.js';
import { entriesOf } from '../inspect/outbox.js';
import { api, el, knownRelays } from '../page.js';
import { hasUnsaved, reloadRegardless } from '../player/saving.js';
import { noteSignOut } from './farewell.js';
import { forgetSession, stored } from './session.js';

const RETRY = 1000;
const MOST_NAMED = 3;

/**
 * Reports whether the person means to go, though something may be unsaved.
 * @param {string | undefined} author Their name, if they may keep findings.
 */
async function mayGo(author) {
  const { length } = author ? await entriesOf(author).catch(() => []) : [];
  if (!length) return !hasUnsaved() || confirm('Something is still being saved, and would be lost. Sign out all the same?');
  const [which, it] = length > 1 ? [`${length} findings are`, 'them'] : ['A finding is', 'it'];
  return confirm(`${which} not saved yet. This browser keeps ${it}, and sends ${it} when you next sign in at ${location.host}. Sign out all the same?`);
}

/**
 * Tells each relay directly, since they may be cut off from each other. It leaves word of those that do not answer for the next page.
 * @param {string} path
 * @param {string[]} unreached By the relay that was asked. This page may not know them, nor be allowed to dial them.
 */
async function tellEach(path, unreached) {
  const silent = await Promise.all([...new Set([...knownRelays(), ...unreached])].map((relay) => api(path, relay, 'POST').then(() => [], () => [new URL(relay).host])));
  const hosts = silent.flat();
  if (!hosts.length) return;
  const named = hosts.length > MOST_NAMED ? `${hosts.length} relays` : hosts.join(', ');
  sessionStorage.setItem('steadycast-sign-out-unheard', `Your sign-out is not yet confirmed by ${named}. A relay that is down or cut off learns of it when it is back.`);
}

/** @param {string | undefined} author */
export async function signOut(author) {
  if (!await mayGo(author)) return;
  const session = stored();
  const earlier = new URLSearchParams(session?.earlier?.map((time) => ['earlier', `${time}`]));
  forgetSession();
  if (session) noteSignOut(session.client);
  const status = el('p', { id: 'signing-out', role: 'status' }, 'Signing out…');
  for (const player of document.querySelectorAll('steadycast-player')) player.remove();
  document.documentElement.append(el('dialog', { className: 'card door', open: true }, status));
  document.body.hidden = true;
  for (;;) {
    const path = `/api/signout?${earlier}`;
    const failure = await hedged(path, { method: 'POST', keepalive: true, after: 500, patience: 8000 }).then(({ confirmed, unreached = [] }) => (confirmed ? undefined : tellEach(path, unreached)))
      .catch((error) => error);
    if (!failure) break;
    status.textContent = `You are signed out at ${location.host}, but not yet at the other relays’ addresses: ${failure.message}. `;
    if (failure instanceof Refusal && failure.isFinal) {
      status.append('Sign out at any other that you have used, and at your provider.', el('button', { className: 'primary', onclick: reloadRegardless }, 'Go on'));
      return;
    }
    status.append('Keep this page open. It is still trying.');
    await new Promise((resolve) => { setTimeout(resolve, RETRY); });
  }
  reloadRegardless();
}
