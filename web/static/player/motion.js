// With a look's delay at each end, a stop is marked within 250 ms.
const LOOK_EVERY = 20;
const LONGEST_GAP = 190;
// As in internal/player/cadence.go.
const SLOW_INTERVAL = 100;
const FEWEST_PAIRS = 4;
const MOST_KEPT = 8;
// Word of decoded frames comes late, so a picture that has really stopped may get a little.
const MOST_UNCOUNTED = 2;

/** Returns a video element's count of frames. For a stream, Firefox counts only those that it paints. */
export const framesOf = (video) => video.getVideoPlaybackQuality?.().totalVideoFrames || video.mozPaintedFrames || 0;

/** Tells when a video element's picture has stopped, sooner than a connection's statistics can. */
export class Motion {
  stopped = false;
  #timer;
  #frames = 0;
  #frameAt = -Infinity;
  #gap = 0;
  #long = []; // the latest gaps over SLOW_INTERVAL, since two short ones in a row
  #usual = 0; // how long a slow camera's next frame may take
  #uncounted = 0;

  constructor(video, onChange) {
    this.#timer = setInterval(() => {
      const before = this.stopped;
      this.observe(performance.now(), framesOf(video));
      if (this.stopped !== before) onChange();
    }, LOOK_EVERY);
  }

  /** Takes the element's count of frames. Of a browser that keeps none, it claims nothing. */
  observe(now, frames) {
    if (frames && frames !== this.#frames) {
      // A hidden tab looks seldom, and finds many frames each time.
      if (this.#frames) this.#note((now - this.#frameAt) / Math.max(1, frames - this.#frames));
      [this.#frames, this.#frameAt, this.#uncounted] = [frames, now, 0];
    }
    const counting = this.#frames > 0 && this.#uncounted <= MOST_UNCOUNTED;
    this.stopped = counting && now - this.#frameAt > Math.max(LONGEST_GAP, 1.5 * this.#usual);
  }

  /** Takes word that more frames have been decoded. If the count stands all the same, the picture is only out of sight. */
  decoded() {
    if (this.stopped) this.#uncounted++;
  }

  close() {
    clearInterval(this.#timer);
  }

  // One long gap is a skip, and two a slow camera. That is allowed a gap that it has taken twice, up to double its median.
  #note(gap) {
    const shown = Math.min(gap, this.#gap);
    if (gap > SLOW_INTERVAL) {
      this.#long = [gap, ...this.#long].slice(0, MOST_KEPT);
      const sorted = [...this.#long].sort((a, b) => b - a);
      const slow = this.#usual || shown > SLOW_INTERVAL || sorted.length >= FEWEST_PAIRS;
      if (slow) this.#usual = Math.max(shown, Math.min(sorted[1], 2 * sorted[sorted.length >> 1]));
    } else if (this.#gap <= SLOW_INTERVAL) {
      [this.#long, this.#usual] = [[], 0];
    }
    this.#gap = gap;
  }
}
