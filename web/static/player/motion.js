// With a look's delay at each end, a stop is marked within 250 ms.
const LOOK_EVERY = 20;
const LONGEST_GAP = 190;
// As in internal/clients/player/cadence.go.
const SLOW_INTERVAL = 100;
const FEWEST_PAIRS = 4;
const MOST_KEPT = 8;
const RHYTHM_LENGTH = 11;
// Word of decoded frames comes late, so a picture that has really stopped may get a little.
const MOST_UNCOUNTED = 2;

/** Returns a video element's count of frames. For a stream, Firefox counts only those that it paints. */
export const framesOf = (video) => video.getVideoPlaybackQuality?.().totalVideoFrames || video.mozPaintedFrames || 0;

const longestFirst = (gaps) => [...gaps].sort((a, b) => b - a);

/** Tells when a video element's picture has stopped, sooner than a connection's statistics can. */
export class Motion {
  stopped = false;
  /** When it will have stopped unless a frame comes, or be due another look if its frames are not counted. */
  movingUntil = 0;
  #timer;
  #frames = 0;
  #frameAt = -Infinity;
  #gaps = []; // the latest, newest first
  #long = []; // the latest gaps over SLOW_INTERVAL, since two short ones in a row
  #usual = 0; // how long a slow camera's next frame may take
  #uncounted = 0;

  /** onMove is given each new movingUntil. */
  constructor(video, onChange, onMove) {
    this.#timer = setInterval(() => {
      const { stopped, movingUntil } = this;
      this.observe(performance.now(), framesOf(video));
      if (this.movingUntil !== movingUntil) onMove(this.movingUntil);
      if (this.stopped !== stopped) onChange();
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
    this.movingUntil = counting ? this.#frameAt + Math.max(LONGEST_GAP, 1.5 * this.#usual) : now + LONGEST_GAP;
    this.stopped = now > this.movingUntil;
  }

  /** Takes word that more frames have been decoded. If the count stands all the same, the picture is only out of sight. */
  decoded() {
    if (this.stopped) this.#uncounted++;
  }

  close() {
    clearInterval(this.#timer);
  }

  // One long gap is a skip. Two are a slow camera's if most have lately been long. That is allowed a gap that it has taken twice, up to double its median.
  #note(gap) {
    const [last = 0] = this.#gaps;
    this.#gaps = [gap, ...this.#gaps].slice(0, RHYTHM_LENGTH);
    const shown = Math.min(gap, last, longestFirst(this.#gaps)[this.#gaps.length >> 1]);
    if (gap > SLOW_INTERVAL) {
      this.#long = [gap, ...this.#long].slice(0, MOST_KEPT);
      const sorted = longestFirst(this.#long);
      const slow = this.#usual || shown > SLOW_INTERVAL || sorted.length >= FEWEST_PAIRS;
      if (slow) this.#usual = Math.max(shown, Math.min(sorted[1], 2 * sorted[sorted.length >> 1]));
    } else if (last <= SLOW_INTERVAL) {
      [this.#long, this.#usual] = [[], 0];
    }
  }
}
