// @ts-check
// Who is signed in, at the top of each page, and a warning if that cannot be renewed.

import { api, el, learnAllRelays, signInAddress } from '../page.js';
import { offerSharing } from '../share/dialog.js';
import { announce } from './banner.js';
import { stored } from './session.js';
import { signOut } from './signout.js';

const WARN_WITHIN = 10 * 60_000;

/** @type {string | undefined} */
let author;
const name = el('span', { id: 'account', className: 'faint' });
const header = /** @type {HTMLElement} */ (document.querySelector('header'));
const nav = header.querySelector('nav') ?? header.appendChild(el('nav'));
nav.append(name, el('button', { id: 'sign-out', onclick: () => signOut(author) }, 'Sign out'));

function warn() {
  const { refresh, renewAt = 0, endsAt = 0 } = stored() ?? {};
  const [now, overdueAt] = [Date.now(), (renewAt + endsAt) / 2];
  const from = Math.max(refresh ? overdueAt : renewAt, endsAt - WARN_WITHIN);
  const why = refresh ? 'The provider does not answer' : 'The provider will not renew it';
  const text = from <= now && now < endsAt ? `Your sign-in ends at ${new Date(endsAt).toLocaleTimeString()}. ${why}.` : '';
  // In a new tab, so that the picture goes on. This tab takes up the new token.
  announce(text, { warns: true, link: { textContent: 'Sign in again', href: signInAddress(), target: '_blank' } });
}

setInterval(warn, 1000);

(function learnName() {
  api('/api/me').then((me) => {
    Object.assign(name, { textContent: me.name, title: me.name });
    author = me.findings && me.name;
    learnAllRelays(); // any can take a sign-out
    if (me.share) name.before(offerSharing(me));
  }, () => setTimeout(learnName, 5000));
})();
