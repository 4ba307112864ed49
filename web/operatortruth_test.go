package web_test

import (
	"testing"

	"github.com/chromedp/chromedp"
)

// amend lets a test change each answer of the API, by setting `change`.
const amend = seeRecording + `;
	globalThis.fetch = ((real) => async (url, how) => {
		const response = await real(url, how);
		if (!globalThis.change || !response.ok) return response;
		const body = await response.json();
		change(new URL(url, location).pathname, body);
		return Response.json(body);
	})(fetch);
	globalThis.figure = (title) => [...$('#figures').children].find((one) => one.firstChild.textContent === title)?.lastChild.textContent;`

// The two moments last a second or so, and come in only some runs, so the relay's own answers are changed to be of them.
func TestTheOperatorIsToldOfViewersWhoseRelayDrainsOrHasDied(t *testing.T) {
	r := startRelay(t)
	r.publish("mast")
	open(t, r.page("/")+"&max-layer=0").await(`movingHeight()`)
	b := openAfter(t, amend, r.page("/cluster"))
	b.await(`figure('Viewers') === '1' && figure('On Low') === '1'`)
	b.run(`globalThis.change = (path, { relays }) => path === '/api/cluster' && relays.push({ ...relays[0], relay: 'http://old', address: 'http://old', ready: false, draining: true })`)
	b.await(`figure('Relays ready') === '1 of 2' && figure('Viewers') === '1' && figure('Sent no video') === '0' && figure('May have moved') === '1'`)

	b.run(`globalThis.change = (path, { viewers }) => path === '/api/viewers' && Object.assign(viewers[0], { loss: 0.15 })`)
	b.await(`/it loses 15(\.0)?% of its packets/.test($('#viewers').textContent)`)

	b.run(`globalThis.change = (path, answer) => {
		const [viewing] = answer.viewings ?? [];
		if (!viewing) return;
		const hole = { from: viewing.to, to: viewing.to + 1000 };
		const unknown = { ...hole, picture: 'unknown', reason: 'not known: its relay may have died: it does not answer' };
		answer.gaps = [{ ...hole, relay: viewing.relays[0], reason: 'it does not answer, and no other relay gave a copy' }];
		Object.assign(viewing, { to: hole.to, reason: unknown.reason }).periods?.push(unknown, ...Array(9).fill(viewing.periods[0]));
	}; 0`)
	must(t, b.Do(chromedp.EmulateViewport(390, 800)))
	b.await(`$('#past-viewing .rows') || void ($('#past-status').textContent === 'Asking…' || $('#past-form').requestSubmit())`)
	b.await(`['#past-viewings', '#past-viewing'].every((id) => $(id).textContent.includes('may have died: it does not answer'))`)
	b.await(`$('#past-viewing .rows').scrollHeight <= $('#past-viewing .rows').clientHeight && !$('#past-downloads').textContent`)
}
