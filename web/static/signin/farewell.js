// @ts-check
// The browser's own word of its last sign-out. It is a cookie of the widest domain that the browser allows, so the pages
// at the other relays' addresses have it too, whatever those relays have heard. It names nobody.

const LIFE = 400 * 24 * 3600; // the longest that browsers allow

/** @typedef {{cluster?: string}} Client */

const isSecure = location.protocol === 'https:';

// A browser lets no http:// site set a cookie with that prefix.
const nameFor = (/** @type {Client} */ client) => `${isSecure ? '__Secure-' : ''}steadycast-farewell-${client.cluster}`;

/**
 * Returns what tells the last sign-out from others, which is empty if there was none, and whether a password is still due after it.
 * @param {Client} client
 */
export function lastSignOut(client) {
  const start = `${nameFor(client)}=`;
  const values = document.cookie.split('; ').filter((cookie) => cookie.startsWith(start)).map((cookie) => cookie.slice(start.length));
  const [id, answered] = (values.at(-1) ?? '').split('.');
  return { id, passwordDue: Boolean(id && !answered) };
}

/**
 * @param {Client} client
 * @param {string} value
 */
function write(client, value) {
  if (!client.cluster) return;
  const cookie = `${nameFor(client)}=${value}`;
  const rest = `path=/; max-age=${LIFE}; samesite=lax${isSecure ? '; secure' : ''}`;
  const labels = location.hostname.split('.');
  // A browser refuses a public suffix, such as co.uk, and a part of an IP address.
  for (let from = labels.length - 2; from >= 0; from--) {
    document.cookie = `${cookie}; ${rest}; domain=${labels.slice(from).join('.')}`;
    if (document.cookie.split('; ').includes(cookie)) return;
  }
  document.cookie = `${cookie}; ${rest}`;
}

/** @param {Client} client */
export const noteSignOut = (client) => write(client, crypto.randomUUID());

/**
 * Notes that the provider has asked who is there, so that it need not at each address.
 * @param {Client} client
 */
export function notePassword(client) {
  const { id, passwordDue } = lastSignOut(client);
  if (passwordDue) write(client, `${id}.answered`);
}
