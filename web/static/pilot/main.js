// @ts-check
// The page for a pilot's phone.

import { covers } from '../inspect/rights.js';
import { api, learnAllRelays, poll, settings, signedIn, writeHash } from '../page.js';
import { plainly } from '../player/tokenwords.js';
import { Board } from './board.js';
import { OwnCamera } from './camera.js';
import { Lines } from './lines.js';

const PHONE_SUFFIX = '-phone'; // token.PhoneSuffix

const parts = Object.fromEntries([...document.querySelectorAll('[id]')].map((part) => [part.id, /** @type {HTMLElement} */ (part)]));
const field = /** @type {HTMLInputElement} */ (parts.camera);

// The name may come from a stranger's link, and goes into the addresses that the token is sent to.
field.value = settings.get('camera') ?? '';
let camera = field.checkValidity() ? field.value : '';
let begun = false;

parts.pick.onsubmit = (/** @type {Event} */ event) => {
  event.preventDefault();
  location.hash = `camera=${field.value}`; // which loads the page again
};

/** A screen that sleeps shows nothing. */
function keepAwake() {
  if (!document.hidden) navigator.wakeLock?.request().catch(() => {}); // as when the battery is low
}

/** @param {import('../inspect/rights.js').Me} me */
function begin(me) {
  writeHash(`#camera=${camera}`);
  parts.title.textContent = `Pilot of ${camera}`;
  const board = new Board(parts.directions, () => lines.now(), () => lines.report());
  /** @type {Lines} */
  const lines = new Lines(camera, { report: () => board.report(), onDirection: (direction) => board.add(direction), onChange: render });
  function render() {
    const { connected, trouble } = lines;
    const textContent = connected ? 'Connected. Keep this page on the screen: pointers and messages appear here.' : `Not connected, so no direction can come. ${plainly(trouble) || 'Trying…'}`;
    if (parts.line.textContent !== textContent) Object.assign(parts.line, { hidden: false, className: connected ? 'good' : 'bad', textContent });
  }
  render();
  if (covers(me.publish, camera + PHONE_SUFFIX)) new OwnCamera(camera + PHONE_SUFFIX, parts).offer();
  document.addEventListener('visibilitychange', keepAwake);
  addEventListener('click', keepAwake); // Safari grants it only after a touch
  keepAwake();
}

poll(15_000, async () => {
  /** @type {import('../inspect/rights.js').Me} */
  const me = await api('/api/me');
  learnAllRelays();
  if (begun) return;
  if (!me.pilot) throw Object.assign(new Error(signedIn ? 'none of your groups may open a pilot’s page' : 'this token may not open a pilot’s page; ask for one made with --pilot'), { status: 403 });
  if (me.pilot.length === 1 && /^[\w-]+$/.test(me.pilot[0])) camera ||= me.pilot[0];
  begun = Boolean(camera) && covers(me.pilot, camera);
  parts.pick.hidden = begun;
  if (begun) begin(me);
  else if (camera) throw new Error(`You may not open the pilot’s page of ${camera}, but may that of: ${me.pilot.join(', ')}.`);
});
