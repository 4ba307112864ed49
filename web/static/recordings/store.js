// @ts-check
// Asking the relays for a camera's recording. Any can answer, so one that fails costs only time. Times are in milliseconds since 1970.

import { api, knownRelays, passOver, token } from '../page.js';
import { sha256 } from '../player/digest.js';
import { fetchWithToken } from '../player/http.js';
import { parseSilences } from './arrivals.js';
import { nearestFrame, spansOf, spoil } from './periods.js';
import { noteIn } from './readings.js';

/**
 * @typedef {object} Period
 * @property {'recorded' | 'hole' | 'unknown' | 'omitted'} kind The last is of a clip, and is never listed.
 * @property {number} from
 * @property {number} to
 * @property {string} [why]
 * @property {string} [cause] Of a hole. One whose cause is `loss` or `doubt` has frames, which may be damaged,
 * @property {boolean} [empty] unless it has this.
 * @property {string} [take] A hole has it if another take has frames of its time.
 * @property {boolean} [withheld] It is unknown only because the token does not open that time.
 * @property {string} [codec]
 * @property {import('./periods.js').Interval[]} [silences] Those that were listed with it. Only the first span of a list has them.
 * @property {boolean} [unchecked] It is recorded, and may have damage that no hole tells of.
 *
 * @typedef {object} Clip
 * @property {File} file
 * @property {number} start
 * @property {number} end
 * @property {number} next Where a further part begins, or NaN.
 * @property {'capture' | 'arrival' | 'recorded'} basis
 * @property {import('./readings.js').Reading[]} readings
 * @property {(number | null)[]} received How long after its start each frame reached the agent, in the order of showing. It may be empty.
 * @property {import('./periods.js').Interval[]} silences
 * @property {number} filmedBy Or NaN.
 * @property {number} late
 * @property {string} sha256
 * @property {boolean} checked A page on plain HTTP has no way to.
 *
 * @typedef {{signal?: AbortSignal, patience?: number, pause?: number, outlasts?: number, onProgress?: (share: number, bytes: number) => void}} Options
 */

const PATIENCE = 10_000;
const MOST_TRIED = 4;
const RETRY = 1000;
/** How long a download waits for relays that have all gone. */
export const OUTAGE = 60_000;
// A search looks ever further, since a long list is dear.
const REACHES = [1, 24, 24 * 14, Infinity].map((hours) => hours * 3_600_000);

/** @type {(import('./periods.js').Interval & {camera: string, take?: string})[]} The pieces that have turned out to be damaged. No list knows that, since it reads none. */
const spoilt = [];

/** A clip was refused for a damaged piece, which lists will show as a hole from now on. */
export class NewDamage extends Error {}

/** @typedef {{parts: Uint8Array<ArrayBuffer>[], loaded: number, tag: string}} Received */

/**
 * Promises the rest of an answer, from one relay. It is rejected with a `status` if that refuses.
 * @param {string} address
 * @param {Received} got
 * @param {Options} options
 */
async function getRest(address, got, { signal, patience = PATIENCE, pause = 0, onProgress }) {
  const silence = new AbortController();
  let timer = setTimeout(() => silence.abort(), patience);
  try {
    const headers = got.loaded && got.tag ? { Range: `bytes=${got.loaded}-`, 'If-Range': got.tag } : {};
    const response = await fetchWithToken(address, token, { headers, signal: AbortSignal.any([silence.signal, ...signal ? [signal] : []]) });
    if (!response.ok || !response.body) throw Object.assign(new Error((await response.json()).error), { status: response.status });
    if (response.status !== 206) Object.assign(got, { parts: [], loaded: 0, tag: response.headers.get('Steadycast-Sha256')?.replace(/.+/, '"$&"') ?? '' });
    const [reader, size] = [response.body.getReader(), got.loaded + Number(response.headers.get('Content-Length'))];
    for (let part; (part = (await reader.read()).value);) {
      got.parts.push(part);
      got.loaded += part.length;
      onProgress?.(got.loaded / size, got.loaded);
      clearTimeout(timer);
      timer = setTimeout(() => silence.abort(), Math.max(PATIENCE, pause));
    }
    return { headers: response.headers, body: new Blob(got.parts) };
  } finally {
    clearTimeout(timer);
  }
}

/** Reports whether a relay answers what needs no store. */
const isUp = (/** @type {string} */ relay) => api('/api/relays', relay).then(() => true, () => false);

/**
 * Promises a whole answer. Its rest is asked of the next relay if one fails, or brings nothing for `patience`.
 * One that is made as it is sent may rest for `pause`. If no relay is up, it goes on trying for `outlasts`.
 * @param {string} path
 * @param {Options} options
 */
export async function get(path, options) {
  /** @type {Received} */
  const got = { parts: [], loaded: 0, tag: '' };
  let giveUpAt = 0; // once there has been an outage
  for (;;) {
    const [checks, before] = [/** @type {Promise<boolean>[]} */ ([]), got.loaded];
    let refusal;
    for (const relay of knownRelays().slice(0, MOST_TRIED)) {
      try {
        return { relay, ...await getRest(relay + path, got, options) };
      } catch (error) {
        options.signal?.throwIfAborted();
        const { status } = /** @type {{status?: number}} */ (error);
        if (status && status < 500) throw error;
        if (status) refusal = error;
        else passOver(relay);
        checks.push(isUp(relay));
      }
    }
    if (refusal && !options.outlasts) throw refusal;
    const anyIsUp = (await Promise.all(checks)).includes(true);
    if (anyIsUp && !giveUpAt) throw refusal ?? new Error('The relays answer, but the store does not, or refuses them. A relay’s log says why.');
    if (!giveUpAt || got.tag && got.loaded > before) giveUpAt = performance.now() + (options.outlasts ?? 0);
    if (performance.now() >= giveUpAt) throw refusal ?? new Error('No relay answers, so it is not known what is recorded.');
    await new Promise((resolve) => { setTimeout(resolve, RETRY); });
  }
}

/** Promises the address of a relay that answers. */
export const livingRelay = async () => (await get('/api/relays', { patience: 2000 })).relay;

/** @type {(from: number, to: number) => string} */
export const between = (from, to) => `from=${new Date(from).toISOString()}${to < Infinity ? `&to=${new Date(to).toISOString()}` : ''}`;

/**
 * Promises what there is between two times. A `to` of Infinity is the present.
 * @param {string} camera
 * @param {number} from
 * @param {number} to
 */
export async function list(camera, from, to) {
  /** @type {Period[]} */
  const periods = [];
  for (;;) {
    const listing = JSON.parse(await (await get(`/api/recordings/${camera}?${between(from, to)}`, {})).body.text());
    Object.assign(listing.spans[0] ?? {}, { silences: parseSilences(listing.silences) });
    for (const [kind, all] of Object.entries({ unknown: listing.unknown, recorded: listing.spans, hole: [...listing.holes, ...listing.take_holes ?? []] })) {
      for (const period of all) periods.push({ ...period, kind, from: Date.parse(period.from), to: Date.parse(period.to) });
    }
    if (!listing.next) return spoilt.filter((piece) => piece.camera === camera).reduce(spoil, periods);
    from = Date.parse(listing.next);
  }
}

/**
 * Promises the last span that is recorded, if any is. It is rejected if the token may be why none is listed.
 * @param {string} camera
 */
export async function newest(camera) {
  let withheld;
  for (const reach of REACHES) {
    const periods = await list(camera, Math.max(0, Date.now() - reach), Infinity);
    const spans = spansOf(periods);
    if (spans.length) return spans.reduce((a, b) => (b.to > a.to ? b : a));
    withheld = periods.find((period) => period.withheld);
  }
  if (withheld) throw new Error(`No recording of ${camera} can be shown. The store has none of the time that you may open: ${withheld.why}.`);
  return undefined;
}

/**
 * Promises the nearest time that has a frame, from `time` on or back, if any has.
 * @param {string} camera
 * @param {number} time
 * @param {-1 | 1} heading
 */
export async function nearest(camera, time, heading) {
  for (const reach of REACHES) {
    const found = nearestFrame(await (heading > 0 ? list(camera, time, time + reach) : list(camera, Math.max(0, time - reach), time)), time, heading);
    if (found !== undefined) return found;
  }
  return undefined;
}

/**
 * Returns an error as it is, unless it names a damaged piece that was not known.
 * @param {Error & {status?: number}} error
 * @param {string} camera
 * @param {string} [take]
 */
function noteDamage(error, camera, take) {
  const [from, end] = /damaged.* from (\S+Z) to (\S+Z)/.exec(error.message)?.slice(1).map(Date.parse) ?? [];
  if (error.status !== 502 || !(from <= end) || spoilt.some((piece) => piece.camera === camera && piece.from === from && piece.take === take)) return error;
  spoilt.push({ camera, take, from, to: end + 1 }); // its end was cut to the millisecond
  return new NewDamage(error.message);
}

/**
 * Promises a clip, or its first part if it cannot be one file.
 * @param {{camera: string, from: number, to: number, take?: string}} wanted
 * @param {Options} options
 * @returns {Promise<Clip>}
 */
export async function clip({ camera, from, to, take }, options) {
  const path = `/api/recordings/${camera}/clip?${between(from, to)}&part=1${take ? `&take=${encodeURIComponent(take)}` : ''}`;
  const { headers, body } = await get(path, options).catch((error) => { throw noteDamage(error, camera, take); });
  const label = (/** @type {string} */ name) => headers.get(`Steadycast-${name}`) ?? '';
  if (isSecureContext && await sha256(await body.arrayBuffer()) !== label('Sha256')) throw new Error('The clip was damaged on the way.');
  const [start, end, next, filmedBy] = ['Start', 'End', 'Next', 'Filmed-By'].map((name) => Date.parse(label(name)));
  const name = /filename="?([^"]+)/.exec(headers.get('Content-Disposition') ?? '')?.[1] ?? `${camera}.mp4`;
  const basis = /** @type {Clip['basis']} */ (label('Basis'));
  const { telemetry: readings = [], arrivals } = await noteIn(body);
  const arrived = { filmedBy, late: Number(label('Late-Ms')), received: arrivals?.received_ms ?? [], silences: parseSilences(arrivals?.silences) };
  return { file: new File([body], name, { type: 'video/mp4' }), start, end, next, basis, sha256: label('Sha256'), checked: isSecureContext, readings, ...arrived };
}
