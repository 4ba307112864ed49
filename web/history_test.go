package web_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/steadycast/steadycast/internal/protocol/token"
)

func TestTheOperatorLearnsWhyAPictureWasBadOnARelayThatHasSinceDied(t *testing.T) {
	const name = `=<b>Ada</b>`
	t.Setenv("STEADYCAST_PLAIN_HTTP", "true")
	home, other := startPair(t)
	home.publish("mast")
	bearer, err := home.signer.Sign(name, token.Grant{Watch: []string{"*"}}, time.Now().Add(time.Hour))
	must(t, err)
	viewer := open(t, home.url+"/#max-layer=0&token="+bearer)
	viewer.await(`liveHeight() && players()[0].state.standby`)
	if eval[string](viewer, `players()[0].state.relay`) != home.url {
		home, other = other, home
	}
	b := openAfter(t, `URL.createObjectURL = (blob) => (blob.text().then((text) => { globalThis.saved = text; }), '#');
		HTMLAnchorElement.prototype.click = () => {};`, other.page("/cluster"))
	b.run(`globalThis.$ = (id) => document.getElementById('past-' + id); $('name').value = 'ada';
		$('at').value = new Date(Date.now() - new Date().getTimezoneOffset() * 60000).toISOString().slice(0, 16)`)
	searchUntil := func(condition string) {
		t.Helper()
		b.await(fmt.Sprintf(`%s || void ($('status').textContent === 'Asking…' || $('form').requestSubmit())`, condition))
	}
	searchUntil(`+/As asked for: (\d+) s/.exec($('viewing').textContent)?.[1] >= 6`) // which is time for several copies
	must(t, home.process.Kill())
	dead, alive := strings.TrimPrefix(home.url, "http://"), strings.TrimPrefix(other.url, "http://")
	searchUntil(fmt.Sprintf(`$('viewings').textContent.includes('%s → %s')`, dead, alive))
	viewer.Close()

	b.run(`$('form').requestSubmit()`)
	b.await(`$('viewing').textContent.includes('the minute from')`)
	b.run(`$('viewing').querySelector('button').click()`)
	text := eval[string](b, `past.textContent`)
	for _, want := range []string{"One viewing", name + " watching mast", "the viewer asked for no more" + dead, "No record of " + dead, "it does not answer"} {
		if !strings.Contains(text, want) {
			t.Errorf("the page lacks %q: %s", want, text)
		}
	}
	b.run(`$('form').requestSubmit(); $('csv').click()`) // neither ends the other
	b.await(fmt.Sprintf(`globalThis.saved?.includes("\n'%s,mast,") && $('viewing').textContent.includes('the minute from')`, name))
	must(t, b.Do(chromedp.EmulateViewport(360, 740, chromedp.EmulateTouch)))
	if width := eval[int](b, `document.documentElement.scrollWidth`); width > 360 {
		t.Errorf("the page is %d pixels wide on a screen of 360", width)
	}
}
