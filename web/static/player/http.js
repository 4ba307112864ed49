// What the page and its worker both ask of a relay.

import { confirmRelay } from './proof.js';

/** Reports whether to ask who has an address before a token goes there. On http:// another server may have taken a relay's port at any time. */
export const mustConfirm = (url, token) => Boolean(token) && String(url).startsWith('http:');

/** Is `fetch`, with the token if there is one. */
export async function fetchWithToken(url, token, options) {
  if (mustConfirm(url, token)) await confirmRelay(url, options.signal);
  return fetch(url, { ...options, headers: { ...options.headers, ...token && { Authorization: `Bearer ${token}` } } });
}

/** Returns a name for all of one player's sessions, by which operators see them as one viewing. */
export const newViewing = () => `v${crypto.getRandomValues(new BigUint64Array(1))[0].toString(36)}`;

/** Returns a session's address. The token follows it, so it is taken only as a path on the relay that answered. */
export const sessionAt = (given, asked) => new URL(new URL(asked).origin + new URL(given, asked).pathname.replace(/^\/?/, '/'));

const isLocal = (address) => /^https?:\/\/(localhost|127\.[\d.]+|\[::1\])(:|\/|$)/.test(address);

/**
 * Reports whether a token must not follow an address that `source` has named. A page cannot challenge a connection, so over
 * plain HTTP it takes the operator's word, which the API passes on as `plain_http`. And another machine's localhost is not ours.
 */
export function isMisnamed(address, source, { plainHTTP }) {
  if (address === new URL(source).origin) return false;
  if (isLocal(address) && !isLocal(source)) return true;
  return !address.startsWith('https:') && !(plainHTTP && source.startsWith('http:'));
}

/** Asks some relays for that word. It is undefined if none answers. */
export const askPlainHTTP = (relays, token) => Promise.any(relays.map(async (relay) => {
  const response = await fetchWithToken(`${relay}/api/relays`, token, { signal: AbortSignal.timeout(2000) });
  if (!response.ok) throw new Error(response.statusText);
  return Boolean((await response.json()).plain_http);
})).catch(() => {});

const tell = (session, method, token) => fetchWithToken(session, token, { method, signal: AbortSignal.timeout(2000) }).catch(() => {});

/** Ends a session. A relay that does not hear it ends the session by itself. */
export function hangUp(session) {
  if (session) tell(session, 'DELETE');
}

/** Shows a session a new token until it is taken, or not `wanted()`. One that is refused may only have come before its key. */
export async function renew(session, token, wanted) {
  while (session && wanted()) {
    const response = await tell(session, 'PATCH', token);
    if (response?.ok || response?.status === 404) return;
    await new Promise((resolve) => setTimeout(resolve, response ? 3000 : 1000));
  }
}

const MOST_TOKENS = 8;

/** Returns the tokens to fall back on, newest first, once a player's is replaced. The next may be bad, or have come before its key. */
export const earlierTokens = ({ token, earlier = [] }, next) => (next ? [token, ...earlier].filter((one) => one && one !== next).slice(0, MOST_TOKENS) : []);

export const isDenial = (status) => status === 401 || status === 403;
