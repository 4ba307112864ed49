// @ts-check
// Looking again: holding the picture, stepping through its last 30 s, and zooming. It is loaded after the first picture.

import { put } from '../upright.js';
import { ago, breaks, fading, timeOf, when } from './captions.js';
import { PIECES, STYLE, repeatInPlace } from './controls.js';
import { Cursor } from './cursor.js';
import { Magnifier } from './magnifier.js';
import { Pictures } from './pictures.js';
import { Stills } from './sharp.js';
import { Sharpened } from './sharpened.js';
import { Timeline } from './timeline.js';

/** @import { Coded, Frame } from '../replay.js' */

/**
 * @typedef {object} Past What a player has when it is held.
 * @property {ImageBitmap} image The last frame's.
 * @property {Frame[]} frames
 * @property {Coded[]} coded
 * @property {boolean} [truncated] Whether frames were let go for want of room.
 * @property {string} [limit] Why this browser has no earlier frames.
 */

const SKIP = 5000;
const PAN = 0.1;
const TRUNCATED = 'Earlier frames did not fit in memory: this camera sends too much, or keyframes too seldom.';

const style = new CSSStyleSheet();
style.replaceSync(STYLE);

/** One player's controls for looking again. */
export class Review {
  #parts;
  #canvas;
  #scrub;
  #source;
  #line;
  #onChange;
  #host;
  /** @type {{timeline: Timeline, cursor: Cursor, limit: string, timer: number, sharpened: Sharpened} | undefined} */
  #hold;
  /** @type {Promise<void> | undefined} From when a hold is asked for until it ends. */
  #holding;
  /** @type {Promise<unknown> | undefined} The last move that was asked for, until it is made. */
  #going;
  /** @type {Promise<unknown> | undefined} A snapshot that waits for a move. Later moves wait for it. */
  #taking;

  /**
   * @param {ShadowRoot} root
   * @param {() => Promise<Past>} source
   * @param {() => () => import('./download.js').Line} line Returns the way to the camera that is being watched.
   * @param {() => void} onChange Is called in the task that changes which frame is held, if any.
   */
  constructor(root, source, line, onChange) {
    root.adoptedStyleSheets = [...root.adoptedStyleSheets, style];
    for (const [id, where, markup] of PIECES) root.getElementById(id)?.insertAdjacentHTML(where, markup);
    const parts = this.#parts = Object.fromEntries([...root.querySelectorAll('[id]')].map((part) => [part.id, /** @type {HTMLElement} */ (part)]));
    this.#canvas = /** @type {HTMLCanvasElement} */ (parts.past);
    this.#scrub = /** @type {HTMLInputElement} */ (parts.scrub);
    this.#source = source;
    this.#line = line;
    this.#onChange = onChange;
    this.#host = root.host;
    this.stills = new Stills(parts, (shot) => this.#sharpened(shot), () => !this.#host.isConnected || this.#host.hasAttribute('thumbnail'));
    this.magnifier = new Magnifier(parts, () => {
      const shown = this.#hold ? this.#canvas : /** @type {HTMLCanvasElement | HTMLVideoElement} */ (parts.picture.firstChild ?? this.#canvas);
      return 'videoWidth' in shown ? shown.videoWidth / shown.videoHeight : shown.width / shown.height;
    });
    for (const [id, key] of Object.entries({ rewind: 'j', hold: ' ', earlier: ',', later: '.', resume: ' ', sharpen: 'e', further: '-', whole: '0', closer: '+' })) {
      parts[id].onclick = () => {
        if (['hold', 'resume', 'whole'].includes(id)) parts.frame.focus({ preventScroll: true }); // the button is about to go
        this.action(key)?.();
      };
    }
    repeatInPlace(parts.frame, [parts.rewind, parts.closer]);
    // After a click, Space must hold the picture, and not press that button again.
    parts.bottom.addEventListener('click', ({ detail }) => detail && parts.frame.focus({ preventScroll: true }));
    parts.past.ondblclick = parts.picture.ondblclick;
    this.#scrub.oninput = () => {
      const offset = this.#scrub.valueAsNumber;
      this.#go((timeline) => timeline.nearest(offset)).catch(() => {});
    };
  }

  /** The frame that is held, as docs/reference/player-api.md describes it. */
  get held() {
    if (!this.#hold) return undefined;
    const { timeline, cursor: { shown: index } } = this.#hold;
    const frame = timeline.frames[index];
    const { basis, delayed, telemetry, publisher, run, timestamp, layer, codec, width, height } = frame;
    return { time: timeOf(frame), basis, delayed, telemetry, publisher, run, timestamp, layer, codec, width, height, index, count: timeline.last + 1, gap: timeline.gapBefore(index) };
  }

  /** Whether a frame is held, or about to be. */
  get holding() {
    return Boolean(this.#holding);
  }

  /** Promises the frame that was last asked for. That is the one on the screen, unless it is still being decoded. */
  snapshot() {
    const holding = this.#holding;
    if (!this.#going) return this.#take();
    const taken = this.#going.then(() => {
      if (holding !== this.#holding) throw new Error('That frame was left before it had been decoded.');
      if (this.#hold?.cursor.failed) throw new Error('That frame could not be decoded.');
      return this.#take();
    });
    this.#taking = taken.catch(() => {});
    return taken;
  }

  async #take() {
    return { ...this.#hold?.timeline.frames[this.#hold.cursor.shown], ...this.#sharp, image: await createImageBitmap(this.#canvas) };
  }

  /** @param {number} frames */
  step(frames) {
    return this.#go((timeline, index) => timeline.step(index, frames));
  }

  /** @param {number} time */
  skip(time) {
    return this.#go((timeline, index) => timeline.skip(index, time));
  }

  resume() {
    const hold = this.#hold;
    this.#hold = this.#holding = this.#going = this.#taking = undefined;
    if (!hold) return;
    this.stills.follow();
    clearInterval(hold.timer);
    hold.cursor.close();
    this.#canvas.width = this.#canvas.height = 0;
    if (this.#parts.bottom.matches(':focus-within')) this.#parts.frame.focus({ preventScroll: true });
    this.#onChange();
  }

  /**
   * Returns what a key does now, if anything.
   * @param {string} key In lower case.
   * @param {{shiftKey?: boolean, repeat?: boolean}} how
   * @returns {(() => void) | undefined}
   */
  action(key, { shiftKey, repeat } = {}) {
    const step = (/** @type {number} */ frames) => () => void this.step(frames).catch(() => {});
    const skip = (/** @type {number} */ time) => () => void this.skip(time).catch(() => {});
    const zoom = (/** @type {number} */ factor) => () => this.magnifier.move(factor);
    const pan = (x = 0, y = 0) => () => this.magnifier.move(1, [x, y], [0, 0]);
    const zoomed = this.magnifier.view.scale > 1;
    return new Map(Object.entries({
      ' ': () => repeat || (this.#holding ? this.resume() : step(0)()),
      ',': step(-1), '.': step(1), j: skip(-SKIP),
      '+': zoom(Math.SQRT2), '=': zoom(Math.SQRT2), '-': zoom(Math.SQRT1_2), 0: zoom(0),
      ...this.#holding && { escape: () => this.resume(), e: () => repeat || void this.#sharpen(), arrowleft: step(-1), arrowright: step(1), l: skip(SKIP), home: step(-Infinity), end: step(Infinity) },
      ...zoomed && { arrowup: pan(0, -PAN), arrowdown: pan(0, PAN) },
      ...zoomed && shiftKey && { arrowleft: pan(-PAN), arrowright: pan(PAN) },
    })).get(key);
  }

  /**
   * Holds the picture if it is not held yet, and moves to a frame.
   * @param {(timeline: Timeline, index: number) => number} choose
   */
  #go(choose) {
    /** @type {Promise<Review['held']>} */
    const going = this.#move(choose).finally(() => {
      if (going === this.#going) this.#going = undefined;
    });
    return this.#going = going;
  }

  /** @param {(timeline: Timeline, index: number) => number} choose */
  async #move(choose) {
    const holding = this.#holding ??= this.#begin();
    await Promise.all([holding, this.#taking]);
    const hold = this.#hold;
    if (!hold || holding !== this.#holding) return undefined;
    const moved = hold.cursor.moveTo(choose(hold.timeline, hold.cursor.wanted));
    this.#caption();
    await moved;
    if (hold !== this.#hold) return undefined;
    this.#caption();
    return this.held;
  }

  #begin() {
    /** @type {Promise<void>} */
    const holding = this.#source().then(({ image, frames, coded, truncated, limit = truncated ? TRUNCATED : '' }) => {
      if (holding !== this.#holding) return image.close();
      const timeline = new Timeline(frames);
      const cursor = new Cursor(new Pictures(coded, frames, image), timeline.last, (picture) => this.#paint(picture));
      this.#hold = { timeline, cursor, limit, sharpened: new Sharpened(), timer: setInterval(() => this.#caption(), 500) };
      this.#markTrack(timeline);
      return this.#paint(image);
    }, (error) => {
      if (holding === this.#holding) this.#holding = undefined;
      throw error;
    });
    return holding;
  }

  /** The sharp still of the frame that is held, if that has been fetched. */
  get #sharp() {
    return this.#hold?.sharpened.of(this.#hold.timeline.frames[this.#hold.cursor.shown]);
  }

  async #sharpen() {
    if (!this.#hold) return;
    const [camera, line] = [this.#host.getAttribute('camera') ?? '', this.#line()];
    const shot = await this.snapshot().catch(() => undefined); // the remark says why
    if (shot) await this.stills.show({ camera, line, shot: /** @type {import('./sharp.js').Shot} */ (shot) });
  }

  /** @param {import('./sharp.js').Shot} shot */
  #sharpened(shot) {
    this.#hold?.sharpened.keep(shot);
    if (this.#sharp === shot) this.#paint(shot.image);
  }

  /** @param {import('./pictures.js').Picture} picture Of the frame that the cursor has just moved to. */
  #paint(picture) {
    const { width, height } = this.#sharp?.image ?? this.held ?? {};
    picture = this.#sharp?.image ?? picture;
    if (this.#canvas.width !== width || this.#canvas.height !== height) Object.assign(this.#canvas, { width, height });
    const pen = this.#canvas.getContext('2d', { alpha: false });
    if (pen) put(pen, picture);
    this.stills.follow(this.held);
    this.#caption();
    this.#onChange();
  }

  /** @param {Timeline} timeline */
  #markTrack(timeline) {
    const share = (/** @type {number} */ time) => `${100 * time / timeline.length}%`;
    const mark = (/** @type {string} */ className, /** @type {number} */ index, length = 0) => {
      const element = Object.assign(document.createElement('i'), { className });
      Object.assign(element.style, { left: share(timeline.offset(index) - length), width: share(length) });
      return element;
    };
    this.#parts.marks.replaceChildren(...timeline.frames.flatMap((_, i) => [
      ...timeline.gapBefore(i) ? [mark('gap', i, timeline.gapBefore(i))] : [],
      ...timeline.beginsRun(i) ? [mark('run', i)] : [],
    ]));
    this.#scrub.max = `${timeline.length}`;
    this.#parts.track.hidden = !timeline.last;
  }

  #caption() {
    if (!this.#hold) return;
    const { timeline, limit, cursor: { shown, wanted, failed } } = this.#hold;
    const { earlier, later, track } = this.#parts;
    const frame = timeline.frames[shown];
    const texts = {
      when: when(frame),
      ago: [ago(frame, Date.now()), this.#sharp ? `sharp ${this.#sharp.image.height}p` : `${frame.height}p`].filter(Boolean).join(' · '),
      fading: this.#sharp || this.stills.awaits(frame) ? '' : fading(frame, Date.now()),
      remark: failed ? 'That frame could not be decoded, so this one stays.' : !shown && limit || breaks(timeline, shown),
    };
    for (const [id, text] of Object.entries(texts)) if (this.#parts[id].textContent !== text) this.#parts[id].textContent = text;
    Object.assign(this.#scrub, { value: timeline.offset(wanted), ariaValueText: texts.when });
    earlier.ariaDisabled = `${!shown}`;
    later.ariaDisabled = `${shown === timeline.last}`;
    track.ariaBusy = `${wanted !== shown}`;
  }
}
