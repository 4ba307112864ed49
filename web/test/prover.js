// @ts-check

const base64 = (/** @type {ArrayBuffer} */ bytes) => btoa(String.fromCharCode(...new Uint8Array(bytes)));

/** Promises what answers challenges, as the relays of one cluster do. */
export async function newProver() {
  const pair = /** @type {CryptoKeyPair} */ (await crypto.subtle.generateKey('Ed25519', true, ['sign', 'verify']));
  const key = base64(await crypto.subtle.exportKey('raw', pair.publicKey));
  const sign = async (/** @type {string} */ bytes) => base64(await crypto.subtle.sign('Ed25519', pair.privateKey, Uint8Array.from(bytes, (byte) => byte.charCodeAt(0))));
  return {
    key,
    endorse: (/** @type {string} */ other) => sign(`steadycast endorsement 1 ${atob(other)}`),
    async prove(/** @type {string} */ url, relay = new URL(url).origin) {
      return { relay, direct: false, key, signature: await sign(`["steadycast proof 1","${relay}",false]${new URL(url).searchParams.get('challenge')}`) };
    },
  };
}
