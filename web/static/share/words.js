// @ts-check
// What the relays say of a link, and how that is put into words.

/** @typedef {{id: string, camera: string, label: string, from: string, to: string, expires: string, recordings: boolean, findings?: boolean, maker: string, revoked: boolean, token?: string}} Link */

/** A time in the browser's zone, which it names, since a link may be opened in another. @param {string} time */
export function when(time) {
  const date = new Date(time);
  const day = date.toDateString() === new Date().toDateString() ? {} : /** @type {const} */ ({ month: 'short', day: 'numeric' });
  return date.toLocaleString([], { ...day, hour: 'numeric', minute: '2-digit', second: date.getSeconds() ? '2-digit' : undefined, timeZoneName: 'short' });
}

/** @param {Link} link */
export const termsOf = ({ camera, from, to, expires, recordings, findings }) => `${camera} from ${when(from)} to ${when(to)}${recordings ? `, with its recordings${findings ? ' and findings' : ''} until ${when(expires)}` : ', live only'}`;

/** Returns the page at which a link's recordings begin. @param {Link} link */
export const recordingsOf = ({ camera, from }) => `recordings#${new URLSearchParams({ camera, time: from })}`;
