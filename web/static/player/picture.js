import { DEADLINE } from './gate.js';

// A longer gap between frames is a freeze, even if the last one is still fresh.
const LONGEST_GAP = 250;

/** What is on the screen, and how old it is. */
export class Picture {
  #video;
  #last;
  #shown; // {at, captured}

  /** `ageOf(now, timestamp)` bounds a frame's age. The canvas lies behind the video. */
  constructor(video, canvas, ageOf) {
    this.#video = video;
    this.#last = canvas;
    const onFrame = (now, { rtpTimestamp, expectedDisplayTime }) => {
      const at = Math.max(now, expectedDisplayTime);
      if (video.srcObject) this.#shown = { at, captured: at - ageOf(at, rtpTimestamp) };
      video.requestVideoFrameCallback(onFrame);
    };
    video.requestVideoFrameCallback(onFrame);
  }

  /** Changes to another session's track, or to none. The last frame stays until a new one covers it. */
  play(track) {
    this.#keep();
    this.#video.srcObject = track ? new MediaStream([track]) : null;
  }

  /** Forgets the last frame, which is another camera's. */
  clear() {
    this.#video.srcObject = null;
    this.#last.width = this.#last.height = 0;
    this.#shown = undefined;
  }

  state(now) {
    if (!this.#shown) return { live: false, shown: false };
    const { at, captured } = this.#shown;
    const live = now - at <= LONGEST_GAP && now - captured <= DEADLINE;
    const height = this.#video.videoHeight || this.#last.height;
    return { live, shown: true, age: (live ? at : now) - captured, height };
  }

  /** Returns the frame as a PNG file, with its camera and capture time in the name and in a strip below. */
  async still(camera) {
    const captured = new Date(Date.now() - (performance.now() - this.#shown.captured)).toISOString();
    this.#keep();
    const { width, height } = this.#last;
    const strip = Math.max(16, Math.round(height / 24));
    const canvas = new OffscreenCanvas(width, height + strip);
    const pen = canvas.getContext('2d');
    pen.fillRect(0, height, width, strip);
    pen.drawImage(this.#last, 0, 0);
    Object.assign(pen, { fillStyle: '#fff', font: `${0.6 * strip}px sans-serif`, textBaseline: 'middle' });
    pen.fillText(`${camera}   ${captured}`, strip / 2, height + strip / 2, width - strip);
    return new File([await canvas.convertToBlob()], `${camera}_${captured.replaceAll(':', '')}.png`, { type: 'image/png' });
  }

  #keep() {
    const { videoWidth: width, videoHeight: height, readyState } = this.#video;
    if (readyState < HTMLMediaElement.HAVE_CURRENT_DATA) return;
    Object.assign(this.#last, { width, height }).getContext('2d').drawImage(this.#video, 0, 0);
  }
}
