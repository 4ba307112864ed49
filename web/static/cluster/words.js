// @ts-check
// What the operator's page says that depends on more than one figure.

export const REMOVAL = `Do so only if it is down: if it is just cut off, its cameras will be said not to exist.

Also take it out of --peers on every relay. Otherwise, the next time that all relays have stopped, those with a --state-dir admit nobody until it answers, or until you create the file start-empty in one of those directories.`;

/**
 * Says what an empty list of viewers shows, and no more.
 * @param {{unreached?: string[], knows_all?: boolean, edges?: string[]}} list
 * @param {{filtered: boolean, paged: boolean}} asked A filter covers every page.
 */
export function noViewers({ unreached, knows_all: knowsAll, edges }, { filtered, paged }) {
  const where = `${unreached?.length || knowsAll === false ? ' on the relays that answer' : ''}${paged && !filtered ? ' on this page' : ''}`;
  return `${filtered ? 'No viewers match' : 'No viewers'}${where}.${edges?.length ? ' Those on an edge are listed only by its own relays.' : ''}`;
}

/**
 * Names the publisher of a camera that is not known to be contested. One that is only waited for has none.
 * @param {{relay?: string, publisher?: string, contested_unknown?: boolean}} camera
 */
export function solePublisher({ relay, publisher, contested_unknown: unknown }) {
  if (!unknown) return publisher ?? '';
  return relay || publisher ? `${publisher ?? 'One'}; not known if another is sending` : 'Not known';
}
