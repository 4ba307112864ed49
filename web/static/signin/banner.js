// @ts-check
// A line under the header that says when access ends. It stays in sight over a picture that fills the screen.

import { el } from '../page.js';

const words = el('span');
const action = el('a');
const banner = el('div', { id: 'ending', role: 'status', hidden: true }, words, ' ', action);
document.querySelector('header')?.after(banner);

let warning = false;

function place() {
  banner.popover = null; // a popover lies over only what was there before it
  if (!warning || !document.fullscreenElement || !banner.showPopover) return;
  banner.popover = 'manual';
  banner.showPopover();
}

document.addEventListener('fullscreenchange', place);

/**
 * Shows some words, or with none, nothing.
 * @param {string} text
 * @param {{warns?: boolean, link?: Partial<HTMLAnchorElement>}} options
 */
export function announce(text, { warns = false, link }) {
  Object.assign(banner, { hidden: !text, className: warns ? 'notice ending' : 'notice ending calm' });
  if (words.textContent !== text) words.textContent = text;
  action.hidden = !link;
  if (link && action.getAttribute('href') !== link.href) Object.assign(action, link);
  if (warning === Boolean(text && warns)) return;
  warning = !warning;
  place();
}
