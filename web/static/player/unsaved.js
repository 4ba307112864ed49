// @ts-check
// Files that have been asked for, and that leaving the page would lose.

let owed = 0;

/** @param {Event} event */
const warn = (event) => event.preventDefault();

/**
 * Has the browser ask before the page is left or reloaded, until the function that is returned is called once.
 * The listener is there no longer than that, since it keeps a page out of Firefox's back/forward cache.
 */
export function guardUnsaved() {
  if (!owed++) addEventListener('beforeunload', warn);
  return () => {
    if (!--owed) removeEventListener('beforeunload', warn);
  };
}
