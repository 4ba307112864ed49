// @ts-check
// The page that leads to the provider, and that the provider leads back to: the authorization code flow with PKCE
// (RFC 7636). What it must remember is in this tab, so any relay at this address can serve either half.

import { lastSignOut, notePassword } from './farewell.js';
import { claimsOf, datedBy, following, redeem, signInsOf, store, stored, wasSignedOut } from './session.js';

/**
 * @typedef {object} Attempt
 * @property {import('./session.js').Client} client
 * @property {string} next The page to go on to.
 * @property {string} prompt
 * @property {string} state
 * @property {string} nonce
 * @property {string} verifier
 */

const ATTEMPT = 'steadycast-signing-in';
// Any max_age obliges the provider to say when the person proved who they are, and a name's revocation goes by that.
const MAX_AGE = `${365 * 24 * 3600}`;
const MOST_ASKED = 3;

const here = location.origin + location.pathname;
const [asked, answer] = [location.hash, location.search].map((part) => new URLSearchParams(part.slice(1)));

/** @type {(bytes: Uint8Array) => string} */
const base64url = (bytes) => btoa(String.fromCharCode(...bytes)).replaceAll('+', '-').replaceAll('/', '_').replaceAll('=', '');
const random = () => base64url(crypto.getRandomValues(new Uint8Array(32)));

/**
 * Returns the address of one of our pages, since a stranger's link may name any.
 * @param {string} next
 */
function ownPage(next) {
  const [, page = './', hash = ''] = /^(\.\/|recordings|cluster|pilot)(#.*)?$/.exec(next) ?? [];
  return page + hash;
}

/** @returns {Promise<import('./session.js').Client>} */
async function askRelay() {
  for (let tries = 1; ; tries++) {
    const response = await fetch('api/signin', { signal: AbortSignal.timeout(5000) }).catch(() => undefined);
    const body = await response?.json().catch(() => undefined);
    if (response?.ok && body) return body;
    if (tries === MOST_ASKED || response?.status === 501) throw new Error(body?.error ?? 'No relay answers at this address.');
    await new Promise((resolve) => { setTimeout(resolve, 1000); });
  }
}

/**
 * Leaves for the provider.
 * @param {Attempt['client']} client
 * @param {string} next
 * @param {string} prompt
 */
async function begin(client, next, prompt) {
  const [state, nonce, verifier] = [random(), random(), random()];
  sessionStorage.setItem(ATTEMPT, JSON.stringify({ client, next, prompt, state, nonce, verifier }));
  const challenge = base64url(new Uint8Array(await crypto.subtle.digest('SHA-256', new TextEncoder().encode(verifier))));
  const address = new URL(client.authorization_endpoint);
  for (const [name, value] of Object.entries({
    response_type: 'code', client_id: client.client_id, redirect_uri: here, scope: client.scope, max_age: MAX_AGE,
    state, nonce, code_challenge: challenge, code_challenge_method: 'S256', ...prompt && { prompt },
  })) address.searchParams.set(name, value);
  location.replace(address);
}

/** @param {Attempt | null} attempt */
async function finish(attempt) {
  history.replaceState(null, '', here);
  sessionStorage.removeItem(ATTEMPT);
  if (!attempt || answer.get('state') !== attempt.state) throw new Error('This sign-in was not begun in this tab, or is over.');
  const { client, next, prompt, nonce, verifier } = attempt;
  if ((answer.get('iss') ?? client.issuer) !== client.issuer) throw new Error('The answer came from another provider than was asked.');
  if (answer.has('error')) throw new Error(`The provider says: ${answer.get('error_description') ?? answer.get('error')}`);
  const session = await redeem(client, { grant_type: 'authorization_code', code: answer.get('code') ?? '', redirect_uri: here, code_verifier: verifier });
  if (claimsOf(session.token).nonce !== nonce) throw new Error('The provider’s answer is to another sign-in.');
  const me = await fetch('api/me', { headers: { Authorization: `Bearer ${session.token}` }, signal: AbortSignal.timeout(5000) }).catch(() => undefined);
  // The provider may still know the last person, who has signed out at another address.
  if (me?.status === 401 && /signed out/.test(await me.text())) {
    if (prompt === 'login') throw new Error('The provider has not asked for a password, and has given the sign-in that was ended. Sign out at the provider, and try again.');
    return begin(client, next, 'login');
  }
  if (prompt === 'login') notePassword(client);
  const { id: after, passwordDue } = lastSignOut(client);
  if (passwordDue && prompt !== 'login') return begin(client, next, 'login'); // this relay may not have heard
  // OpenID Connect Core §11 lets a provider keep a refresh token back until it has been told to ask for consent.
  const withheld = !session.refresh && client.scope.includes('offline_access');
  if (withheld && prompt !== 'consent') return begin(client, next, 'consent');
  const before = stored();
  const earlier = before && claimsOf(before.token).sub === claimsOf(session.token).sub ? signInsOf(before) : [];
  store({ ...following(datedBy(session, Date.parse(me?.headers.get('Date') ?? '')), earlier), after });
  sessionStorage.removeItem('steadycast-token'); // one that was pasted here would come first
  return location.replace(next);
}

let next = ownPage(asked.get('next') ?? '');
try {
  if (!isSecureContext) throw new Error('Signing in needs HTTPS. Open this site by its https:// address.');
  if (answer.has('state')) {
    const attempt = JSON.parse(sessionStorage.getItem(ATTEMPT) ?? 'null');
    next = attempt?.next ?? next;
    await finish(attempt);
  } else {
    const client = await askRelay();
    await begin(client, next, asked.has('afresh') || wasSignedOut() || lastSignOut(client).passwordDue ? 'login' : '');
  }
} catch (error) {
  const [status, retry] = ['status', 'retry'].map((id) => /** @type {HTMLElement} */ (document.getElementById(id)));
  status.textContent = `You are not signed in. ${/** @type {Error} */ (error).message.replace(/^./, (first) => first.toUpperCase())}`;
  Object.assign(retry, { hidden: false, href: `${here}#${new URLSearchParams({ next })}` });
  addEventListener('hashchange', () => location.reload());
  retry.onclick = () => location.hash && location.reload();
}
