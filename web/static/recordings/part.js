// @ts-check

/** @import { Clip } from './store.js' */

// A browser need not present a frame again after a seek that ends on the same one.
const PRESENTING = 250;

/** A few seconds of a recording, in a video element of their own. */
export class Part {
  /** The time of the frame that its element has last presented. */
  presented = NaN;
  video = Object.assign(document.createElement('video'), { muted: true, playsInline: true, preload: 'auto', disablePictureInPicture: true });
  #onPresented = () => {};

  /**
   * @param {Clip} clip
   * @param {string | undefined} take
   * @param {() => void} onChange
   */
  constructor(clip, take, onChange) {
    const { video } = this;
    this.clip = clip;
    this.take = take;
    const follow = () => video.requestVideoFrameCallback((_, { mediaTime }) => {
      this.presented = clip.start + 1000 * mediaTime;
      this.#onPresented();
      onChange();
      follow();
    });
    follow();
    video.oncontextmenu = () => false; // its menu would show the picture without its marks
    this.ready = this.#until('loadeddata');
    video.src = URL.createObjectURL(clip.file);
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
    return take === this.take && this.clip.start <= time && time < this.clip.end;
  }

  /** @param {number} time */
  async seek(time) {
    const presented = new Promise((resolve) => { this.#onPresented = () => resolve(undefined); });
    this.video.currentTime = Math.max(0, time - this.clip.start + 0.5) / 1000; // inside the frame, however that is rounded
    await this.#until('seeked');
    await Promise.race([presented, new Promise((resolve) => setTimeout(resolve, PRESENTING))]);
  }

  close() {
    URL.revokeObjectURL(this.video.src);
    this.video.removeAttribute('src');
    this.video.load();
    this.video.remove();
  }

  /** @param {'loadeddata' | 'seeked'} event */
  #until(event) {
    return new Promise((resolve, reject) => {
      const fail = () => reject(new Error('This browser cannot play this video. Download a clip, and open it in a player such as VLC.'));
      Object.assign(this.video, { [`on${event}`]: resolve, onerror: fail });
      if (this.video.error) fail();
    });
  }
}
