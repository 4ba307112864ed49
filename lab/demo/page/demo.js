// The demo's page. The picture comes through the emulated network; the
// controls go straight to the demo.

import { pressesButton } from '../static/player.js';
import { byId, el, formatRate, poll, refill } from '../static/page.js';
import { linkPlots } from '../static/plots.js';

const SPAN = 60_000;

const player = byId('player');
const slider = Object.assign(byId('capacity'), { min: Math.log10(200e3), max: Math.log10(10e6) });
const drawPlots = linkPlots(byId('plots'), SPAN);
let samples = [];
let network = {};

function choose(place, capacity) {
  return fetch('network', { method: 'PUT', body: JSON.stringify({ place, capacity }) });
}

for (const button of byId('places').children) button.onclick = () => choose(button.value, 0);
slider.oninput = () => choose(network.place, +(10 ** slider.value).toPrecision(2));
addEventListener('keydown', (event) => {
  if (event.defaultPrevented || event.ctrlKey || event.metaKey || pressesButton(event)) return;
  if (event.target === slider && event.key.length > 1) return; // the arrows are its own
  if (player.press(event.key, event)) event.preventDefault();
});

function showNetwork() {
  for (const button of byId('places').children) button.ariaPressed = button.value === network.place;
  if (!slider.matches(':active, :focus-visible')) slider.value = Math.log10(network.capacity);
  byId('rate').value = formatRate(network.capacity);
}

const CONDITIONS = {
  running: ['good', '● Running'],
  killed: ['bad', '● Killed, for 10 s'],
  paused: ['bad', '● Paused, for 8 s'],
  upgrading: ['fair', '● Handing over'],
};

function relayCard({ url, door, condition }, index, cameras) {
  const { relay, standby } = player.state;
  const chips = [
    [relay === door, 'you', 'You'],
    [standby === door, 'you standby', 'Your standby'],
    ...cameras.map((camera) => [camera.relay === url, '', camera.name]),
    ...cameras.map((camera) => [camera.standby === url, 'standby', camera.name]),
  ].filter(([here]) => here).map(([, kind, name]) => el('span', { className: `chip ${kind}`, title: kind.includes('standby') ? 'Connected, and silent until needed' : '' }, name));
  const fault = (verb) => el('button', {
    'data-key': `${verb} ${index}`,
    disabled: condition !== 'running',
    onclick: () => fetch(`relays/${index}/${verb.toLowerCase()}`, { method: 'POST' }),
  }, verb);
  const [className, words] = CONDITIONS[condition];
  return el('div', { className: `card relay ${condition} ${relay === door ? 'serving' : ''}` },
    el('div', {}, el('b', {}, `Relay ${'ABC'[index]}`), el('span', { className }, words)),
    el('div', {}, ...chips),
    el('div', {}, fault('Kill'), fault('Pause'), fault('Upgrade')));
}

function showPlots() {
  const now = performance.now();
  const { moving, layer, report } = player.state;
  samples = [...samples.filter(({ at }) => now - at <= SPAN), { ...report, at: now, link: network.capacity, layer: moving ? layer : -1 }];
  drawPlots(samples, now);
}

poll(200, async () => {
  const response = await fetch('state').catch(() => {
    throw new Error('The demo has stopped. Start it again with: go run ./cmd/steadycast demo');
  });
  const { relays, cameras, ...state } = await response.json();
  network = state.network;
  if (!player.camera) {
    Object.assign(player, { relays: relays.map(({ door }) => door).join(' '), camera: cameras[0].name });
    byId('wall-link').href = `wall#${new URLSearchParams(cameras.map(({ name }) => ['wall', name]))}`;
  }
  showNetwork();
  refill(byId('relays'), relays.map((relay, index) => relayCard(relay, index, cameras)));
  showPlots();
});
