// @ts-check
// Findings, on the live page.

import { el, learnAllRelays } from '../page.js';
import { plainly } from '../player/tokenwords.js';
import { keepFinding, resumeFindings } from './keeper.js';
import { holdTyping } from './marker.js';
import { covers } from './rights.js';
import { styled } from './ring.js';
import { addCard, addKey, chooseFrame, followCamera } from './wall.js';

/** @import { Shot } from '../player/review/sharp.js' */
/** @import { Evidence } from './keeper.js' */

const list = el('ul', { id: 'findings-saving' });
const button = el('button', { id: 'findings-mark', title: 'M' }, 'Mark this frame');
const card = el('section', { id: 'findings', className: 'card inspecting' }, el('h2', {}, 'Findings'), button, list);

/**
 * The camera's own time goes by the clock that its recording does.
 * @param {Shot} sharp
 * @param {NonNullable<Shot['still']>} still
 * @returns {Evidence}
 */
function fromCamera({ image, telemetry }, { description: { time, basis, filmed_by: by, of, type, rotation }, bytes }) {
  const jpeg = type === 'image/jpeg' && !rotation ? new Blob([bytes], { type }) : undefined;
  return { image, jpeg, telemetry, frame: { time, basis, filmed_by: by, dated_by: 'camera', of: of === 'source' ? of : 'layer' } };
}

/**
 * @param {Shot} shot
 * @param {number} ahead The relays' clock, of this device's.
 * @param {string} lack
 * @returns {Evidence}
 */
function fromScreen({ image, telemetry, basis = 'arrival', earliest, drawn = Date.now() }, ahead, lack) {
  return { image, telemetry, lack, frame: { time: new Date((earliest || drawn) + ahead).toISOString(), basis, dated_by: 'viewer', of: 'screen' } };
}

/** @param {HTMLElement} row */
function show(row) {
  list.prepend(row);
  card.hidden = false;
}

/** @param {import('./rights.js').Me} me */
async function markFrame({ name: author, ahead }) {
  const [fetching, release] = [new AbortController(), holdTyping()];
  try {
    const { camera, shot, middle, sharpen } = await chooseFrame();
    // A camera that keeps no stills gives another frame, on which the ring would be in the wrong place.
    const sharper = sharpen(fetching.signal).then(
      (sharp) => (sharp.still && !sharp.offset ? fromCamera(sharp, sharp.still) : fromScreen(shot, ahead, 'the camera keeps no sharper copy of that frame')),
      ({ message }) => fromScreen(shot, ahead, plainly(message).replace(/\.$/, '')));
    await keepFinding({ author, camera, shown: fromScreen(shot, ahead, 'its page was closed before the sharp frame came'), sharper, point: middle, show });
  } catch (error) {
    list.prepend(el('li', { className: 'bad' }, `Nothing was marked. ${/** @type {Error} */ (error).message}`));
  }
  release();
  fetching.abort();
}

/** @param {import('./rights.js').Me} me */
export async function offerFindings(me) {
  learnAllRelays();
  await styled;
  button.onclick = () => markFrame(me);
  followCamera((camera) => {
    button.hidden = !covers(me.findings, camera);
    card.hidden = button.hidden && !list.children.length;
  });
  addCard(card);
  if (me.findings) addKey('m', 'Mark a finding', () => button.hidden || markFrame(me));
  resumeFindings(me.name, show);
}
