// Which of the addresses that a relay names a page will take its token to.

import assert from 'node:assert/strict';
import test from 'node:test';

import { isMisnamed } from '../static/player/http.js';

test("a name that a proxy has put in Host is not taken for the relay's", () => {
  assert.ok(isMisnamed('http://backend', 'https://one.example/', ['http://backend']), 'it would be dialled');
});

test("another machine's cluster on loopback is not taken for this one's", () => {
  const named = ['http://127.0.0.1:8001', 'http://127.0.0.1:8002'];
  assert.ok(isMisnamed(named[0], 'http://far.example:8001/', named), 'it would be dialled');
});

test("another http:// address is dialled only on the operator's word", () => {
  for (const [address, source, plainHTTP, dialled] of [
    ['https://two.example', 'http://one.example/', false, true],
    ['http://one.example', 'http://one.example/#token=x', false, true],
    ['http://two.example', 'http://one.example/', false, false],
    ['http://127.0.0.1:8002', 'http://127.0.0.1:8001/', false, false],
    ['http://two.example', 'http://one.example/', true, true],
    ['http://127.0.0.1:8002', 'http://localhost:8001/', true, true],
    ['http://127.0.0.1:8002', 'http://one.example/', true, false],
    ['http://backend', 'https://one.example/', true, false],
  ]) assert.equal(!isMisnamed(address, source, { plainHTTP }), dialled, `${address} from ${source}, with plainHTTP ${plainHTTP}`);
});
