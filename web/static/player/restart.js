import { between } from './clock.js';
import { FREEZE } from './proof.js';

/**
 * Keeps a picture that has frozen, or moved to another relay, from coming back
 * on an unproven layer: nobody can know whether a relay or the climb was to
 * blame. The relay tries to see to that, but cannot know what was lost on the
 * way, so the viewer has the last word.
 *
 * One Restart serves the gates of all a viewer's sessions.
 */
export class Restart {
  #last; // the newest frame passed
  #interval = 0; // between the camera's frames

  /** Whether a keyframe may pass a gate. */
  allows(now, { timestamp }, gate) {
    const last = this.#last;
    if (!last || gate.layer <= gate.proven) return true;
    const missed = between(last.timestamp, timestamp) > 1.5 * this.#interval; // or else it was only held up
    const frozen = now - last.at > Math.max(FREEZE, 1.25 * this.#interval);
    return !missed || (gate === last.gate && !frozen);
  }

  passed(now, { timestamp, key }, gate) {
    if (!key) {
      const step = between(this.#last.timestamp, timestamp);
      if (step <= 0) return; // repaired, and behind its successors
      this.#interval = step;
    }
    this.#last = { at: now, timestamp, gate };
  }
}
