// What the player tells an inspector.

import { Why } from './control.js';

export const LAYER_NAMES = ['Low', 'Medium', 'High'];

const REDUCED = {
  [Why.STARTING]: 'Measuring your connection',
  [Why.LINK]: 'Your connection has no room for more',
  [Why.UNSTEADY]: 'Your connection keeps failing at higher quality',
  [Why.SHARED]: 'Others on your network need the room',
  [Why.CAMERA_LINK]: 'The camera’s own connection has no room for more',
  [Why.CAPPED]: 'You have limited the quality',
  [Why.LATE_SOURCE]: 'The camera’s own delay leaves no time for more',
  [Why.TOO_FAR]: 'The relay is too far away to bring more in time',
};

const STOPPED = {
  [Why.NO_CAMERA]: 'Nothing is coming from the camera.',
  [Why.TOO_SLOW]: 'Your connection is too slow to bring the picture in time.',
  [Why.NO_LEASE]: 'The relay cannot hear from you.',
  [Why.NO_CODEC]: 'This browser cannot decode the camera’s video. Try another, or have the camera send VP8.',
  [Why.LATE_SOURCE]: 'The camera’s pictures are too old before they reach the relay. Its operator can lower its bitrate or SRT latency, '
    + 'or turn off B-frames: the operator’s page says which.',
  [Why.TOO_FAR]: 'The relay is too far away to prove that the picture is live. Its operator can set --max-asymmetry, or run a relay nearer you.',
};

/** Why a live picture is not the camera's best, or nothing if it is. */
export const whyReduced = ({ why }) => REDUCED[why] ?? '';

/** What stands in place of a live picture. */
export function headline({ why, refusal, shown }) {
  if (shown) return 'Picture stopped';
  return refusal || STOPPED[why] ? 'No picture' : 'Connecting';
}

/** Why there is no live picture. */
export function whyStopped({ why, heard, late, refusal, shown }) {
  if (!heard && refusal) return refusal;
  if (!heard) return shown ? 'The relay is silent. Trying another.' : 'Reaching a relay.';
  return STOPPED[why] ?? (late ? 'Frames are arriving too late to be shown.' : 'Waiting for a fresh frame.');
}
