// @ts-check
// A picture with a ring on it.

import { el } from '../page.js';

/** @typedef {{x: number, y: number}} Point From 0 to 1, across and down. */

/**
 * @param {HTMLElement} figure
 * @param {Point} point
 */
export function moveRing(figure, { x, y }) {
  figure.style.setProperty('--x', `${100 * x}%`);
  figure.style.setProperty('--y', `${100 * y}%`);
}

/**
 * Returns an element that is just as large as the picture in it.
 * @param {HTMLElement} picture
 * @param {Point} point
 * @returns {HTMLElement}
 */
export function ringed(picture, point) {
  const figure = el('div', { className: 'ringed' }, picture, el('i'));
  moveRing(figure, point);
  return figure;
}

/** Promises that the page has the style for these, or that it cannot be had. */
export const styled = new Promise((resolve) => {
  // A <link> that fails has the live page load again, which would stop its picture and lose what is held.
  document.head.append(el('style', { onload: resolve, onerror: resolve }, `@import "${new URL('style.css', import.meta.url)}";`));
});
