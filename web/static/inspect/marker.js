// @ts-check
// Putting a ring on a frame that stands still, with a line of text.

import { el } from '../page.js';
import { moveRing, ringed } from './ring.js';

/** @import { Point } from './ring.js' */

/**
 * @typedef {object} Task
 * @property {string} title
 * @property {string} hint
 * @property {string} placeholder
 * @property {string} verb On the button that confirms.
 * @property {number} maxLength
 * @property {ImageBitmap} image
 * @property {Promise<ImageBitmap | undefined>} [sharper] The same frame, to take its place.
 * @property {Point} [point] Where the ring starts.
 * @property {string} [text]
 */

const ARROWS = new Map([['ArrowLeft', [-1, 0]], ['ArrowRight', [1, 0]], ['ArrowUp', [0, -1]], ['ArrowDown', [0, 1]]]);
const STEP = 0.01;
const SHOWN_WIDTH = 1920; // a small layer is enlarged to fill the dialog

const within = (/** @type {number} */ share) => Math.max(0, Math.min(1, share));

/** Returns a text without what a relay refuses in one: line breaks, and the invisible characters that come with pasting. */
export const oneLine = (/** @type {string} */ text) => text.replace(/[\p{Cc}\p{Zl}\p{Zp}]/gu, ' ').replace(/(?![\p{Join_Control}\u{e0020}-\u{e007f}])\p{Cf}/gu, '').trim();

/** @type {{text: string, end: string, listening: AbortController} | undefined} */
let typedAhead;

function takeTyping() {
  const typed = typedAhead;
  typed?.listening.abort();
  typedAhead = undefined;
  return typed;
}

/** Keeps what is typed for the next dialog, whose frame may take a moment, since the page would act on it. Returns what gives that up. */
export function holdTyping() {
  if (typedAhead) return () => {};
  const typed = typedAhead = { text: '', end: '', listening: new AbortController() };
  addEventListener('keydown', (event) => {
    const { key, target, ctrlKey, metaKey, repeat } = event;
    const [isText, isEnd] = [[...key].length === 1, ['Enter', 'Escape'].includes(key)];
    const isShortcut = (ctrlKey || metaKey) && !event.getModifierState('AltGraph');
    if (typed.end || isShortcut || !(isText || isEnd || key === 'Backspace') || /** @type {Element} */ (target).matches?.('input')) return;
    event.preventDefault();
    event.stopImmediatePropagation();
    if (repeat) return;
    if (isEnd) typed.end = key;
    else typed.text = isText ? typed.text + key : [...typed.text].slice(0, -1).join('');
  }, { capture: true, signal: typed.listening.signal });
  return () => {
    if (typedAhead === typed) takeTyping();
  };
}

/**
 * Promises the point and the text, or nothing if the person gives up.
 * @param {Task} task
 * @returns {Promise<Point & {text: string} | undefined>}
 */
export function mark({ title, hint, placeholder, verb, maxLength, image, sharper, point = { x: 0.5, y: 0.5 }, text = '' }) {
  const typed = takeTyping();
  if (typed?.end === 'Escape') return Promise.resolve(undefined);
  if (document.querySelector('#marker[open]')) return Promise.resolve(undefined); // it was asked for twice, as by a double click
  const canvas = el('canvas');
  const draw = (/** @type {ImageBitmap | undefined} */ picture) => {
    if (!picture) return;
    const scale = Math.max(1, SHOWN_WIDTH / Math.max(picture.width, picture.height));
    Object.assign(canvas, { width: scale * picture.width, height: scale * picture.height }).getContext('2d').drawImage(picture, 0, 0, canvas.width, canvas.height);
  };
  draw(image);
  sharper?.then(draw);

  const figure = Object.assign(ringed(canvas, point), { tabIndex: 0, role: 'application', ariaLabel: 'The frame. The arrow keys move the ring.' });
  const input = el('input', { id: 'marker-text', value: (text + (typed?.text ?? '')).slice(0, maxLength), placeholder, maxLength, ariaLabel: placeholder, autocomplete: 'off' });
  const confirm = el('button', { id: 'marker-confirm', className: 'primary' }, verb);
  const dialog = el('dialog', { id: 'marker', className: 'card', ariaLabel: title },
    el('p', {}, el('b', {}, title), ' ', el('span', { className: 'faint' }, hint)), figure,
    el('form', { method: 'dialog' }, input, confirm, el('button', {}, 'Cancel')));
  const move = (/** @type {number} */ x, /** @type {number} */ y) => moveRing(figure, point = { x: within(x), y: within(y) });

  figure.onclick = ({ clientX, clientY }) => {
    const { left, top, width, height } = canvas.getBoundingClientRect();
    move((clientX - left) / width, (clientY - top) / height);
    input.focus();
  };
  // The second half of a double click on the button that opened this lands on whatever is now under it.
  let pressed = false;
  for (const type of ['mousedown', 'click']) {
    dialog.addEventListener(type, (/** @type {MouseEvent} */ event) => {
      pressed ||= event.detail < 2;
      if (pressed) return;
      event.preventDefault();
      event.stopPropagation();
    }, true);
  }
  dialog.onkeydown = (/** @type {KeyboardEvent} */ event) => {
    event.stopPropagation(); // or the page would take it for its own
    const arrow = (event.target === figure || !input.value) && ARROWS.get(event.key);
    if (arrow) move(point.x + STEP * arrow[0], point.y + STEP * arrow[1]);
  };
  // At keydown, the rest of the stroke would press the button that opened this.
  figure.onkeypress = (/** @type {KeyboardEvent} */ { key }) => {
    if (key === 'Enter') confirm.click();
  };
  document.body.append(dialog);
  dialog.showModal();
  (matchMedia('(pointer: coarse)').matches ? figure : input).focus(); // a phone's keyboard would cover the frame
  return new Promise((resolve) => {
    confirm.onclick = () => resolve({ ...point, text: oneLine(input.value) }); // `close` comes later, and the page may be gone by then
    dialog.onclose = () => {
      dialog.remove();
      resolve(undefined);
    };
    if (typed?.end) confirm.click();
  });
}
