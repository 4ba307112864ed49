// @ts-check

/**
 * Promises the SHA-256 of some bytes, in hexadecimal.
 * @param {BufferSource} bytes
 */
export async function sha256(bytes) {
  return [...new Uint8Array(await crypto.subtle.digest('SHA-256', bytes))].map((byte) => byte.toString(16).padStart(2, '0')).join('');
}
