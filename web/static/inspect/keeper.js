// @ts-check
// Marking a finding, on either page, and keeping it until the store has it.

import { guardUnsaved, warnUnsaved } from '../player/saving.js';
import { mark } from './marker.js';
import { entriesOf, forget, frameOf, inCharge, isEntered, keepEntry, keepFrame, tidy } from './outbox.js';
import { jpegOf, newID } from './picture.js';
import { Saving } from './saving.js';

/** @import { Entry, Frame } from './outbox.js' */

/**
 * @typedef {object} Evidence All of a finding but its ring and its note. docs/guides/findings.md has the fields.
 * @property {ImageBitmap} image
 * @property {Blob} [jpeg] The camera's own file of that.
 * @property {{time: string, basis: string, dated_by: string, of: string, filmed_by?: string, take?: string}} frame
 * @property {import('../player/telemetry.js').Telemetry} [telemetry]
 * @property {string} [lack] Why it is less than was asked for.
 */

const MOST_NOTE = 500;
const PICTURE = { side: 8192, bytes: 8 << 20, qualities: [0.95, 0.85, 0.6] };
const LASTS = 2500; // media.TelemetryLasts

/** @param {Evidence['telemetry']} telemetry */
const positionOf = (telemetry) => (telemetry && Object.keys(telemetry.values).length
  ? { values: telemetry.values, age_ms: Math.min(2 ** 31 - 1, Math.max(Math.round(telemetry.age), telemetry.stale ? LASTS + 1 : 0)), by_arrival: telemetry.byArrival }
  : undefined);

/**
 * @param {Evidence} evidence
 * @returns {Promise<Frame>}
 */
async function pack({ image, jpeg, frame, telemetry, lack }) {
  const picture = jpeg && jpeg.size <= PICTURE.bytes ? jpeg : await jpegOf(image, PICTURE);
  return { jpeg: await picture.arrayBuffer(), fields: { ...frame, position: positionOf(telemetry) }, size: `${image.width}×${image.height}`, lack };
}

/**
 * Reports whether the store has come to have a finding. Either way, this browser then no longer does.
 * @param {Entry} entry
 * @param {(row: HTMLElement) => void} show
 * @param {(saving: Saving) => Promise<Frame | undefined>} settle Promises the frame to send, or none if another tab has seen to it.
 */
async function deliver(entry, show, settle) {
  const [saving, release] = [new Saving(entry), guardUnsaved()];
  show(saving.row);
  try {
    const frame = await settle(saving);
    if (!frame) saving.row.remove();
    return frame ? await saving.persist(frame) : false;
  } catch (error) {
    saving.giveUp(/** @type {Error} */ (error).message);
    return false;
  } finally {
    release();
    saving.end();
    await forget(entry.id).catch(() => {}); // it would be sent again, and be stored once
  }
}

/**
 * Has a frame marked, and reports whether the store has come to have that finding.
 * @param {object} choice
 * @param {string} choice.author
 * @param {string} choice.camera
 * @param {Evidence} choice.shown As it is on the screen.
 * @param {Promise<Evidence>} [choice.sharper] Of the same frame.
 * @param {import('./ring.js').Point} choice.point
 * @param {(row: HTMLElement) => void} choice.show Is given what says how the saving goes.
 */
export function keepFinding({ author, camera, shown, sharper, point, show }) {
  const id = newID();
  return inCharge(id, async () => {
    let isWanted = true;
    const keep = async (/** @type {Frame} */ frame) => (isWanted ? keepFrame(id, frame) : frame);
    const first = pack(shown);
    const firstKept = first.then(keep).then(() => true, () => false);
    const best = sharper ? firstKept.then(() => sharper).then(pack) : first;
    if (sharper) best.then(keep).catch(() => {}); // the first is still there
    const release = guardUnsaved();
    const marked = await mark({
      title: `A finding of ${camera}`, hint: 'Click to move the ring.', placeholder: 'What is it?', verb: 'Save',
      maxLength: MOST_NOTE, image: shown.image, point, sharper: sharper?.then(({ image }) => image),
    }).finally(release);
    if (!marked) {
      isWanted = false;
      await forget(id).catch(() => {});
      return false;
    }
    const entry = { id, author, camera, note: marked.text, ring: { x: marked.x, y: marked.y }, entered: Date.now() };
    const entered = keepEntry(entry).then(() => firstKept, () => false);
    entered.then((isKept) => isKept || warnUnsaved(`This browser cannot keep a copy of a finding of ${camera}. Keep this page open until it says Saved.`));
    return deliver(entry, show, async (saving) => {
      saving.say('Not saved yet. Fetching the sharp frame.');
      const frame = await best.catch(() => first);
      if (await entered && !await isEntered(id).catch(() => true)) return undefined;
      // With no room for the sharp one, only the one that is kept may be sent: the next page would send it too.
      return keep({ ...frame, settled: true }).catch(async () => await frameOf(id).catch(() => undefined) ?? frame);
    });
  });
}

/**
 * Sends the findings that a person's earlier pages have left unsaved, and those of their other tabs once these are closed.
 * @param {string} author
 * @param {(row: HTMLElement) => void} show
 * @param {() => void} [onSaved]
 */
export async function resumeFindings(author, show, onSaved) {
  for (const entry of await tidy().then(() => entriesOf(author)).catch(() => [])) { // storage may be blocked
    inCharge(entry.id, async () => await isEntered(entry.id) && deliver(entry, show, async () => {
      const frame = await frameOf(entry.id);
      if (!frame) throw new Error('Its page was closed before its picture could be kept.');
      return keepFrame(entry.id, { ...frame, settled: true }).catch(() => frame);
    })).then((saved) => saved && onSaved?.());
  }
}
