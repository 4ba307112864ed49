// With a look's delay at each end, a stop is marked within 250 ms.
const LOOK_EVERY = 20;
const LONGEST_GAP = 190;
const SLOW_INTERVAL = 100;

/** Tells when a video element's picture has stopped, sooner than a connection's statistics can. */
export class Motion {
  stopped = false;
  #timer;
  #frames = 0;
  #frameAt = -Infinity;
  #gap = 0;
  #patience = LONGEST_GAP;

  constructor(video, onChange) {
    this.#timer = setInterval(() => {
      const before = this.stopped;
      this.observe(performance.now(), video.getVideoPlaybackQuality?.().totalVideoFrames ?? 0);
      if (this.stopped !== before) onChange();
    }, LOOK_EVERY);
  }

  /** Takes the element's count of frames. Of a browser that keeps none, it claims nothing. */
  observe(now, frames) {
    if (frames && frames !== this.#frames) {
      // A hidden tab looks seldom, and finds many frames each time.
      const gap = this.#frames ? (now - this.#frameAt) / Math.max(1, frames - this.#frames) : 0;
      const interval = Math.min(gap, this.#gap); // one long gap is a skip, and two a slow camera
      this.#patience = Math.max(LONGEST_GAP, interval > SLOW_INTERVAL ? 1.5 * interval : 0);
      [this.#frames, this.#frameAt, this.#gap] = [frames, now, gap];
    }
    this.stopped = this.#frames > 0 && now - this.#frameAt > this.#patience;
  }

  close() {
    clearInterval(this.#timer);
  }
}
