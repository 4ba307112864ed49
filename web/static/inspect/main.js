// @ts-check
// What the live page offers beyond the picture. It is loaded after the first frame, and loads only what this person may use.

import { whoAmI } from './rights.js';

const me = await whoAmI();
if (me.direct) import('./directing.js').then(({ offerDirecting }) => offerDirecting(me), () => {});
