// What the page and its worker both ask of a relay.

export const bearer = (token) => (token ? { Authorization: `Bearer ${token}` } : {});

/** Returns a session's address. The token follows it, so it is taken only as a path on the relay that answered. */
export const sessionAt = (given, asked) => new URL(new URL(asked).origin + new URL(given, asked).pathname.replace(/^\/?/, '/'));

/** Makes a request of a session's address. A relay that does not hear it ends the session by itself. */
export function tell(session, method, token) {
  if (session) fetch(session, { method, headers: bearer(token), signal: AbortSignal.timeout(2000) }).catch(() => {});
}
