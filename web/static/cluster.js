// The operator's page: the JSON API, in tables.

import { gatewayState, recordingState } from './cluster/gateways.js';
import { REMOVAL, noViewers, solePublisher } from './cluster/words.js';
import { api, byId, el, formatRate, learnRelays, poll, refill, settings } from './page.js';
import { LAYER_NAMES, Why } from './player/words.js';
import { linkPlots } from './plots.js';

const HEAVY_LOSS = 0.05; // a relay's reason may not name it
const MAX_ROWS = 200;
const MAX_RELAYS = settings.get('relays') ?? 64; // on one page

const drawPlots = linkPlots(byId('plots'), 120_000);
let shown; // the relays of the last answer, and when it came
let reach = ''; // what an empty table speaks for, if not the whole cluster
const afters = ['']; // what each page of relays comes after, up to the one that is shown
let chosen; // the viewer whose plots are shown

const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);
const percent = (share) => `${+(100 * share).toFixed(1)}%`;
const formatAge = (ms) => (!ms ? '' : ms < 1000 ? `${ms} ms` : `${(ms / 1000).toFixed(1)} s`);
const host = (address) => address.replace(/^https?:\/\//, '');
const tinted = (className, text) => el('span', { className }, text);
const layerName = (layer) => el('span', { style: `color: var(--layer-${layer}, var(--bad))` }, LAYER_NAMES[layer] ?? 'Stopped');

/** A bar of `[share, colour]` parts, followed by words. */
function bar(parts, words) {
  const pieces = parts.map(([share, colour]) => el('i', { style: `width: ${percent(share || 0)}; background: var(--${colour})` }));
  return el('span', {}, el('span', { className: 'bar' }, ...pieces), words);
}

const loadBar = (share, words) => bar([[share, share > 0.85 ? 'bad' : 'accent']], words);
const layerBar = (counts) => bar(counts.map((count, layer) => [count / sum(counts), `layer-${layer}`]), counts.join(' / '));

/** `total` is how many there are, if `items` has been cut short already. */
function table(id, items, whenEmpty, columns, total = items?.length) {
  if (!items?.length) return refill(byId(id), [el('p', { className: 'faint' }, whenEmpty)]);
  const head = el('tr', {}, ...Object.keys(columns).map((title) => el('th', {}, title)));
  const rows = items.slice(0, MAX_ROWS).map((item) => el('tr', {}, ...Object.entries(columns).map(([title, cell]) => el('td', { 'data-title': title }, cell(item)))));
  const cut = total > rows.length ? [el('p', { className: 'faint' }, `The first ${rows.length} of ${total}.`)] : [];
  refill(byId(id), [...cut, el('table', {}, head, ...rows)]);
}

async function remove({ address }) {
  if (!confirm(`Remove ${host(address)} from the cluster? ${REMOVAL}`)) return;
  try {
    await api(`/api/relay?${new URLSearchParams({ relay: address })}`, undefined, 'DELETE');
  } catch (error) {
    alert(error.status ? error.message : 'There was no answer. If it is still listed, try again.');
  }
}

function health(relay) {
  const button = el('button', { 'data-key': relay.address, 'aria-label': `Remove ${host(relay.address)}`, onclick: () => remove(relay) }, 'Remove');
  if (relay.retired) return el('span', {}, tinted('faint', '● Retired '), button);
  if (relay.error) return el('span', {}, el('span', { className: 'bad', title: relay.error }, '● No answer '), button);
  if (relay.draining) return tinted('fair', '● Draining');
  if (relay.health?.impaired) return tinted('bad', `● Impaired: ${relay.health.impaired.replace('_', ' ').replace('cpu', 'short of CPU')}${relay.ready ? ', but needed' : ''}`);
  if (relay.isolated) return tinted('fair', '● Hears no peer');
  return relay.ready ? tinted('good', '● Ready') : tinted('fair', '● Not ready');
}

function ifLost(zone) {
  if (!zone.seats) return '';
  if (!zone.falls_back_on) return tinted('fair', 'No other zone is up');
  if (zone.unseated) return tinted('bad', `${zone.unseated} would find no seat in ${zone.falls_back_on.join(', ')}`);
  if (zone.cores_short) return tinted('bad', `${zone.falls_back_on.join(', ')} would be ${zone.cores_short} cores short`);
  return tinted('good', `All fit in ${zone.falls_back_on.join(', ')}`);
}

function showEdges(edges) {
  const silent = (e) => e.heard_ms > 10_000;
  const ifHeard = (cell) => (e) => (silent(e) ? '' : cell(e));
  const span = (ms) => (ms < 120_000 ? `${Math.round(ms / 1000)} s` : `${Math.round(ms / 60_000)} min`);
  byId('edged').hidden = !edges;
  table('edges', edges, '', {
    Edge: (e) => e.name,
    Relay: (e) => host(e.relay),
    State: (e) => (silent(e) ? tinted('bad', `● Silent for ${span(e.heard_ms)}`) : tinted('good', '● In touch')),
    Viewers: ifHeard((e) => loadBar(e.viewers / e.capacity, `${e.viewers} of ${e.capacity}`)),
    'Cameras pulled': ifHeard((e) => e.pulled),
    'Cameras forwarded': ifHeard((e) => (e.cameras ? `${e.forwarded} of ${e.cameras}, ${formatRate(e.rate)}` : 0)),
    Room: ifHeard((e) => (e.shedding ? tinted('fair', `Too little: ${e.shedding} shed layers`) : e.forwarded ? tinted('good', 'Enough') : '')),
    'Token expires': (e) => (e.expires ? tinted(new Date(e.expires) - Date.now() < 7 * 86_400_000 ? 'fair' : '', new Date(e.expires).toLocaleString()) : ''),
  });
}

function showGateways(gateways) {
  const ifHeard = (cell) => (g) => (g.state === 'silent' || g.state === 'stopped' ? '' : cell(g));
  byId('gated').hidden = !gateways;
  table('gateways', gateways, '', {
    Gateway: (g) => el('span', { title: g.holder ? `Its token is ${g.holder}’s` : '' }, g.name),
    ...(gateways?.some((g) => g.zone) && { Zone: (g) => g.zone ?? '' }),
    State: (g) => tinted(...gatewayState(g)),
    Pilots: ifHeard((g) => (g.cut_off ? tinted('fair', `${g.pilots}, of whom ${g.cut_off} reach no relay`) : g.pilots)),
    Decoded: ifHeard((g) => g.decoders),
    Room: ifHeard((g) => loadBar(1 - g.room / g.cores, `${g.room} of ${g.cores} cores free`)),
    Recording: ifHeard((g) => tinted(...recordingState(g.recording))),
    Version: (g) => g.version,
  });
}

const SINCE = { capture: '', arrival: ' + camera’s delay', recorded: ', a recording' };

function showCluster({ relays, zones, edges, gateways, links, cameras, uplinks, fleet, omitted }) {
  const onLayer = LAYER_NAMES.map((_, layer) => sum((cameras ?? []).map(({ viewers }) => viewers[layer])) + (omitted?.viewers[layer] ?? 0));
  const ready = relays.filter((r) => r.ready && !r.error).length;
  const members = relays.filter((r) => !r.retired);
  reach = members.some((r) => r.error) ? ' on the relays that answer' : '';
  if (fleet) reach += ' on this page';
  const sessions = sum(relays.map((r) => (r.error ? 0 : r.viewers)));
  // A relay that drains counts a viewer for some seconds after another has taken it, and sends it nothing.
  const moving = Math.min(Math.max(0, sessions - sum(onLayer)), sum(relays.map((r) => (r.draining && !r.error ? r.viewers : 0))));
  const viewers = sessions - moving;
  const dark = Math.max(0, viewers - sum(onLayer));
  const figures = fleet ? {
    'Relays ready': tinted(fleet.ready < fleet.relays ? 'bad' : '', `${fleet.ready} of ${fleet.relays}`),
    Cameras: fleet.cameras,
    Viewers: fleet.viewers,
  } : {
    'Relays ready': tinted(ready < members.length ? 'bad' : '', `${ready} of ${members.length}`),
    Cameras: (cameras ?? []).filter((c) => c.relay || sum(c.viewers)).length + (omitted?.cameras ?? 0), // one that has gone is listed while viewers wait for it
    Viewers: viewers,
    'Sent no video': tinted(dark ? 'bad' : '', dark),
    ...moving && { 'May have moved': tinted('fair', moving) },
    ...Object.fromEntries(LAYER_NAMES.map((name, layer) => [`On ${name}`, onLayer[layer]])),
  };
  refill(byId('figures'), Object.entries(figures).map(([title, value]) => el('div', {}, el('h2', {}, title), el('b', {}, value))));

  byId('zoned').hidden = !zones;
  table('zones', zones, '', {
    Zone: (z) => z.name,
    'Relays ready': (z) => tinted(z.ready < z.relays ? 'bad' : '', `${z.ready} of ${z.relays}`),
    Viewers: (z) => (z.seats ? loadBar(z.viewers / z.seats, `${z.viewers} of ${z.seats}`) : ''),
    Cameras: (z) => (z.seats ? z.cameras : ''),
    'If it fails': ifLost,
  });
  table('relays', zones ? relays.toSorted((a, b) => (a.zone ?? '').localeCompare(b.zone ?? '')) : relays, 'None.', {
    Relay: (r) => host(r.address),
    ...(zones && { Zone: (r) => r.zone ?? (r.error ? '' : tinted('fair', 'None')) }),
    State: health,
    Viewers: (r) => (r.error ? '' : loadBar(r.viewers / r.capacity, `${r.viewers} of ${r.capacity}`)),
    Standbys: (r) => (r.error ? '' : r.standbys),
    Cameras: (r) => (r.error ? '' : r.cameras),
    Busy: (r) => (r.error ? '' : loadBar(r.busy, percent(r.busy))),
    Lag: (r) => (r.error ? '' : `${Math.round(r.lag_ms)} ms`),
    Clock: (r) => (r.skew_ms ? tinted('fair', `${Math.round(Math.abs(r.skew_ms))} ms ${r.skew_ms > 0 ? 'ahead' : 'behind'}`) : ''),
  });
  showEdges(edges);
  showGateways(gateways);
  byId('linked').hidden = !links;
  table('links', links, '', {
    From: (l) => host(l.from),
    To: (l) => host(l.to) + (l.far ? ', in another region' : ''),
    Cameras: (l) => l.cameras,
    Rate: (l) => formatRate(l.rate),
    'Round trip': (l) => `${Math.round(l.rtt_ms)} ms`,
    Loss: (l) => percent(l.loss),
    Parity: (l) => percent(l.parity),
    Room: (l) => (l.shedding ? tinted('bad', `Too little: ${l.shedding} of ${l.cameras} shed layers`) : tinted('good', 'Enough')),
  });
  table('cameras', cameras?.toSorted((a, b) => sum(b.viewers) - sum(a.viewers)), `No camera is publishing${reach}.`, {
    Camera: (c) => c.name,
    Relay: (c) => host(c.relay) + (c.copies?.length ? ` +${c.copies.length}` : ''),
    'Layers, kbps': (c) => c.ladder.map(({ live, resting, rate }) => (live ? Math.round(rate / 1e3) + (resting ? ' resting' : '') : '–')).join(' / '),
    Publisher: (c) => {
      if (c.contested) return tinted('fair', `${c.publisher ?? 'One'}; ${c.rival ?? 'another'} is also sending`);
      return solePublisher(c);
    },
    'Age on arrival': (c) => tinted(c.late ? 'bad' : c.cause ? 'fair' : '', formatAge(c.age_ms) + (c.relay ? SINCE[c.basis] : '')),
    'Viewers on each': (c) => layerBar(c.viewers),
  }, omitted && cameras.length + omitted.cameras);
  const delayed = (cameras ?? []).filter((c) => c.cause).toSorted((a, b) => b.age_ms - a.age_ms);
  byId('delayed').hidden = !delayed.length;
  table('delays', delayed, '', {
    Camera: (c) => c.name,
    Pictures: (c) => (c.late ? tinted('bad', `${formatAge(c.age_ms)} ${c.basis === 'capture' ? 'old' : 'behind'}: not shown`) : tinted('fair', `${formatAge(c.age_ms)} ${c.basis === 'capture' ? 'old' : 'behind'}`)),
    Because: (c) => tinted('prose', c.cause),
    'What would help': (c) => tinted('prose', c.remedy),
  });
  table('uplinks', uplinks, `No two viewers${reach} who are sent video come from one address.`, {
    From: (u) => u.site ?? (u.address?.endsWith('::') ? `${u.address}/64` : u.address),
    Capacity: (u) => (u.capacity ? `${u.capacity / 1e6} Mbps` : ''),
    'Viewers on each layer': (u) => layerBar(u.viewers),
    Bottleneck: (u) => (u.shared ? tinted('fair', u.suspected ? 'Seems shared, and rationed' : 'Shared, and rationed') : tinted('faint', 'None found')),
  });
}

const nameOf = (viewer) => viewer.name || viewer.remote;

function showViewers({ viewers, total }, whenEmpty) {
  const isChosen = (v) => v.relay === chosen?.relay && v.session === chosen?.session;
  const choose = async (viewer) => {
    chosen = { ...viewer, history: [] };
    byId('why').replaceChildren();
    drawPlots([], 0);
    showViewers({ viewers, total }, whenEmpty);
    await showChosen();
    byId('viewer').scrollIntoView({ block: 'nearest', behavior: 'smooth' });
  };
  table('viewers', viewers, whenEmpty, {
    Viewer: (v) => el('button', { 'data-key': `${v.relay} ${v.session}`, 'aria-pressed': isChosen(v), onclick: () => choose(v) }, nameOf(v)),
    Camera: (v) => v.camera,
    Relay: (v) => host(v.relay),
    Layer: (v) => layerName(v.layer),
    Why: (v) => tinted('prose', v.loss >= HEAVY_LOSS && v.why !== Why.BEST ? `${v.reason}; it loses ${percent(v.loss)} of its packets` : v.reason),
    'None sent': (v) => tinted(v.stopped_s ? 'bad' : '', `${v.stopped_s} s${v.stopped_s >= 119 ? ' or more' : ''}`), // a relay keeps two minutes
    'Late or lost': (v) => tinted('bad', v.undelivered_s ? `${v.undelivered_s} s` : ''),
    Changes: (v) => v.changes,
    Capacity: (v) => formatRate(v.capacity),
    'Round trip': (v) => ([Why.NO_CAMERA, Why.DOUBTED].includes(v.why) ? '–' : `${Math.round(v.rtt_ms)} ms`), // it is measured by video
    Loss: (v) => percent(v.loss),
  }, total);
}

async function showChosen() {
  if (!chosen) return;
  byId('viewer').hidden = false;
  byId('who').textContent = `${nameOf(chosen)} watching ${chosen.camera}: the last two minutes`;
  const asked = chosen;
  let why;
  try {
    const viewer = await api(`/api/viewer?${new URLSearchParams({ relay: asked.relay, session: asked.session })}`);
    Object.assign(asked, { history: viewer.history ?? [], heard: performance.now() });
    why = [layerName(viewer.layer), `: ${viewer.reason}.`];
  } catch ({ status, message }) {
    const words = { 404: 'This session has ended.', 503: `Its relay, ${host(asked.relay)}, does not answer.` }[status];
    why = [tinted('bad', words ? `${words} If the viewer has moved to another relay, choose them again in the list.` : message)];
  }
  if (asked !== chosen) return;
  byId('why').replaceChildren(...why);
  drawPlots(asked.history, asked.history.at(-1)?.at + performance.now() - asked.heard);
}

byId('unchoose').onclick = () => {
  chosen = undefined;
  byId('viewer').hidden = true;
};

/** Nothing on the page is known to hold any longer. */
function showStale(error) {
  if (shown && error.status !== 401 && error.status !== 403) {
    document.body.classList.add('stale');
    table('relays', shown.relays, 'None.', { Relay: (r) => host(r.address), State: (r) => (r.retired ? health(r) : tinted('fair', '● Stale')) });
    error.message = `${error.message.replace(/\.?$/, '.')} What is shown is from ${shown.at.toLocaleTimeString()}.`;
  }
  throw error;
}

function showPages({ fleet, relays, next }) {
  const turn = (move) => () => {
    move();
    byId('earlier').disabled = byId('later').disabled = true;
    refresh().catch(() => {}); // the next poll tells of it
  };
  byId('pages').hidden = !fleet;
  Object.assign(byId('earlier'), { disabled: afters.length === 1, onclick: turn(() => afters.pop()) });
  Object.assign(byId('later'), { disabled: !next, onclick: turn(() => afters.push(next)) });
  byId('page').textContent = `Page ${afters.length} has ${relays.length} of ${fleet?.relays} relays, with their cameras and viewers. A search for viewers covers all.`;
}

async function refresh() {
  const page = { relays: MAX_RELAYS, after: afters.at(-1) };
  const [name, camera] = [byId('name').value.trim(), byId('camera').value.trim()];
  const filter = new URLSearchParams({ name, camera, limit: 50, ...(!name && !camera && page) });
  const [cluster, viewers] = await Promise.all([
    api(`/api/cluster?${new URLSearchParams({ ...page, cameras: MAX_ROWS, limit: 0 })}`), api(`/api/viewers?${filter}`), showChosen(),
  ]).catch(showStale);
  if (page.after !== afters.at(-1)) return;
  cluster.relays.push(...(cluster.retired ?? []).map((address) => ({ address, retired: true, error: 'it has shut down' })));
  shown = { relays: cluster.relays, at: new Date() };
  document.body.classList.remove('stale');
  // Not those of the table, which has the name that a lone relay gives itself, and addresses that have passed to strangers.
  api('/api/relays').then(({ relays }) => learnRelays(relays), () => {});
  showCluster(cluster);
  showPages(cluster);
  showViewers(viewers, noViewers(viewers, { filtered: Boolean(name || camera), paged: Boolean(cluster.fleet) }));
}

poll(2000, refresh);
