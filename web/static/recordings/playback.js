// @ts-check

import { Part } from './part.js';
import { clip } from './store.js';

/** @import { Period } from './store.js' */

// How much is fetched at once. A picture that stands needs little, so that scrubbing is quick on a thin link.
const STANDING = 500;
const PLAYING = 6000;
const MOST_PARTS = 4;
// Times are given to the millisecond, so the frame before another is sought this much earlier.
const JUST_BEFORE = 3;
// A browser does not say when the next frame is, so it is sought in steps that miss none at 60 a second.
const STRIDE = 16;
const MOST_STRIDES = 130;

/** Shows a camera's recording at any time, and plays it from there. */
export class Playback {
  /** Where it is, or is going. */
  time = NaN;
  playing = false;
  /** @type {Part | undefined} */
  shown;
  /** @type {number | undefined} The share that has come of a part that is awaited. */
  loading;
  failure = '';
  /** @type {string | undefined} Which to show, where several recordings claim a time. */
  take;

  #camera;
  #stage;
  #periodsAt;
  #onChange;
  /** @type {Part[]} */
  #parts = [];
  #wanted = new AbortController();
  /** @type {Promise<unknown>} Moves are made one at a time. */
  #turn = Promise.resolve();
  /** @type {Promise<unknown> | undefined} The next part, while playing. */
  #ahead;
  #steps = 0;

  /**
   * @param {string} camera
   * @param {HTMLElement} stage
   * @param {(time: number) => Promise<Period[]>} periodsAt
   * @param {() => void} onChange
   */
  constructor(camera, stage, periodsAt, onChange) {
    this.#camera = camera;
    this.#stage = stage;
    this.#periodsAt = periodsAt;
    this.#onChange = onChange;
  }

  /** The time of the frame that is shown, if that is the one for `time`, and otherwise `time`. */
  get frameTime() {
    return this.loading === undefined && this.shown?.presented || this.time;
  }

  /** @param {number} time */
  goTo(time, playing = this.playing) {
    this.#wanted.abort();
    this.#wanted = new AbortController();
    this.shown?.video.pause();
    Object.assign(this, { time, playing, loading: 0 });
    return this.#inTurn((signal) => this.#show(time, signal));
  }

  pause() {
    return this.goTo(this.frameTime, false);
  }

  /** @param {-1 | 1} heading */
  async step(heading) {
    if (this.#steps > 1) return; // a key that is held down must not run on after it is let go
    if (this.playing) this.pause();
    this.#steps++;
    await this.#inTurn(async (signal) => {
      const from = this.frameTime;
      if (heading < 0) return this.#show(from - JUST_BEFORE, signal);
      for (let n = 1; n <= MOST_STRIDES && (this.shown || n === 1) && this.frameTime < from + JUST_BEFORE; n++) await this.#show(from + JUST_BEFORE + n * STRIDE, signal);
      return undefined;
    });
    this.#steps--;
  }

  /** @param {(signal: AbortSignal) => Promise<void>} move */
  #inTurn(move) {
    const { signal } = this.#wanted;
    this.#onChange();
    return this.#turn = this.#turn.then(() => (signal.aborted ? undefined : move(signal))).catch((error) => {
      if (signal.aborted) return;
      this.#put(undefined);
      this.failure = error.message;
    }).then(this.#onChange);
  }

  /**
   * @param {number} time
   * @param {AbortSignal} signal
   */
  async #show(time, signal) {
    signal.throwIfAborted();
    Object.assign(this, { time, loading: 0, failure: '' });
    const part = await this.#find(time, signal, (share) => {
      this.loading = share;
      this.#onChange();
    });
    await part?.seek(time);
    signal.throwIfAborted();
    this.playing &&= time < (part?.clip.end ?? 0); // a video that is played at its end starts again
    this.#put(part);
    if (!part || !this.playing) return;
    part.video.play().catch(() => {}); // it has been paused again
    this.#ahead = this.#find(part.clip.end, signal).catch(() => {}); // it is tried again when it is due
  }

  /**
   * Promises the part for a time, or nothing if no video is listed for it.
   * @param {number} time
   * @param {AbortSignal} signal
   * @param {(share: number) => void} [onProgress]
   */
  async #find(time, signal, onProgress) {
    const spans = (await this.#periodsAt(time)).filter(({ kind }) => kind === 'recorded');
    const span = spans.find(({ take }) => take === this.take) ?? spans.at(-1);
    if (!span) return undefined;
    const kept = this.#parts.findLast((part) => part.has(time, span.take));
    if (kept) return kept.ready.then(() => kept);
    const wanted = { camera: this.#camera, from: time, to: time + (this.playing ? PLAYING : STANDING), take: span.take };
    const part = new Part(await clip(wanted, { signal, onProgress }), span.take, () => this.#played(part));
    part.video.ontimeupdate = () => this.#played(part);
    part.video.onended = () => this.#ended(part);
    part.video.addEventListener('error', () => part === this.shown && this.pause()); // which then says why
    this.#stage.append(part.video, part.canvas);
    if (this.#parts.push(part) > MOST_PARTS) this.#parts.splice(this.#parts[0] === this.shown ? 1 : 0, 1)[0].close();
    await part.ready;
    return part;
  }

  /** @param {Part} part */
  #played(part) {
    if (part !== this.shown) return;
    if (this.playing && this.loading === undefined) this.time = Math.min(part.time, part.clip.end - 1);
    this.#onChange();
  }

  /** @param {Part} part */
  #ended(part) {
    if (part !== this.shown || !this.playing || this.loading !== undefined) return;
    this.loading = 0;
    this.#inTurn(async (signal) => {
      await this.#ahead;
      await this.#show(part.clip.end, signal);
    });
  }

  /** @param {Part | undefined} part */
  #put(part) {
    this.shown?.canvas.classList.remove('shown');
    part?.canvas.classList.add('shown');
    Object.assign(this, { shown: part, loading: undefined, playing: this.playing && Boolean(part) });
    this.#onChange();
  }
}
