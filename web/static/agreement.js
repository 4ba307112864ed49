// @ts-check
// The inspector's standing answer to "show it delayed when there is no live picture?", which the browser keeps.

const KEY = 'steadycast-auto-delay';

let agreed = read();

function read() {
  try {
    return Number(localStorage.getItem(KEY)) || 0;
  } catch { return 0; } // storage may be blocked
}

// Another tab has changed it.
addEventListener('storage', () => { agreed = read(); });

/** Returns the greatest age that has been agreed to, in milliseconds, or 0. A link cannot set it. */
export const agreedDelay = () => agreed;

/** @param {number} delay 0 withdraws the agreement. */
export function agreeToDelay(delay) {
  agreed = delay;
  try {
    if (delay) localStorage.setItem(KEY, `${delay}`);
    else localStorage.removeItem(KEY);
  } catch { /* it then lasts as long as the page */ }
}
