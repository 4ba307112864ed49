// <steadycast-player>: one camera, live, or plainly marked as not.
// docs/player.md describes it for those who embed it.

import { MARKUP, STYLE } from './player/look.js';
import { Picture } from './player/picture.js';
import { Watch } from './player/watch.js';
import { LAYER_NAMES, headline, whyReduced, whyStopped } from './player/words.js';

const TOP = LAYER_NAMES.length - 1;
const FIGURES_EVERY = 500; // slow enough to read
const LIFECYCLE = [[window, 'pagehide'], [window, 'pageshow'], [document, 'freeze'], [document, 'resume']];

const style = new CSSStyleSheet();
style.replaceSync(STYLE);

export class SteadycastPlayer extends HTMLElement {
  static observedAttributes = ['camera', 'token', 'paused'];

  #parts = {};
  #picture;
  #watch;
  #live = false;
  #figuresAt = 0;
  #suspended = false;

  constructor() {
    super();
    const root = this.attachShadow({ mode: 'open' });
    root.adoptedStyleSheets = [style];
    root.innerHTML = MARKUP;
    for (const part of root.querySelectorAll('[id]')) this.#parts[part.id] = part;
    const { video, last, quality, still, full } = this.#parts;
    this.#picture = new Picture(video, last, (now, timestamp) => this.#watch?.age(now, timestamp));
    quality.onclick = () => this.press('q');
    still.onclick = () => this.press('s');
    full.onclick = video.ondblclick = () => this.press('f');
    full.hidden = !document.fullscreenEnabled;
    this.addEventListener('keydown', (event) => {
      if (!event.ctrlKey && !event.metaKey && this.press(event.key)) event.preventDefault();
    });
  }

  get camera() { return this.getAttribute('camera') ?? ''; }
  set camera(name) { this.setAttribute('camera', name); }

  /** The relays' addresses, with spaces between. The default is the one that served this module. */
  get relays() { return this.getAttribute('relays') ?? new URL('..', import.meta.url).href; }
  set relays(addresses) { this.setAttribute('relays', addresses); }

  get token() { return this.getAttribute('token') ?? ''; }
  set token(token) { this.setAttribute('token', token); }

  /** The highest layer to ask for, from 0. */
  get maxLayer() { return Math.max(0, Math.min(TOP, +(this.getAttribute('max-layer') ?? TOP) || 0)); }
  set maxLayer(layer) { this.setAttribute('max-layer', layer); }

  /** How watching is going. */
  get state() {
    const now = performance.now();
    return { ...this.#watch?.state(now), ...this.#picture.state(now) };
  }

  /** The browser's own statistics for the session in use. */
  getStats() {
    return this.#watch?.getStats();
  }

  /** The frame on the screen as a PNG File, marked with its camera and capture time. */
  still() {
    return this.#picture.still(this.camera);
  }

  /** Does what a key does, and reports whether it does anything. */
  press(key) {
    const action = {
      f: () => {
        const screen = this.closest('[data-fullscreen]') ?? this;
        return screen.matches(':fullscreen') ? document.exitFullscreen() : screen.requestFullscreen();
      },
      q: () => {
        this.maxLayer = (this.maxLayer + TOP) % (TOP + 1);
        this.dispatchEvent(new Event('change', { bubbles: true }));
      },
      s: () => this.state.shown && this.#saveStill(),
    }[key.toLowerCase()];
    action?.();
    return Boolean(action);
  }

  connectedCallback() {
    for (const [target, type] of LIFECYCLE) target.addEventListener(type, this.#followPage);
    if (!this.#watch) this.#restart();
  }

  disconnectedCallback() {
    for (const [target, type] of LIFECYCLE) target.removeEventListener(type, this.#followPage);
    this.#suspended = false;
    this.#restart();
  }

  // A page's connections stay open while it is frozen or in the back/forward cache, and its
  // video does not play again afterwards. So the player leaves with the page, and starts afresh.
  #followPage = ({ type, persisted }) => {
    if (type === 'pageshow' && !persisted) return;
    this.#suspended = type === 'pagehide' || type === 'freeze';
    this.#restart();
  };

  attributeChangedCallback(name, before, after) {
    if (before === after) return;
    if (name === 'token' && this.#watch && !this.state.denied) this.#watch.renew(after);
    else this.#restart();
  }

  #restart() {
    this.#watch?.close();
    this.#watch = undefined;
    this.#picture.clear();
    this.#parts.frame.className = '';
    this.#write({ badge: '', name: this.camera, figures: '', reduced: '', headline: '', cause: '' });
    if (this.hasAttribute('paused')) {
      this.#write({ headline: 'Paused', cause: this.getAttribute('paused') });
    } else if (!globalThis.RTCRtpScriptTransform) {
      this.#write({ headline: 'This browser is too old', cause: 'It cannot hold back late frames. Use a current Chrome, Edge or Firefox.' });
    } else if (this.isConnected && this.camera && !this.#suspended) {
      this.#start();
    }
  }

  #start() {
    this.#watch = new Watch({
      camera: this.camera,
      relays: this.relays.split(/\s+/).filter(Boolean).map((address) => address.replace(/\/$/, '')),
      token: this.token,
      onTrack: (track) => this.#picture.play(track),
      onTick: (now) => this.#refresh(now),
    });
  }

  #refresh(now) {
    this.#watch.prefer({ maxLayer: this.hasAttribute('thumbnail') ? 0 : this.maxLayer, reports: this.hasAttribute('reports') });
    const state = this.state;
    const { live, shown, layer, height, age } = state;
    const changed = live !== this.#live;
    this.#live = live;
    this.#parts.frame.className = live ? 'live' : shown ? 'stale' : '';
    this.#parts.still.disabled = !shown;
    this.#write({
      badge: live ? 'LIVE' : shown ? 'NOT LIVE' : '',
      headline: headline(state),
      cause: live ? '' : whyStopped(state),
      reduced: live ? whyReduced(state) : '',
      quality: this.maxLayer === TOP ? 'Auto' : `Up to ${LAYER_NAMES[this.maxLayer]}`,
    });
    if (changed || now - this.#figuresAt >= FIGURES_EVERY) {
      this.#figuresAt = now;
      const liveFigures = () => [LAYER_NAMES[layer], `${height}p`, `${Math.round(age)} ms old`].filter(Boolean).join(' · ');
      this.#write({ figures: live ? liveFigures() : Number.isFinite(age) ? `${(age / 1000).toFixed(1)} s old` : '' });
    }
    if (changed) this.dispatchEvent(new Event(live ? 'live' : 'stopped'));
  }

  // Text that has not changed is left alone, or a screen reader would repeat it.
  #write(texts) {
    for (const [id, text] of Object.entries(texts)) {
      if (this.#parts[id].textContent !== text) this.#parts[id].textContent = text;
    }
  }

  async #saveStill() {
    const file = await this.still();
    const href = URL.createObjectURL(file);
    Object.assign(document.createElement('a'), { href, download: file.name }).click();
    setTimeout(() => URL.revokeObjectURL(href), 60_000);
  }
}

customElements.define('steadycast-player', SteadycastPlayer);
