// Firefox holds each new WebSocket back after failed ones to its host, for up to a minute (RFC 6455 §7.2.3).
// A player dials several times a second through an outage, so it would be dark long after its end.

const failed = new Set(); // the relays whose last WebSocket did not open
const MOST_REMEMBERED = 100;

/** Notes how a WebSocket to a relay has fared. */
export function noteSocket(relay, opened) {
  if (opened) failed.delete(relay);
  else if (failed.size < MOST_REMEMBERED) failed.add(relay);
}

/** Whether to knock before the next WebSocket, which takes a round trip or more. */
export const mustKnock = (relay, agent = navigator.userAgent) => failed.has(relay) && agent.includes('Firefox');

/** Resolves to whether a relay answers a plain request, which may fail at no cost. A proxy may hide its /healthz. */
export const knock = (relay, signal) => fetch(`${relay}/whep/any`, { cache: 'no-store', signal }).then(({ status }) => status < 500, () => false);
