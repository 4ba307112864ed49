// @ts-check
// What the live page offers beyond the picture. It is loaded after the first frame, and loads only what this person may use.

import { whoAmI } from './rights.js';

const me = await whoAmI();
if (me.direct) await import('./directing.js').then(({ offerDirecting }) => offerDirecting(me), () => {});
// Whoever has lost the right to findings may still have some that are unsaved.
const hasOutbox = async () => (await indexedDB.databases()).some(({ name }) => name?.startsWith('steadycast-findings'));
if (!me.link && (me.findings || await hasOutbox().catch(() => false))) await import('./marking.js').then(({ offerFindings }) => offerFindings(me), () => {});

// The link shows once the relays have said that they have a store.
const link = /** @type {HTMLElement} */ (document.getElementById('recordings'));
while (link.hidden) await new Promise((resolve) => { new MutationObserver((_, observer) => resolve(observer.disconnect())).observe(link, { attributeFilter: ['hidden'] }); });
import('./recorded.js').then(({ followRecording }) => followRecording(me), () => {});
