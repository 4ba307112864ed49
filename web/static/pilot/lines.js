// @ts-check
// A phone's two WebSockets. They go to different relays where that can be, so that one's death loses no time.

import { Rota } from '../inspect/rota.js';
import { dial } from '../inspect/socket.js';
import { renewals, token } from '../page.js';

/** @typedef {{relay: string, socket?: WebSocket, heard: number, token: string}} Line `heard` is 0 until it has been admitted. */

// A relay speaks each second.
const [LATE, SILENT] = [2000, 4000];
const PART_AFTER = 30_000; // two lines to one relay
const CLOCK_READINGS = 10;

export class Lines {
  /** Why the last try was refused, if it was. */
  trouble = '';
  /** @type {Line[]} */
  #lines = [];
  #rota = new Rota();
  /** @type {number[]} The relays' clock, less this page's. Each is short by its message's delay. */
  #offsets = [];
  #camera;
  #page;

  /**
   * @param {string} camera
   * @param {{report: () => object, onDirection: (direction: import('./board.js').Direction) => void, onChange: () => void}} page
   */
  constructor(camera, page) {
    this.#camera = camera;
    this.#page = page;
    this.#keep();
    setTimeout(() => this.#keep(), 500); // by when the other relays are known
    setInterval(page.onChange, 500);
    renewals.addEventListener('change', () => this.#renew());
  }

  get connected() {
    return Boolean(this.#preferred());
  }

  now() {
    return performance.now() + Math.max(...this.#offsets);
  }

  /** Tells every relay what the phone has and has shown. */
  report(lines = this.#lines) {
    const preferred = this.#preferred();
    for (const line of lines) {
      if (line.heard && line.socket?.readyState === WebSocket.OPEN) line.socket.send(JSON.stringify({ ...this.#page.report(), standby: line !== preferred }));
    }
  }

  #preferred() {
    return this.#lines.find(({ heard }) => heard && performance.now() - heard < LATE);
  }

  /** Has one line at a time dial again with the new token. */
  #renew() {
    const old = this.#lines.find((line) => line.token !== token);
    if (old && this.#lines.every(({ heard }) => heard)) old.socket?.dispatchEvent(new Event('replace'));
  }

  async #keep() {
    for (;;) {
      const line = { relay: this.#rota.pick(this.#lines[0]?.relay), heard: 0, token };
      this.#lines.push(line);
      const failed = await this.#run(line).catch(() => true);
      this.#lines = this.#lines.filter((other) => other !== line);
      this.report();
      this.#page.onChange();
      if (failed) await this.#rota.fail(line.relay);
    }
  }

  /**
   * Promises, once a line has ended, whether that was its relay's doing.
   * @param {Line} line
   * @returns {Promise<boolean>}
   */
  async #run(line) {
    const socket = line.socket = await dial(`${line.relay}/api/pilot/${this.#camera}`, line.token, SILENT);
    const began = performance.now();
    let silence = 0;
    return new Promise((resolve) => {
      const wait = () => {
        clearTimeout(silence);
        silence = setTimeout(resolve, SILENT, true);
      };
      wait();
      socket.onclose = () => resolve(true);
      socket.addEventListener('replace', () => resolve(false));
      socket.onmessage = ({ data }) => {
        wait();
        this.#hear(line, JSON.parse(data));
        const doubled = line === this.#lines[1] && line.relay === this.#lines[0].relay;
        if (doubled && this.#rota.pick(line.relay) !== line.relay && performance.now() - began > PART_AFTER) resolve(false);
      };
    }).finally(() => {
      clearTimeout(silence);
      Object.assign(socket, { onmessage: null }).close();
    });
  }

  /**
   * @param {Line} line
   * @param {{error?: string, now?: string, direction?: import('./board.js').Direction}} notice
   */
  #hear(line, { error, now, direction }) {
    if (error) this.trouble = error.replace(/^./, (first) => first.toUpperCase());
    if (!now || error) return;
    [line.heard, this.trouble] = [performance.now(), ''];
    this.#offsets = [Date.parse(now) - line.heard, ...this.#offsets].slice(0, CLOCK_READINGS);
    if (direction) this.#page.onDirection(direction);
    this.report([line]);
    this.#page.onChange();
    this.#renew();
  }
}
