// @ts-check
// Runs before most of the page's scripts have come. On a slow first visit it asks for the still
// now, since the player's download is about to fill the link's queue.

import { api, homeRelays, settings, token } from './page.js';
import { expectPreview } from './player/preview.js';

const SLOW = 150; // milliseconds for the page and this script

const [own] = /** @type {PerformanceResourceTiming[]} */ (performance.getEntriesByName(import.meta.url));

async function askForPreview() {
  const camera = settings.get('camera') ?? (await api('/api/cameras?limit=1')).cameras[0]?.name;
  if (camera) expectPreview({ relay: homeRelays[0], camera, token });
}

if (own?.transferSize > 0 && own.responseEnd > SLOW) askForPreview().catch(() => {}); // the page will say what is wrong
