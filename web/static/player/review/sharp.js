// @ts-check
// Sharp stills: a frame as its camera took it, in place of the layer that the link allowed.

import { decodeStill } from '../preview.js';
import { remindUnsaved, saveFile, warnUnsaved } from '../saving.js';
import { still } from '../still.js';
import { parseTelemetry } from '../telemetry.js';
import { plainly } from '../tokenwords.js';
import { when } from './captions.js';
import { Queue } from './queue.js';
import { nameOf } from './sharpened.js';

/** @import { Frame } from '../replay.js' */
/** @import { Description, Line, Order } from './download.js' */

/** @typedef {Frame & {image: ImageBitmap, offset?: number, of?: Description['of'], still?: {description: Description, bytes: Uint8Array<ArrayBuffer>}}} Shot A frame and its picture. One that is not the frame wanted is `offset` ms after it. */

/** @typedef {{camera: string, line: () => Line, shot: Shot}} Choice A frame as it was shown, and the way to its camera. */

const SAID_FOR = 8000;
const TOP_LAYER = 2;

/**
 * Promises the shot that a still makes of a frame.
 * @param {Shot} shot
 * @param {{description: Description, bytes: Uint8Array<ArrayBuffer>}} got
 * @returns {Promise<Shot>}
 */
async function sharpen(shot, got) {
  const { run, timestamp, of, telemetry: told } = got.description;
  if (run !== shot.run) throw new Error('it is of another stream');
  const image = await decodeStill(got.description, got.bytes);
  const offset = (timestamp - Number(shot.timestamp) | 0) / 90;
  const telemetry = told ? parseTelemetry(JSON.stringify(told.values), told.age_ms, told.by_arrival) : offset ? undefined : shot.telemetry;
  return { ...shot, image, still: got, of, offset, telemetry, timestamp, earliest: shot.earliest + offset, drawn: shot.drawn + offset };
}

/** @param {Shot} shot */
const apart = ({ offset = 0 }) => `${Math.abs(offset / 1000).toFixed(2)} s ${offset > 0 ? 'after' : 'before'}`;

/**
 * Promises a shot as a PNG file, which says so if it is not the frame that was wanted.
 * @param {string} camera
 * @param {Shot} shot
 */
const fileOf = (camera, shot) => still(camera, { ...shot, remark: shot.offset ? `nearest keyframe, ${apart(shot)} the frame chosen` : '' });

/** @param {Shot} shot */
const sizeOf = ({ image }) => `${image.width}×${image.height}`;

/** @param {Shot} shot */
const merit = (shot) => `${sizeOf(shot)}, ${shot.of === 'source' ? 'the camera’s own size' : 'the sharpest that is kept of that frame'}`;

/** @param {Shot} shot */
const instead = (shot) => `This camera keeps no stills. Saved its nearest keyframe, ${sizeOf(shot)}, which is ${apart(shot)} the frame you chose.`;

/** @param {unknown} error */
const failureOf = (error) => `No sharp still: ${plainly(/** @type {Error} */ (error).message).replace(/\.$/, '')}.`;

/** @param {Choice} choice Another frame may be on the screen by the time that this is read. */
const labelOf = ({ camera, shot }) => `${camera}, ${when(shot).replace(/^./, (first) => first.toLowerCase())}`;

/** One player's stills: it fetches them, and says how that goes. */
export class Stills {
  #parts;
  #onSharp;
  #isOutOfSight;
  #queue = new Queue();
  #stop = new AbortController();
  /** @type {number | undefined} */
  #timer;
  /** @type {Set<string>} The frames whose files are on their way. */
  #saving = new Set();
  /** @type {Map<string, Promise<Shot>>} The inspector's stills that are on their way, by frame. */
  #awaited = new Map();
  #held = '';
  #claimed = ''; // the frame that is said to be shown

  /**
   * @param {Record<string, HTMLElement>} parts
   * @param {(shot: Shot) => void} onSharp Is given each that is of the very frame.
   * @param {() => boolean} isOutOfSight Reports whether the player has left the page, or become a small picture.
   */
  constructor(parts, onSharp, isOutOfSight = () => false) {
    this.#isOutOfSight = isOutOfSight;
    this.#parts = parts;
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

  /** Whether any is on its way. */
  get busy() {
    return this.#queue.length > 0;
  }

  /** @param {Pick<Frame, 'run' | 'timestamp'>} frame */
  awaits(frame) {
    return this.#awaited.has(nameOf(frame));
  }

  /**
   * Promises a sharper shot of a frame, or the same one if there is none, and says nothing.
   * @param {Choice} choice
   * @param {Pick<Order, 'best' | 'signal' | 'onProgress'>} options
   */
  async fetch({ camera, line, shot }, options, onStart = () => {}) {
    if (shot.of && !options.best) return shot;
    if (!shot.run || shot.timestamp === undefined) throw new Error('this player cannot tell which frame it is');
    const got = await this.#queue.fetch({ ...options, camera, line, frame: { ...shot, height: shot.image.height } }, onStart);
    return got ? sharpen(shot, got) : shot;
  }

  /**
   * Promises a sharp still to a portal, as docs/reference/player-api.md describes it.
   * @param {Choice} choice
   * @param {Pick<Order, 'best' | 'signal' | 'onProgress'>} options
   */
  async give(choice, options) {
    const sharp = await this.fetch(choice, options);
    const { image: { width, height }, run, timestamp, offset = 0, of = 'screen', telemetry } = sharp;
    return { file: await fileOf(choice.camera, sharp), width, height, run, timestamp, offset, of, telemetry };
  }

  /**
   * Fetches a frame's still once, however often the inspector asks, and shows the progress.
   * @param {Choice} choice
   */
  #await(choice) {
    const frame = nameOf(choice.shot);
    const fetching = (/** @type {number | undefined} */ share) => {
      const more = this.#queue.length > 1 ? ` (${this.#queue.length - 1} more to come)` : '';
      this.#say(`${share === undefined ? 'Asking the camera for' : 'Fetching'} a sharp still${more}`, true, share);
      remindUnsaved(this, this.#isOutOfSight() ? `Not saved yet: a sharp still of ${choice.camera}, ${Math.floor(100 * (share ?? 0))}%${more}.` : '');
    };
    const fetch = async () => {
      const sharp = await this.fetch(choice, { signal: this.#stop.signal, onProgress: (loaded, total) => fetching(loaded / total) }, () => fetching(undefined));
      if (sharp.of && !sharp.offset) this.#onSharp(sharp);
      return sharp;
    };
    const awaited = this.#awaited.get(frame) ?? fetch().finally(() => {
      this.#awaited.delete(frame);
      if (!this.#awaited.size) remindUnsaved(this, '');
    });
    this.#awaited.set(frame, awaited);
    return awaited;
  }

  /**
   * Sharpens a frame that is held. Another frame cannot take its place, and is saved.
   * @param {Choice} choice
   */
  async show(choice) {
    const frame = nameOf(choice.shot);
    try {
      const awaited = this.#await(choice);
      const sharp = await awaited;
      if (sharp.offset) {
        await this.save(choice, awaited);
      } else if (frame === this.#held) {
        this.#conclude(`Shown at ${merit(sharp)}.`, frame);
      } else {
        this.#conclude('The sharp still is of the frame that you left, not of this one.');
      }
    } catch (error) {
      this.#conclude(`${failureOf(error)} (${labelOf(choice)})`);
    }
  }

  /**
   * Saves a frame. It ends in a sharp file of that very frame, or in another file and a warning that stays, or is rejected.
   * @param {Choice} choice
   * @param {Promise<Shot>} awaited
   */
  async save(choice, awaited = this.#await(choice)) {
    const frame = nameOf(choice.shot);
    if (choice.shot.run && this.#saving.has(frame)) return void await awaited.catch(() => {}); // the first save tells of it
    this.#saving.add(frame);
    let said = '';
    try {
      const { file, words, lacking } = await this.#fileFor(choice, awaited);
      await saveFile(file);
      said = `${words} (${labelOf(choice)})`;
      if (lacking) warnUnsaved(said);
    } finally {
      this.#saving.delete(frame);
      this.#conclude(said);
    }
  }

  /**
   * Promises the best file that can be had of a frame, what to say of it, and whether it is less than was asked for.
   * @param {Choice} choice
   * @param {Promise<Shot>} awaited
   */
  async #fileFor({ camera, shot }, awaited) {
    let sharp;
    try {
      sharp = await awaited;
    } catch (error) {
      const words = `${failureOf(error)} Saved as shown, ${sizeOf(shot)}.`;
      return { file: await still(camera, { ...shot, suffix: '_as_shown' }), words, lacking: true };
    }
    const file = await fileOf(camera, sharp);
    if (sharp.offset) return { file, words: instead(sharp), lacking: true };
    return { file, words: `Saved at ${merit(sharp)}.`, lacking: !sharp.of && sharp.layer !== TOP_LAYER };
  }

  /**
   * Says how a still has ended, unless that would hide the progress of another, and its Stop.
   * @param {string} text
   * @param {string} claimed The frame that it is true of, if it is only of that.
   */
  #conclude(text, claimed = '') {
    if (this.#awaited.size) return;
    this.#say(text);
    this.#claimed = claimed;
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
