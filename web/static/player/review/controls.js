// @ts-check
// What looking again adds to the inside of <steadycast-player>.

import { icon } from '../look.js';

/** @type {(id: string, label: string, key: string, path: string) => string} */
const button = (id, label, key, path) => `<button id="${id}" title="${label} (${key})" aria-label="${label}">${icon(path)}</button>`;

/** @type {[string, InsertPosition, string][]} Each piece, and where it goes. */
export const PIECES = [
  ['picture', 'afterend', '<canvas id="past"></canvas>'],
  ['badge', 'afterend', '<span id="when"></span>'],
  ['figures', 'afterend', '<span id="ago"></span>'],
  ['top', 'beforeend', `
    <div id="sharpening" hidden><span id="outcome" role="status"></span><progress id="fetched" aria-label="The sharp still"></progress><button id="enough">Stop</button></div>`],
  ['bottom', 'afterbegin', `
    <div id="remarks"><span id="fading" role="status"></span> <span id="remark" role="status"></span></div>
    <div id="track"><div id="marks"></div><input id="scrub" type="range" step="any" aria-label="The last 30 seconds"></div>`],
  ['quality', 'beforebegin', [
    button('rewind', 'Back 5 s', 'J', 'M11 7l-7 5 7 5zM20 7l-7 5 7 5z'),
    button('hold', 'Hold the picture', 'Space', 'M9 5v14M15 5v14'),
    button('earlier', 'One frame back', '←', 'M7 6v12M18 6l-8 6 8 6z'),
    button('later', 'One frame on', '→', 'M17 6v12M6 6l8 6-8 6z'),
    '<button id="resume" title="Back to the moving picture (Space)">Back to now</button>',
    '<button id="sharpen" title="Fetch this frame as the camera took it (E)">Sharpen</button>',
    button('further', 'Zoom out', '−', 'M10.5 17a6.5 6.5 0 1 0 0-13 6.5 6.5 0 0 0 0 13M20 20l-4.5-4.5M8 10.5h5'),
    '<button id="whole" title="The whole picture (0)"></button>',
    button('closer', 'Zoom in', '+', 'M10.5 17a6.5 6.5 0 1 0 0-13 6.5 6.5 0 0 0 0 13M20 20l-4.5-4.5M8 10.5h5M10.5 8v5'),
  ].join('')],
];

const [SOON, NEAR] = [800, 20]; // milliseconds and pixels

/**
 * Has a second tap on the same spot press a button again, though the first has laid the controls out anew.
 * @param {HTMLElement} frame
 * @param {HTMLElement[]} buttons
 */
export function repeatInPlace(frame, buttons) {
  /** @type {{button: HTMLElement, x: number, y: number, at: number} | undefined} */
  let last;
  const intercept = (/** @type {MouseEvent} */ event) => {
    const { type, detail, clientX: x, clientY: y, timeStamp: at } = event;
    if (!detail) return; // a key, or the press that is made here
    const again = last && at - last.at < SOON && Math.hypot(x - last.x, y - last.y) < NEAR ? last.button : undefined;
    const button = again ?? buttons.find((one) => event.composedPath().includes(one));
    last = button && { button, x, y, at };
    if (!again) return;
    event.stopPropagation();
    if (type === 'click') again.click();
  };
  frame.addEventListener('click', intercept, true);
  frame.addEventListener('dblclick', intercept, true);
}

export const STYLE = `
#frame { --held: #c9a7ff; touch-action: pan-x pan-y; -webkit-user-select: none; user-select: none; }
:host([thumbnail]) #frame { touch-action: auto; }
#frame[data-zoomed] { touch-action: none; cursor: grab; }
#frame[data-zoomed]:active { cursor: grabbing; }
#picture > *, #past { transform: var(--zoom); }
#past { position: absolute; inset: 0; width: 100%; height: 100%; object-fit: contain; }
#frame:not(.held) :is(#past, #when, #ago, #remarks, #track, #earlier, #later, #resume, #sharpen),
#sharpening:not([data-busy]) :is(#fetched, #enough),
#frame:not([data-zoomed]) :is(#further, #whole),
#frame[class=""] :is(#rewind, #hold, #closer),
.held :is(#hold, #quality, #stopped) { display: none; }
#frame.held #picture { opacity: 0; }
[aria-disabled=true] svg { opacity: .35; }

.held::after { content: ""; position: absolute; inset: 0; border: 3px solid var(--held); border-radius: 10px; pointer-events: none; }
#frame.held :is(#badge, #resume) { background: var(--held); color: #1d0b3a; font-weight: 700; }
#top #when { color: #e3d2ff; font-weight: 600; }
#ago { margin-left: auto; }
#bottom #resume { margin-right: auto; }
.held #bottom { flex-wrap: wrap; background: linear-gradient(transparent, #000a); }
#bottom :is(#remarks, #track) { position: relative; width: 100%; padding: 0; background: none; }
#bottom #remarks { position: absolute; bottom: 100%; left: 0; text-align: center; pointer-events: none; }
#fading, #remark { display: inline-block; max-width: 88%; padding: 5px 9px; border-radius: 6px; background: #ffd58a; color: #2b1d00; }

#top #sharpening:not([hidden]) { position: absolute; top: 100%; right: clamp(6px, 1.2cqw, 12px); z-index: 1; display: flex; align-items: center; gap: 8px; max-width: 88%; background: #0d1117ee; white-space: normal; }
#fetched { flex: none; width: min(140px, 22cqw); accent-color: var(--held); }
#enough { min-height: 28px; padding: 0 10px; border: 0; border-radius: 5px; background: #2b3441; color: inherit; font: inherit; cursor: pointer; }

/* The thumb's middle stops half its width short of each end, and so do the marks. */
#marks { position: absolute; inset: calc(50% - 4px) 7px; border-radius: 2px; background: var(--held); }
#marks > * { position: absolute; height: 100%; min-width: 2px; }
#marks .gap { background: repeating-linear-gradient(135deg, #ff6b6b 0 2px, #1a0505 2px 6px); }
#marks .run { top: -4px; height: 16px; background: #ffd58a; }
#scrub { position: relative; display: block; width: 100%; height: 26px; margin: 0; appearance: none; background: none; cursor: pointer; touch-action: none; outline: none; }
#scrub::-webkit-slider-thumb { width: 14px; height: 24px; border: 2px solid #1d0b3a; border-radius: 5px; appearance: none; background: #fff; }
#scrub::-moz-range-thumb { box-sizing: border-box; width: 14px; height: 24px; border: 2px solid #1d0b3a; border-radius: 5px; background: #fff; }
#track:has(:focus-visible) #marks { outline: 2px solid #4cc2ff; }
#track[aria-busy=true] #marks { animation: seeking .5s .2s infinite alternate; }
@keyframes seeking { to { opacity: .4; } }

@container (max-width: 640px) { .held #publisher { display: none; } }
/* A narrow player has one row of buttons while it moves. While it is held it has two: moving in time, and then the rest. */
@container (max-width: 480px) {
  #frame:not(.held) #further, #frame[data-zoomed]:not(.held) #quality, .held #delay { display: none; }
  #frame:not(.held) :is(#closer, #save, #full) { order: 1; } /* the factor takes the quality's place, and nothing moves */
  .held #top { flex-wrap: wrap; }
  .held #bottom { gap: 4px; }
  .held #bottom #resume { flex: 1 0 calc(100% - 150px); margin: 0; }
  .held #bottom #sharpen { flex: auto; }
}
@container (max-width: 290px) { #frame:not(.held) :is(#rewind, #closer) { display: none; } } /* a tile of an even grid */
@media (pointer: coarse) { #scrub { height: 36px; } }`;
