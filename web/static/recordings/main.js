// @ts-check
// The page of recordings. It has no live picture, so it can be taken for none, and its downloads crowd out none.

import { pointAt } from '../links.js';
import { api, el, handOver, hasLink, learnAllRelays, poll, settings } from '../page.js';
import { Magnifier } from '../player/review/magnifier.js';
import { showTelemetry } from '../player/telemetry.js';
import { address, bookmark, timeIn } from './address.js';
import { filmedBy, lateness, lead, whenFilmed } from './arrivals.js';
import { Bar } from './bar.js';
import { Clipper } from './clipper.js';
import { heldTime } from './held.js';
import { Playback } from './playback.js';
import { isDamage, rivalTakes, seenIn } from './periods.js';
import { telemetryAt } from './readings.js';
import { livingRelay, nearest, newest } from './store.js';
import { UNCHECKED, sentence, titleOf, utc, write } from './words.js';

const SKIP = 5000;
const PAN = 0.1;

const parts = Object.fromEntries([...document.querySelectorAll('[id]')].map((part) => [part.id, /** @type {HTMLElement} */ (part)]));
const fields = /** @type {Record<string, HTMLInputElement>} */ (parts);

// The name may come from a stranger's link, and goes into the addresses that the token is sent to.
fields.camera.value = settings.get('camera') ?? '';
const camera = fields.camera.checkValidity() ? fields.camera.value : '';

const bar = new Bar(camera, parts, (time) => void playback.goTo(time));
/** @type {Playback} */
const playback = new Playback(camera, parts.videos, bar, render);
let picking = false; // a time, which must then be left as it is typed
/** @type {Promise<void> | undefined} */
let logbook;
const clipper = new Clipper(camera, parts);
const magnifier = new Magnifier(parts, () => (playback.shown ? playback.shown.video.videoWidth / playback.shown.video.videoHeight : 16 / 9));

function render() {
  const { time, shown, loading, failure, playing, missing } = playback;
  const busy = !failure && !missing && loading !== undefined;
  let [headline, cause] = busy ? ['Loading', `${Math.round(100 * loading)}%`] : ['', ''];
  if (missing) [headline, cause] = [titleOf(missing), sentence(missing.why)];
  else if (failure) [headline, cause] = ['No picture', sentence(failure)];
  parts.cover.ariaBusy = `${busy}`;
  write(parts, { headline, cause, play: playing ? 'Pause' : 'Play', ...shown?.presented && !missing ? caption(shown) : { when: `${utc(time)} UTC`, by: '', remark: '' } });
  const position = shown?.presented && !missing ? telemetryAt(shown.clip, shown.presented) : undefined;
  showTelemetry(parts.telemetry, position);
  write(parts, { lead: shown && position ? lead(position.came, filmedBy(shown)) : '' });
  if (!picking) fields.time.valueAsNumber = 1000 * Math.floor(time / 1000);
  bar.point(time, clipper);
  offerTakes([...new Set([{ from: time, to: time }, clipper].flatMap((interval) => rivalTakes(bar.periods, interval)))]);
  if (time) bookmark({ camera, time, take: playback.take ?? (parts.takes.hidden ? undefined : playback.showing), from: clipper.from, to: clipper.to });
}

/**
 * Says what the frame on the screen is, which while another loads is not the one at the bar's thumb.
 * @param {import('./part.js').Part} part
 */
function caption(part) {
  const { presented, take, clip } = part;
  const periods = seenIn(bar.at(presented + 1), take);
  const { unchecked } = periods.find((period) => period.take === take) ?? {};
  const damage = periods.find(isDamage);
  const by = filmedBy(part);
  const behind = lateness(clip, presented, by);
  const doubts = unchecked ? `${UNCHECKED} ${behind}` : behind;
  return { ...whenFilmed(clip.basis, presented, by), remark: damage ? `${titleOf(damage)}. ${sentence(damage.why)}` : doubts };
}

/** @param {string[]} takes */
function offerTakes(takes) {
  parts.takes.hidden = takes.length < 2;
  if (parts.take.textContent !== takes.join('')) parts.take.replaceChildren(...takes.map((take) => el('option', {}, take)));
  const take = [playback.take, playback.showing].find((one) => one && takes.includes(one));
  if (take && playback.loading === undefined) fields.take.value = take;
}

/**
 * Opens a page from a relay that answers, since the one that served this page may be dead.
 * @param {string} page
 * @param {import('./address.js').Place} place
 */
async function leaveFor(page, place) {
  // Without the ?, a browser would load nothing for another camera of this page.
  location.assign(new URL(`${page}?${address({ ...place, ...handOver() })}`, await livingRelay().then((relay) => `${relay}/`, () => location.href)));
}

async function goToNewest() {
  const span = await newest(camera);
  if (!span) throw new Error(`The store has no recording of ${camera}. One may still be on its way there.`);
  return playback.goTo(Math.max(span.from, span.to - 2 * SKIP), playback.playing, 1);
}

/**
 * A guest's link opens at the start of its span, which may be long before the flight's.
 * @param {number} time
 */
async function openAt(time) {
  await playback.goTo(time);
  const first = hasLink && playback.missing && await nearest(camera, time, 1);
  if (first && playback.time === time) await playback.goTo(first);
}

/**
 * Does what a key does, and reports whether it does anything.
 * @param {string} key
 */
function press(key, { shiftKey = false, repeat = false } = {}) {
  const skip = (/** @type {number} */ by) => () => playback.goTo(Math.max(1, playback.time + by));
  const step = (/** @type {-1 | 1} */ heading) => () => playback.step(heading, repeat);
  const zoom = (/** @type {number} */ factor) => () => magnifier.move(factor);
  const pan = (x = 0, y = 0) => () => magnifier.move(1, [x, y], [0, 0]);
  const action = playback.time && new Map(Object.entries({
    ' ': () => repeat || (playback.playing ? playback.pause() : playback.play()),
    arrowleft: step(-1), ',': step(-1), arrowright: step(1), '.': step(1),
    j: skip(-SKIP), l: skip(SKIP), pageup: skip(-bar.length), pagedown: skip(bar.length),
    end: () => repeat || goToNewest().catch(({ message }) => write(parts, { remark: sentence(message) })),
    '+': zoom(Math.SQRT2), '=': zoom(Math.SQRT2), '-': zoom(Math.SQRT1_2), 0: zoom(0),
    i: () => clipper.mark('from', playback.frameTime), o: () => clipper.mark('to', playback.frameTime),
    d: () => repeat || clipper.download(parts.takes.hidden ? undefined : fields.take.value),
    ...shiftKey && { arrowleft: pan(-PAN), arrowright: pan(PAN), arrowup: pan(0, -PAN), arrowdown: pan(0, PAN) },
  })).get(key);
  if (!action) return false;
  action();
  render();
  return true;
}

addEventListener('keydown', (event) => {
  const target = /** @type {Element} */ (event.target);
  if (event.ctrlKey || event.metaKey || event.altKey || target.matches(event.key === ' ' ? 'form *, select, button' : 'form *, select')) return;
  if (press(event.key.toLowerCase(), event)) event.preventDefault();
});

addEventListener('click', ({ target, detail }) => {
  const button = /** @type {Element} */ (target).closest('button');
  if (detail) button?.blur(); // so that Space plays, and does not press it again
  press(button?.dataset.key ?? '', { repeat: detail > 1 && button === parts.download }); // a double click must not stop what it began
});

fields.time.onfocus = () => {
  const untouched = picking ? undefined : fields.time.value;
  picking = true;
  fields.time.onblur = () => { picking &&= fields.time.value !== untouched; };
};

parts.pick.onsubmit = (/** @type {Event} */ event) => {
  event.preventDefault();
  const time = fields.time.valueAsNumber; // which takes it for UTC
  if (fields.camera.value === camera && time) {
    picking = false;
    parts.frame.focus();
    history.pushState(history.state, ''); // so that Back returns to the time that is left
    playback.goTo(time);
  } else {
    leaveFor('recordings', { camera: fields.camera.value, time: picking ? time : NaN }); // one that was not typed is the last camera's
  }
};

parts.length.onpointerdown = parts.length.onkeydown = (/** @type {Event} */ { type }) => { parts.length.dataset.by = type; };
parts.length.onchange = () => {
  if (parts.length.dataset.by !== 'keydown') parts.length.blur(); // so that the arrow keys step again
  if (!playback.time) return;
  bar.centre(playback.time);
  playback.goTo(playback.time);
};

parts.take.onchange = () => {
  clipper.chooseAnew();
  Object.assign(playback, { take: fields.take.value }).goTo(playback.time);
};

// Back may bring this page as it was left, with the next camera's name in its form.
addEventListener('pageshow', ({ persisted }) => {
  if (!persisted) return;
  [fields.camera.value, picking] = [camera, false];
  if (playback.time) render();
});

pointAt(/** @type {HTMLAnchorElement} */ (parts.live), './', camera);
parts.live.addEventListener('click', (event) => {
  if (event.ctrlKey || event.metaKey || event.shiftKey) return;
  event.preventDefault();
  leaveFor('./', { camera });
});
playback.take = settings.get('take') ?? undefined;
clipper.mark('from', timeIn('from'));
clipper.mark('to', timeIn('to'));
write(parts, { name: camera });
learnAllRelays();
fields.camera.onfocus = fields.camera.oninput = () => api(`/api/recordings?${new URLSearchParams({ find: fields.camera.value, limit: '100' })}`).then(
  ({ cameras }) => parts.cameras.replaceChildren(...cameras.map((/** @type {string} */ value) => el('option', { value }))),
  () => {}); // a name can still be typed

/** Offers flights and findings, which must not hold up the first frame. */
const loadLogbook = () => {
  logbook ??= import('./findings.js').then(({ offerLogbook }) => offerLogbook(camera, parts, playback, () => magnifier.view), () => {});
};

poll(10_000, async () => {
  if (playback.time) {
    await bar.refresh();
    if (!playback.shown && playback.loading === undefined) await playback.goTo(playback.time); // it may have been uploaded since
    return render();
  }
  await api('/api/relays'); // which says what is wrong with a token
  if (!camera) return write(parts, { headline: 'Choose a camera', cause: 'One that is switched off still has its recordings.' });
  const asked = timeIn('time');
  if (settings.has('time') && !(asked > 0)) throw new Error('The link’s time is not one such as 2027-01-08T10:40:12Z. Choose a time.');
  write(parts, { headline: 'Loading', cause: 'Asking the store what is recorded.' });
  const held = await heldTime(camera);
  parts.guessed.hidden = !settings.has('held') || Boolean(held);
  const going = !asked ? goToNewest() : settings.has('held') ? playback.goNear(held ?? asked) : openAt(asked);
  return going.finally(() => {
    if (!playback.time) write(parts, { headline: '', cause: '' }); // the notice says why
    loadLogbook();
  });
});
