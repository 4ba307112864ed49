// Plots of a relay's view of one viewer's link, over the last minute or two.

import { el, formatRate } from './page.js';
import { LAYER_NAMES } from './player/words.js';

const LONGEST_GAP = 2500; // a line is broken where samples are further apart
const MARGIN = { left: 62, right: 4, top: 8, bottom: 8 };

const colour = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);

/** The least of 1, 2, 3, 4, 6, 8 times a power of ten that is at least `value`. */
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 3, 4, 6, 8, 10].find((digit) => digit * power >= value) * power;
}

const CHARTS = [
  {
    title: 'Capacity',
    height: 150,
    ticks: (most) => [0, 0.5, 1].map((share) => share * roundUp(Math.max(most * 1.05, 1e6))),
    label: (rate) => (rate ? formatRate(rate) : '0'),
    series: [
      { name: 'true', colour: 'faint', value: (s) => s.link, fill: true },
      { name: 'GCC target', colour: 'fair', value: (s) => s.target || undefined },
      { name: 'measured', colour: 'accent', value: (s) => s.capacity || undefined },
    ],
  },
  {
    title: 'Delay trend',
    height: 110,
    ticks: (most) => [-1, 0, 1].map((sign) => sign * roundUp(Math.max(most, 20))),
    label: (ms) => `${ms} ms`,
    series: [
      { name: 'threshold', colour: 'bad', value: (s) => s.threshold_ms },
      { name: 'trend', colour: 'accent', value: (s) => s.trend_ms },
    ],
  },
  {
    title: 'Queue',
    height: 70,
    ticks: (most) => [0, roundUp(Math.max(most, 100))],
    label: (ms) => `${ms} ms`,
    series: [{ colour: 'fair', value: (s) => s.queue_ms, fill: true }],
  },
  {
    title: 'Layer sent',
    height: 90,
    ticks: () => [-1, 0, 1, 2],
    label: (layer) => LAYER_NAMES[layer] ?? 'None',
    series: [{ colour: 'good', value: (s) => s.layer, fill: true, steps: true }],
  },
];

/**
 * Fills `parent` with plots of the last `span` milliseconds. Returns a function
 * that draws samples in them: each is a Status, with `at` and perhaps `link`,
 * the true capacity.
 */
export function linkPlots(parent, span) {
  const figures = CHARTS.map((chart) => ({ chart, caption: el('figcaption'), canvas: el('canvas', { role: 'img', 'aria-label': chart.title, style: `height: ${chart.height}px` }) }));
  const axis = el('div', { className: 'ago' }, ...[`${span / 1000} s ago`, `${span / 2000} s`, 'now'].map((time) => el('span', {}, time)));
  parent.replaceChildren(...figures.map(({ caption, canvas }) => el('figure', { className: 'plot' }, caption, canvas)), axis);
  return (samples, now) => {
    const recent = samples.filter(({ at }) => now - at <= span);
    for (const { chart, caption, canvas } of figures) {
      const series = chart.series.filter(({ value }) => recent.some((s) => value(s) !== undefined));
      const legend = series.filter(({ name }) => name).map((s) => el('span', {}, el('i', { style: `background: var(--${s.colour})` }), s.name));
      caption.replaceChildren(el('b', {}, chart.title), ...legend);
      draw(canvas, chart, series, recent, (at) => 1 - (now - at) / span);
    }
  };
}

function draw(canvas, chart, series, samples, along) {
  const { clientWidth: width, clientHeight: height } = canvas;
  canvas.width = width * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  const pen = canvas.getContext('2d');
  pen.scale(devicePixelRatio, devicePixelRatio);

  const ticks = chart.ticks(Math.max(0, ...series.flatMap(({ value }) => samples.map((s) => Math.abs(value(s) ?? 0)))));
  const [low, high] = [ticks[0], ticks.at(-1)];
  const x = (at) => MARGIN.left + along(at) * (width - MARGIN.left - MARGIN.right);
  const y = (value) => MARGIN.top + ((high - value) / (high - low)) * (height - MARGIN.top - MARGIN.bottom);

  Object.assign(pen, { font: '12px system-ui, sans-serif', textAlign: 'right', textBaseline: 'middle', lineWidth: 1.6, lineJoin: 'round' });
  for (const tick of ticks) {
    pen.fillStyle = colour('line');
    pen.fillRect(MARGIN.left, Math.round(y(tick)), width, 1);
    pen.fillStyle = colour('faint');
    pen.fillText(chart.label(tick), MARGIN.left - 8, y(tick));
  }
  for (const { value, fill, steps, colour: name } of series) {
    pen.strokeStyle = colour(name);
    pen.fillStyle = `${colour(name)}22`;
    for (const run of runs(samples.filter((s) => value(s) !== undefined))) {
      pen.beginPath();
      run.forEach((sample, i) => {
        if (steps && i) pen.lineTo(x(sample.at), y(value(run[i - 1])));
        pen.lineTo(x(sample.at), y(value(sample)));
      });
      pen.stroke();
      if (!fill) continue;
      pen.lineTo(x(run.at(-1).at), y(low));
      pen.lineTo(x(run[0].at), y(low));
      pen.fill();
    }
  }
}

/** Splits samples wherever some are missing. */
function runs(samples) {
  const all = [];
  samples.forEach((sample, i) => {
    if (!i || sample.at - samples[i - 1].at > LONGEST_GAP) all.push([]);
    all.at(-1).push(sample);
  });
  return all;
}
