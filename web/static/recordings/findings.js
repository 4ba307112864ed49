// @ts-check
// Flights and findings, on the page of recordings. It is loaded after the rest.

import { hedged } from '../inspect/hedged.js';
import { keepFinding, resumeFindings } from '../inspect/keeper.js';
import { holdTyping } from '../inspect/marker.js';
import { covers, whoAmI } from '../inspect/rights.js';
import { ringed, styled } from '../inspect/ring.js';
import { addKey } from '../inspect/wall.js';
import { el } from '../page.js';
import { filmedBy } from './arrivals.js';
import { Logbook } from './logbook.js';
import { telemetryAt } from './readings.js';
import { get } from './store.js';
import { sentence, utc } from './words.js';

/** @import { Finding } from './logbook.js' */
/** @import { Playback } from './playback.js' */

/**
 * Promises the frame on the screen, with all that is known of it at this moment.
 * @param {import('./part.js').Part} part
 * @returns {Promise<import('../inspect/keeper.js').Evidence>}
 */
async function evidenceOf(part) {
  const { presented, clip, take, canvas } = part;
  const by = filmedBy(part);
  const frame = { time: new Date(presented).toISOString(), basis: clip.basis, dated_by: 'recording', of: 'recording', take, filmed_by: by ? new Date(by).toISOString() : undefined };
  return { frame, telemetry: telemetryAt(clip, presented), image: await createImageBitmap(canvas) };
}

/**
 * Shows a finding's own picture.
 * @param {string} camera
 * @param {Finding} finding
 * @param {(() => void) | undefined} onWithdrawn Is given if this person may withdraw it.
 */
function showFinding(camera, { id, at, note, author, estimated, ring, picture: { width, height } }, onWithdrawn) {
  const path = `/api/findings/${camera}/${id}`;
  const [picture, status] = [el('img', { alt: 'The frame', width, height }), el('p', { role: 'status', className: 'faint' }, 'Fetching its picture…')];
  const say = (/** @type {string} */ textContent) => Object.assign(status, { textContent, className: 'bad' });
  const withdraw = () => confirm('Withdraw this finding? It will be in no list or report.') && hedged(path, { method: 'DELETE', after: 4000, patience: 17_000 }).then(() => {
    dialog.close();
    onWithdrawn?.();
  }, ({ message }) => say(`It may not be withdrawn yet. ${sentence(message)}`));
  const dialog = el('dialog', { id: 'marker', className: 'card', ariaLabel: 'A finding', onkeydown: (/** @type {Event} */ event) => event.stopPropagation() },
    el('p', {}, el('b', {}, el('bdi', {}, note)), ' ', el('span', { className: 'faint' }, `${estimated ? 'About' : 'Captured'} ${utc(at)} UTC, by `, el('bdi', {}, author))), ringed(picture, ring), status,
    el('form', { method: 'dialog' }, el('button', { className: 'primary' }, 'Close'), ...onWithdrawn ? [el('button', { id: 'withdraw', type: 'button', onclick: withdraw }, 'Withdraw')] : []));
  dialog.onclose = () => {
    dialog.remove();
    URL.revokeObjectURL(picture.src);
  };
  Object.assign(picture.style, { width: `calc(var(--tallest) * ${width / height})`, height: 'auto' });
  document.body.append(dialog);
  dialog.showModal();
  get(`${path}/picture`, {}).then(({ body }) => {
    if (dialog.open) [picture.src, status.textContent] = [URL.createObjectURL(body), ''];
  }, ({ message }) => say(`No picture. ${sentence(message)}`));
}

/**
 * @param {string} camera
 * @param {Record<string, HTMLElement>} parts
 * @param {Playback} playback
 * @param {() => import('../inspect/ring.js').Point} middle Of what is in sight.
 */
export async function offerLogbook(camera, parts, playback, middle) {
  const [me] = await Promise.all([whoAmI(), styled]);
  const mayRead = covers(me.findings, camera);
  const mayKeep = mayRead && !me.link;
  const now = () => Date.now() + me.ahead;
  /** @type {Logbook} */
  const logbook = new Logbook(camera, parts, {
    now, mayRead, goTo: (time) => void Object.assign(playback, { take: undefined }).goTo(time, false, 1),
    open(finding) {
      Object.assign(playback, { take: finding.take }).goNear(finding.at);
      showFinding(camera, finding, mayKeep && (me.operate || me.name === finding.author) ? onWithdrawn : undefined);
    },
  });
  function onWithdrawn() {
    for (const row of parts.saving.querySelectorAll('li:has(.good)')) row.remove(); // or one would still be called saved
    logbook.refresh();
  }
  parts.logbook.hidden = false;
  const follow = () => logbook.follow(playback.time || now());
  follow();
  setInterval(follow, 1000);

  const show = (/** @type {HTMLElement} */ row) => parts.saving.prepend(row);
  if (!me.link) resumeFindings(me.name, show, () => logbook.refresh());

  async function markFrame() {
    const { shown, missing } = playback;
    if (!shown?.presented || missing) return parts.saving.prepend(el('li', { className: 'bad' }, 'Nothing was marked. There is no picture.'));
    const evidence = evidenceOf(shown);
    if (playback.playing) playback.pause();
    const release = holdTyping();
    const kept = await evidence.then((frame) => keepFinding({ author: me.name, camera, shown: frame, point: middle(), show })).finally(release);
    return kept ? logbook.refresh() : undefined;
  }
  if (!mayKeep) return;
  Object.assign(parts.mark, { hidden: false, onclick: markFrame });
  addKey('m', 'Mark a finding', markFrame);
}
