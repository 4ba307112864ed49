// Runs each session's Gate between the browser's receiver and its decoder. It
// also keeps the page's time, because a hidden tab's own timers are slowed to
// one a second, which would lose the lease.

import { Clock } from './clock.js';
import { Gate } from './gate.js';
import { label } from './order.js';
import { Restart } from './restart.js';

const TICK = 20;

const gates = new Map(); // by session; one with no gate passes nothing
const restarts = new Map(); // by watch

// The page and the worker count from different moments.
const now = () => performance.timeOrigin + performance.now();

setInterval(() => postMessage({}), TICK);

self.onmessage = ({ data: { watch, id, clock } }) => {
  if (!id) return restarts.delete(watch);
  if (!clock) return gates.delete(id);
  if (!restarts.has(watch)) restarts.set(watch, new Restart());
  if (!gates.has(id)) gates.set(id, new Gate(restarts.get(watch)));
  gates.get(id).clock = new Clock(clock);
};

self.onrtctransform = async ({ transformer }) => {
  const { watch, id } = transformer.options;
  const write = (encoded, output) => {
    const { rtpTimestamp = encoded.timestamp, contributingSources } = encoded.getMetadata();
    const frame = { timestamp: rtpTimestamp, key: encoded.type === 'key', ...label(contributingSources), encoded };
    const { pass = [], late, refused, ask } = gates.get(id)?.admit(now(), frame, Date.now()) ?? {};
    for (const { encoded } of pass) output.enqueue(encoded);
    if (ask) transformer.sendKeyFrameRequest().catch(() => {}); // the gate will ask again
    postMessage({ id, timestamp: frame.timestamp, late, refused, proven: restarts.get(watch)?.proven ?? 0 });
  };
  // The pipe breaks when its session is closed.
  await transformer.readable.pipeThrough(new TransformStream({ transform: write })).pipeTo(transformer.writable).catch(() => {});
};
