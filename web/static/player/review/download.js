// @ts-check
// Fetching a sharp still from whichever relay is sending the video, which alone knows what the link has to spare.

import { sha256 } from '../digest.js';
import { fetchWithToken } from '../http.js';
import { knock } from '../knock.js';

/**
 * @typedef {object} Line How the player is connected at this moment.
 * @property {string} [session] Its address. There is none between two relays.
 * @property {string} token
 * @property {string[]} [relays] Whom to ask in turn, once it has stopped watching the camera.
 *
 * @typedef {object} Description The header Steadycast-Still: see docs/reference/stills-api.md.
 * @property {{values: object, age_ms: number, by_arrival?: boolean}} [telemetry]
 * @property {number} run
 * @property {number} timestamp
 * @property {boolean} exact
 * @property {number} offset_ms
 * @property {'source' | 'layer' | 'keyframe'} of
 * @property {string} time
 * @property {string} basis
 * @property {string} [filmed_by]
 * @property {string} type
 * @property {number} width
 * @property {number} height
 * @property {number} [rotation]
 * @property {number} size
 * @property {string} sha256
 *
 * @typedef {object} Order
 * @property {string} camera
 * @property {{run: number, timestamp?: number, height: number, layer?: number}} frame
 * @property {() => Line} line Throws if there is no use in going on.
 * @property {boolean} [best]
 * @property {AbortSignal} [signal]
 * @property {(loaded: number, total: number) => void} [onProgress]
 */

const MIDDLE_LAYER = 1;

/**
 * Reports whether a still shows more than the frame does. A middle layer may be as large as the top one, and have fewer bits.
 * @param {Description} still
 * @param {Order['frame']} frame
 */
function isSharper({ of, rotation = 0, width, height }, frame) {
  const lines = rotation % 180 ? width : height;
  if (of === 'layer' && frame.layer === MIDDLE_LAYER) return lines >= frame.height;
  return of === 'source' || lines > frame.height;
}

// It is given up when nothing has come for so long, which is a little more than a relay waits for a camera.
const PATIENCE = 35_000;
const RETRY_AFTER = 500;
const LOOK_EVERY = 100;
// With no session to fail over, a relay that has sent nothing for so long is left unless it answers a knock in as long.
const KNOCK_AFTER = 2000;

class Refusal extends Error {}

/** @type {(response: Response) => Description} */
const descriptionIn = (response) => JSON.parse(response.headers.get('Steadycast-Still') ?? '');

/** One still, which outlasts failovers: each relay is asked for the rest. */
export class Download {
  #order;
  /** @type {Description | undefined} */
  #description;
  #bytes = new Uint8Array();
  #loaded = 0;
  #movedAt = performance.now();

  /** @param {Order} order */
  constructor(order) {
    this.#order = order;
  }

  /**
   * Has the camera make the still now, and fetches none of it. The camera keeps a still for longer than its frame.
   * A failure is left for `finish` to meet.
   * @param {() => boolean} wanted Whether it is worth asking again.
   */
  async reserve(wanted) {
    await this.#persist('HEAD', wanted).catch(() => {});
  }

  /** Promises the still, or nothing if it would be no sharper than the frame that the page has. */
  finish() {
    return this.#persist('GET', () => true);
  }

  /**
   * @param {'HEAD' | 'GET'} method
   * @param {() => boolean} wanted
   */
  async #persist(method, wanted) {
    const { line, signal } = this.#order;
    let trouble = 'no relay answers';
    this.#movedAt = performance.now();
    for (let tries = 0; wanted() && !this.#stalled();) {
      signal?.throwIfAborted();
      const { session, token, relays } = line();
      const relay = session?.split('/session/')[0] ?? relays?.[tries++ % relays.length];
      try {
        if (relay) return await this.#ask(method, relay, session, token);
      } catch (error) {
        if (error instanceof Refusal && ![429, 503].includes(Number(error.cause))) throw error;
        if (error instanceof Refusal) trouble = error.message;
      }
      await new Promise((resolve) => setTimeout(resolve, line().session === session && relay && !signal?.aborted ? RETRY_AFTER : LOOK_EVERY));
    }
    throw new Error(trouble);
  }

  #stalled() {
    return performance.now() - this.#movedAt > PATIENCE;
  }

  /**
   * @param {'HEAD' | 'GET'} method
   * @param {string} relay
   * @param {string | undefined} session
   * @param {string} token
   */
  async #ask(method, relay, session, token) {
    const { camera, frame, line, best, signal, onProgress } = this.#order;
    const { run, timestamp } = frame;
    const beside = session ? `&session=${session.split('/session/')[1]}` : '';
    const [asking, alone] = [new AbortController(), line().relays?.length === 1];
    const watch = setInterval(() => { // a relay that is paused or cut off closes no connection
      try {
        if (signal?.aborted || this.#stalled() || line().session !== session) asking.abort();
      } catch {
        asking.abort();
      }
    }, LOOK_EVERY);
    const knocking = setInterval(async () => {
      const moved = this.#movedAt;
      if (session || alone || performance.now() - moved < KNOCK_AFTER) return;
      if (!await knock(relay, AbortSignal.timeout(KNOCK_AFTER)) && moved === this.#movedAt) asking.abort();
    }, KNOCK_AFTER);
    try {
      const url = `${relay}/api/still/${camera}?run=${run}&timestamp=${timestamp}${beside}${best ? '&quality=best' : ''}`;
      const headers = this.#description ? { Range: `bytes=${this.#loaded}-`, 'If-Range': `"${this.#description.sha256}"` } : {};
      const response = await fetchWithToken(url, token, { method, headers, signal: asking.signal, cache: 'no-store' });
      if (method === 'HEAD') return this.#reserved(response);
      if (!response.ok || !response.body) throw new Refusal((await response.json()).error, { cause: response.status });
      const description = this.#begin(response);
      if (!isSharper(description, frame)) return undefined;
      const reader = response.body.getReader();
      for (let part; (part = (await reader.read()).value);) {
        this.#bytes.set(part, this.#loaded);
        this.#loaded += part.length;
        this.#movedAt = performance.now();
        onProgress?.(this.#loaded, description.size);
      }
      return await this.#checked(description);
    } finally {
      clearInterval(watch);
      clearInterval(knocking);
      asking.abort();
    }
  }

  /** @param {Response} response */
  #reserved(response) {
    if (!response.ok) throw new Refusal(response.statusText, { cause: response.status });
    this.#description = descriptionIn(response);
    return undefined;
  }

  /** @param {Response} response */
  #begin(response) {
    const description = descriptionIn(response);
    if (response.status !== 206) [this.#bytes, this.#loaded] = [new Uint8Array(description.size), 0];
    return this.#description = description;
  }

  /** @param {Description} description */
  async #checked(description) {
    if (this.#loaded < description.size) throw new Error('It ended early.');
    if (await sha256(this.#bytes) !== description.sha256) throw new Refusal('it was damaged on the way');
    return { description, bytes: this.#bytes };
  }
}
