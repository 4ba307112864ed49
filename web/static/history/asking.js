// @ts-check
// Asking whichever relay answers. A search may rightly take long, so a relay is left only when it ignores a plain request too.

import { knownRelays, passOver, token } from '../page.js';
import { fetchWithToken } from '../player/http.js';
import { knock } from '../player/knock.js';

const MOST_TRIED = 4;
const KNOCK_AFTER = 1000;
const KNOCK_FOR = 2000;
const LONGEST = 30_000;

/**
 * Promises a whole answer, or is rejected with what to tell the operator.
 * @param {string} path
 * @param {AbortSignal} signal
 */
export async function askAnyRelay(path, signal) {
  const relays = knownRelays().slice(0, MOST_TRIED);
  let refusal = '';
  for (const relay of relays) {
    const asking = new AbortController();
    const ended = AbortSignal.any([signal, asking.signal, AbortSignal.timeout(LONGEST)]);
    if (relay !== relays.at(-1)) whileAlive(relay, ended).then(() => asking.abort());
    try {
      const response = await fetchWithToken(relay + path, token, { signal: ended });
      if (response.ok) return await response.blob();
      refusal = `${(await response.json()).error}.`;
      if (response.status < 500) break;
    } catch {
      signal.throwIfAborted();
      passOver(relay);
    } finally {
      asking.abort();
    }
  }
  throw new Error(refusal || `No answer from ${relays.join(', ')}. Try again.`);
}

/**
 * Settles once a relay has ignored a knock, or the question has ended.
 * @param {string} relay
 * @param {AbortSignal} ended
 */
async function whileAlive(relay, ended) {
  do {
    await new Promise((resolve) => { setTimeout(resolve, KNOCK_AFTER); });
  } while (!ended.aborted && await knock(relay, AbortSignal.timeout(KNOCK_FOR)));
}
