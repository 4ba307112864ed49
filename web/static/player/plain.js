import aliases from './aliases.js';
import { Doubt } from './doubt.js';
import { earlierTokens, fetchWithToken, isMisnamed, newViewing } from './http.js';
import { Motion } from './motion.js';
import { Peer } from './peer.js';

// A longer gap between frames is a stop, however slow the source is.
const LONGEST_GAP = 1000;
// A connection that brings no frame for this long is given up for the next relay, and twice as long if it is new.
const PATIENCE = 3000;
// A paused relay refuses nothing. So while no offer has been answered, another is made this often, to the next relay.
const HEDGE = 600;
const MOST_OFFERS = 4;
// Each relay that cannot be reached from here delays the next try, so no more are asked for than a Route names.
const ENOUGH_RELAYS = 4;
const AFTER_REFUSAL = 1000;
const DENIALS = [400, 401, 403, 413, 415, 431];

/**
 * One camera by plain WHEP, for a browser that cannot run the module. The relay still sends
 * no frame that is late, but nothing here can tell how long the way took, so it is never live.
 * It has the members of a Watch.
 */
export class PlainWatch {
  element = Object.assign(document.createElement('video'), { autoplay: true, muted: true, playsInline: true, disablePictureInPicture: true });
  #doubt = new Doubt();
  signs = [this.#doubt.element];
  #options;
  #viewing = newViewing();
  #peer;
  #relay;
  #offers = new Map(); // the Peers that await an answer, by relay, oldest first
  #hedgeAt;
  #dials = 0;
  #named; // the relays that it was not given, once one has been asked for them
  #refusal = {};
  #frames = 0;
  #frameAt = -Infinity;
  #bytes = 0;
  #bytesAt = -Infinity;
  #giveUpAt;
  #timer = setInterval(() => this.#look(), 200);
  #motion = new Motion(this.element, () => this.#options.onChange(), (until) => this.#doubt.putOff(Math.min(until, performance.now() + LONGEST_GAP)));

  /** `options` is as for a Watch, with the `remedy` that would give the full player. */
  constructor(options) {
    this.#options = options;
    this.#dial();
  }

  get state() {
    const moving = performance.now() - this.#frameAt <= LONGEST_GAP && !this.#motion.stopped;
    const shown = this.#frameAt > 0;
    const { error, status } = this.#refusal;
    const refusal = error && `${error[0].toUpperCase()}${error.slice(1)}.`;
    return {
      live: false,
      moving,
      unchecked: true,
      dry: this.#bytesAt <= this.#frameAt + LONGEST_GAP, // no video has come since its last frame, not even in part
      shown,
      height: this.element.videoHeight,
      carrier: 'whep',
      relay: this.#relay,
      refusal,
      denied: DENIALS.includes(status),
      headline: shown ? 'Picture stopped' : refusal ? 'No picture' : 'Connecting',
      cause: refusal ?? (shown ? 'No video is arriving. Reconnecting.' : 'Reaching a relay.'),
      reduced: `This picture may be late. ${this.#options.remedy} for the full player.`,
    };
  }

  prefer() {} // plain WHEP has no way to ask for a layer

  learn(relays) {
    this.#options.relays = [...new Set([...this.#options.relays, ...relays])];
  }

  rejoin() {
    [this.#refusal, this.#dials] = [{}, 0];
    this.#dial();
  }

  renew(token) {
    Object.assign(this.#options, { token, earlier: earlierTokens(this.#options, token) });
    for (const peer of this.#peers()) peer.renew(token);
  }

  getStats() {
    return this.#peer?.connection.getStats();
  }

  async snapshot() {
    const image = await createImageBitmap(this.element);
    const frame = { at: 0, basis: 'arrival', drawn: Date.now(), publisher: '', run: 0, width: image.width, height: image.height };
    return { ...frame, image, frames: [frame], coded: [], limit: `Only this frame can be held. ${this.#options.remedy} to step back.` };
  }

  close() {
    clearInterval(this.#timer);
    this.#motion.close();
    this.#doubt.close();
    this.#keepOnly();
  }

  #peers() {
    return new Set([this.#peer, ...this.#offers.values()].filter(Boolean));
  }

  #keepOnly(kept) {
    for (const peer of this.#peers()) if (peer !== kept) peer.close();
    this.#offers.clear();
  }

  #dial() {
    // It may be only the camera that has paused or not begun, and a relay that was not given may be out of reach.
    const { relays } = this.#options;
    const waiting = this.#frameAt < 0 && !this.#named?.has(this.#relay);
    const again = (this.#frames > 0 || waiting) && this.#peer?.connection.connectionState === 'connected' && this.#named?.has(relays[this.#dials % relays.length]);
    if (again) this.#dials = waiting ? 0 : relays.indexOf(this.#relay);
    if (this.#frames) this.element.pause(); // or Chromium paints it black when its track ends. A new track plays by itself.
    this.#keepOnly();
    this.#frames = 0;
    this.#bytes = 0;
    this.#giveUpAt = performance.now() + 2 * PATIENCE;
    [this.#relay, this.#peer] = this.#offer(again);
  }

  // Only the first offer to be answered is connected, so there is never a second feed.
  #offer(again) {
    const { relays, camera, token, earlier } = this.#options;
    const [relay, peer] = [relays[this.#dials++ % relays.length], new Peer()];
    this.#offers.set(relay, peer);
    this.#hedgeAt = performance.now() + HEDGE;
    const { track } = peer.connection.addTransceiver('video', { direction: 'recvonly' }).receiver;
    track.onunmute = () => { this.element.srcObject = new MediaStream([track]); }; // till then the last frame stays
    peer.offer({
      url: `${relay}/whep/${encodeURIComponent(camera)}`,
      token,
      earlier,
      viewing: this.#viewing,
      onStep: (step) => {
        if (step === 'connected' && !this.#named) this.#askForRelays(relay); // the camera may begin after this relay is gone
        if (step !== 'answered') return;
        this.#keepOnly(peer);
        const { denied } = this.state; // by another relay
        if (denied) this.#refusal = {};
        if (denied || peer !== this.#peer) this.#giveUpAt = performance.now() + 2 * PATIENCE;
        [this.#relay, this.#peer] = [relay, peer];
      },
      onEnd: (refusal) => {
        // One that was not given may only lack a key, so its denial is not the last word. Nor is any, until all that were given have been asked.
        const unasked = this.#dials < relays.length && !this.#named?.has(relays[this.#dials]);
        if ((unasked || this.#named?.has(relay)) && DENIALS.includes(refusal.status)) refusal = { error: refusal.error };
        if ([404, 503].includes(refusal.status) && !this.#named) this.#askForRelays(relay);
        this.#offers.delete(relay);
        if (this.#offers.size) { // another may yet be answered
          peer.close();
          if (refusal.status) this.#refusal = refusal; // but a paused relay never is, and the reason must not wait for it
          if (peer === this.#peer) [[this.#relay, this.#peer]] = this.#offers;
          return;
        }
        this.#refusal = refusal;
        this.#giveUpAt = this.state.denied ? Infinity : performance.now() + (again && !refusal.error ? 0 : AFTER_REFUSAL);
      },
    });
    return [relay, peer];
  }

  // The oldest offer is spared, since on a slow link it is the first to be answered.
  #hedge() {
    const { relays } = this.#options;
    if (!this.#offers.size || performance.now() < this.#hedgeAt || this.#offers.has(relays[this.#dials % relays.length])) return;
    if (this.#offers.size === MOST_OFFERS) {
      const [, [relay, peer]] = this.#offers;
      peer.close();
      this.#offers.delete(relay);
    }
    this.#offer();
  }

  // Plain WHEP has no Route to name the others.
  async #askForRelays(asked) {
    if (this.#options.relays.length >= ENOUGH_RELAYS) return;
    try {
      const response = await fetchWithToken(`${asked}/api/relays`, this.#options.token, { signal: AbortSignal.timeout(2 * PATIENCE) });
      const answer = await response.json();
      const named = answer.relays.map((relay) => new Map(aliases).get(relay) ?? relay);
      const known = this.#options.relays;
      const others = named.filter((relay) => !known.includes(relay) && !isMisnamed(relay, asked, { plainHTTP: answer.plain_http })).slice(0, Math.max(0, ENOUGH_RELAYS - known.length));
      this.#named = new Set([...this.#named ?? [], ...others]);
      this.learn(others);
    } catch {} // the next connection asks again
  }

  // It counts frames decoded, since a hidden tab shows none.
  async #look() {
    const peer = this.#peer;
    const stats = await peer.connection.getStats().catch(() => new Map());
    if (peer !== this.#peer || peer.connection.signalingState === 'closed') return;
    const now = performance.now();
    const { framesDecoded: frames, bytesReceived: bytes } = [...stats.values()].find(({ type }) => type === 'inbound-rtp') ?? {};
    if (bytes > this.#bytes) [this.#bytes, this.#bytesAt] = [bytes, now];
    if (frames > this.#frames) {
      if (!this.#frames) this.#askForRelays(this.#relay);
      [this.#frames, this.#frameAt, this.#giveUpAt, this.#refusal] = [frames, now, now + PATIENCE, {}];
      this.#motion.decoded();
    } else if (now >= this.#giveUpAt && !this.state.denied) {
      this.#dial();
    } else {
      this.#hedge();
    }
    this.#options.onChange();
  }
}
