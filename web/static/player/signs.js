// The badge belongs to the page, and cannot change while the page is busy. So the worker has signs
// of its own, which lie over the badge. The page hides each once the badge says as much.
// The sentry has a second set, for when the worker is held up as well.

// A timer does not count a sleep, so none is longer than this while the picture is in colour.
const LOOK_EVERY = 50;

// Each has its sign, words, paper and ink.
const LOOKS = {
  near: ['near', 'NEAR LIVE', '#ffd58a', '#2b1d00'],
  stale: ['stale', 'NOT LIVE', '#ff6b6b', '#2b0505'],
  arrival: ['unproved', 'STREAMING', '#d5dbe3', '#0d1117'],
  delayed: ['unproved', 'DELAYED', '#ff9f43', '#2b1400'],
  recorded: ['unproved', 'RECORDING', '#d5dbe3', '#0d1117'],
};
const SIGNS = ['near', 'unproved', 'stale'];

/** Makes their canvases, in the page. They have twice the pixels that they cover. */
export const makeSigns = () => SIGNS.map((sign) => Object.assign(document.createElement('canvas'), { className: `${sign}-sign`, width: 192, height: 54 }));

/** Paints them, in another thread. */
export class Signs {
  #pens;
  #look = 'live';
  #timer;

  constructor(canvases) {
    this.#pens = canvases.map((canvas) => canvas.getContext('2d', { willReadFrequently: true })); // so it asks the page for no GPU
    this.#show('stale'); // a canvas's first picture, and its font, may need the page
  }

  /** Shows what a frame counts as, from now until the next. `lead` was the wall clock's at its drawing. */
  follow(basis, liveUntil, movingUntil, lead, onStop) {
    clearTimeout(this.#timer);
    const time = Math.max(performance.now(), Date.now() - lead);
    const [look, until] = time < liveUntil ? ['live', liveUntil] : time < movingUntil ? [basis === 'capture' ? 'near' : basis, movingUntil] : ['stale'];
    this.#show(look);
    if (until) this.#timer = setTimeout(() => this.follow(basis, liveUntil, movingUntil, lead, onStop), Math.min(LOOK_EVERY, Math.ceil(until - time)));
    else onStop?.();
  }

  close() {
    clearTimeout(this.#timer);
  }

  #show(look) {
    if (look === this.#look) return;
    this.#look = look;
    const [sign, words, paper, ink] = LOOKS[look] ?? [];
    this.#pens.forEach((pen, i) => {
      const { width, height } = pen.canvas;
      pen.clearRect(0, 0, width, height);
      if (SIGNS[i] !== sign) return;
      pen.fillStyle = paper;
      pen.fillRect(0, 0, width, height);
      Object.assign(pen, { fillStyle: ink, font: 'bold 24px sans-serif', textAlign: 'center', textBaseline: 'middle' });
      pen.fillText(words, width / 2, height / 2);
    });
  }
}
