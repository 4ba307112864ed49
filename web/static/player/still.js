// What goes before the time, in the strip and in the name.
const WORDS = { capture: ['', ''], arrival: ['captured some time before ', 'before_'], recorded: ['a recording, played at ', 'played_'] };

/** Returns a frame as a PNG file, with its camera and what is known of its time in the name and in a strip below. */
export async function still(camera, { image, basis = 'arrival', delayed = false, publisher, earliest, drawn = Date.now(), remark = '' }) {
  const time = new Date(basis === 'arrival' ? drawn : earliest).toISOString(); // "before" needs the latest that it can have been
  const [words, prefix] = WORDS[basis];
  const late = delayed ? `   DELAYED ${((drawn - earliest) / 1000).toFixed(1)} s` : '';
  const { width, height } = image;
  const strip = Math.max(16, Math.round(height / 24));
  const canvas = Object.assign(document.createElement('canvas'), { width, height: height + strip });
  const pen = canvas.getContext('2d');
  pen.fillRect(0, height, width, strip);
  pen.drawImage(image, 0, 0);
  Object.assign(pen, { fillStyle: '#fff', font: `${0.6 * strip}px sans-serif`, textBaseline: 'middle' });
  pen.fillText(`${camera}   ${words}${time}${late}${publisher ? `   from ${publisher}` : ''}${remark && `   ${remark}`}`, strip / 2, height + strip / 2, width - strip);
  const png = await new Promise((resolve) => canvas.toBlob(resolve));
  return new File([png], `${camera}_${prefix}${time.replaceAll(':', '')}${delayed ? '_delayed' : ''}.png`, { type: 'image/png' });
}

export function saveFile(file) {
  const href = URL.createObjectURL(file);
  Object.assign(document.createElement('a'), { href, download: file.name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
