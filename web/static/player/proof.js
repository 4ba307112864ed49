// @ts-check
// On http:// a relay's proof does the work of a certificate. docs/reference/protocol.md has the challenge and its rules.

/**
 * @typedef {{relay: string, direct: boolean, key: string, signature: string, endorsement?: string, marks?: string[], next_marks?: string[]}} Proof
 * @typedef {{origin: string, keys: string[], own: boolean}} Pin What an address has shown. With `own`, it is a relay's and no balancer's.
 */

/** @type {Map<string, Pin>} */
const pins = new Map();

/** @type {(pin: Pin) => void} */
let share = () => {};

/**
 * Has each new pin passed to the other thread, whose first contact might otherwise be with an impostor.
 * @param {(pin: Pin) => void} pass
 */
export function sharePins(pass) {
  share = pass;
  pins.forEach((pin) => pass(pin));
}

/**
 * Adds to what is known of an address, and reports whether any of it is new.
 * @param {Pin} pin
 */
export function learnPin({ origin, keys, own }) {
  const old = pins.get(origin) ?? { keys: [], own: false };
  const pin = { origin, keys: [...new Set([...old.keys, ...keys])], own: own || old.own };
  pins.set(origin, pin);
  return pin.keys.length > old.keys.length || pin.own !== old.own;
}

/** What answers at an address is not the relay that did. */
export class ForeignRelay extends Error {}

const fromBase64 = (/** @type {string} */ text) => Uint8Array.from(atob(text), (letter) => letter.charCodeAt(0));
const utf8 = (/** @type {string} */ text) => new TextEncoder().encode(text);

/**
 * Promises whether a signature is good, or undefined if this browser cannot tell, as outside a secure context.
 * @param {string} key
 * @param {string} signature
 * @param {BufferSource} message
 */
async function verify(key, signature, message) {
  if (!crypto.subtle) return undefined;
  try {
    const imported = await crypto.subtle.importKey('raw', fromBase64(key), 'Ed25519', false, ['verify']);
    return await crypto.subtle.verify('Ed25519', imported, fromBase64(signature), message);
  } catch (error) {
    return error instanceof DOMException && error.name === 'NotSupportedError' ? undefined : false;
  }
}

/**
 * @param {Pin} pin
 * @param {Proof} proof
 */
async function vouchesFor(pin, { key, endorsement = '' }) {
  // The change of a cluster's secret may have been seen only at its other addresses.
  const keys = [...new Set([...pins.values()].filter((other) => other.keys.some((held) => pin.keys.includes(held))).flatMap((other) => other.keys))];
  if (keys.includes(key)) return true;
  const endorsed = Uint8Array.of(...utf8('steadycast endorsement 1 '), ...fromBase64(key));
  return (await Promise.all(keys.map((held) => verify(held, endorsement, endorsed)))).includes(true);
}

/**
 * Promises whether a proof that is well signed has the key that was first shown at its address.
 * @param {string} origin
 * @param {Proof} proof
 */
async function hasKnownKey(origin, proof) {
  const [known, shown] = [pins.get(origin), { origin, keys: [proof.key], own: proof.relay === origin }];
  if (known && ((known.own && !shown.own) || !await vouchesFor(known, proof))) return false;
  if (learnPin(shown)) share(shown);
  return true;
}

/**
 * Where no signature can be checked: each address's next challenge, which only its relay has seen, and the marks that it gave for that.
 * @type {Map<string, {challenge: string, marks: string[]}>}
 */
const foretold = new Map();

const newChallenge = () => crypto.getRandomValues(new BigUint64Array(2)).join('-');

/**
 * Rejects unless the relay that first answered at an address still does. It sends no token.
 * @param {string | URL} url
 * @param {AbortSignal} [signal]
 */
export async function confirmRelay(url, signal) {
  const { origin } = new URL(url);
  await challengeAt(origin, signal);
  // Marks are of one address, so while there are two secrets, the idle ones are asked for theirs too.
  for (const [other, { marks }] of foretold) {
    if (marks.length < (foretold.get(origin)?.marks.length ?? 0)) challengeAt(other, AbortSignal.timeout(2000)).catch(() => {});
  }
}

/**
 * @param {string} origin
 * @param {AbortSignal} [signal]
 */
async function challengeAt(origin, signal) {
  const [{ challenge, marks }, next] = [foretold.get(origin) ?? { challenge: newChallenge() }, newChallenge()];
  /** @type {Proof} */
  const proof = await (await fetch(`${origin}/api/proof?${new URLSearchParams({ challenge, next, origin, own_key: '1' })}`, { cache: 'no-store', signal })).json();
  const signed = await verify(proof.key, proof.signature, utf8(JSON.stringify(['steadycast proof 1', proof.relay, proof.direct]) + challenge));
  if (!proof.relay || !proof.signature || signed === false) throw new Error(`${origin} is no relay`);
  const same = signed ? await hasKnownKey(origin, proof) : marks?.some((mark) => mark === proof.signature || proof.marks?.includes(mark)) ?? true;
  if (!same) throw new ForeignRelay(`Another server answers at ${origin} now, so it is sent no token. If it is your new relay, reload this page.`);
  if (!signed && proof.next_marks) foretold.set(origin, { challenge: next, marks: proof.next_marks });
}
