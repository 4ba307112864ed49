// @ts-check

import { unspecifyColours } from './colours.js';
import { frameTimes } from './frames.js';
import { unlistRefreshes } from './refresh.js';

/** @import { Clip } from './store.js' */

// A seek's frame may come a little after its event, and a damaged one may never come.
const LOOKS = 100;
const FIRST_LOOKS = 500;
const LOOK_EVERY = 10;
const UNPLAYABLE = 'This browser cannot play this video. Download a clip, and open it in a player such as VLC.';

// Firefox puts no time on a video's frames, and while it plays its clock may be a frame off. So there it is played by seeking, which is exact.
let datesFrames = true;

/** A few seconds of a recording. A video element presents frames before it tells of them, so it is hidden, and they are shown on a canvas. */
export class Part {
  /** The time of the frame on the canvas. */
  presented = NaN;
  canvas = document.createElement('canvas');
  video = Object.assign(document.createElement('video'), { muted: true, playsInline: true, preload: 'auto', disablePictureInPicture: true });
  /** @type {number[]} The time of each frame, once it is ready. */
  frames = [];
  onEnded = () => {};
  #onChange;
  /** @type {object | undefined} Stands for the playing that is under way. */
  #playing;
  /** @type {Promise<unknown>} */
  #sought = Promise.resolve();

  /**
   * @param {Clip} clip
   * @param {string | undefined} take
   * @param {() => void} onChange
   */
  constructor(clip, take, onChange) {
    const { video } = this;
    this.clip = clip;
    /** The time of its first whole frame. */
    this.start = clip.start;
    this.take = take;
    this.#onChange = onChange;
    const follow = () => video.requestVideoFrameCallback((_, { mediaTime }) => {
      if (datesFrames) this.#paint(1000 * mediaTime);
      follow();
    });
    follow();
    video.onended = () => datesFrames && this.onEnded();
    this.ready = this.#load();
  }

  async #load() {
    const { file, start } = this.clip;
    const bytes = await file.arrayBuffer();
    const frames = frameTimes(bytes, unlistRefreshes(bytes)).map((time) => start + time);
    this.start = Math.floor(frames[0] ?? Infinity);
    if (!frames.length) return;
    unspecifyColours(bytes);
    this.video.src = URL.createObjectURL(new Blob([bytes], { type: file.type }));
    await this.#until('loadeddata');
    this.frames = frames;
  }

  /** Where it is, which in a hole is past its frame. */
  get time() {
    return this.clip.start + 1000 * this.video.currentTime;
  }

  /**
   * @param {number} time
   * @param {string | undefined} take
   */
  has(time, take) {
    return take === this.take && this.start <= time && time < this.clip.end;
  }

  /**
   * Returns which frame shows at a time, which may have been cut to its millisecond.
   * @param {number} time
   */
  indexAt(time) {
    return Math.max(0, this.frames.findLastIndex((frame) => frame < time + 1));
  }

  async play() {
    const playing = this.#playing = {};
    if (datesFrames) return this.video.play();
    this.video.pause();
    const origin = this.time - performance.now();
    while (await new Promise(requestAnimationFrame) && this.#playing === playing) {
      const time = origin + performance.now();
      if (time >= this.clip.end) return this.onEnded();
      await this.seek(time);
    }
    return undefined;
  }

  pause() {
    this.#playing = undefined;
    this.video.pause();
  }

  /** @param {number} time */
  seek(time) {
    const seek = () => this.#seek(time);
    return this.#sought = this.#sought.then(seek, seek);
  }

  /** @param {number} time */
  async #seek(time) {
    const wanted = this.frames[this.indexAt(time)];
    this.video.currentTime = (Math.max(wanted, time) - this.clip.start + 0.5) / 1000; // inside the frame, however that is rounded
    await this.#until('seeked');
    for (let looks = 0; looks < (this.presented ? LOOKS : FIRST_LOOKS); looks++) {
      this.#paint();
      if (this.presented === wanted) return;
      await new Promise((resolve) => setTimeout(resolve, LOOK_EVERY));
    }
    if (!this.presented) throw new Error(UNPLAYABLE);
  }

  /**
   * The pixels and the time are of one VideoFrame, and change in one task.
   * @param {number} told How far into the clip the browser says that it has presented.
   */
  #paint(told = 0) {
    const { video, canvas } = this;
    let frame;
    try {
      frame = new VideoFrame(video);
    } catch {
      return; // it has none yet, whatever its readyState says
    }
    const { timestamp } = frame;
    const { videoWidth: width, videoHeight: height } = video; // Firefox's frames leave out the pixels' shape
    const time = this.frames[this.indexAt(datesFrames ? this.clip.start + timestamp / 1000 : this.time - 1)];
    if (datesFrames && timestamp < 1000 && !video.seeking && this.indexAt(Math.min(this.time, this.clip.start + told))) {
      datesFrames = false;
      if (this.#playing) this.play().catch(() => {}); // the element tells of its error
    } else if (time && time !== this.presented && (time > this.frames[0] || !this.indexAt(this.time - 1) && !video.seeking)) { // an undated frame passes for the first
      if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
      canvas.getContext('2d', { alpha: false })?.drawImage(frame, 0, 0);
      this.presented = time;
    }
    frame.close();
    this.#onChange();
  }

  close() {
    this.pause();
    URL.revokeObjectURL(this.video.src);
    this.video.removeAttribute('src');
    this.video.load();
    this.video.remove();
    this.canvas.remove();
  }

  /** @param {'loadeddata' | 'seeked'} event */
  #until(event) {
    return new Promise((resolve, reject) => {
      const fail = () => reject(new Error(UNPLAYABLE));
      Object.assign(this.video, { [`on${event}`]: resolve, onerror: fail });
      if (this.video.error) fail();
    });
  }
}
