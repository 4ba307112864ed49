// What the page and its worker both ask of a relay.

export const bearer = (token) => (token ? { Authorization: `Bearer ${token}` } : {});

/** Returns a session's address. The token follows it, so it is taken only as a path on the relay that answered. */
export const sessionAt = (given, asked) => new URL(new URL(asked).origin + new URL(given, asked).pathname.replace(/^\/?/, '/'));

const isLocal = (address) => /^https?:\/\/(localhost|127\.[\d.]+|\[::1\])(:|\/|$)/.test(address);

const portOf = (address) => /^https?:\/\/[^/]+:(\d+)(\/|$)/.exec(address)?.[1];

/** Several relays on loopback, one of which has the port of `source`, are a cluster on this machine. A proxy has a port of its own. */
function isLocalCluster(named, source) {
  const ports = new Set(named.map(portOf).filter(Boolean));
  return ports.size > 1 && ports.has(portOf(source)) && named.every(isLocal);
}

/** A relay with no name takes it from the request, in which a proxy may have put localhost. Here that is another machine than `source`. */
export const isMisnamed = (address, source, named) => isLocal(address) && !isLocal(source) && !isLocalCluster(named, source);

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
