package web_test

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/lab/browser"
)

func (f flight) link(r relay, frame int) string {
	return r.page("/recordings") + "&camera=mast&time=" + f.at(frame).Add(5*time.Millisecond).UTC().Format(time.RFC3339Nano)
}

func (f flight) want(b tab, after string, frame int) {
	b.t.Helper()
	if got := f.shown(b); got != frame {
		b.t.Fatalf("after %s, frame %d is shown, want %d", after, got, frame)
	}
}

// leave runs a script that ends the page, and returns once the next has loaded.
func (b tab) leave(script string) {
	b.t.Helper()
	b.run(`globalThis.old = true; setTimeout(() => { %s })`, script)
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		// A script fails if the page changes under it.
		if loaded, _ := browser.Eval[bool](b.Page, `!globalThis.old && document.readyState === 'complete'`); loaded {
			return
		}
	}
	b.t.Fatalf("%s led nowhere", script)
}

func TestStepsCrossAHoleAndNoneIsLost(t *testing.T) {
	f := recordFlight(t)
	t.Setenv("STEADYCAST_STORE", f.dir)
	b := openAfter(t, seeRecording, f.link(startRelay(t), 298))
	f.want(b, "opening the link", 298)
	if fit := eval[string](b, `getComputedStyle($('.shown')).objectFit`); fit != "contain" {
		t.Errorf("a picture of another shape is stretched: its fit is %q", fit)
	}
	for _, frame := range []int{299, 450, 451} {
		b.press(kb.ArrowRight)
		f.want(b, "a step on", frame)
	}
	for _, frame := range []int{450, 299, 298} {
		b.press(kb.ArrowLeft)
		f.want(b, "a step back", frame)
	}
	b.run(`for (let n = 0; n < 10; n++) $('[data-key=arrowright]').click()`)
	for f.shown(b) != 458 { // it fails if the picture stops short of that
	}
}

func TestAClipThatEndsInAHoleSaysSo(t *testing.T) {
	f := recordFlight(t)
	t.Setenv("STEADYCAST_STORE", f.dir)
	b := openAfter(t, seeRecording, f.link(startRelay(t), 200))
	f.shown(b)
	b.press("il")
	b.await(`$('#headline').textContent === 'Not recorded'`)
	b.press("od")
	b.await(`$('#receipts').textContent.includes('It has')`)
	if receipt := eval[string](b, `$('#receipts').textContent`); !strings.Contains(receipt, "It has 1 hole.") || !strings.Contains(receipt, "Not recorded") {
		t.Errorf("the receipt is %q", receipt)
	}
}

func TestThePageOfRecordingsKeepsItsPlace(t *testing.T) {
	f := recordFlight(t)
	t.Setenv("STEADYCAST_PLAIN_HTTP", "true")
	t.Setenv("STEADYCAST_STORE", f.dir)
	first, second := startPair(t)
	valid := first.token(token.Everything, time.Hour)
	b := openAfter(t, seeRecording, first.url+"/healthz")
	b.await(fmt.Sprintf(`fetch('/api/relays?token=%s').then((r) => r.text()).then((all) => all.includes(%q))`, valid, second.url))
	must(t, b.Do(chromedp.Navigate(f.link(first, 100))))
	f.shown(b)
	b.press("i.")
	f.want(b, "a step", 101)
	b.await(`Date.parse(new URLSearchParams(location.hash).get('time')) > Date.parse(new URLSearchParams(location.hash).get('from')) + 30`)
	marked := eval[string](b, `$('#from').textContent`)

	b.leave(`location.reload()`)
	f.want(b, "a reload", 101)
	b.press("l")
	f.want(b, "5 s on", 251)
	b.run(`globalThis.fetch = ((real) => async (url, how) => (how?.headers?.Authorization ? Response.json({ error: 'the token has expired' }, { status: 401 }) : real(url, how)))(fetch)`)
	b.await(`$('#notice input')`)
	b.leave(fmt.Sprintf(`$('#notice input').value = %q; $('#notice button').click()`, valid))
	f.want(b, "signing in again", 251)
	if got := eval[string](b, `$('#from').textContent`); got != marked {
		t.Errorf("the mark at %s is now %s", marked, got)
	}

	must(t, first.process.Kill())
	b.leave(`$('#camera').value = 'other'; $('#go').click()`)
	if at := eval[string](b, `location.origin + ' ' + document.querySelector('#name')?.textContent`); at != second.url+" other" {
		t.Errorf("with its relay dead, choosing another camera leads to %s", at)
	}
}

func TestFirefoxShowsEachRecordedFrameUnderItsOwnTime(t *testing.T) {
	if err := browser.Installed("firefox"); err != nil {
		t.Skip(err)
	}
	f := recordFlight(t)
	t.Setenv("STEADYCAST_STORE", f.dir)
	firefox, err := browser.Launch(t.Context(), browser.Options{Brand: "firefox"})
	must(t, err)
	defer firefox.Close()
	t.Setenv("STEADYCAST_PLAIN_HTTP", "true")
	r, second := startPair(t)
	must(t, firefox.Go(f.link(r, 15)))
	var seen heldFrame
	next := func() int {
		t.Helper()
		for last, deadline := seen.When, time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
			value, _ := firefox.Eval(t.Context(), `JSON.stringify({ when: document.querySelector('#when').textContent, png: document.querySelector('.shown').toDataURL().split(',')[1] })`)
			if text, ok := value.(string); ok && json.Unmarshal([]byte(text), &seen) == nil && seen.When != last {
				return f.captioned(t, seen)
			}
		}
		t.Fatalf("the picture stays at %q", seen.When)
		return 0
	}
	for want := 15; want <= 17; want++ {
		if got := next(); got != want {
			t.Fatalf("frame %d is shown, want %d", got, want)
		}
		must(t, firefox.Run(`document.querySelector('[data-key=arrowright]').click()`))
	}
	must(t, firefox.Run(`document.querySelector('#play').click()`))
	for between := 0; between < 15; {
		if n := next(); n%h264Period != 0 && n > 40 { // which is past the first part
			between++
		}
	}

	must(t, firefox.Load(t.Context(), "about:blank"))
	must(t, firefox.Go(f.link(r, 298)))
	click := func(key string, times int) {
		must(t, firefox.Run(fmt.Sprintf(`for (let n = 0; n < %d; n++) document.querySelector('[data-key=%s]').click()`, times, key)))
	}
	for next() != 298 { // each fails if the picture stops short
	}
	click("i", 1)
	for click("arrowright", 10); next() != 458; {
	}
	for click("arrowleft", 9); next() != 299; {
	}
	for click("arrowright", 1); next() != 450; {
	}
	click("o", 1)
	click("d", 1)
	testkit.Poll{Every: 20 * time.Millisecond, Patience: patience}.Until(t, "the receipt has the hole", func() bool {
		receipt, _ := firefox.Eval(t.Context(), `document.querySelector('#receipts').textContent`)
		return strings.Contains(fmt.Sprint(receipt), "It has 1 hole.")
	})

	await := func(condition string) {
		t.Helper()
		testkit.Poll{Every: 20 * time.Millisecond, Patience: patience}.Until(t, condition, func() bool {
			holds, _ := firefox.Eval(t.Context(), `(($) => Boolean(`+condition+`))((selector) => document.querySelector(selector))`)
			return holds == true
		})
	}
	leave := func(script string) {
		t.Helper()
		must(t, firefox.Run(`globalThis.old = true; setTimeout(() => { const $ = (selector) => document.querySelector(selector); `+script+` })`))
		await(`!globalThis.old && document.readyState === 'complete'`)
		seen.When = ""
	}
	await(`getComputedStyle($('.shown')).objectFit === 'contain'`)
	marked := fmt.Sprintf(`$('#from').textContent === %q`, testkit.Must(firefox.Eval(t.Context(), `document.querySelector('#from').textContent`)))
	for click("arrowright", 1); next() != 451; {
	}
	await(fmt.Sprint(`Date.parse(new URLSearchParams(location.hash).get('time')) > `, f.at(451).UnixMilli()-5))
	if leave(`location.reload()`); next() != 451 {
		t.Errorf("after a reload it shows %q", seen.When)
	}
	must(t, firefox.Run(`globalThis.fetch = ((real) => async (url, how) => (how?.headers?.Authorization ? Response.json({ error: 'the token has expired' }, { status: 401 }) : real(url, how)))(fetch)`))
	await(`$('#notice input')`)
	if leave(fmt.Sprintf(`$('#notice input').value = %q; $('#notice button').click()`, r.token(token.Everything, time.Hour))); next() != 451 {
		t.Errorf("after signing in again it shows %q", seen.When)
	}
	await(marked)

	must(t, os.CopyFS(f.dir+"/mast/v1", os.DirFS(recordFlightFrom(t, f.start.Add(-2*time.Second)).dir+"/mast/v1")))
	leave(`location.reload()`)
	await(`!$('#takes').hidden && $('#take').length === 2 && $('.shown')`)
	f.start = f.start.Add(-2 * time.Second)
	must(t, firefox.Run(`Object.assign(document.querySelector('#take'), { selectedIndex: 0 }).onchange()`))
	await(`new URLSearchParams(location.hash).get('take') === $('#take')[0].value`)
	if leave(`location.reload()`); (next()-510)/2 != 0 { // each is held against that take's times
		t.Errorf("after a reload it shows %q of the other take", seen.When)
	}
	must(t, r.process.Kill())
	leave(`$('#camera').value = 'other'; $('#go').click()`)
	await(fmt.Sprintf(`location.origin === %q && $('#name').textContent === 'other'`, second.url))
}

func TestAClipOfManyFilesIsNotSavedInABurst(t *testing.T) {
	f := recordFlight(t)
	t.Setenv("STEADYCAST_STORE", f.dir)
	b := openAfter(t, seeRecording, f.link(startRelay(t), 0))
	f.shown(b)
	// Each part is made to end after a second, as at a change of size.
	b.run(`globalThis.fetch = ((real) => async (url, how) => {
			const answer = await real(url, how);
			const next = Date.parse(new URL(url).searchParams.get('from')) + 1000;
			return url.includes('/clip') ? new Response(answer.body, { headers: [...answer.headers, ['Steadycast-Next', new Date(next).toISOString()]] }) : answer;
		})(fetch);
		globalThis.clicks = [];
		HTMLAnchorElement.prototype.click = () => clicks.push(performance.now())`)
	b.press("il")
	f.shown(b)
	b.press("od")
	b.await(`$('#receipts').textContent.includes('It has')`)
	if rests := eval[[]float64](b, `clicks.slice(1).map((time, n) => time - clicks[n])`); len(rests) < 4 || slices.Min(rests) < 200 {
		t.Errorf("the files are %v ms apart", rests)
	}
}

func TestAChosenTakeIsSavedThoughTheLastMarkIsBeyondIt(t *testing.T) {
	f := recordFlight(t)
	must(t, os.CopyFS(f.dir+"/mast/v1", os.DirFS(recordFlightFrom(t, f.start.Add(8*time.Second)).dir+"/mast/v1")))
	t.Setenv("STEADYCAST_STORE", f.dir)
	b := openAfter(t, seeRecording, f.link(startRelay(t), 840))
	b.await(`settled() && $('#take').length === 2`)
	b.run(`Object.assign($('#take'), { selectedIndex: 0 }).onchange()`)
	b.await(`settled()`)
	b.press("il")
	b.await(`settled()`)
	b.press("od")
	b.await(`$('#receipts').textContent.includes('It has')`)
	if receipt := eval[string](b, `$('#receipts').textContent`); !strings.Contains(receipt, "Only another take has this time") {
		t.Errorf("the receipt is %q", receipt)
	}
}
