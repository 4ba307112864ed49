// What the pages share: making elements, and asking the relays.

import aliases from './player/aliases.js';
import { fetchWithToken, isMisnamed } from './player/http.js';
import { ForeignRelay } from './player/proof.js';
import { holder, plainly } from './player/tokenwords.js';

/** Makes an element. A property with a dash in its name is an attribute. */
export function el(tag, properties = {}, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(properties)) {
    if (name.includes('-')) element.setAttribute(name, value);
    else element[name] = value;
  }
  element.append(...children);
  return element;
}

export const byId = (id) => document.getElementById(id);

// After a tap, a button is still `:active` while its click is handled.
let clicking = false;
addEventListener('click', () => {
  clicking = true;
  setTimeout(() => { clicking = false; });
}, true);

/** Replaces an element's children, and keeps the keyboard on the one with the same data-key. */
export function refill(parent, children) {
  // Replacing a button between its press and release would lose the click.
  if (!clicking && parent.querySelector('button:active')) return;
  const key = parent.contains(document.activeElement) && document.activeElement.dataset.key;
  parent.replaceChildren(...children);
  if (key) parent.querySelector(`[data-key="${CSS.escape(key)}"]`)?.focus({ preventScroll: true });
}

export function formatRate(bitsPerSecond) {
  if (!bitsPerSecond) return '–';
  return bitsPerSecond < 1e6 ? `${Math.round(bitsPerSecond / 1e3)} kbps` : `${+(bitsPerSecond / 1e6).toFixed(2)} Mbps`;
}

/** The page's settings, from after the # of its address, which no server sees, or else after the ?. */
const readSettings = () => new URLSearchParams(`${location.hash.slice(1)}&${location.search.slice(1)}`);

export const settings = readSettings();

/** Takes a setting out of the address. */
function dropSetting(name, state = history.state) {
  const without = (part) => part.slice(1).split('&').filter((pair) => !new URLSearchParams(pair).has(name)).join('&');
  history.replaceState(state, '', Object.assign(new URL(location), { search: without(location.search), hash: without(location.hash) }));
  settings.delete(name);
}

/** Moves the token out of the address, which people share, to where this tab finds it after a reload. */
function takeToken() {
  let text = settings.get('token') ?? history.state?.token;
  try {
    text ??= sessionStorage.getItem('steadycast-token');
    if (text !== null) sessionStorage.setItem('steadycast-token', text);
  } catch { /* storage may be blocked, and history.state is enough for a reload */ }
  dropSetting('token', { token: text });
  return text ?? '';
}

/** Returns the token in what was pasted, which may be the whole link. */
const tokenIn = (text) => /[#?&]token=([^&#>]*)/.exec(text)?.[1] ?? text;

// Mail and chat put quotes around a token, and invisible characters or line breaks in it. None is ever part of one.
export let token = tokenIn(takeToken().replace(/[\s\p{Cf}\p{Quotation_Mark}]/gu, ''));

// A browser loads nothing for a link that differs only after the #, such as one with a new token.
addEventListener('hashchange', () => location.reload());

/** Fires `change` when a renewal has replaced the token. */
export const renewals = new EventTarget();

export function hasSignedIn() {
  try {
    return localStorage.getItem('steadycast-signin') !== null;
  } catch { return false; } // storage may be blocked
}

/** Whether the token is that of a sign-in at the provider. One that a link has brought comes first. */
export const signedIn = !token && hasSignedIn();

holder.signedIn = signedIn;

let session; // the module

if (signedIn) {
  // A relay that has died or been upgraded since it served this page has no such file.
  session = await import('./signin/session.js').catch(() => new Promise(() => setTimeout(() => location.reload(), 1000)));
  await session.follow((next) => {
    if (next === token) return;
    token = next;
    renewals.dispatchEvent(new Event('change'));
  }, (settings.get('signin') ?? '').split('.').map(Number).filter((time) => time > 1));
}

/** Returns what signs in another of our pages, in its address. A sign-in is not handed over: another relay's page gets its own, and is told which others to end with it. */
export const handOver = () => (signedIn ? { signin: session.signInsOf(session.stored()).join('.') || '1' } : { ...token && { token } });

/** Returns the address that signs in at the provider, and comes back to this place. With `afresh`, the provider asks who it is. */
export function signInAddress({ at = '.', afresh = false } = {}) {
  const place = readSettings();
  if (place.get('signin') === '1') place.delete('signin');
  const next = `${location.pathname.split('/').at(-1) || './'}#${place}`;
  return `${at}/signin#${new URLSearchParams({ next, ...afresh && { afresh } })}`;
}

if (!token && settings.has('signin')) location.replace(signInAddress());

// Or the page would go to the provider again, as soon as its person had signed out.
if (token && settings.has('signin')) dropSetting('signin');

let ownHash = location.hash;

export const hasLink = token.startsWith('link_');

/** Loads what no picture needs. */
function loadExtras() {
  if (signedIn) import('./signin/account.js').catch(() => {}); // renewals go on without it
  if (hasLink) import('./share/guest.js').catch(() => {});
  if (byId('wall')) import('./inspect/main.js').catch(() => {});
}

addEventListener('frame', loadExtras, { capture: true, once: true });

/** Puts a hash in the address, unless a link has been opened there. That is known at once, and `hashchange` comes later. */
export function writeHash(hash) {
  if (location.hash !== ownHash) return;
  history.replaceState(history.state, '', location.pathname + hash);
  ownHash = location.hash;
}

/** The relays to ask, starting with the one that served the page. Any can answer for all. */
const relays = [new URL('.', location).href.replace(/\/$/, '')];

export const knownRelays = () => [...relays];

/** Sends a relay to the back of the line, if it is at the front. */
export function passOver(relay) {
  if (relays[0] === relay) relays.push(relays.shift());
}

/** The relays that are known before any has been asked. A proxy that renames them is not one itself. */
export const homeRelays = aliases.length ? aliases.map(([, alias]) => alias) : [...relays];

let plainHTTP = false; // whether the relays have said that tokens may go to their http:// names

/** Reports whether the token may go to an address that a relay has named. An alias is the word of whoever served the page. */
const mayDial = (address) => homeRelays.includes(address) || !isMisnamed(address, location.href, { plainHTTP });

const aliased = (relay) => new Map(aliases).get(relay) ?? relay;

export function learnRelays(addresses) {
  relays.push(...new Set(addresses.filter((address) => !relays.includes(address) && mayDial(address))));
}

/** Returns a camera's listing with only the relays that a player may dial. It dials one that has an alias by that. */
function dialable(camera) {
  const left = camera.relays.filter((relay) => mayDial(aliased(relay)));
  return left.length === camera.relays.length ? camera : { ...camera, relays: left.length ? left : homeRelays };
}

/** Asks for the cluster's relays. A failure is left to the next request to report. */
export function learnAllRelays() {
  api('/api/relays').then((all) => learnRelays(all.relays.map(aliased))).catch(() => {});
}

const MAX_TOKEN = 20480; // token.MaxSize

/** Gets JSON from the API. A relay that gives no answer, or has failed, goes to the back of the line. */
export async function api(path, relay = relays[0], method = 'GET', json = /** @type {object | undefined} */ (undefined)) {
  const [stray] = token.match(/[^!-~]/u) ?? []; // fetch would fail, as it does for a relay that is dead
  if (stray) throw Object.assign(new Error(`That is not a token: it has "${stray}" in it. Copy the whole token again.`), { status: 401 });
  if (token.length > MAX_TOKEN) throw Object.assign(new Error(`The token has ${token.length} bytes, and a relay reads ${MAX_TOKEN} at most.`), { status: 401 });
  if (!relays.includes(relay) && !mayDial(relay)) throw new Error(`No token is sent to ${relay}, which is not on HTTPS.`);
  let response, body;
  try {
    response = await fetchWithToken(relay + path, token, { method, ...json && { body: JSON.stringify(json), headers: { 'Content-Type': 'application/json' } }, signal: AbortSignal.timeout(4000) });
    body = await response.json();
  } catch (error) {
    passOver(relay);
    throw error instanceof ForeignRelay ? error : new Error(`No answer from ${relay}. Still trying.`);
  }
  if (response.status >= 500 && !path.startsWith('/api/viewer?')) passOver(relay); // that failure is of the viewer's relay
  if (!response.ok) throw Object.assign(new Error(body.error), { status: response.status });
  plainHTTP ||= Boolean(body.plain_http);
  return body;
}

const AT_ONCE = 8; // a fleet's lists would crowd the video off a thin link
let near = { cameras: [] }; // the last list
/** Returns the cluster's relays if the last list was an edge's, or else none. */
export const upstreamRelays = () => near.upstream ?? [];
const beyond = new Map(); // what each relay that it names as unreached last listed

/**
 * Gets a list of cameras, with those of the relays that the one asked cannot reach. They are
 * dead as a rule, so none is waited for: show is called at once, and again when one answers.
 * It is given the cameras, whether every relay's are among them, whether there are recordings, the longest delay, and which names the token may not watch.
 */
export async function listCameras(query, show) {
  const path = `/api/cameras?${query}`;
  let allowed; // of this query's names, though a later list may have come
  const merge = () => {
    const all = [...(near.unreached ?? []).flatMap((relay) => beyond.get(relay) ?? []), ...near.cameras];
    const complete = near.complete !== false || (near.knows_all !== false && (near.unreached?.every((relay) => beyond.has(relay)) ?? false));
    const forbidden = new URLSearchParams(query).getAll('also').filter((_, i) => allowed?.[i] === false);
    show([...new Map(all.map((camera) => [camera.name, dialable(camera)])).values()].sort((a, b) => a.name.localeCompare(b.name, 'en', { numeric: true })), complete, Boolean(near.recordings), near.max_delay_ms ?? 0, forbidden);
  };
  near = await api(path);
  allowed = near.also_allowed;
  if (near.may_watch === false && hasLink) throw Object.assign(new Error('This link shows no live picture at this time.'), { status: 403 });
  if (near.may_watch === false) throw Object.assign(new Error(signedIn ? 'none of your groups may watch any camera' : 'this token may not watch any camera; ask for one made with --watch'), { status: 403 });
  for (const relay of beyond.keys()) if (!near.unreached?.includes(relay)) beyond.delete(relay);
  merge();
  const askFurther = async (rest) => {
    const asked = rest.splice(0, AT_ONCE);
    await Promise.all(asked.map((relay) => api(path, aliased(relay)).then(({ cameras, unreached = [] }) => {
      beyond.set(relay, cameras);
      for (const other of rest) if (!unreached.includes(other)) beyond.delete(other);
      rest = rest.filter((other) => unreached.includes(other)); // it has spoken for those that it reaches
      merge();
    }, () => beyond.delete(relay))));
    if (rest.length) askFurther(rest);
  };
  askFurther([...near.unreached ?? []]);
}

const SIGN_IN = 'To sign in, open the link that you were sent, or paste your token here.';

/** Calls refresh for ever, and shows in #notice what it throws. It stops for a bad token, until that is renewed. */
export async function poll(interval, refresh) {
  const notice = byId('notice');
  for (let round = 0; ; round++) {
    const shown = token;
    try {
      await refresh();
      notice.hidden = true;
    } catch (error) {
      if (shown !== token) continue;
      if (signedIn && error.status === 401 && /signed out/.test(error.message)) return session.leave(); // at another address
      notice.hidden = false;
      const [said, plain] = [error.message, plainly(error.message)].map((text) => text.replace(/^./, (first) => first.toUpperCase()));
      notice.textContent = error.status === 401 && !token ? SIGN_IN : plain;
      if (signedIn && error.status === 401) notice.textContent = /revoked/.test(said) ? 'Your sign-in has been revoked.' : `Your sign-in has ended. ${said.split(';')[0]}.`;
      else if (signedIn && error.status === 403 && plain !== said) notice.textContent = 'None of your groups may open this page.';
      else if (token && !signedIn && plain !== said) notice.append(el('details', {}, el('summary', {}, 'For whoever makes the tokens'), said));
      if (error.status === 401 || error.status === 403) {
        if (document.fullscreenElement) document.exitFullscreen(); // all else is inert meanwhile
        notice.append(tokenForm());
        if (hasLink && error.status === 403) notice.querySelector('form').hidden = true; // the link is good, for another time
        else offerProvider(notice, { afresh: signedIn && !/expired/.test(said) });
        if (error.status === 401) notice.dispatchEvent(new Event('refused'));
        loadExtras();
        await new Promise((resolve) => renewals.addEventListener('change', resolve, { once: true }));
        Object.assign(notice, { hidden: true, textContent: '' }); // its form hides the rest of the page
        continue;
      }
    }
    if (round > 1 || !document.querySelector('steadycast-player')) loadExtras(); // no picture may ever come
    await new Promise((resolve) => setTimeout(resolve, notice.hidden ? interval : Math.min(interval, 1000)));
  }
}

/** Returns what the last page of this tab has left under a key. */
function takeOnce(key) {
  try {
    const text = sessionStorage.getItem(key);
    sessionStorage.removeItem(key);
    return text;
  } catch { return null; } // storage may be blocked
}

/** Adds the provider to the ways of signing in, if the relays have one. */
async function offerProvider(notice, { afresh }) {
  const form = notice.querySelector('form');
  for (let tried = 0; form.isConnected; await new Promise((resolve) => setTimeout(resolve, 1000))) {
    const relay = ['.', ...relays][tried++ % (relays.length + 1)];
    const { status } = await fetch(`${relay}/api/signin`, { signal: AbortSignal.timeout(4000) }).catch(() => ({}));
    if (status === 404 || status === 501) return;
    if (status !== 200 && status !== 503) continue; // the page that signs in says what is wrong with the provider
    if (!token) notice.firstChild.textContent = 'Sign in to see your cameras.';
    const unheard = !token && takeOnce('steadycast-sign-out-unheard');
    if (unheard) form.before(el('p', { id: 'signing-out', className: 'fair' }, unheard));
    form.querySelector('button').textContent = 'Use it';
    form.querySelector('input').placeholder = 'Or paste a token';
    return form.before(el('a', { id: 'sign-in', className: 'primary', href: signInAddress({ at: relay, afresh }) }, 'Sign in'));
  }
}

/** Loads the page again with a token, at the same place unless `place` names a camera. With '', a sign-in at the provider counts again. */
export function signIn(text, place = new URLSearchParams()) {
  const present = place.has('camera') ? place : readSettings();
  present.set('token', text);
  history.replaceState(null, '', `${location.pathname}#${present}`);
  location.reload();
}

function tokenForm() {
  const input = el('input', { type: 'password', placeholder: 'Paste your token', required: true, 'aria-label': 'Token' });
  const onsubmit = (event) => {
    event.preventDefault();
    const text = input.value.trim();
    signIn(tokenIn(text), new URLSearchParams(/[#?]([^>]*)/.exec(text)?.[1].replace('#', '&')));
  };
  return el('form', { onsubmit }, input, el('button', {}, 'Sign in'));
}
