// @ts-check
// What the operator's page says of a gateway. Each function returns a class for the colour, and the words.

/** @param {number} ms */
const span = (ms) => (ms < 120_000 ? `${Math.round(ms / 1000)} s` : `${Math.round(ms / 60_000)} min`);

/**
 * @param {{state: string, heard_ms: number, draining: number, processes: number}} gateway
 * @returns {[string, string]}
 */
export function gatewayState({ state, heard_ms: heardMs, draining, processes }) {
  const older = processes > 1 && draining > 0 ? `; an older process has ${draining} ${draining === 1 ? 'pilot' : 'pilots'}` : '';
  switch (state) {
    case 'ready': return ['good', `● Ready${older}`];
    case 'full': return ['fair', `● Full${older}`];
    case 'draining': return ['fair', '● Draining'];
    case 'cut_off': return ['bad', '● Its cameras reach no relay'];
    case 'stopped': return ['faint', `● Stopped ${span(heardMs)} ago`];
    case 'silent': return ['bad', `● Silent for ${span(heardMs)}`];
    default: return ['fair', `● ${state}`];
  }
}

/**
 * Says the worst that holds, by the limits of the alerts.
 * @param {{unsaved_ms: number, unsent_ms: number, lost_ago_ms?: number, disk_free: number}} [recording]
 * @returns {[string, string]}
 */
export function recordingState(recording) {
  if (!recording) return ['faint', 'Off'];
  const { unsaved_ms: unsaved, unsent_ms: unsent, lost_ago_ms: lostAgo, disk_free: free } = recording;
  const disk = `${Math.round(100 * free)}% of the disk is free`;
  if (unsaved > 15_000) return ['bad', `Video has waited ${span(unsaved)} for the disk`];
  if (lostAgo && lostAgo < 900_000) return ['bad', `Frames were lost ${span(lostAgo)} ago`];
  if (unsent > 600_000) return ['fair', `The store lacks ${span(unsent)}; ${disk}`];
  return ['', `On; ${disk}`];
}
