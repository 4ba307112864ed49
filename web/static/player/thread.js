/** Starts a worker that runs a module. It goes through a blob, since a worker's own script cannot come from another origin. */
export function startThread(url) {
  const loader = new Blob([`import ${JSON.stringify(url)};`], { type: 'text/javascript' });
  return new Worker(URL.createObjectURL(loader), { type: 'module' });
}
