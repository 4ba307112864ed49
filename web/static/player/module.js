// Loads the Go viewer, and gives it the little of an operating system that it needs.
// web/module is the other half.

const RETRY_AFTER = 1000;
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

/** Returns the module's bytes, however many tries that takes, and calls onProgress with the share that has come. */
async function download(onProgress) {
  for (let others = 0; others < TRIES_FOR_OURS;) {
    try {
      const response = await fetch(new URL('viewer.wasm', import.meta.url));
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

/** The running module. `go` has its exports. */
export class Module {
  go;
  #inbox;

  /** `browser` has the functions that it imports. onExit is called, several times, if it panics. */
  async load(browser, onProgress, onExit) {
    const { instance } = await WebAssembly.instantiate(await download(onProgress), { browser, wasi_snapshot_preview1: this.#system(onExit) });
    this.go = instance.exports;
    this.go._initialize();
    this.#inbox = this.go.inbox();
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
