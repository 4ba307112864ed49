// @ts-check
// Finding the frame that was held on the live page. That page dates it by its own clock, and the recording by the camera's.

import { knownRelays, settings, token } from '../page.js';
import { fetchWithToken } from '../player/http.js';

const PATIENCE = 5000;

/**
 * Promises the camera's own time of the frame that the address names, if the camera still has that frame.
 * @param {string} camera
 */
export async function heldTime(camera) {
  const [, run, timestamp] = /^(\d+)\.(\d+)$/.exec(settings.get('held') ?? '') ?? [];
  if (!run) return undefined;
  const url = `${knownRelays()[0]}/api/still/${camera}?run=${run}&timestamp=${timestamp}&exact=1`;
  const response = await fetchWithToken(url, token, { method: 'HEAD', signal: AbortSignal.timeout(PATIENCE) }).catch(() => undefined);
  return response?.ok ? Date.parse(JSON.parse(response.headers.get('Steadycast-Still') ?? '').time) : undefined;
}
