// @ts-check
// Findings that the store does not have yet, kept in this browser so that they outlast the page. No token is kept with them.
// A frame is put here while its note is still being typed, so that Enter has only a few bytes left to write.

/**
 * @typedef {object} Entry What the inspector has entered.
 * @property {string} id
 * @property {string} author As relays name them.
 * @property {string} camera
 * @property {string} note
 * @property {import('./ring.js').Point} ring
 * @property {number} entered By this device's clock.
 *
 * @typedef {object} Frame The rest of a finding.
 * @property {ArrayBuffer} jpeg
 * @property {object} fields Those of the finding that describe it.
 * @property {string} size
 * @property {string} [lack] Why it is less than was asked for.
 * @property {boolean} [settled] It may have been sent. Another frame would then make a second finding.
 */

const OUTBOX = 'steadycast-findings-1'; // main.js looks for it too

/** @type {Promise<IDBDatabase> | undefined} */
let database;

/** @returns {Promise<IDBDatabase>} */
const open = () => new Promise((resolve, reject) => {
  const request = indexedDB.open(OUTBOX);
  request.onupgradeneeded = () => ['entries', 'frames'].forEach((name) => request.result.createObjectStore(name));
  request.onsuccess = () => resolve(request.result);
  request.onerror = () => reject(request.error);
});

/**
 * Promises the result of one transaction, once that is on disk.
 * @template T
 * @param {(entries: IDBObjectStore, frames: IDBObjectStore) => {result: T}} work
 * @returns {Promise<T>}
 */
async function transact(work) {
  const transaction = (await (database ??= open())).transaction(['entries', 'frames'], 'readwrite', { durability: 'strict' });
  const request = work(transaction.objectStore('entries'), transaction.objectStore('frames'));
  return new Promise((resolve, reject) => {
    transaction.oncomplete = () => resolve(request.result);
    transaction.onabort = () => reject(transaction.error);
  });
}

/**
 * Keeps a frame in place of the last, unless that is settled.
 * @param {string} id
 * @param {Frame} frame
 * @returns {Promise<Frame>} The one that is then kept.
 */
export const keepFrame = (id, frame) => transact((_, frames) => {
  const [kept, old] = [{ result: frame }, frames.get(id)];
  old.onsuccess = () => {
    if (old.result?.settled) kept.result = old.result;
    else frames.put(frame, id);
  };
  return kept;
});

/** @param {Entry} entry */
export const keepEntry = (entry) => transact((entries) => {
  const request = entries.put(entry, entry.id);
  entries.transaction.commit(); // or it would wait for this page, which may be gone
  return request;
});

/** @type {(id: string) => Promise<Frame | undefined>} */
export const frameOf = (id) => transact((_, frames) => frames.get(id));

/** @type {(id: string) => Promise<boolean>} */
export const isEntered = (id) => transact((entries) => entries.count(id)).then(Boolean);

/** @type {(id: string) => Promise<unknown>} */
export const forget = (id) => transact((entries, frames) => entries.delete(id) && frames.delete(id));

/**
 * Promises one person's entries, the oldest first.
 * @param {string} author
 */
export async function entriesOf(author) {
  /** @type {Entry[]} */
  const all = await transact((entries) => entries.getAll());
  return all.filter((entry) => entry.author === author).sort((a, b) => a.entered - b.entered);
}

/**
 * Does something once no other tab is seeing to that finding. A page on plain HTTP cannot tell, and both then send the settled frame.
 * @template T
 * @param {string} id
 * @param {() => Promise<T>} work
 * @returns {Promise<T>}
 */
export const inCharge = async (id, work) => (navigator.locks ? await navigator.locks.request(`${OUTBOX} ${id}`, work) : work());

/** Drops the frames whose dialogs were left open in tabs that have since been closed. */
export async function tidy() {
  if (!navigator.locks) return;
  for (const id of (await transact((_, frames) => frames.getAllKeys())).map(String)) {
    await navigator.locks.request(`${OUTBOX} ${id}`, { ifAvailable: true }, async (lock) => lock && !await isEntered(id) && forget(id));
  }
}
