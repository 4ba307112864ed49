// @ts-check
// Who is signed in, at the top of each page, and a warning if that cannot be renewed.

import { api, el, signInAddress } from '../page.js';
import { signOut, stored } from './session.js';

const WARN_WITHIN = 10 * 60_000;

const name = el('span', { id: 'account', className: 'faint' });
const header = /** @type {HTMLElement} */ (document.querySelector('header'));
const nav = header.querySelector('nav') ?? header.appendChild(el('nav'));
nav.append(name, el('button', { id: 'sign-out', onclick: signOut }, 'Sign out'));

// In a new tab, so that the picture goes on. This tab takes up the new token.
const again = el('a', { target: '_blank' }, 'Sign in again');
const words = el('span');
const warning = el('div', { id: 'ending', className: 'notice ending', role: 'alert', hidden: true }, words, ' ', again);
header.after(warning);

function warn() {
  const { refresh, renewAt = 0, endsAt = 0 } = stored() ?? {};
  const [now, overdueAt] = [Date.now(), (renewAt + endsAt) / 2];
  const from = refresh ? overdueAt : renewAt;
  warning.hidden = now < Math.max(from, endsAt - WARN_WITHIN) || now >= endsAt;
  const why = refresh ? 'The provider does not answer' : 'The provider will not renew it';
  const text = `Your sign-in ends at ${new Date(endsAt).toLocaleTimeString()}. ${why}.`;
  if (words.textContent !== text) words.textContent = text;
  again.href = signInAddress();
}

setInterval(warn, 1000);

(function learnName() {
  api('/api/me').then((me) => Object.assign(name, { textContent: me.name, title: me.name }), () => setTimeout(learnName, 5000));
})();
