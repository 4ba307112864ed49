// @ts-check
// Who downloaded which recording, under the viewings of the same search.

import { el } from '../page.js';
import { askAnyRelay } from './asking.js';
import { clock, table } from './words.js';

/** @typedef {{at: string, name: string, token_id: string, address: string, camera: string, from: string, to: string, bytes: number}} Download */

// A page that plays a recording fetches it in short clips. Those that follow each other so closely make one row.
const ONE_SITTING = 5 * 60_000;

/** @param {Download[]} downloads The latest first. */
export function joined(downloads) {
  /** @type {{first: Download, last: number, from: number, to: number, bytes: number, clips: number}[]} */
  const rows = [];
  for (const download of downloads.toReversed()) {
    const [at, from, to] = [download.at, download.from, download.to].map(Date.parse);
    const same = (/** @type {Download} */ other) => /** @type {const} */ (['name', 'token_id', 'address', 'camera']).every((key) => other[key] === download[key]);
    const touches = (/** @type {{from: number, to: number}} */ other) => from <= other.to && other.from <= to;
    const row = rows.findLast((one) => same(one.first) && at - one.last < ONE_SITTING && touches(one));
    if (row) Object.assign(row, { last: at, from: Math.min(row.from, from), to: Math.max(row.to, to), bytes: row.bytes + download.bytes, clips: row.clips + 1 });
    else rows.push({ first: download, last: at, from, to, bytes: download.bytes, clips: 1 });
  }
  return rows.reverse();
}

let asking = new AbortController();

/**
 * Shows the downloads that match a search of the history.
 * @param {HTMLElement} parent
 * @param {Record<string, string>} query
 * @param {{downloads: Download[], unreadable: number}} earlier What the search has found so far.
 */
export async function showDownloads(parent, query, earlier = { downloads: [], unreadable: 0 }) {
  asking.abort();
  asking = new AbortController();
  const { signal } = asking;
  const show = (/** @type {Node[]} */ ...nodes) => signal.aborted || parent.replaceChildren(el('h3', {}, 'Downloads'), ...nodes);
  show(el('p', { className: 'faint' }, 'Asking…'));
  try {
    const answer = JSON.parse(await (await askAnyRelay(`/api/downloads?${new URLSearchParams(query)}`, signal)).text());
    const found = { downloads: [...earlier.downloads, ...answer.downloads], unreadable: earlier.unreadable + (answer.unreadable ?? 0) };
    const { length } = found.downloads;
    const count = length === 1 ? 'One clip of a recording was' : `${length || 'No'} clips of recordings were`;
    const unreadable = found.unreadable ? ` ${found.unreadable} further records cannot be read.` : '';
    const further = el('button', { onclick: () => showDownloads(parent, { ...query, after: answer.next }, found) }, 'Search further back');
    show(el('p', { className: 'faint' }, `${count} played or saved in ${answer.next ? 'the latest part of ' : ''}that time.${unreadable}`), ...length ? [table(joined(found.downloads), {
      Viewer: ({ first }) => first.name || first.address,
      Camera: ({ first }) => first.camera,
      When: ({ first }) => clock(Date.parse(first.at)),
      'Recorded from': ({ from }) => clock(from),
      To: ({ to }) => clock(to),
      Size: ({ bytes, clips }) => `${Math.max(0.1, bytes / 1e6).toFixed(1)} MB${clips > 1 ? `, in ${clips} clips` : ''}`,
      Address: ({ first }) => first.address,
    })] : [], ...answer.next ? [further] : []);
  } catch (error) {
    if (/started without --share/.test(/** @type {Error} */ (error).message)) parent.replaceChildren(); // this site keeps no such record
    else show(el('p', { className: 'faint' }, `Not known: ${/** @type {Error} */ (error).message}`));
  }
}
