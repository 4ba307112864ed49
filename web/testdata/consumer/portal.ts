// A portal that uses the package. It is type-checked, and then run in a browser.

import { SteadycastPlayer, type PlayerAttributes, type Frame, type HeldFrame } from 'steadycast-player';

type Kind<T> = T extends number ? 'number' : T extends string ? 'string' : T extends boolean ? 'boolean' : T extends (...args: never[]) => unknown ? 'function' : 'object';
type Kinds<T> = { [K in keyof T]: Kind<NonNullable<T[K]>> };

// The compiler holds these to the declarations, and run() holds the element to these.
const members: Kinds<Omit<SteadycastPlayer, keyof HTMLElement>> = {
  camera: 'string', token: 'string', relays: 'string', maxLayer: 'number', delay: 'number', autoDelay: 'number', state: 'object', hold: 'function', step: 'function', skip: 'function',
  resume: 'function', zoom: 'function', still: 'function', sharpStill: 'function', getStats: 'function', press: 'function',
};
const attributes: Record<keyof PlayerAttributes, 0> = { camera: 0, token: 0, relays: 0, 'max-layer': 0, thumbnail: 0, wall: 0, paused: 0, reports: 0, delay: 0, 'auto-delay': 0, 'offer-delay': 0 };
const frame: Kinds<Frame> = { age: 'number', basis: 'string', publisher: 'string', run: 'number', delayed: 'boolean' };
const held: Kinds<HeldFrame> = {
  time: 'number', basis: 'string', publisher: 'string', run: 'number', timestamp: 'number', width: 'number', height: 'number',
  layer: 'number', codec: 'string', index: 'number', count: 'number', gap: 'number', delayed: 'boolean',
};
const playing: Kinds<SteadycastPlayer['state']> = {
  ...frame, live: 'boolean', moving: 'boolean', timely: 'boolean', contested: 'boolean', rival: 'string', height: 'number', layer: 'number',
  codec: 'string', why: 'number', carrier: 'string', relay: 'string', standby: 'string', failovers: 'number', refusal: 'string',
};

/** Plays a camera, and returns how the element differs from its declarations. */
export async function run(relays: string, token: string): Promise<string[]> {
  const wrong: string[] = [];
  const compare = (what: string, value: object | undefined, kinds: object) => {
    for (const [name, kind] of Object.entries(kinds)) {
      const found = typeof Reflect.get(value ?? {}, name);
      if (found !== kind) wrong.push(`${what}.${name} is declared as ${kind}, and is ${found}`);
    }
  };
  const player = document.body.appendChild(document.createElement('steadycast-player'));
  Object.assign(player, { token, camera: 'mast', maxLayer: 0 });
  while (!player.shadowRoot?.textContent?.includes('No relay has been given')) await new Promise((resolve) => setTimeout(resolve, 50));
  player.relays = relays;
  compare('frame', await new Promise<Frame>((resolve) => player.addEventListener('frame', ({ detail }) => resolve(detail))), frame);
  compare('player', player, members);
  compare('state', player.state, playing);
  compare('held', await player.hold(), held);
  if ((await player.still()).type !== 'image/png') wrong.push('a still is no PNG');
  player.resume();
  const own = Object.getOwnPropertyNames(SteadycastPlayer.prototype).filter((name) => !/^constructor$|Callback$/.test(name));
  const observed: string[] = Reflect.get(SteadycastPlayer, 'observedAttributes');
  const undeclared = [...own.filter((name) => !(name in members)), ...observed.filter((name) => !(name in attributes))];
  return [...wrong, ...undeclared.map((name) => `${name} is not declared`)];
}

export function mistakes(player: SteadycastPlayer) {
  // @ts-expect-error: it takes a number
  player.skip('10s');
  // @ts-expect-error: there may be no picture yet
  player.state.age.toFixed();
  // @ts-expect-error: this event has no detail
  player.addEventListener('stopped', (event) => event.detail);
}
