import { captions } from './telemetry.js';

// What goes before the time, in the strip and in the name.
const WORDS = { capture: ['', ''], arrival: ['captured some time before ', 'before_'], recorded: ['a recording, played at ', 'played_'] };

/** Returns a frame as a PNG file, with its camera and what is known of its time in the name and in a strip below. */
export async function still(camera, { image, basis = 'arrival', delayed = false, publisher, earliest, drawn = Date.now(), remark = '', suffix = '', ...frame }) {
  const time = new Date(basis === 'arrival' ? drawn : earliest).toISOString(); // "before" needs the latest that it can have been
  const [words, prefix] = WORDS[basis];
  const late = delayed ? `   DELAYED ${((drawn - earliest) / 1000).toFixed(1)} s` : '';
  const [{ width, height }, { telemetry }] = [image, frame];
  const strip = Math.max(16, Math.round(height / 24));
  const canvas = document.createElement('canvas');
  const font = `${0.6 * strip}px sans-serif`;
  const pen = Object.assign(canvas.getContext('2d'), { font });
  const lines = telemetry ? wrap(pen, captions(telemetry), width - strip) : [];
  Object.assign(canvas, { width, height: height + strip * (1 + lines.length) });
  pen.fillRect(0, height, width, canvas.height);
  pen.drawImage(image, 0, 0);
  Object.assign(pen, { fillStyle: '#fff', font, textBaseline: 'middle' });
  pen.fillText(`${camera}   ${words}${time}${late}${publisher ? `   from ${publisher}` : ''}${remark && `   ${remark}`}`, strip / 2, height + strip / 2, width - strip);
  lines.forEach((line, i) => pen.fillText(line, strip / 2, height + strip * (i + 1.5), width - strip));
  const png = await new Promise((resolve) => canvas.toBlob(resolve));
  if (!png) throw new Error('This browser could not make its file.');
  return new File([png], `${camera}_${prefix}${time.replaceAll(':', '')}${delayed ? '_delayed' : ''}${suffix}.png`, { type: 'image/png' });
}

function wrap(pen, texts, width) {
  const lines = [];
  for (const text of texts) {
    const longer = `${lines.at(-1)}   ${text}`;
    if (lines.length && pen.measureText(longer).width <= width) lines[lines.length - 1] = longer;
    else lines.push(text);
  }
  return lines;
}
