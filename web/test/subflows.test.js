import assert from 'node:assert/strict';
import test from 'node:test';

import { Subflows } from '../static/player/subflows.js';

function session(t) {
  const [sockets, received] = [[], []];
  const clock = { now: 0 };
  if (!performance.now.mock) t.mock.method(performance, 'now', () => clock.now);
  const dial = () => {
    const socket = { closed: false, close: () => { socket.closed = true; }, greet: (status = 201) => socket.onmessage({ data: JSON.stringify({ status }) }) };
    sockets.push(socket);
    return socket;
  };
  const subflows = new Subflows(dial, (data) => received.push(data));
  t.after(() => subflows.keep(0));
  const open = (count) => {
    let next = sockets.length;
    for (subflows.keep(count); next < sockets.length; next++) sockets[next].greet();
  };
  return { subflows, sockets, received, open, clock };
}

test('subflows are dialled one at a time, take turns, and all bring datagrams', (t) => {
  const { subflows, sockets, received } = session(t);
  subflows.keep(2);
  assert.equal(sockets.length, 1);
  assert.equal(subflows.next(), undefined);
  sockets[0].greet();
  sockets[1].greet();
  assert.deepEqual([1, 2, 3].map(() => sockets.indexOf(subflows.next())), [0, 1, 0]);
  for (const socket of sockets) socket.onmessage({ data: new ArrayBuffer(1) });
  assert.equal(received.length, 2);
});

test('one that is refused or ends is dialled again only when that is asked for', (t) => {
  const { subflows, sockets, open } = session(t);
  open(2);
  sockets[0].onclose();
  assert.deepEqual([subflows.next(), subflows.next(), sockets.length], [sockets[1], sockets[1], 2]);
  subflows.keep(2);
  sockets[2].greet(404);
  assert.deepEqual(sockets.map(({ closed }) => closed), [true, false, true]);
});

test('a wall of players leaves the browser WebSockets for failovers', (t) => {
  const wall = Array.from({ length: 20 }, () => session(t));
  for (const { open } of wall) open(7);
  assert.equal(wall.flatMap(({ sockets }) => sockets).length, 64);
  wall[0].subflows.keep(0);
  wall[19].open(7);
  assert.ok(wall[0].sockets.every(({ closed }) => closed));
  assert.equal(wall[19].sockets.length, 7);
});

test('a silent subflow gets no reports, and is replaced when the relay asks', (t) => {
  const { subflows, sockets, open, clock } = session(t);
  open(2);
  clock.now = 6000;
  assert.equal(subflows.next(), undefined);
  sockets[1].onmessage({ data: new ArrayBuffer(1) });
  assert.deepEqual([subflows.next(), subflows.next()], [sockets[1], sockets[1]]);
  open(2);
  assert.deepEqual(sockets.map(({ closed }) => closed), [true, false, false]);
});

test('after a renewal each is replaced, one at a time', (t) => {
  const { subflows, sockets, open } = session(t);
  open(3);
  subflows.replace();
  for (const replaced of [1, 2, 3]) {
    assert.equal(sockets.filter(({ closed }) => closed).length, replaced);
    sockets.at(-1).greet();
  }
  assert.deepEqual(sockets.map(({ closed }) => closed), [true, true, true, false, false, false]);
});
