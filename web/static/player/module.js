// Loads the Go viewer, and gives it the little of an operating system that it needs.
// web/module is the other half.

const RETRY_AFTER = 1000;
// The module comes in two parts: see web/module/build/split.go. The rest has the collector and panics, which are seldom needed before it has come.
const FIRST = new URL('viewer.wasm', import.meta.url);
const REST = new URL('rest-of-viewer.wasm', import.meta.url);
// If the first took longer than QUICK, the rest is spread over so many times as long. That leaves the video four fifths of the link.
const [QUICK, SPREAD] = [600, 2.2];
// The rest is asked of another relay once its download has stood still for STALLED. One that fails, or has another version, is left alone for ASK_AGAIN.
const [STALLED, ASK_AGAIN] = [3000, 60_000];
const NEWLINE = 10;
// Behind a balancer, the next try may reach a relay that has yet to be upgraded.
const TRIES_FOR_OURS = 4;

/** The relay no longer has the module that goes with these scripts. */
export class Outdated extends Error {}

// An older relay sends its own version's file, and says so only in the ETag.
function isAnothers({ status, url, headers }) {
  const [asked, got] = [/\/(v-\w+)\//.exec(new URL(url).pathname), /"(v-\w+)"/.exec(headers.get('ETag'))];
  return status === 410 || Boolean(asked && got && asked[1] !== got[1]);
}

/** Returns a part of the module, however many tries that takes, and calls onProgress with the share that has come. */
async function download(url, onProgress, options) {
  for (let others = 0; others < TRIES_FOR_OURS;) {
    options?.signal.throwIfAborted();
    try {
      const response = await fetch(url, options);
      if (isAnothers(response)) others++;
      else if (response.status < 500) return await read(response, onProgress);
    } catch {
      onProgress(0);
    }
    await new Promise((resolve) => setTimeout(resolve, RETRY_AFTER));
  }
  throw new Outdated();
}

async function read(response, onProgress) {
  const total = +(response.headers.get('Decoded-Length') ?? response.headers.get('Content-Length')) || Infinity;
  const reader = response.body.getReader();
  const chunks = [];
  for (let size = 0, next; !(next = await reader.read()).done;) {
    chunks.push(next.value);
    onProgress(Math.min(1, (size += next.value.length) / total));
  }
  return new Blob(chunks).arrayBuffer();
}

/**
 * Returns the rest, from where the first came or, if that has failed, from any of the relays that are in use by then.
 * The browser holds another relay's file to the digest that the first part has of it.
 */
function downloadRest(spread, integrity, relaysInUse) {
  const [done, asked] = [new AbortController(), new Set()];
  const headers = spread ? { Accept: `application/wasm; spread-ms=${spread}` } : {};
  let [movedAt, timer] = [performance.now()];
  const askOf = async (relay) => {
    asked.add(relay);
    const response = await fetch(`${relay}/static/player/rest-of-viewer.wasm`, { headers, integrity, signal: done.signal });
    return response.arrayBuffer();
  };
  return new Promise((resolve) => {
    download(REST, (share) => { if (share) movedAt = performance.now(); }, { headers, signal: done.signal }).then(resolve, () => {});
    timer = setInterval(() => {
      const relay = relaysInUse().find((one) => !asked.has(one) && !REST.href.startsWith(`${one}/`));
      if (!relay || performance.now() - movedAt < STALLED) return;
      movedAt = performance.now() + spread; // one at a time, since each takes a fifth of the link
      askOf(relay).then(resolve, () => setTimeout(() => asked.delete(relay), ASK_AGAIN));
    }, RETRY_AFTER);
  }).finally(() => {
    clearInterval(timer);
    done.abort();
  });
}

/** Returns a file at once, however long the thread must stand still for it. */
function downloadNow(url) {
  const request = Object.assign(new XMLHttpRequest(), { responseType: 'arraybuffer' });
  request.open('GET', `${url}?now`, false); // by its own address, the cache would have it wait for the download that is under way
  request.send();
  return request.response;
}

/** The running module. `go` has its exports. */
export class Module {
  go;
  #inbox;
  #imports;
  #whole = false;

  /** `browser` has the functions that it imports. onExit is called, several times, if it panics. relaysInUse returns those that bring video. */
  async load(browser, onProgress, onExit, relaysInUse) {
    const loadRest = () => this.#whole || this.#hurryRest(onExit);
    this.#imports = { browser: new Proxy(browser, { get: (_, name) => (name === 'loadRest' ? loadRest : browser[name]) }), wasi_snapshot_preview1: this.#system(onExit) };
    const began = performance.now();
    const first = await download(FIRST, onProgress);
    const took = performance.now() - began;
    const { instance, module } = await WebAssembly.instantiate(first, this.#imports);
    const digest = new TextDecoder().decode(WebAssembly.Module.customSections(module, 'rest')[0]);
    downloadRest(took > QUICK ? Math.round(SPREAD * took) : 0, digest, relaysInUse)
      .then((bytes) => WebAssembly.compile(bytes)).then((compiled) => this.#addRest(compiled)).catch(() => {}); // it is asked for again once it is needed
    this.go = instance.exports;
    this.go._initialize();
    this.#inbox = this.go.inbox();
  }

  #addRest(compiled) {
    if (this.#whole) return;
    const withheld = new Uint8Array(WebAssembly.Module.customSections(compiled, 'memory')[0]);
    const memory = this.bytes(0, withheld.length);
    for (let i = 0; i < withheld.length; i++) memory[i] |= withheld[i];
    this.#whole = Boolean(new WebAssembly.Instance(compiled, { ...this.#imports, first: this.go }));
  }

  // Go has called a function that has not come yet.
  #hurryRest(onExit) {
    try {
      this.#addRest(new WebAssembly.Module(downloadNow(REST)));
    } catch (error) {
      onExit();
      throw error;
    }
  }

  /** A view of its memory, which is valid until the next call into it. */
  bytes(address, size) {
    return new Uint8Array(this.go.memory.buffer, address, size);
  }

  text(address, size) {
    return new TextDecoder().decode(this.bytes(address, size));
  }

  /** Puts a datagram where the next call will read it, and returns its size. What cannot be one becomes empty. */
  put(datagram) {
    const LARGEST = 2048;
    if (datagram.byteLength > LARGEST) return 0;
    this.bytes(this.#inbox, LARGEST).set(new Uint8Array(datagram));
    return datagram.byteLength;
  }

  /** Does the same for lines of text. Some are relays, so none may become two, or be cut short and so name another host. */
  putLines(lines) {
    const INBOX = 16 << 10;
    const [text, inbox] = [lines.map((line) => `${line}`.replaceAll('\n', ' ')).join('\n'), this.bytes(this.#inbox, INBOX)];
    const { read, written } = new TextEncoder().encodeInto(text, inbox);
    return read < text.length ? Math.max(0, inbox.lastIndexOf(NEWLINE, written - 1)) : written;
  }

  // Go's runtime wants a clock, random bytes, and somewhere to write a panic. It has no files, arguments or environment.
  #system(onExit) {
    const [OK, BAD_FILE] = [0, 8];
    const view = () => new DataView(this.go.memory.buffer);
    const calls = {
      clock_time_get: (clock, precision, result) => view().setBigUint64(result, BigInt(Math.round(1e6 * (performance.now() + 1))), true),
      random_get: (address, size) => void crypto.getRandomValues(this.bytes(address, size)),
      fd_write: (file, vectors, count, result) => {
        const size = view().getUint32(vectors + 4, true);
        console.error(this.text(view().getUint32(vectors, true), size));
        view().setUint32(result, size, true);
        onExit(); // it writes only as it dies, and a library then traps and does not exit
      },
      fd_prestat_get: () => BAD_FILE,
      fd_fdstat_get: () => BAD_FILE,
    };
    return new Proxy(calls, { get: (_, name) => (...args) => calls[name]?.(...args) ?? OK });
  }
}
