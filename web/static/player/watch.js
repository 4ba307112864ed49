import aliases from './aliases.js';
import { Session } from './session.js';
import { Viewer } from './viewer.js';

// One worker serves the page. It is made at once, while the relay that served
// this module is alive, and through a blob, since a worker's own script cannot
// come from another origin.
const loader = new Blob([`import ${JSON.stringify(new URL('gate-worker.js', import.meta.url))};`], { type: 'text/javascript' });
const worker = new Worker(URL.createObjectURL(loader), { type: 'module' });

// The worker and the page count from different moments.
const shared = (time) => performance.timeOrigin + time;
const now = () => shared(performance.now());

const toAlias = new Map(aliases);
const toOwn = new Map(aliases.map(([own, alias]) => [alias, own]));

function renamed(message, names) {
  const rename = (address) => names.get(address) ?? address;
  return { ...message, relays: message.relays?.map(rename), partner: rename(message.partner), to: rename(message.to) };
}

let lastId = 0;

/** Drives a Viewer with real sessions, and real time. */
export class Watch {
  #id = ++lastId;
  #options;
  #viewer;
  #sessions = new Map();
  #playing;

  /** `options` has camera, relays and token, and the callbacks onTrack and onTick. */
  constructor(options) {
    this.#options = options;
    this.#viewer = new Viewer(options.relays, {
      dial: (relay, insist) => this.#dial(relay, insist),
      send: (id, message) => this.#sessions.get(id)?.send(renamed(message, toOwn)),
      close: (id) => this.#close(id),
      admit: (id, { at, reading }) => worker.postMessage({ watch: this.#id, id, clock: { at, reading } }),
    }, Math.random);
    worker.addEventListener('message', this);
    this.#advance();
  }

  /** Takes a tick from the worker, or its verdict on a frame. */
  handleEvent({ data: { id, ...verdict } }) {
    if (id === undefined) {
      this.#advance();
      this.#options.onTick(performance.now());
    } else if (this.#sessions.has(id)) {
      this.#viewer.frame(now(), id, verdict);
      this.#follow();
    }
  }

  state(time) {
    return this.#viewer.state(shared(time));
  }

  /** The most that a frame's age can be at a time of the page's. */
  age(time, timestamp) {
    return this.#viewer.clock.age(shared(time), timestamp);
  }

  prefer(wants) {
    this.#viewer.wants = wants;
  }

  renew(token) {
    this.#options.token = token;
    for (const session of this.#sessions.values()) session.renew(token);
  }

  getStats() {
    return this.#sessions.get(this.#playing)?.getStats();
  }

  close() {
    worker.removeEventListener('message', this);
    for (const id of this.#sessions.keys()) this.#close(id);
    worker.postMessage({ watch: this.#id });
  }

  #advance() {
    this.#viewer.advance(now());
    this.#follow();
  }

  #follow() {
    this.#play(this.#viewer.state(now()).session);
  }

  #play(id) {
    if (id === this.#playing) return;
    this.#playing = id;
    this.#options.onTrack(this.#sessions.get(id)?.track);
  }

  #dial(relay, insist) {
    const id = ++lastId;
    this.#sessions.set(id, new Session({
      url: `${relay}/whep/${encodeURIComponent(this.#options.camera)}?steered=1${insist ? '&insist=1' : ''}`,
      token: this.#options.token,
      transform: new RTCRtpScriptTransform(worker, { watch: this.#id, id }),
      onOpen: () => {
        this.#viewer.opened(id);
        this.#advance();
      },
      onMessage: (message) => this.#viewer.receive(now(), id, renamed(message, toAlias)),
      onEnd: (refusal) => {
        this.#close(id);
        this.#viewer.closed(now(), id, refusal);
      },
    }));
    return id;
  }

  #close(id) {
    if (id === this.#playing) this.#play(undefined); // first, or the picture would turn black
    worker.postMessage({ id });
    this.#sessions.get(id)?.close();
    this.#sessions.delete(id);
  }
}
