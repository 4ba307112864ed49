// @ts-check
// Handing files to the browser, and telling the inspector of any that is not what they asked for.

// Chromium drops a page's downloads past ten in a second, and does not say so.
const BETWEEN_FILES = 250;

// The box keeps clear of a player's controls, which may be at the bottom of the screen.
const STYLE = `
:where(.steadycast-unsaved) { position: fixed; inset: auto 10px min(100px, 26vh) auto; z-index: 2147483647; display: flex; align-items: start; gap: 10px; box-sizing: border-box; max-width: min(560px, 100% - 20px); padding: 10px 12px; border-radius: 10px; background: #ffd58a; color: #2b1d00; font: 13px/1.35 system-ui, sans-serif; cursor: auto; }
:where(.steadycast-unsaved) > div { display: grid; gap: 6px; max-height: 22vh; overflow: auto; overflow-wrap: anywhere; }
:where(.steadycast-unsaved) [role=alert]:not(:empty) { display: grid; gap: inherit; }
:where(.steadycast-unsaved) :empty { display: none; }
:where(.steadycast-unsaved) > button { flex: none; padding: 6px 10px; border: 0; border-radius: 6px; background: #2b1d00; color: #fff; font: inherit; cursor: pointer; }`;

let owed = 0;
/** @type {Map<object, string>} */
const reminders = new Map();
/** @type {Promise<unknown>} */
let rested = Promise.resolve();
/** @type {{box: HTMLElement, standing: HTMLElement, list: HTMLElement, dismiss: HTMLElement} | undefined} */
let warnings;

/** @param {Event} event */
const askFirst = (event) => event.preventDefault();

/**
 * Has the browser ask before the page is left or reloaded, until the function that is returned is called once.
 * The listener is there no longer than that, since it keeps a page out of Firefox's back/forward cache.
 */
export function guardUnsaved() {
  if (!owed++) addEventListener('beforeunload', askFirst);
  return () => {
    if (!--owed) removeEventListener('beforeunload', askFirst);
  };
}

/** Reports whether leaving the page would interrupt a save. */
export const hasUnsaved = () => owed > 0;

/** Loads the page again without asking, since what is on it may no longer be shown. */
export function reloadRegardless() {
  owed = Infinity;
  removeEventListener('beforeunload', askFirst);
  location.reload();
}

/**
 * Settles once the browser has been given a file, in its turn.
 * @param {File} file
 */
export function saveFile(file) {
  const given = rested.then(() => {
    const href = URL.createObjectURL(file);
    Object.assign(document.createElement('a'), { href, download: file.name }).click();
    setTimeout(() => URL.revokeObjectURL(href), 60_000);
  });
  rested = given.catch(() => {}).then(() => new Promise((resolve) => { setTimeout(resolve, BETWEEN_FILES); }));
  return given;
}

/**
 * Shows a warning until the inspector dismisses it. It is the page's and no player's, since a save may outlast its player.
 * @param {string} text
 */
export function warnUnsaved(text) {
  warnings ??= newWarnings();
  warnings.list.prepend(Object.assign(document.createElement('div'), { textContent: text }));
  keepInSight();
}

/**
 * Shows a line in the same place, which cannot be dismissed. It stays until its owner replaces it, or gives it no text.
 * @param {object} owner
 * @param {string} text
 */
export function remindUnsaved(owner, text) {
  if (text === (reminders.get(owner) ?? '')) return;
  if (text) reminders.set(owner, text);
  else reminders.delete(owner);
  warnings ??= newWarnings();
  warnings.standing.textContent = [...reminders.values()].join(' ');
  keepInSight();
}

function newWarnings() {
  const [box, lines, standing, list, dismiss] = ['div', 'div', 'b', 'div', 'button'].map((tag) => document.createElement(tag));
  const style = new CSSStyleSheet();
  style.replaceSync(STYLE);
  document.adoptedStyleSheets = [...document.adoptedStyleSheets, style];
  document.addEventListener('fullscreenchange', keepInSight);
  lines.append(Object.assign(standing, { role: 'status' }), Object.assign(list, { role: 'alert' }));
  Object.assign(box, { className: 'steadycast-unsaved', slot: 'over' }).append(lines, dismiss);
  dismiss.textContent = 'Dismiss';
  dismiss.onclick = () => {
    list.replaceChildren();
    keepInSight();
  };
  return { box, standing, list, dismiss };
}

// In full screen, only what is inside that element can be seen.
function keepInSight() {
  if (!warnings) return;
  const [{ box, standing, list, dismiss }, parent] = [warnings, document.fullscreenElement ?? document.body];
  dismiss.hidden = !list.children.length;
  if (dismiss.hidden && !standing.textContent) box.remove();
  else if (box.parentNode !== parent) parent.append(box);
}
