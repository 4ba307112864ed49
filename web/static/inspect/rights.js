// @ts-check
// What the token allows, so that a page offers no more. Relays do the checking.

import { api, renewals } from '../page.js';

/** @typedef {{name: string, ahead: number, operate?: boolean, link?: object} & Partial<Record<'publish' | 'direct' | 'pilot' | 'findings', string[]>>} Me `ahead` is the relays' clock, of this device's. */

const RETRY_AFTER = 3000;

/**
 * Reports whether a camera's name fits any of some patterns, such as `turbine-*`.
 * @param {string[] | undefined} patterns
 * @param {string} camera
 */
export function covers(patterns, camera) {
  return Boolean(patterns?.some((pattern) => {
    try {
      return new RegExp(`^${pattern.replaceAll('*', '.*').replaceAll('?', '.')}$`).test(camera);
    } catch {
      return false; // as at a relay
    }
  }));
}

/** @returns {Promise<Me>} */
export async function whoAmI() {
  for (;;) {
    try {
      const me = await api('/api/me');
      return { ...me, ahead: Date.parse(me.now) - Date.now() };
    } catch (error) {
      const refused = /** @type {{status?: number}} */ (error).status === 401;
      await new Promise((resolve) => { (refused ? renewals.addEventListener('change', resolve, { once: true }) : setTimeout(resolve, RETRY_AFTER)); });
    }
  }
}
