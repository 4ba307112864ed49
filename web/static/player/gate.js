import { Clock, Sleep, between } from './clock.js';
import { Order } from './order.js';
import { Restart } from './restart.js';

/** The greatest age, from capture, at which a frame may be shown. */
export const DEADLINE = 400;

// From the gate to the screen: decoding, and the wait for a refresh.
const TO_SCREEN = 40;
// The browser repeats a keyframe request by itself, but not once any keyframe
// has come, and that one may have been late.
const ASK_AGAIN = 300;
const MAX_HELD = 32;

/**
 * Stands before the decoder. It drops a frame that would be shown late, or that
 * would restart the picture on an unproven layer, and all that follow until a keyframe.
 *
 * Frames come as they become whole, so one that needed repair comes after its
 * successors. The browser puts them back in order behind the gate.
 */
export class Gate {
  clock = new Clock();

  #restart;
  #keyframe; // the newest passed, as a timestamp
  #broken = true; // a frame since that one was dropped
  #held = [];
  #order = new Order();
  #asked = -Infinity;
  #sleep = new Sleep();

  constructor(restart = new Restart()) {
    this.#restart = restart;
  }

  /**
   * Judges a frame, `{timestamp, key, layer, number}`. Returns the frames to decode, in order
   * of arrival, whether this one was late or refused, and whether to ask for a keyframe.
   * `wall` is the wall clock's reading at `now`.
   */
  admit(now, frame, wall = now) {
    this.#sleep.read(now, wall);
    const fresh = (f) => this.#sleep.addTo(now, this.clock.age(now, f.timestamp)) <= DEADLINE - TO_SCREEN;
    const late = !fresh(frame) || this.clock.disprovedBy(now, frame.timestamp);
    let pass = [];
    let refused = false;
    // What they are waiting for is older still, so it is too late now.
    if (!this.#order.waiting.every(fresh)) this.#broken = true;
    if (this.#superseded(frame)) {
      return { pass, late, refused, ask: false };
    } else if (late) {
      this.#broken = true;
    } else if (frame.key && !this.#restart.allows(now, frame, this)) {
      this.#broken = refused = true;
    } else if (frame.key) {
      pass = [...this.#held.filter((f) => between(frame.timestamp, f.timestamp) > 0), frame];
      this.#keyframe = frame.timestamp;
      this.#broken = false;
      this.#held = [];
    } else if (this.#broken) {
      // Its keyframe may be just behind it, under repair.
      this.#held = [...this.#held.filter(fresh).slice(1 - MAX_HELD), frame];
    } else {
      pass = [frame];
    }
    const inOrder = pass.toSorted((a, b) => between(b.timestamp, a.timestamp));
    for (const f of inOrder.flatMap((passed) => this.#order.add(passed))) this.#restart.shown(now, f, this);
    // While frames are late a keyframe would be too, and only add to the queue.
    const ask = this.#broken && !late && now - this.#asked >= ASK_AGAIN;
    if (ask) this.#asked = now;
    return { pass, late, refused, ask };
  }

  // A straggler from before the newest keyframe is of no use, and does no harm.
  // One from much further back is on a new timeline: its camera has restarted.
  #superseded(frame) {
    const behind = between(frame.timestamp, this.#keyframe);
    return this.#keyframe !== undefined && behind >= 0 && behind < 10 * DEADLINE;
  }
}
