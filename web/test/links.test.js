// The links between the pages, which hold no token and yet open signed in.

import assert from 'node:assert/strict';
import test from 'node:test';

import './dom.js';

const channels = [];
globalThis.BroadcastChannel = class {
  posted = [];
  constructor() { channels.push(this); }
  postMessage(data) { this.posted.push(data); }
};
location.hash = '#token=secret';
const { pointAt } = await import('../static/links.js');

const link = {};
pointAt(link, 'https://two.example/recordings', 'mast');
const settingsOf = () => Object.fromEntries(new URLSearchParams(new URL(link.href).hash.slice(1)));

test('a link has the token only while the browser follows it', async () => {
  for (const [handler, button, token] of [['onclick', 0, 'secret'], ['onauxclick', 1, 'secret'], ['onauxclick', 2, undefined]]) {
    assert.doesNotMatch(link.href, /secret/);
    link[handler]({ button });
    assert.deepEqual([settingsOf().camera, settingsOf().token], ['mast', token]);
    await new Promise((resolve) => { setTimeout(resolve); });
  }
});

test('a tab gives its token only to one that was opened by its own link', () => {
  const [channel] = channels;
  const { tab } = settingsOf();
  for (const data of [{ ask: 'another' }, {}, { ask: tab }]) channel.onmessage({ data });
  assert.deepEqual(channel.posted, [{ from: tab, token: 'secret' }]);
});
