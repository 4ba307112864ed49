// @ts-check
// The package's player/thread.js. A portal's bundler renames the files that it finds named in the page's code,
// and copies a worker without reading it. So the page names them all, and tells each worker.

/** @type {Record<string, string>} */
export const packagedFiles = Reflect.get(globalThis, 'steadycastFiles') ?? {
  'worker.js': new URL('./worker.js', import.meta.url).href,
  'sentry.js': new URL('./sentry.js', import.meta.url).href,
  'viewer.wasm': new URL('./viewer.wasm', import.meta.url).href,
  'rest-of-viewer.wasm': new URL('./rest-of-viewer.wasm', import.meta.url).href,
};

/** @param {string} code */
const asModule = (code) => URL.createObjectURL(new Blob([code], { type: 'text/javascript' }));

/**
 * Starts a worker that runs a module.
 * @param {string} url
 */
export function startThread(url) {
  const first = asModule(`globalThis.steadycastFiles = ${JSON.stringify(packagedFiles)};`);
  return new Worker(asModule(`import ${JSON.stringify(first)}; import ${JSON.stringify(url)};`), { type: 'module' });
}
