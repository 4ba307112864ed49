// @ts-check
// Sharp stills: a frame as its camera took it, in place of the layer that the link allowed.

import { saveFile, still } from '../still.js';
import { parseTelemetry } from '../telemetry.js';
import { Download } from './download.js';

/** @import { Frame } from '../replay.js' */
/** @import { Description, Line, Order } from './download.js' */

/** @typedef {Frame & {image: ImageBitmap, offset?: number, of?: Description['of']}} Shot A frame and its picture. One that is not the frame wanted is `offset` ms after it. */

const MOST_WAITING = 4;
const SAID_FOR = 8000;

/**
 * Promises a sharper shot of a frame, or the same one if there is none.
 * @param {Shot} shot
 * @param {Omit<Order, 'frame'>} order
 * @returns {Promise<Shot>}
 */
async function sharpen(shot, order) {
  if (!shot.run || shot.timestamp === undefined) throw new Error('this player cannot tell which frame it is');
  const got = await new Download({ ...order, frame: { ...shot, height: shot.image.height } }).finish();
  if (!got) return shot;
  const { type, run, timestamp, of, telemetry: told } = got.description;
  if (run !== shot.run) throw new Error('it is of another stream');
  const image = await (type === 'video/h264' ? decodeKeyframe(got.bytes) : createImageBitmap(new Blob([got.bytes], { type })));
  const offset = (timestamp - shot.timestamp | 0) / 90;
  const telemetry = told ? parseTelemetry(JSON.stringify(told.values), told.age_ms, told.by_arrival) : offset ? undefined : shot.telemetry;
  return { ...shot, image, of, offset, telemetry, timestamp, earliest: shot.earliest + offset, drawn: shot.drawn + offset };
}

/** @param {Uint8Array} data */
async function decodeKeyframe(data) {
  /** @type {VideoFrame[]} */
  const frames = [];
  const decoder = new VideoDecoder({ output: (frame) => frames.push(frame), error() {} }); // flush reports it
  decoder.configure({ codec: 'avc1.42e01f' });
  decoder.decode(new EncodedVideoChunk({ type: 'key', timestamp: 0, data }));
  await decoder.flush();
  decoder.close();
  return createImageBitmap(frames[0]).finally(() => frames[0]?.close());
}

/** @param {Shot} shot */
const apart = ({ offset = 0 }) => `${Math.abs(offset / 1000).toFixed(2)} s ${offset > 0 ? 'after' : 'before'}`;

/**
 * Promises a shot as a PNG file, which says so if it is not the frame that was wanted.
 * @param {string} camera
 * @param {Shot} shot
 */
const fileOf = (camera, shot) => still(camera, { ...shot, remark: shot.offset ? `nearest keyframe, ${apart(shot)} the frame chosen` : '' });

/**
 * Names a frame, on whichever layer.
 * @param {Pick<Frame, 'run' | 'timestamp'>} frame
 */
const nameOf = ({ run, timestamp }) => `${run} ${timestamp}`;

/** One player's stills: it fetches them in turn, and says how that goes. */
export class Stills {
  #parts;
  #line;
  #onSharp;
  /** @type {Promise<unknown>} */
  #turn = Promise.resolve();
  #waiting = 0;
  #stop = new AbortController();
  /** @type {number | undefined} */
  #timer;
  /** @type {Set<string>} The frames whose files are on their way. */
  #saving = new Set();
  /** @type {{frame: string, sharp: Shot} | undefined} The last that came, while others wait their turn. */
  #last;
  #held = '';
  #claimed = ''; // the frame that is said to be shown

  /**
   * @param {Record<string, HTMLElement>} parts
   * @param {(camera: string) => () => Line} line
   * @param {(shot: Shot) => void} onSharp Is given each that is of the very frame.
   */
  constructor(parts, line, onSharp) {
    this.#parts = parts;
    this.#line = line;
    this.#onSharp = onSharp;
    parts.enough.onclick = () => {
      parts.frame.focus({ preventScroll: true });
      this.#stop.abort(new Error('you stopped it'));
      this.#stop = new AbortController();
    };
  }

  /**
   * Takes the frame that is held, if any. What was said of another's sharpness goes.
   * @param {Pick<Frame, 'run' | 'timestamp'>} [held]
   */
  follow(held) {
    this.#held = held ? nameOf(held) : '';
    if (this.#claimed && this.#claimed !== this.#held) this.#say('');
  }

  /**
   * Fetches a sharp shot in its turn, and says nothing.
   * @param {string} camera
   * @param {Shot} shot
   * @param {Pick<Order, 'best' | 'signal' | 'onProgress'>} options
   */
  async #fetch(camera, shot, options, onStart = () => {}) {
    if (shot.of && !options.best) return shot;
    if (this.#waiting >= MOST_WAITING) throw new Error(`${MOST_WAITING} are on their way already`);
    this.#waiting++;
    const [frame, line] = [nameOf(shot), this.#line(camera)];
    const sharp = this.#turn.then(async () => {
      onStart();
      if (options.best || this.#last?.frame !== frame) this.#last = { frame, sharp: await sharpen(shot, { ...options, camera, line }) };
      return this.#last.sharp;
    });
    this.#turn = sharp.catch(() => {}).finally(() => {
      if (!--this.#waiting) this.#last = undefined;
    });
    return sharp;
  }

  /**
   * Promises a sharp still to a portal, as docs/stills.md describes it.
   * @param {string} camera
   * @param {Shot} shot
   * @param {Pick<Order, 'best' | 'signal' | 'onProgress'>} options
   */
  async give(camera, shot, options) {
    const sharp = await this.#fetch(camera, shot, options);
    const { image: { width, height }, run, timestamp, offset = 0, of = 'screen', telemetry } = sharp;
    return { file: await fileOf(camera, sharp), width, height, run, timestamp, offset, of, telemetry };
  }

  /**
   * Sharpens a frame, and may save it. An inspector who asked for a file always gets one.
   * @param {string} camera
   * @param {Shot} shot
   * @param {boolean} save
   */
  async take(camera, shot, save) {
    const frame = nameOf(shot);
    if (save && this.#saving.has(frame)) return;
    if (save) this.#saving.add(frame);
    const fetching = (/** @type {number | undefined} */ share) => {
      const more = this.#waiting > 1 ? ` (${this.#waiting - 1} more to come)` : '';
      this.#say(`${share === undefined ? 'Asking the camera for' : 'Fetching'} a sharp still${more}`, true, share);
    };
    let [sharp, failure] = [shot, ''];
    try {
      sharp = await this.#fetch(camera, shot, { signal: this.#stop.signal, onProgress: (loaded, total) => fetching(loaded / total) }, () => fetching(undefined));
    } catch (error) {
      failure = `No sharp still: ${/** @type {Error} */ (error).message}.`;
    }
    if (sharp.of && !sharp.offset) this.#onSharp(sharp);
    if (save) this.#saving.delete(frame);
    if (save && failure) saveFile(await still(camera, { ...shot, suffix: '_as_shown' })); // its player may be gone, and the message with it
    else if (save || sharp.offset) saveFile(await fileOf(camera, sharp));
    const size = `${sharp.image.width}×${sharp.image.height}`;
    const merit = sharp.of === 'source' ? 'the camera’s own size' : 'the sharpest that is kept of this frame';
    if (failure) this.#say(save ? `${failure} Saved as shown, ${size}.` : failure);
    else if (sharp.offset) this.#say(`This camera keeps no stills. Saved its nearest keyframe, ${size}, which is ${apart(sharp)} the frame you chose.`);
    else if (save) this.#say(`Saved at ${size}, ${merit}.`);
    else if (frame !== this.#held) this.#say('The sharp still is of the frame that you left, not of this one.');
    else {
      this.#say(`Shown at ${size}, ${merit}.`);
      this.#claimed = frame;
    }
  }

  /**
   * @param {string} text
   * @param {number} [share]
   */
  #say(text, busy = false, share = undefined) {
    const { sharpening, fetched, outcome } = this.#parts;
    this.#claimed = '';
    if (outcome.textContent !== text) outcome.textContent = text;
    sharpening.hidden = !text;
    sharpening.toggleAttribute('data-busy', busy);
    if (share === undefined) fetched.removeAttribute('value');
    else fetched.setAttribute('value', `${share}`);
    clearTimeout(this.#timer);
    if (text && !busy) this.#timer = setTimeout(() => this.#say(''), SAID_FOR);
  }
}
