// @ts-check

/** @import { Clip } from './store.js' */

// A seek's frame may come a little after its event, and no other comes if it ends on the same one.
const LOOKS = 20;
const FIRST_LOOKS = 500;
const LOOK_EVERY = 10;
const UNPLAYABLE = 'This browser cannot play this video. Download a clip, and open it in a player such as VLC.';

/** A few seconds of a recording. A video element presents frames before it tells of them, so it is hidden, and they are shown on a canvas. */
export class Part {
  /** The time of the frame on the canvas. */
  presented = NaN;
  canvas = document.createElement('canvas');
  video = Object.assign(document.createElement('video'), { muted: true, playsInline: true, preload: 'auto', disablePictureInPicture: true });
  #onChange;

  /**
   * @param {Clip} clip
   * @param {string | undefined} take
   * @param {() => void} onChange
   */
  constructor(clip, take, onChange) {
    const { video } = this;
    this.clip = clip;
    this.take = take;
    this.#onChange = onChange;
    const follow = () => video.requestVideoFrameCallback(() => {
      this.#paint();
      follow();
    });
    follow();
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
    this.#paint();
    const before = this.presented || this.clip.start;
    this.video.currentTime = Math.max(0, time - this.clip.start + 0.5) / 1000; // inside the frame, however that is rounded
    await this.#until('seeked');
    for (let looks = 0; looks < (this.presented ? LOOKS : FIRST_LOOKS); looks++) {
      this.#paint();
      if (this.presented && (this.presented !== before || Math.abs(time - before) < 1)) return;
      await new Promise((resolve) => setTimeout(resolve, LOOK_EVERY));
    }
    if (!this.presented) throw new Error(UNPLAYABLE);
  }

  /** The pixels and the time are of one VideoFrame, and change in one task. */
  #paint() {
    const { video, canvas } = this;
    let frame;
    try {
      frame = new VideoFrame(video);
    } catch {
      return; // it has none yet, whatever its readyState says
    }
    const { displayWidth: width, displayHeight: height, timestamp } = frame;
    const time = this.clip.start + timestamp / 1000;
    if (time !== this.presented) {
      if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
      canvas.getContext('2d', { alpha: false })?.drawImage(frame, 0, 0);
      this.presented = time;
    }
    frame.close();
    this.#onChange();
  }

  close() {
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
