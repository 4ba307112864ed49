import { between } from './clock.js';

// Both are a little stricter than the promise, which another clock judges.
const FREEZE = 190;
const PROVEN_AFTER = 2100;

/**
 * Keeps a picture that has frozen, or moved to another relay, from coming back
 * on an unproven layer: nobody can know whether a relay or the climb was to
 * blame. The relay tries to see to that, but cannot know what was lost on the
 * way, so the viewer has the last word.
 *
 * One Restart serves the gates of all a viewer's sessions.
 */
export class Restart {
  /** The last layer to be shown for long enough without a freeze, or any lower since. */
  proven = 0;

  #last; // the newest frame shown
  #since; // of the unbroken run on its layer
  #interval = 0; // between the camera's frames

  /** Whether a keyframe may pass a gate. */
  allows(now, { timestamp, layer }, gate) {
    const last = this.#last;
    if (!last || layer <= this.proven) return true;
    const missed = between(last.timestamp, timestamp) > 1.5 * this.#interval; // or else it was only held up
    return !missed || (gate === last.gate && !this.#frozen(now));
  }

  /** Takes each frame as the decoder comes to have all that it needs for it. */
  shown(now, { timestamp, key, layer }, gate) {
    if (!key) this.#interval = between(this.#last.timestamp, timestamp);
    if (!this.#last || layer !== this.#last.layer || this.#frozen(now)) this.#since = now;
    if (layer < this.proven || now - this.#since >= PROVEN_AFTER) this.proven = layer;
    this.#last = { at: now, timestamp, layer, gate };
  }

  // It allows for cameras whose every frame comes later than a freeze.
  #frozen(now) {
    return now - this.#last.at > Math.max(FREEZE, 1.25 * this.#interval);
  }
}
