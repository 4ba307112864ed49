// @ts-check
// Where the live page is added to.

import { el } from '../page.js';

/** @import { Shot } from '../player/review/sharp.js' */

/**
 * @typedef {object} Choice A frame as it is on the screen.
 * @property {string} camera
 * @property {Shot} shot
 * @property {import('./ring.js').Point} middle Of what is in sight, however the picture is zoomed.
 * @property {(signal: AbortSignal) => Promise<Shot>} sharpen
 *
 * @typedef {HTMLElement & {camera: string, state: {shown: boolean, held?: {time: number, run: number, timestamp: number}}}} Player
 */

/** @returns {Player | null} */
export const focusedPlayer = () => document.querySelector('steadycast-player.focused');

/** @param {(camera: string) => void} onChange Is called now, and when another camera has the main picture. */
export function followCamera(onChange) {
  let camera = focusedPlayer()?.camera ?? '';
  onChange(camera);
  setInterval(() => {
    const next = focusedPlayer()?.camera ?? '';
    if (next !== camera) onChange(camera = next);
  }, 250);
}

/**
 * Promises the frame that the main picture shows, held or not.
 * @returns {Promise<Choice>}
 */
export async function chooseFrame() {
  const player = focusedPlayer();
  if (!player?.state.shown) throw new Error('There is no picture.');
  return Reflect.get(player, Symbol.for('steadycast.choose')).call(player);
}

/**
 * Gives the page a key, and lists it.
 * @param {string} letter
 * @param {string} title
 * @param {() => void} action
 */
export function addKey(letter, title, action) {
  document.querySelector('.keys')?.append(el('dt', {}, el('kbd', {}, letter.toUpperCase())), el('dd', {}, title));
  addEventListener('keydown', (event) => {
    const taken = event.defaultPrevented || event.ctrlKey || event.metaKey || event.altKey || event.repeat;
    if (taken || event.key.toLowerCase() !== letter || /** @type {Element} */ (event.target).matches?.('input, select') || document.querySelector('dialog[open]')) return;
    event.preventDefault();
    action();
  });
}

/** @param {HTMLElement} card */
export function addCard(card) {
  document.getElementById('telemetry')?.before(card);
}
