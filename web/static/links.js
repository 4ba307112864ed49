// @ts-check
// Links between the pages. People copy and share them, so none holds the token, and yet each opens signed in.

import { handOver, settings, signedIn, signIn, token } from './page.js';

/** Names this tab in its links. The name is of no use outside this browser, or once the tab is closed. */
const tab = crypto.getRandomValues(new BigUint64Array(1))[0].toString(36);

// A link that is opened from the browser's own menu fires no click. The new tab asks the one that the link names.
const tabs = new BroadcastChannel('steadycast-tabs');
const opener = token ? null : settings.get('tab');
tabs.onmessage = (/** @type {MessageEvent} */ { data }) => {
  if (data.ask === tab && token) tabs.postMessage({ from: tab, token });
  else if (data.from === opener) signIn(data.token);
};
if (opener) tabs.postMessage({ ask: opener });

/** @type {WeakMap<HTMLAnchorElement, {page: string, camera: string, more?: Record<string, string>}>} */
const targets = new WeakMap();

/**
 * Adds to a link's address, for as long as that is of the same camera.
 * @param {HTMLAnchorElement} link
 * @param {Record<string, string>} more
 */
export function detail(link, more) {
  const target = targets.get(link);
  if (target) pointAt(link, Object.assign(target, { more }).page, target.camera);
}

/**
 * Points a link at a page's view of a camera.
 * @param {HTMLAnchorElement} link
 * @param {string} page
 * @param {string} camera
 */
export function pointAt(link, page, camera) {
  const more = targets.get(link)?.camera === camera ? targets.get(link)?.more : {};
  targets.set(link, { page, camera, more });
  const address = (/** @type {Record<string, string>} */ rest) => `${page}#${new URLSearchParams({ camera, ...more, ...token && rest })}`;
  link.href = address(signedIn ? handOver() : { tab });
  if (signedIn) return;
  // A click may lead to another relay, whose tabs cannot ask this one. So the link has the token while the browser follows it.
  link.onclick = link.onauxclick = ({ button }) => {
    if (button > 1) return; // the menu, which can copy it
    link.href = address({ token });
    setTimeout(() => { link.href = address({ tab }); });
  };
}
