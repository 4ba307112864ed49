// @ts-check

import { Part } from './part.js';
import { ROUNDING, damageBeyondHole, isBlank, isDamage, nearestFrame, nextSpoilt, onward, playFrom, seenIn, spansOf } from './periods.js';
import { NewDamage, clip, nearest } from './store.js';

/** @import { Bar } from './bar.js' */
/** @import { Period } from './store.js' */

// How much is fetched at once. A picture that stands needs little, so that scrubbing is quick on a thin link.
const STANDING = 500;
const PLAYING = 6000;
const MOST_PARTS = 4;
const MOST_STEPS = 100; // that wait for their turn
const WITHOUT_KEYFRAME = [403, 409]; // a clip of a listed time is refused so if its keyframe is withheld, or missing
const UNDECODABLE = 'This browser cannot show these damaged pictures. Step or play past them, or download a clip.';
const UNREFRESHED = 'The picture is not whole yet, since its camera refreshes it gradually. Go a little further on.';

/**
 * Returns the span of the first of some takes that has one, or else the last.
 * @param {Period[]} periods
 * @param {(string | undefined)[]} takes
 */
const spanAmong = (periods, ...takes) => takes.flatMap((take) => (take ? spansOf(periods, take) : [])).at(0) ?? spansOf(periods).at(-1);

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

  /** @type {string | undefined} The take that playing has last gone on in. */
  #followed;
  #near = NaN; // a time for which the nearest frame is wanted
  #camera;
  #stage;
  #bar;
  #onChange;
  /** @type {Part[]} */
  #parts = [];
  #wanted = new AbortController();
  /** @type {Promise<unknown>} Moves are made one at a time. */
  #turn = Promise.resolve();
  /** @type {Promise<unknown> | undefined} The next part, while playing. */
  #ahead;
  #steps = 0;
  /** @type {Period[]} The damage at which the browser's decoder has stopped, as Chromium's does at a missing picture. */
  #undecodable = [];

  /**
   * @param {string} camera
   * @param {HTMLElement} stage
   * @param {Bar} bar
   * @param {() => void} onChange
   */
  constructor(camera, stage, bar, onChange) {
    this.#camera = camera;
    this.#stage = stage;
    this.#bar = bar;
    this.#onChange = onChange;
  }

  /** The time of the frame that is shown, if that is the one for `time`, and otherwise `time`. */
  get frameTime() {
    return this.loading === undefined && !this.missing && this.shown?.presented || this.time;
  }

  /** The period that says why there is no frame for `time`, in the take that is shown. */
  get missing() {
    return seenIn(this.#bar.at(this.time), this.showing).findLast(isBlank);
  }

  /** The take that is shown for `time`. */
  get showing() {
    return spanAmong(this.#bar.at(this.time), this.take, this.#followed)?.take;
  }

  /**
   * Returns where to go on after a part. A take that was chosen is left only where it has no more.
   * @param {Part} part
   */
  #after({ clip: { end }, take }) {
    return this.take ? { time: end, take } : onward(this.#bar.periods, end, take);
  }

  /**
   * @param {number} time
   * @param {number} heading 1 goes on past frames that cannot be shown.
   */
  goTo(time, playing = this.playing, heading = Number(playing)) {
    this.#wanted.abort();
    this.#wanted = new AbortController();
    this.shown?.pause();
    Object.assign(this, { time, playing, loading: 0 });
    return this.#inTurn((signal) => this.#show(time, signal, heading));
  }

  /**
   * Stands at the frame that is nearest to a time, and not at the one before it. A live picture is dated a few milliseconds apart from its recording.
   * @param {number} time
   */
  goNear(time) {
    return this.goTo(this.#near = time, false);
  }

  /** Plays on from where it stands, or from the next video, however long the hole before that. */
  play() {
    this.#wanted.abort();
    this.#wanted = new AbortController();
    Object.assign(this, { playing: true, loading: 0 });
    return this.#inTurn(async (signal) => {
      const { time } = this;
      await this.#bar.ask(time);
      await this.#show(playFrom(this.#bar.periods, time, this.showing) ?? await nearest(this.#camera, Math.max(time + ROUNDING, this.#bar.to), 1) ?? time, signal);
    });
  }

  pause() {
    return this.goTo(this.frameTime + 1, false);
  }

  /**
   * @param {-1 | 1} heading
   * @param {boolean} held Whether by a key that is held down, which must not run on after it is let go.
   */
  async step(heading, held) {
    if (this.#steps > (held ? 1 : MOST_STEPS)) return;
    if (this.playing) this.pause();
    this.#steps++;
    await this.#inTurn(async (signal) => {
      const time = await this.#beside(heading);
      if (time !== undefined) await this.#show(time, signal, heading);
    });
    this.#steps--;
  }

  /**
   * Promises a time of the next or the previous frame that is recorded, if there is one.
   * @param {-1 | 1} heading
   */
  async #beside(heading) {
    const { shown, time } = this;
    let from = time;
    if (shown) {
      const frame = shown.frames[shown.indexAt(time) + (heading < 0 && this.missing ? 0 : heading)];
      if (frame) return frame + 1; // a frame's time may be that much early
      const next = this.#after(shown);
      this.#followed = heading > 0 ? next.take : shown.take;
      if (this.#followed !== shown.take) return next.time;
      from = heading > 0 ? Math.max(time, shown.clip.end) + 1 : Math.min(time, shown.start) - ROUNDING;
    }
    return nearestFrame(this.#bar.at(from), from, heading) === from ? from : nearest(this.#camera, from, heading);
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
   * @param {number} heading Which way to go past damage that cannot be shown.
   * @returns {Promise<void>}
   */
  async #show(time, signal, heading = Number(this.playing)) {
    signal.throwIfAborted();
    Object.assign(this, { time, loading: 0, failure: '' });
    const [damage] = this.#bar.at(time + 1, seenIn(this.#undecodable, this.showing)); // a frame's time may be that much early
    if (damage && !heading) throw new Error(UNDECODABLE);
    if (damage) return this.#show(heading > 0 ? damage.to + ROUNDING : damage.from - ROUNDING, signal, heading);
    return this.#seek(time, signal, heading).catch((error) => {
      if (this.#blameDamage()) return this.#show(time, signal, heading);
      const later = time + (this.playing ? PLAYING : STANDING);
      // A guest's link opens at the start of its span, and the span's first picture is its first keyframe.
      const beginsSpan = !heading && this.#bar.at(time - ROUNDING).some(({ withheld }) => withheld);
      const mayFindKeyframe = WITHOUT_KEYFRAME.includes(error.status) && spansOf(this.#bar.at(later)).length;
      if ((heading > 0 || beginsSpan) && mayFindKeyframe) return this.#show(later, signal, 1);
      throw error;
    });
  }

  /** Reports whether a part has failed that has damage which was not yet known to be undecodable. It closes each that has it. */
  #blameDamage() {
    const holds = (/** @type {Part} */ { clip, take }, /** @type {Period} */ { from, to, take: own = take }) => own === take && from < clip.end - ROUNDING && to > clip.start + ROUNDING;
    const found = this.#bar.periods.filter((period) => isDamage(period) && !this.#bar.at(period.from, this.#undecodable).length &&
      this.#parts.some((part) => part.video.error && holds(part, period)));
    const spoilt = this.#parts.filter((part) => found.some((period) => holds(part, period)));
    for (const part of spoilt) part.close();
    this.#parts = this.#parts.filter((part) => !spoilt.includes(part));
    this.#undecodable.push(...found);
    return found.length > 0;
  }

  /**
   * @param {number} time
   * @param {AbortSignal} signal
   * @param {number} heading
   */
  async #seek(time, signal, heading) {
    const part = await this.#find({ time, take: this.#followed }, signal, (share) => {
      this.loading = share;
      this.#onChange();
    });
    const [before, after] = part?.frames.slice(part.indexAt(time)) ?? [];
    if (time === this.#near && after - time < time - before) time = after + 1;
    await part?.seek(time);
    signal.throwIfAborted();
    this.time = time;
    const unshown = part && damageBeyondHole(seenIn(this.#bar.periods, part.take), part.presented, time);
    if (unshown) {
      this.#undecodable.push(unshown);
      await this.#show(time, signal, heading);
      return;
    }
    this.playing &&= time < (part?.clip.end ?? 0); // a video that is played at its end starts again
    this.#put(part);
    if (!part || !this.playing) return;
    part.play().catch(() => {}); // it has been paused again
    const next = this.#after(part);
    next.time = this.#bar.at(next.time + ROUNDING, seenIn(this.#undecodable, next.take))[0]?.to + ROUNDING || next.time;
    this.#ahead = this.#find(next, signal).catch(() => {}); // it is tried again when it is due
  }

  /**
   * Promises the part for a time, or nothing if no video is listed for it.
   * @param {{time: number, take?: string, lead?: number}} place And how much to fetch before that.
   * @param {AbortSignal} signal
   * @param {(share: number) => void} [onProgress]
   * @returns {Promise<Part | undefined>}
   */
  async #find({ time, take, lead = 0 }, signal, onProgress) {
    const span = spanAmong(await this.#bar.ask(time), this.take, take);
    if (!span) return undefined;
    const kept = this.#parts.findLast((part) => part.has(time, span.take));
    if (kept) return kept.ready.then(() => kept);
    const spoilt = nextSpoilt(this.#bar.periods, time, span.take) ?? [];
    const damage = Math.min(...seenIn(this.#undecodable, span.take).concat(spoilt).filter(({ to }) => to > time).map(({ from }) => from - ROUNDING));
    const wanted = { camera: this.#camera, from: Math.max(span.from, time - lead), to: Math.max(time, Math.min(time + (this.playing || lead ? PLAYING : STANDING), damage)), take: span.take };
    const cut = await clip(wanted, { signal, onProgress }).catch((error) => (error instanceof NewDamage ? undefined : Promise.reject(error)));
    if (!cut) return this.#bar.refresh().then(() => this.#find({ time, take, lead }, signal, onProgress));
    const part = new Part(cut, span.take, () => this.#played(part));
    part.video.ontimeupdate = () => this.#played(part);
    part.onEnded = () => this.#ended(part);
    part.video.addEventListener('error', () => part === this.shown && this.loading === undefined && this.goTo(this.frameTime + 1)); // which goes on, or says why not
    this.#stage.append(part.video, part.canvas);
    if (this.#parts.push(part) > MOST_PARTS) this.#parts.splice(this.#parts[0] === this.shown ? 1 : 0, 1)[0].close();
    await part.ready;
    // Among B-frames, a browser waits longer for a refresh than the relay allows for.
    if (!lead && part.start > Math.max(time, part.clip.start) + 1) return this.#find({ time, take, lead: Math.max(1, 4 * (time - part.clip.start)) }, signal, onProgress);
    if (!part.frames.length) throw new Error(UNREFRESHED);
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
      const { time, take } = this.#after(part);
      this.#followed = take;
      await this.#show(time, signal);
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
