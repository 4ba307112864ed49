// The inspector's page: a list of cameras, and a wall of their pictures.

import { agreeToDelay, agreedDelay } from './agreement.js';
import { pressesButton } from './player.js';
import { pointAt } from './links.js';
import { byId, el, homeRelays, knownRelays, learnAllRelays, learnRelays, listCameras, poll, refill, renewals, settings, token, upstreamRelays, writeHash } from './page.js';
import { showTelemetry } from './player/telemetry.js';
import { loading } from './player/watch.js';

const MAX_LISTED = 100; // the list shares the link with the video
const HEAD_START = 250; // for a camera that the link names, ahead of the list
const FULL_WALL = 16;

let cameras = []; // [{name, relays}]
let complete = true; // no relay's cameras are missing from them
let forbidden = []; // those on the wall that the token may not watch
let searched; // what that list was asked to match, once there has been one
let even = settings.get('layout') === 'grid';
let focused = settings.get('camera');
const kept = new Set(settings.getAll('wall').filter(Boolean)); // on the wall even when not focused
let maxLayer = settings.get('max-layer'); // for all cameras, since it is the link that is metered
// Those that the inspector has chosen to see delayed, and by how much at most. A link may ask for less than the relays allow.
const delayed = new Set(settings.getAll('delayed'));
let delay = settings.get('delay');
let maxDelay = 0;
const players = new Map();
let thrift; // only for the plain player: the full one shares the link out by itself
let lastUsed = []; // the relays of the last picture that moved
let guardingEdge; // on an edge's page, a promise that lasts as long as the page

loading.addEventListener('change', () => loading.outdated && location.reload());

function followLoading() {
  if (loading.cannot) import('./thrift.js').then(({ Thrift }) => { thrift ??= new Thrift(); }, () => {});
}

loading.addEventListener('change', followLoading);
followLoading();
renewals.addEventListener('change', () => players.forEach((player) => { player.token = token; }));

const sought = () => byId('filter').value.trim();
const matches = (name) => name.toLowerCase().includes(sought().toLowerCase());
const listed = () => cameras.map(({ name }) => name).filter(matches);
const onWall = () => [...new Set([focused, ...kept])].filter(Boolean);
/** Returns those on the wall that the list lacks. */
const absent = () => (searched === undefined ? [] : onWall().filter((name) => !cameras.some((camera) => camera.name === name)));
const whyAbsent = (name) => (forbidden.includes(name) ? 'not allowed' : complete ? 'not sending' : 'not found yet');

const liveState = ({ state }) => state.beneath ?? state; // a picture that is held has not stopped

function focus(name) {
  if (name !== focused && document.activeElement === players.get(focused)) document.activeElement.blur(); // or it would keep the keys
  focused = name;
  render();
}

function toggleKept(name) {
  if (!kept.delete(name)) kept.add(name);
  render();
}

function toggleEven() {
  even = !even;
  render();
}

function fillWall() {
  for (const name of [focused, ...listed()]) if (name && kept.size < FULL_WALL) kept.add(name);
  even = true;
  render();
}

function step(by) {
  const names = listed();
  if (names.length) focus(names.at((names.indexOf(focused) + by) % names.length));
}

function render() {
  const stopped = absent().filter((name) => kept.has(name) && matches(name));
  const items = [...listed().slice(0, MAX_LISTED).map((name) => listItem(name)), ...stopped.map((name) => listItem(name, whyAbsent(name)))];
  refill(byId('cameras'), items);
  const unmatched = sought() && sought() === searched && !items.length ? `No camera was found with “${sought()}” in its name.` : '';
  if (byId('unmatched').textContent !== unmatched) Object.assign(byId('unmatched'), { hidden: !unmatched, textContent: unmatched });
  byId('even').ariaPressed = even;
  renderWall();
  // The address brings the same wall back.
  const choices = [['camera', focused], ...[...kept].map((name) => ['wall', name]), ['layout', even && 'grid'], ['max-layer', maxLayer], ...[...delayed].map((name) => ['delayed', name]), ['delay', delayed.size && delay]];
  const address = new URLSearchParams(choices.filter(([, value]) => value));
  pointAt(byId('recordings'), `${knownRelays()[0]}/recordings`, focused ?? '');
  writeHash(`#${address}`);
}

function listItem(name, remark) {
  const label = `Keep ${name} on the wall`;
  return el('li', {},
    el('button', { 'data-key': name, 'aria-pressed': name === focused, title: name, onclick: () => focus(name) }, name, ...remark ? [el('small', {}, remark)] : []),
    el('button', { 'data-key': label, 'aria-pressed': kept.has(name), 'aria-label': label, title: label, onclick: () => toggleKept(name) },
      kept.has(name) ? '✓' : '+'));
}

function tile(name) {
  const label = `Take ${name} off the wall`;
  const onclick = (event) => {
    event.stopPropagation();
    toggleKept(name);
  };
  const remove = el('button', { slot: 'over', className: 'remove', title: label, 'aria-label': label, onclick }, '×');
  return el('steadycast-player', { camera: name, token, onclick: () => name === focused || focus(name) }, remove);
}

function renderWall() {
  const playing = [...players.values()].map(liveState).find(({ moving }) => moving);
  if (playing) lastUsed = [playing.relay, playing.standby].filter(Boolean);
  for (const [name, player] of players) {
    if (name === focused || kept.has(name)) continue;
    player.remove();
    players.delete(name);
  }
  for (const { name, relays } of [...cameras, ...absent().map((name) => ({ name, relays: homeRelays }))]) {
    if (name !== focused && !kept.has(name)) continue;
    if (!players.has(name)) players.set(name, tile(name));
    const player = players.get(name);
    player.delay = delayed.has(name) ? delay ?? maxDelay : 0;
    player.autoDelay = searched === undefined ? agreedDelay() : Math.min(agreedDelay(), maxDelay);
    player.setAttribute('offer-delay', maxDelay);
    player.toggleAttribute('wall', true);
    if (!player.isConnected) player.toggleAttribute('thumbnail', name !== focused); // or it would start as the large one
    if (!player.isConnected) byId('wall').append(Object.assign(player, { relays: relays.join(' ') }));
    // The list may be from before some relays died and others came back. Those that a player is told of later, it tries last.
    // While it loads it keeps this page's relay, or it would take the list for another cluster's and drop its still.
    player.relays = [...new Set([...relays, ...lastUsed, ...loading.ready || loading.cannot ? [] : homeRelays])].join(' ');
  }
  const columns = Math.ceil(Math.sqrt(players.size)) || 1;
  byId('wall').classList.toggle('even', even && players.size > 1);
  byId('wall').style.cssText = `--columns: ${columns}; --rows: ${Math.ceil(players.size / columns)}`;
  renderTelemetry();
  renderAgreement();
  let others = 0;
  for (const [name, player] of players) {
    player.style.setProperty('--place', [...kept].indexOf(name)); // to move the element would start it again
    player.classList.toggle('focused', name === focused);
    player.toggleAttribute('thumbnail', name !== focused);
    if (maxLayer) player.maxLayer = maxLayer;
    const unlisted = absent().includes(name) && whyAbsent(name) === 'not sending';
    player.toggleAttribute('data-unlisted', unlisted);
    if (name !== focused && !unlisted && ++others > (thrift?.allowed ?? Infinity)) player.setAttribute('paused', `To leave room for the main picture.${maxLayer === '0' ? ' Choose Auto to look for more.' : ''}`);
    else player.removeAttribute('paused');
  }
}

function renderAgreement() {
  const [label, most] = [byId('agreement'), Math.min(agreedDelay() || maxDelay, maxDelay)];
  const words = `When there is no live picture, show one up to ${(most / 1000).toFixed(1)} s delayed`;
  if (label.lastChild.textContent !== words) label.lastChild.textContent = words;
  label.hidden = !maxDelay || Boolean(loading.cannot);
  label.control.checked = agreedDelay() > 0;
}

function renderTelemetry() {
  const { telemetry, shown, moving, held } = players.get(focused)?.state ?? {};
  showTelemetry(byId('telemetry'), shown ? telemetry : undefined, moving || held ? '' : 'Of the last frame. The picture has stopped.');
}

for (const type of ['frame', 'stopped', 'held', 'resumed']) byId('wall').addEventListener(type, ({ target }) => target.camera === focused && renderTelemetry(), true);

async function fetchCameras() {
  const find = sought();
  const query = new URLSearchParams([['find', find], ['limit', MAX_LISTED], ...[focused ?? '', ...kept].map((name) => ['also', name])]);
  await listCameras(query, (found, whole, recordings, allowed, refused) => {
    maxDelay = allowed;
    byId('recordings').hidden = !recordings;
    if (find !== sought()) return; // a later search has overtaken it
    [cameras, complete, searched, forbidden] = [found, whole, find, refused];
    byId('incomplete').hidden = complete;
    render();
  });
}

byId('filter').oninput = () => {
  render();
  fetchCameras().catch(() => {}); // the next poll reports a failure
};

byId('filter').onkeydown = async ({ key, isComposing }) => {
  if (key !== 'Enter' || isComposing) return;
  const find = sought();
  if (find !== searched) await fetchCameras().catch(() => {});
  const name = listed().find((name) => name.toLowerCase() === find.toLowerCase()) ?? listed()[0];
  if (!name || find !== sought()) return;
  byId('filter').blur();
  focus(name);
};

byId('fill').onclick = fillWall;
byId('even').onclick = toggleEven;
byId('agreement').oninput = ({ target }) => {
  agreeToDelay(target.checked ? maxDelay : 0);
  target.blur(); // or it would keep the keys
  render();
};

// After a click, Space must hold the picture, and not press that button again.
addEventListener('click', ({ detail }) => detail && document.activeElement.matches('button') && document.activeElement.blur());

setInterval(() => {
  if (document.hidden || !players.has(focused)) return; // a hidden tab shows no frames
  const isListed = (camera) => cameras.some(({ name }) => name === camera);
  const playing = [...players].filter(([name, player]) => name !== focused && isListed(name) && !player.hasAttribute('paused'));
  const othersMove = playing.length > 0 && playing.every(([, player]) => liveState(player).moving);
  thrift?.observe(performance.now(), { ...liveState(players.get(focused)), unlisted: !isListed(focused), othersMove }, players.size - 1);
  renderWall();
}, 250);

byId('wall').onchange = ({ target, detail }) => {
  if (target.hasAttribute('max-layer')) maxLayer = `${target.maxLayer}`;
  delayed[target.delay ? 'add' : 'delete'](target.camera);
  delay = target.delay || delay;
  if (detail?.setting === 'autoDelay') agreeToDelay(target.autoDelay);
  render();
};

addEventListener('keydown', (event) => {
  if (event.defaultPrevented || event.ctrlKey || event.metaKey || event.altKey) return;
  if (event.composedPath()[0].matches?.('input, select') || pressesButton(event)) return;
  if (players.get(focused)?.press(event.key, event)) return event.preventDefault();
  if (event.repeat) return; // a held arrow would open thirty sessions a second
  if (event.shiftKey && event.key.startsWith('Arrow')) return; // it was meant to pan, and another camera would cost this one's past
  ({ arrowleft: () => step(-1), arrowright: () => step(1), w: () => focused && toggleKept(focused), g: toggleEven })[event.key.toLowerCase()]?.();
});

// The list would say which relay has the camera, but so will this relay if it has not. The offer
// goes first, since it would otherwise find the page's one connection busy, and have to make another.
if (focused) {
  cameras = [{ name: focused, relays: homeRelays }];
  render();
  await new Promise((resolve) => setTimeout(resolve, HEAD_START));
}

const inUse = () => [...players.values()].some(({ state }) => state.moving || state.held);

if (settings.has('from-edge')) import('./edge.js').then(({ explainFallback }) => explainFallback());

poll(5000, async () => {
  await fetchCameras();
  if (upstreamRelays().length) guardingEdge ??= import('./edge.js').then((edge) => edge.fallBackWhenTheEdgeFails(upstreamRelays(), inUse));
  learnRelays(cameras.flatMap(({ relays }) => relays));
  if (!cameras.length) learnAllRelays(); // or the page would know of no other when its own is gone
  focus(focused ?? cameras[0]?.name);
  if (!complete && !players.has(focused)) throw new Error(`Not every relay has answered, so it is not known whether ${focused ?? 'any camera'} is sending video. Still trying.`);
  if (!cameras.length && sought()) throw new Error('No live camera that you may watch has that in its name.');
  if (!cameras.length) throw new Error('No camera that you may watch is sending video. It will appear here when one does.');
  if (!players.has(focused)) throw new Error(`${focused} is not sending video. It will appear here when it does.`);
});
