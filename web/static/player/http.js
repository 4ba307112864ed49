// What the page and its worker both ask of a relay.

export const bearer = (token) => (token ? { Authorization: `Bearer ${token}` } : {});

/** Makes a request of a session's address. A relay that does not hear it ends the session by itself. */
export function tell(session, method, token) {
  if (session) fetch(session, { method, headers: bearer(token), signal: AbortSignal.timeout(2000) }).catch(() => {});
}
