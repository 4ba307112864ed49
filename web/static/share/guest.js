// @ts-check
// What the holder of a link is told: who shared what, and that it is about to end.

import { api, el, hasSignedIn, signIn } from '../page.js';
import { announce } from '../signin/banner.js';
import { recordingsOf, termsOf, when } from './words.js';

const WARN_WITHIN = 5 * 60_000;
const LEEWAY = 1000; // for the relays' clocks

const onLivePage = Boolean(document.getElementById('wall'));
let refused = false;
document.getElementById('notice')?.addEventListener('refused', () => { refused = true; });

// A link comes before a sign-in for as long as this tab lasts, and its own maker may have opened it to try it.
if (hasSignedIn()) {
  const header = /** @type {HTMLElement} */ (document.querySelector('header'));
  (header.querySelector('nav') ?? header).append(el('button', { id: 'leave-link', title: 'Back to your own sign-in', onclick: () => signIn('') }, 'Leave this link'));
}

function playerState() {
  return /** @type {(Element & {state: {denied?: boolean, moving?: boolean}}) | null} */ (document.querySelector('steadycast-player'))?.state;
}

/** Reports whether the list of cameras or the picture has been refused. Neither then asks again. */
function wasTurnedAway() {
  return Boolean(document.querySelector('#notice form') || playerState()?.denied);
}

/**
 * @param {import('./words.js').Link} link
 * @param {number} now By the relay's clock, which is what counts.
 */
function tell(link, now) {
  const [to, expires] = [link.to, link.expires].map(Date.parse);
  const liveEndsFirst = onLivePage && now < to && to < expires;
  const left = (liveEndsFirst ? to : expires) - now;
  const shared = `${link.maker} has shared ${termsOf(link)}.`;
  const offersRecordings = onLivePage && link.recordings && now >= to;
  const onward = { link: offersRecordings ? { textContent: 'Open the recordings', href: recordingsOf(link) } : undefined };
  const soon = left > 60_000 ? `${Math.ceil(left / 60_000)} minutes` : 'under a minute';
  if (left <= 0) announce('', {});
  else if (left > WARN_WITHIN) announce(shared, onward);
  else if (liveEndsFirst) announce(`The live picture ends in ${soon}, at ${when(link.to)}. The recordings stay open until ${when(link.expires)}.`, { warns: true });
  else announce(`This link ends in ${soon}, at ${when(link.expires)}. For more time, ask ${link.maker} for another.`, { warns: true, ...onward });
}

(function learnLink() {
  api('/api/me').then(({ link, now }) => {
    const ahead = Date.parse(now) - Date.now();
    if (!link.recordings) document.getElementById('recordings')?.style.setProperty('display', 'none'); // it would only refuse
    const begun = Date.parse(link.from) + LEEWAY;
    let openedEarly = onLivePage && performance.timeOrigin + ahead < begun;
    const update = () => {
      if (playerState()?.moving && !wasTurnedAway()) openedEarly = false; // a later refusal has another cause
      if (openedEarly && Date.now() + ahead > begun && wasTurnedAway()) location.reload();
      tell(link, refused ? Infinity : Date.now() + ahead);
    };
    update();
    setInterval(update, 1000);
  }, ({ status }) => status === 401 || setTimeout(learnLink, 2000));
})();
