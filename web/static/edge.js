// @ts-check
// The inspector's page goes to the cluster's when its edge has failed.
//
// An edge is not trusted, and serves its own page. So that page must never hold a token for the cluster, and cannot
// watch from there itself. It takes along the wall and no token: the cluster's page uses its own sign-in, or asks.

import { byId, el, knownRelays, token } from './page.js';
import { fetchWithToken } from './player/http.js';
import { knock } from './player/knock.js';

const CHECK_EVERY = 250;
const FIRST_PATIENCE = 500;
const LAST_PATIENCE = 1000; // once the cluster has answered, which shows that the browser's own link is up
const CLUSTER_PATIENCE = 3000;
const REST = 1000; // after a check that found the edge well, or the cluster out of reach

/** @param {number} time */
const sleep = (time) => new Promise((resolve) => setTimeout(resolve, time));

/**
 * Reports whether any relay of the edge answers. One that admits nobody yet does not count.
 * @param {number} patience
 */
const edgeAnswers = (patience) => Promise.any(knownRelays().map(async (relay) => {
  const { status } = await fetchWithToken(`${relay}/api/relays`, token, { cache: 'no-store', signal: AbortSignal.timeout(patience) });
  if (status >= 500) throw new Error('not ready');
  return true;
})).catch(() => false);

/**
 * Returns the first of the cluster's relays that answers. A sign-in is kept for one address, so their order matters.
 * @param {string[]} relays
 */
async function firstToAnswer(relays) {
  const answers = relays.map((relay) => knock(relay, AbortSignal.timeout(CLUSTER_PATIENCE)));
  for (const [i, answer] of answers.entries()) if (await answer) return relays[i];
  return undefined;
}

/**
 * Leaves for the cluster's page once the edge has failed.
 * @param {string[]} upstream The cluster's relays.
 * @param {() => boolean} inUse Reports whether a picture moves or is held, which leaving would take away.
 */
export async function fallBackWhenTheEdgeFails(upstream, inUse) {
  for (;;) {
    await sleep(CHECK_EVERY);
    if (inUse()) continue;
    const cluster = await edgeAnswers(FIRST_PATIENCE) ? undefined : await firstToAnswer(upstream);
    if (cluster && !await edgeAnswers(LAST_PATIENCE) && !inUse()) {
      const wall = new URLSearchParams(location.hash.slice(1));
      wall.delete('token'); // a link may just have been opened here
      wall.set('from-edge', '1');
      location.assign(`${cluster}/#${wall}`);
      await new Promise((resolve) => addEventListener('pageshow', resolve, { once: true })); // the browser may keep this page for the way back
    }
    await sleep(REST);
  }
}

/** Says on the cluster's page why the inspector is there. */
export function explainFallback() {
  const text = 'Your site’s relays did not answer, so this is the cluster’s page. Your site’s own cameras cannot be seen until they are back. ';
  byId('notice')?.before(el('p', { id: 'from-edge', className: 'notice', role: 'status' }, text, el('button', { onclick: () => history.back() }, 'Try your site again')));
}
