// @ts-check
// A sign-in, which all the tabs of this address share. It is got and renewed at the provider itself, so no relay's death
// can lose a refresh token that has just been rotated, and no relay ever sees one.

import { reloadRegardless } from '../player/saving.js';
import { lastSignOut } from './farewell.js';

/**
 * @typedef {object} Client What `GET /api/signin` gives.
 * @property {string} issuer
 * @property {string} client_id
 * @property {string} scope
 * @property {string} authorization_endpoint
 * @property {string} token_endpoint
 * @property {string} [revocation_endpoint]
 * @property {string} [cluster] Missing if an earlier release gave it.
 * @property {number} [lag] Added by the page: how old the provider's new tokens seem to a relay, in milliseconds. Some date them back.
 *
 * @typedef {object} Session Its times are by this browser's clock, which may be wrong.
 * @property {1} version
 * @property {Client} client
 * @property {string} token The ID token, which relays are shown.
 * @property {string} [refresh] Gone once the provider has refused it.
 * @property {number} renewAt
 * @property {number} endsAt
 * @property {string} [after] The browser's last sign-out before it began.
 * @property {number[]} [earlier] When its person gave their password for sign-ins that this browser may still have at other addresses.
 */

const KEY = 'steadycast-signin'; // page.js looks for it too
const SIGNED_OUT = 'steadycast-signed-out';
const PATIENCE = 20_000; // long, since the answer may have the only copy of the next refresh token
const RETRY = 2000;
const DATED_TO = 1000; // tokens and answers alike
const MOST_EARLIER = 8; // as at a relay
const SPREAD = 1000; // for what one tab has stored to reach the others

let forgotten = false; // by this tab, which leaves when it is ready

/** @returns {Session | undefined} */
export function stored() {
  try {
    const session = JSON.parse(localStorage.getItem(KEY) ?? '');
    return session.version === 1 ? session : undefined;
  } catch {
    return undefined;
  }
}

/** @param {Session} session */
export function store(session) {
  localStorage.setItem(KEY, JSON.stringify(session));
  localStorage.removeItem(SIGNED_OUT);
}

/**
 * Returns what a token says of itself. Relays check its signature.
 * @param {string} token
 * @returns {{sub: string, iat: number, exp: number, auth_time?: number, nonce?: string}}
 */
export const claimsOf = (token) => JSON.parse(atob(token.split('.')[1].replaceAll('-', '+').replaceAll('_', '/')));

/**
 * Returns when the password was given for a session, and for those before it.
 * @param {Session | undefined} session
 */
export const signInsOf = (session) => (session ? [claimsOf(session.token).auth_time ?? 0, ...session.earlier ?? []].filter(Boolean) : []);

/**
 * Returns a session that, when it is signed out of, ends some others too.
 * @param {Session} session
 * @param {number[]} times
 */
export function following(session, times) {
  const others = new Set([...session.earlier ?? [], ...times].filter((time) => Number.isInteger(time) && time > 0 && time !== claimsOf(session.token).auth_time));
  return { ...session, earlier: [...others].sort((a, b) => b - a).slice(0, MOST_EARLIER) };
}

/** The provider has said no, and would again. */
class Refusal extends Error {}

/**
 * Promises the session that the provider gives for a code or a refresh token (RFC 6749 §4.1.3 and §6).
 * @param {Client} client
 * @param {Record<string, string>} grant
 * @returns {Promise<Session>}
 */
export async function redeem(client, grant) {
  const asked = Date.now();
  const body = new URLSearchParams({ ...grant, client_id: client.client_id });
  const response = await fetch(client.token_endpoint, { method: 'POST', body, signal: AbortSignal.timeout(PATIENCE) }).catch(() => {
    throw new Error(`The provider does not answer, or does not allow pages from ${location.origin}.`);
  });
  if (response.status >= 500 || response.status === 429) throw new Error(`The provider is failing (${response.status}).`);
  const answer = await response.json();
  if (!response.ok) throw new Refusal(`The provider says: ${answer.error_description ?? answer.error}`);
  if (!answer.id_token) throw new Refusal('The provider gave no ID token.');
  const { iat, exp } = claimsOf(answer.id_token);
  const life = Math.max(RETRY, 1000 * (exp - iat) - (client.lag ?? 0));
  return { version: 1, client, token: answer.id_token, refresh: answer.refresh_token ?? grant.refresh_token, renewAt: asked + life / 2, endsAt: asked + life };
}

/**
 * Returns a new session with the times that a relay's clock gives it.
 * @param {Session} session
 * @param {number} now By that clock.
 * @returns {Session}
 */
export function datedBy(session, now) {
  const lag = now - 1000 * claimsOf(session.token).iat;
  if (!(lag > DATED_TO)) return session;
  return { ...session, client: { ...session.client, lag }, renewAt: session.renewAt - lag / 2, endsAt: session.endsAt - lag };
}

/** @type {(session: Session | undefined) => session is Session & {refresh: string}} */
const isDue = (session) => Boolean(session?.refresh && Date.now() >= session.renewAt);

/** Renews the session if that is still due. It is rejected if the provider did not answer. */
async function renew() {
  const old = stored();
  if (!isDue(old)) return;
  const next = await redeem(old.client, { grant_type: 'refresh_token', refresh_token: old.refresh }).catch((error) => {
    if (error instanceof Refusal) return { ...old, refresh: undefined };
    throw error;
  });
  const present = stored();
  if (present?.token === old.token) store({ ...next, earlier: present.earlier, after: present.after }); // or somebody has signed in or out meanwhile
}

/** @type {(time: number) => Promise<void>} */
const sleep = (time) => new Promise((resolve) => { setTimeout(resolve, time); });

/**
 * Renews in turn with the other tabs, since a provider ends the sign-in if a refresh token is used twice.
 * @returns {Promise<void>}
 */
const renewInTurn = () => new Promise((done) => {
  navigator.locks.request(KEY, async () => {
    const rest = await renew().then(() => SPREAD, () => RETRY);
    done();
    await sleep(rest);
  });
});

/** Leaves the session if the browser has signed out since it began, at any address. */
function heedSignOut() {
  const session = stored();
  if (session && !['', session.after].includes(lastSignOut(session.client).id)) leave();
}

/**
 * Keeps the session renewed, and tells of each token. It settles once there is one to begin with.
 * @param {(token: string) => void} onToken
 * @param {number[]} earlier The sign-ins of the page that led here.
 */
export async function follow(onToken, earlier) {
  heedSignOut();
  const first = stored();
  if (!first) return;
  if (earlier.some((time) => !signInsOf(first).includes(time))) navigator.locks.request(KEY, () => {
    const present = stored();
    if (present) store(following(present, earlier));
  });
  const tell = () => {
    heedSignOut();
    if (forgotten) return;
    const { token } = stored() ?? {};
    if (token && claimsOf(token).sub === claimsOf(first.token).sub) onToken(token);
    else reloadRegardless(); // what is on the page was another person's
  };
  if (Date.now() >= first.endsAt) await renewInTurn();
  tell();
  addEventListener('storage', tell);
  (async () => {
    for (;; tell()) await (isDue(stored()) ? renewInTurn() : sleep(1000)); // one long timer would not count the time asleep
  })();
}

/** Reports whether the last person here signed out, so that the next must say who they are. */
export const wasSignedOut = () => localStorage.getItem(SIGNED_OUT) !== null;

/** Forgets the session in every tab at this address, and has the provider withdraw its refresh token (RFC 7009). */
export function forgetSession() {
  const { client, refresh } = stored() ?? {};
  forgotten = true;
  localStorage.setItem(SIGNED_OUT, '1');
  localStorage.removeItem(KEY);
  if (client?.revocation_endpoint && refresh) {
    const body = new URLSearchParams({ token: refresh, client_id: client.client_id });
    fetch(client.revocation_endpoint, { method: 'POST', body, keepalive: true }).catch(() => {}); // nobody else has it
  }
}

/** Forgets a session that has ended, and shows the page to whoever comes next. */
export function leave() {
  if (forgotten) return; // its own sign-out is still under way
  forgetSession();
  reloadRegardless();
}
