// What the page and its worker both ask of a relay.

export const bearer = (token) => (token ? { Authorization: `Bearer ${token}` } : {});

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
  const response = await fetch(`${relay}/api/relays`, { headers: bearer(token), signal: AbortSignal.timeout(2000) });
  if (!response.ok) throw new Error(response.statusText);
  return Boolean((await response.json()).plain_http);
})).catch(() => {});

const tell = (session, method, token) => fetch(session, { method, headers: bearer(token), signal: AbortSignal.timeout(2000) }).catch(() => {});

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
