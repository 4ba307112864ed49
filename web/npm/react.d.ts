// The same module, with the element made known to React's JSX.

import type { DetailedHTMLProps, HTMLAttributes } from 'react';
import type { PlayerAttributes, SteadycastPlayer, SteadycastPlayerEventMap } from './player.js';

export * from './player.js';

/** From version 19, React listens for a custom element's event by its exact name, as in `onframe`. */
type Listeners = { [K in Exclude<keyof SteadycastPlayerEventMap, keyof HTMLElementEventMap> as `on${K}`]?: (event: SteadycastPlayerEventMap[K]) => void };

declare module 'react' {
  namespace JSX {
    interface IntrinsicElements {
      'steadycast-player': DetailedHTMLProps<HTMLAttributes<SteadycastPlayer>, SteadycastPlayer> & PlayerAttributes & Listeners;
    }
  }
}
