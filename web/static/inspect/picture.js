// @ts-check
// A frame as a JPEG, for a request's JSON.

/**
 * Promises the first of some qualities that is small enough, or else the last.
 * @param {ImageBitmap} image
 * @param {{side: number, bytes: number, qualities: number[]}} limits
 */
export async function jpegOf(image, { side, bytes, qualities }) {
  const scale = Math.min(1, side / Math.max(image.width, image.height));
  const canvas = new OffscreenCanvas(Math.round(scale * image.width), Math.round(scale * image.height));
  Object.assign(/** @type {OffscreenCanvasRenderingContext2D} */ (canvas.getContext('2d')), { imageSmoothingQuality: 'high' }).drawImage(image, 0, 0, canvas.width, canvas.height);
  let jpeg = new Blob();
  for (const quality of qualities) {
    jpeg = await canvas.convertToBlob({ type: 'image/jpeg', quality });
    if (jpeg.size <= bytes) break;
  }
  return jpeg;
}

/**
 * @param {Blob} blob
 * @returns {Promise<string>}
 */
export const base64Of = (blob) => new Promise((resolve, reject) => {
  const reader = Object.assign(new FileReader(), { onerror: reject, onload: () => resolve(String(reader.result).split(',')[1]) });
  reader.readAsDataURL(blob);
});

/** Returns 128 random bits, by which a request that is made twice counts once. */
export const newID = () => [...crypto.getRandomValues(new Uint8Array(16))].map((byte) => byte.toString(16).padStart(2, '0')).join('');
