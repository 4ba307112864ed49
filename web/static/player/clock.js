// Times here are milliseconds on this machine's monotonic clock, and timestamps
// are ticks of the camera's 90 kHz clock, which wrap at 32 bits.

export const TICKS_PER_MS = 90;

// How far two clocks may differ in speed: quartz, plus a slewing NTP.
const DRIFT = 600e-6;
// Real cameras stamp their frames no more evenly than this.
const WOBBLE = 30;
const TOO_OLD_TO_COMPARE = 3600_000;

/** The milliseconds from timestamp `earlier` to timestamp `later`. */
export const between = (earlier, later) => ((later - earlier) | 0) / TICKS_PER_MS;

/**
 * An upper bound on what the camera's clock reads, and so on any frame's age.
 *
 * Whatever a relay answers, the camera's clock read no more than that when the
 * question left. This holds however lopsided the path is, and the cost is that
 * frames seem older by the time that the question took.
 */
export class Clock {
  constructor({ at, reading } = {}) {
    this.at = at;
    this.reading = reading;
  }

  get known() {
    return this.at !== undefined;
  }

  /** Records that the camera's clock read no more than `reading` at `asked`. */
  learn(asked, reading) {
    if (!this.known || asked - this.at > TOO_OLD_TO_COMPARE || this.age(asked, reading) > 0) {
      this.at = asked;
      this.reading = reading;
    }
  }

  /** The most that a frame's age can be at `now`: Infinity, until a bound is learnt. */
  age(now, timestamp) {
    if (!this.known) return Infinity;
    const since = now - this.at;
    return between(timestamp, this.reading) + since + Math.abs(since) * DRIFT;
  }

  /** Whether a frame is from the future: the camera's clock has jumped, or ours has slept. */
  disprovedBy(now, timestamp) {
    return this.age(now, timestamp) < -WOBBLE;
  }
}

// Some browsers blur both clocks by 100 ms, to keep pages from telling machines apart.
const SHORTEST_SLEEP = 200;

/**
 * The time for which the computer was suspended. The monotonic clock may leave
 * that out, so frames that waited through it would pass for new.
 */
export class Sleep {
  #lead = Infinity; // of the wall clock over the monotonic
  #lasted = 0;
  #noticed = -Infinity;

  /** Takes a reading of both clocks. */
  read(now, wall) {
    const gained = wall - now - this.#lead;
    if (gained > SHORTEST_SLEEP) [this.#lasted, this.#noticed] = [gained, now];
    this.#lead = wall - now;
  }

  /** An age by the monotonic clock, with any sleep that fell within it. */
  addTo(now, age) {
    return now - age < this.#noticed ? age + this.#lasted : age;
  }
}
