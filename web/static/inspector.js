// The inspector's page: a list of cameras, and a wall of their pictures.

import './player.js';
import { byId, el, homeRelays, learnAllRelays, learnRelays, listCameras, poll, refill, settings, token } from './page.js';
import { loading } from './player/watch.js';
import { Thrift } from './thrift.js';

const MAX_LISTED = 100; // the list shares the link with the video
const HEAD_START = 250; // for a camera that the link names, ahead of the list

let cameras = []; // [{name, relays}]
let complete = true; // no relay's cameras are missing from them
let focused = settings.get('camera');
const kept = new Set(settings.getAll('wall')); // on the wall even when not focused
let maxLayer = settings.get('max-layer'); // for all cameras, since it is the link that is metered
const players = new Map();
const thrift = new Thrift();
let lastUsed = []; // the relays of the last picture that moved

loading.addEventListener('change', () => loading.outdated && location.reload());

const listed = () => cameras.filter(({ name }) => name.toLowerCase().includes(byId('filter').value.toLowerCase()));

function focus(name) {
  focused = name;
  render();
}

function toggleKept(name) {
  if (!kept.delete(name)) kept.add(name);
  render();
}

function step(by) {
  const names = listed().map(({ name }) => name);
  if (names.length) focus(names.at((names.indexOf(focused) + by) % names.length));
}

function render() {
  refill(byId('cameras'), listed().slice(0, MAX_LISTED).map(listItem));
  renderWall();
  // The address brings the same wall back.
  const choices = [['camera', focused], ...[...kept].map((name) => ['wall', name]), ['max-layer', maxLayer], ['token', token]];
  const address = new URLSearchParams(choices.filter(([, value]) => value));
  history.replaceState(null, '', `${location.pathname}#${address}`);
}

function listItem({ name }) {
  const label = `Keep ${name} on the wall`;
  return el('li', {},
    el('button', { 'data-key': name, 'aria-pressed': name === focused, onclick: () => focus(name) }, name),
    el('button', { 'data-key': label, 'aria-pressed': kept.has(name), 'aria-label': label, title: label, onclick: () => toggleKept(name) },
      kept.has(name) ? '✓' : '+'));
}

// The other pictures are held to the base layer, so the focused one gets all
// the room that is left, and the feeds do not compete for it.
function renderWall() {
  const playing = [...players.values()].find(({ state }) => state.moving)?.state;
  if (playing) lastUsed = [playing.relay, playing.standby].filter(Boolean);
  for (const [name, player] of players) {
    if (name === focused || kept.has(name)) continue;
    player.remove();
    players.delete(name);
  }
  for (const { name, relays } of cameras) {
    if (name !== focused && !kept.has(name)) continue;
    if (!players.has(name)) players.set(name, el('steadycast-player', { camera: name, token, onclick: () => focus(name) }));
    const player = players.get(name);
    if (!player.isConnected) byId('wall').append(Object.assign(player, { relays: relays.join(' ') }));
    // The list may be from before some relays died and others came back. Those that a player is told of later, it tries last.
    player.relays = [...new Set([...relays, ...lastUsed])].join(' ');
  }
  let others = 0;
  for (const [name, player] of players) {
    player.classList.toggle('focused', name === focused);
    player.toggleAttribute('thumbnail', name !== focused);
    if (maxLayer) player.maxLayer = maxLayer;
    if (name !== focused && ++others > thrift.allowed) player.setAttribute('paused', 'To leave room for the main picture.');
    else player.removeAttribute('paused');
  }
}

async function fetchCameras() {
  const find = byId('filter').value;
  const query = new URLSearchParams([['find', find], ['limit', MAX_LISTED], ...[focused ?? '', ...kept].map((name) => ['also', name])]);
  await listCameras(query, (found, whole) => {
    if (find !== byId('filter').value) return; // a later search has overtaken it
    [cameras, complete] = [found, whole];
    byId('incomplete').hidden = complete;
    render();
  });
}

byId('filter').oninput = () => {
  render();
  fetchCameras().catch(() => {}); // the next poll reports a failure
};

setInterval(() => {
  if (document.hidden || !players.has(focused)) return; // a hidden tab shows no frames
  const unlisted = !cameras.some(({ name }) => name === focused);
  thrift.observe(performance.now(), { ...players.get(focused).state, unlisted }, players.size - 1);
  renderWall();
}, 250);

byId('wall').onchange = ({ target }) => {
  maxLayer = `${target.maxLayer}`;
  render();
};

addEventListener('keydown', (event) => {
  if (event.repeat) return; // a held arrow would open thirty sessions a second
  if (event.defaultPrevented || event.ctrlKey || event.metaKey || event.altKey) return;
  if (event.composedPath()[0].matches?.('input, select')) return;
  const action = { ArrowLeft: () => step(-1), ArrowRight: () => step(1), w: () => focused && toggleKept(focused) }[event.key];
  if (action) action();
  else players.get(focused)?.press(event.key);
});

// The list would say which relay has the camera, but so will this relay if it has not. The offer
// goes first, since it would otherwise find the page's one connection busy, and have to make another.
if (focused) {
  cameras = [{ name: focused, relays: homeRelays }];
  render();
  await new Promise((resolve) => setTimeout(resolve, HEAD_START));
}

poll(5000, async () => {
  await fetchCameras();
  learnRelays(cameras.flatMap(({ relays }) => relays));
  if (!cameras.length) learnAllRelays(); // or the page would know of no other when its own is gone
  focus(focused ?? cameras[0]?.name);
  if (!complete && !players.has(focused)) throw new Error(`Not every relay has answered, so it is not known whether ${focused ?? 'any camera'} is sending video. Still trying.`);
  if (!cameras.length && byId('filter').value) throw new Error('No live camera that you may watch has that in its name.');
  if (!cameras.length) throw new Error('No camera that you may watch is sending video. It will appear here when one does.');
  if (!players.has(focused)) throw new Error(`${focused} is not sending video. It will appear here when it does.`);
});
