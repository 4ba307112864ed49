/** Returns a frame as a PNG file, with its camera and capture time in the name and in a strip below. */
export async function still(camera, { image, captured }) {
  const time = (captured ?? new Date()).toISOString();
  const { width, height } = image;
  const strip = Math.max(16, Math.round(height / 24));
  const canvas = Object.assign(document.createElement('canvas'), { width, height: height + strip });
  const pen = canvas.getContext('2d');
  pen.fillRect(0, height, width, strip);
  pen.drawImage(image, 0, 0);
  Object.assign(pen, { fillStyle: '#fff', font: `${0.6 * strip}px sans-serif`, textBaseline: 'middle' });
  pen.fillText(`${camera}   ${captured ? '' : 'captured some time before '}${time}`, strip / 2, height + strip / 2, width - strip);
  const png = await new Promise((resolve) => canvas.toBlob(resolve));
  return new File([png], `${camera}_${captured ? '' : 'before_'}${time.replaceAll(':', '')}.png`, { type: 'image/png' });
}
