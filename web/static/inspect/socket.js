// @ts-check

import { mustConfirm } from '../player/http.js';
import { confirmRelay } from '../player/proof.js';

/**
 * Promises a WebSocket that is connecting to a relay. Its first message will say whether the token is taken.
 * @param {string} url By HTTP or HTTPS.
 * @param {string} token
 * @param {number} patience For the relay's proof, where that is needed.
 */
export async function dial(url, token, patience) {
  if (mustConfirm(url, token)) await confirmRelay(url, AbortSignal.timeout(patience));
  return new WebSocket(url.replace(/^http/, 'ws'), ['steadycast.1', ...token ? [`bearer.${token}`] : []]);
}
