// What the page and its worker both ask of a relay.

export const bearer = (token) => (token ? { Authorization: `Bearer ${token}` } : {});

/** Returns a session's address. The token follows it, so it is taken only as a path on the relay that answered. */
export const sessionAt = (given, asked) => new URL(new URL(asked).origin + new URL(given, asked).pathname.replace(/^\/?/, '/'));

const isLocal = (address) => /^https?:\/\/(localhost|127\.[\d.]+|\[::1\])(:|\/|$)/.test(address);

const portOf = (address) => address.split(':').at(-1);

/**
 * A relay with no name takes it from the request, in which a proxy may have put localhost. Here that is another machine than `source`.
 * It has no peers, so several that are `named` together, all on loopback, were named so on purpose.
 */
export const isMisnamed = (address, source, named) => isLocal(address) && !isLocal(source) && !(new Set(named.map(portOf)).size > 1 && named.every(isLocal));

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
