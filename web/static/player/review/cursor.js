// @ts-check

/** @import { Picture, Pictures } from './pictures.js' */

/** Which held frame is shown. It moves only as that frame is painted, so a picture never has another's time. */
export class Cursor {
  /** Whether the frame last asked for could not be decoded. */
  failed = false;
  #pictures;
  #paint;
  /** @type {Promise<void> | undefined} */
  #moving;
  #closed = false;

  /**
   * @param {Pick<Pictures, 'lend' | 'close'>} pictures
   * @param {number} index Of the frame that is shown already.
   * @param {(picture: Picture) => void} paint
   */
  constructor(pictures, index, paint) {
    this.#pictures = pictures;
    this.#paint = paint;
    this.shown = index;
    this.wanted = index;
  }

  /**
   * Settles once a frame is shown, or one that was asked for later. Those asked for in between are not decoded.
   * @param {number} index
   */
  async moveTo(index) {
    this.wanted = index;
    while (!this.#closed && (this.#moving || this.wanted !== this.shown)) {
      await (this.#moving ??= this.#move(this.wanted).finally(() => { this.#moving = undefined; }));
    }
  }

  close() {
    this.#closed = true;
    return this.#pictures.close();
  }

  /** @param {number} index */
  async #move(index) {
    const by = index - this.shown;
    const stepping = Math.abs(by) <= 5; // a key that repeats gets ahead of the decoder
    try {
      await this.#pictures.lend(index, stepping ? Math.sign(by) : 0, (picture) => {
        if (this.#closed) return;
        [this.shown, this.failed] = [index, false];
        this.#paint(picture);
      });
    } catch {
      this.failed = true;
      if (this.wanted === index) this.wanted = this.shown;
    }
  }
}
