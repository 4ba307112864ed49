// @ts-check
// Giving a finding to a relay, which answers once the store has it.

import { token } from '../page.js';
import { fetchWithToken } from '../player/http.js';
import { Refusal } from './hedged.js';
import { dial } from './socket.js';
import { Window } from './window.js';

/** @typedef {{relay: string, camera: string, finding: string, picture: Blob, onProgress: (share: number) => void}} Upload */

const SILENCE = 4000;
const STORE_PATIENCE = 17_000; // a little more than a relay's
const FORM_PATIENCE = 120_000;

class NoSocket extends Error {}

/**
 * @param {Upload} upload
 * @returns {Promise<{id: string}>}
 */
async function bySocket({ relay, camera, finding, picture, onProgress }) {
  const [bytes, pace] = [new Uint8Array(await picture.arrayBuffer()), new Window()];
  const socket = await dial(`${relay}/api/findings/${camera}/upload`, token, SILENCE);
  let [sent, got, timer, greeted, ended] = [0, -new Blob([finding]).size, 0, false, false];
  /** @param {string | Uint8Array} part */
  const send = (part) => {
    pace.sent(performance.now(), part.length);
    socket.send(part);
  };
  return new Promise((resolve, reject) => {
    const wait = (/** @type {number} */ patience) => {
      clearTimeout(timer);
      timer = setTimeout(() => reject(new Error('no relay answers')), patience);
    };
    wait(SILENCE);
    socket.onclose = () => reject(greeted ? new Error('no relay answers') : new NoSocket());
    socket.onmessage = ({ data }) => {
      const answer = JSON.parse(data);
      if (answer.error) return reject(new Refusal(answer.error, answer.status));
      if (answer.finding) return resolve(answer.finding);
      if (greeted) pace.acknowledged(performance.now());
      else send(finding);
      [greeted, got] = [true, got + (answer.got ?? 0)];
      for (let room; !ended && (room = pace.room); sent += room) {
        send(bytes.subarray(sent, sent + room));
        ended = sent >= bytes.length; // the last part is empty
      }
      onProgress(Math.max(0, got) / bytes.length);
      return wait(got < bytes.length ? SILENCE : STORE_PATIENCE);
    };
  }).finally(() => {
    clearTimeout(timer);
    socket.close();
  });
}

/**
 * @param {Upload} upload
 * @returns {Promise<{id: string}>}
 */
async function byForm({ relay, camera, finding, picture }) {
  const body = new FormData();
  body.append('finding', finding);
  body.append('picture', picture);
  const response = await fetchWithToken(`${relay}/api/findings/${camera}`, token, { method: 'POST', body, signal: AbortSignal.timeout(FORM_PATIENCE) });
  const answer = await response.json();
  if (!response.ok) throw new Refusal(answer.error, response.status);
  return answer;
}

/**
 * Promises the finding as it is kept. It may be given any number of times, to any relay, and is kept once.
 * @param {Upload} upload
 */
export const upload = (upload) => bySocket(upload).catch((error) => {
  if (error instanceof NoSocket) return byForm(upload); // a proxy may pass none
  throw error;
});
