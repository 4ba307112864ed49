import { painterFor } from './painter.js';
import { uprightSize } from './upright.js';

// H.264 names a profile, but browsers go by the stream's own, and take it as Annex B.
const CODECS = { VP8: 'vp8', H264: 'avc1.42e01f' };

// VP8 is BT.601 (RFC 6386 §9.2) and cannot say so, and Chromium would take it for BT.709. H.264 names its own.
const COLOURS = { VP8: { matrix: 'smpte170m', fullRange: false, primaries: 'bt709', transfer: 'bt709' } };

// A decoder that holds more than the deadline's worth of frames will bring none of them in time.
const MOST_WAITING = 16;

/**
 * Returns what differs between keyframes of different sizes. A layer of H.264 may change its own, which its first bytes give.
 * @param {{codec: string, layer: number}} frame
 * @param {Uint8Array} keyframe
 */
const shapeOf = ({ codec, layer }, keyframe) => `${layer} ${codec === 'H264' ? keyframe.subarray(0, 20).join() : ''}`;

/** Returns the names of the codecs that this browser can decode. */
export async function decodable() {
  const supported = await Promise.all(Object.values(CODECS).map((codec) => VideoDecoder.isConfigSupported({ codec }).catch(() => ({}))));
  return Object.keys(CODECS).filter((_, i) => supported[i].supported);
}

/** A decoder, and the canvas that it draws on. */
export class Screen {
  /** The frame that is on it. */
  shown;
  #pen;
  #prepare;
  #turn = Promise.resolve(); // frames are prepared and drawn one at a time
  #onDecoded;
  #onTaken;
  #config;
  #decoder;
  #codec;
  #shape;
  #waiting = new Map(); // what is known of each frame in the decoder, by its number
  #count = 0;
  #inColour; // a promise of the frame on it, while that is grey

  /** onDecoded is given what is known of a frame, and a function that draws it. onTaken is given each `{chunk, config}` that the decoder takes. */
  constructor(canvas, onDecoded, onTaken) {
    this.#pen = canvas.getContext('2d', { alpha: false });
    this.#prepare = painterFor(this.#pen);
    this.#onDecoded = onDecoded;
    this.#onTaken = onTaken;
  }

  /** Takes a frame `{codec, keyframe, …}` and its bytes. It returns false if a keyframe must come first. */
  decode(frame, data) {
    if (this.#decoder?.state !== 'configured' || frame.codec !== this.#codec || this.#waiting.size >= MOST_WAITING) {
      this.close();
      if (!frame.keyframe) return false;
      this.#codec = frame.codec;
      this.#decoder = new VideoDecoder({ output: (image) => this.#output(image), error: (error) => console.warn(`Failed to decode: ${error}`) });
    }
    // WebKit scales every frame to the size of the first, until it is configured anew.
    if (this.#decoder.state === 'unconfigured' || frame.keyframe && shapeOf(frame, data) !== this.#shape) {
      this.#shape = shapeOf(frame, data);
      this.#config = { codec: CODECS[frame.codec], colorSpace: COLOURS[frame.codec], optimizeForLatency: true };
      this.#decoder.configure(this.#config);
    }
    const timestamp = ++this.#count;
    this.#waiting.set(timestamp, frame);
    try {
      const chunk = new EncodedVideoChunk({ type: frame.keyframe ? 'key' : 'delta', timestamp, data });
      this.#decoder.decode(chunk);
      this.#onTaken({ chunk, config: this.#config });
    } catch (error) { // an exception must not unwind through the module, which called
      console.warn(`Failed to decode: ${error}`);
      this.close();
    }
    return Boolean(this.#decoder);
  }

  #output(image) {
    this.#turn = this.#turn.then(() => this.#offer(image)).catch((error) => console.warn(`Failed to draw: ${error}`)).finally(() => image.close());
  }

  async #offer(image) {
    const paint = await this.#prepare(image);
    const frame = this.#waiting.get(image.timestamp); // none if the decoder has been closed since
    for (const number of this.#waiting.keys()) if (number <= image.timestamp) this.#waiting.delete(number); // some frames give no picture
    if (!frame) return;
    this.#onDecoded(frame, () => {
      const { canvas } = this.#pen;
      const { width, height } = uprightSize(image, frame.rotation);
      if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
      paint(frame.rotation);
      this.#inColour?.then((kept) => kept.close(), () => {});
      this.#inColour = undefined;
      this.shown = { ...frame, width, height, number: image.timestamp };
    });
  }

  /** Takes the colour out of the frame on it. A snapshot still has that. */
  grey() {
    const pen = this.#pen;
    this.#inColour ??= createImageBitmap(pen.canvas);
    Object.assign(pen, { globalCompositeOperation: 'saturation', fillStyle: '#000' });
    pen.fillRect(0, 0, pen.canvas.width, pen.canvas.height);
    pen.globalCompositeOperation = 'source-over';
  }

  snapshot() {
    return this.#inColour?.then((kept) => createImageBitmap(kept)) ?? createImageBitmap(this.#pen.canvas);
  }

  close() {
    if (this.#decoder?.state === 'configured') this.#decoder.close();
    this.#decoder = undefined;
    this.#waiting.clear();
  }
}
