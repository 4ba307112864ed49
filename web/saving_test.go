package web_test

import "testing"

func TestASaveOutlastsItsPlayersPlaceOnTheWall(t *testing.T) {
	const asksFirst = `!dispatchEvent(new Event('beforeunload', { cancelable: true }))`
	r := startRelay(t)
	r.photograph(r.url)
	r.publish("yard")
	b := openAfter(t, keepSaved+gateStills+`;
		globalThis.paced = [];
		globalThis.fetch = ((real) => async (url, options) => {
			if (!String(url).includes('/still/')) return real(url, options);
			paced.push(url.includes('session='));
			await real(url, options);
			return Response.json({ error: 'the camera has stopped' }, { status: 404 });
		})(fetch);`, r.page("/")+"&camera=mast&wall=mast&max-layer=0")
	b.await(`movingHeight() && part('hold') && document.querySelector('[data-key=yard]')`)
	b.run(`shut()`)
	b.press("s")
	b.await(`asked && ` + asksFirst)
	b.run(`document.querySelector('[data-key=yard]').click()`)
	b.await(`paced.at(-1) === false`) // a small picture's session would leave it nothing
	b.run(`document.querySelector('[data-key="Keep mast on the wall"]').click(); release()`)
	b.await(`players().length === 1 && saved[0]?.name.endsWith('_as_shown.png') && !(` + asksFirst + `)`)
	b.await(`/the camera has stopped.*Saved as shown.*mast/.test(document.querySelector('.steadycast-unsaved').innerText)`)
}

func TestBackReturnsToTheRecordingThatWasLeft(t *testing.T) {
	f := recordFlight(t)
	t.Setenv("STEADYCAST_STORE", f.dir)
	b := openAfter(t, seeRecording, f.link(startRelay(t), 100))
	f.want(b, "opening the link", 100)
	b.run(`addEventListener('pageshow', () => { globalThis.old = false; })`) // the browser may bring this very page back
	b.leave(`$('#camera').value = 'other'; $('#go').click()`)
	b.await(`$('#name').textContent === 'other'`)
	b.leave(`history.back()`)
	b.await(`$('#name')?.textContent === 'mast' && $('#camera').value === 'mast' && settled()`)
}
