// @ts-check
// A phone sends its pixels as its sensor took them, and says by how much to turn them.

/** @typedef {VideoFrame | ImageBitmap | ImageData | OffscreenCanvas} Picture */

/** @type {OffscreenCanvas | undefined} */
let sideways;
/** @type {OffscreenCanvas | undefined} */
let turned;

/**
 * Returns a picture's size once it is upright.
 * @param {Picture} picture
 * @param {number} rotation In degrees clockwise.
 */
export function uprightSize(picture, rotation = 0) {
  const [width, height] = 'displayWidth' in picture ? [picture.displayWidth, picture.displayHeight] : [picture.width, picture.height];
  return rotation % 180 ? { width: height, height: width } : { width, height };
}

/**
 * Returns a picture upright. One that had to be turned is valid until the next call.
 * @param {Picture} picture
 * @param {number} rotation In degrees clockwise.
 * @returns {Picture}
 */
export function upright(picture, rotation = 0) {
  if (!rotation) return picture;
  const { width, height } = uprightSize(picture);
  if (picture instanceof ImageData) { // a pen does not turn what is put
    sideways = fitted(sideways, picture);
    put(penOf(sideways), picture);
    picture = sideways;
  }
  turned = fitted(turned, uprightSize(picture, rotation));
  const pen = penOf(turned);
  pen.setTransform(new DOMMatrix().translate(turned.width / 2, turned.height / 2).rotate(rotation));
  pen.drawImage(picture, -width / 2, -height / 2);
  return turned;
}

/**
 * Draws a picture of any kind at a canvas's corner.
 * @param {CanvasDrawImage & CanvasImageData} pen
 * @param {Picture} picture
 */
export function put(pen, picture) {
  if (picture instanceof ImageData) pen.putImageData(picture, 0, 0);
  else pen.drawImage(picture, 0, 0);
}

/** @type {(canvas: OffscreenCanvas | undefined, size: {width: number, height: number}) => OffscreenCanvas} */
const fitted = (canvas, { width, height }) => (canvas?.width === width && canvas.height === height ? canvas : new OffscreenCanvas(width, height));

/** @param {OffscreenCanvas} canvas */
const penOf = (canvas) => /** @type {OffscreenCanvasRenderingContext2D} */ (canvas.getContext('2d', { alpha: false }));
