package web_test

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/cdproto/target"
	"github.com/chromedp/chromedp"

	"github.com/steadycast/steadycast/lab/browser"
)

// longestLease is the most that the player grants, however slow its machine is.
const longestLease = 1500 * time.Millisecond

// browse opens the inspector's page, runs a script ahead of the player's, and waits
// for a picture and a standby. It returns which relay feeds the page.
func (w *wire) browse(script string, options ...chromedp.ExecAllocatorOption) (b tab, relay int) {
	b = openAfter(w.t, script, w.urls()[0]+"/#camera=mast&max-layer=0", options...)
	b.await(`liveHeight() && players()[0].state.standby`)
	return b, slices.Index(w.urls(), eval[string](b, `players()[0].state.relay`))
}

// fedFor watches the wire for two leases, and returns for how much of that video went on.
func (w *wire) fedFor() time.Duration {
	since := time.Now()
	time.Sleep(2 * longestLease)
	video := w.packets(func(p packet) bool { return p.video })
	return max(video[len(video)-1].at.Sub(since), 0).Round(time.Millisecond)
}

func (b tab) setLifecycle(state page.SetWebLifecycleStateState) {
	call(b, page.SetWebLifecycleState, page.SetWebLifecycleStateParams{State: state})
}

// awaitDecoding waits for new frames, which a hidden page draws too.
func (b tab) awaitDecoding() {
	b.t.Helper()
	b.run(`startRecord()`)
	b.await(`record.frames > 20`)
}

// awaitLateParts waits for what a page loads after its first picture. Chromium caches no page that has a request outstanding.
func (b tab) awaitLateParts() {
	b.t.Helper()
	b.await(`inWorker(() => performance.getEntriesByType('resource').some(({ name }) => name.endsWith('/rest-of-viewer.wasm')))`)
	b.await(`performance.getEntriesByType('resource').some(({ name, initiatorType }) => name.endsWith('/review/review.js') && initiatorType !== 'fetch')`)
}

// noGoodbye keeps from the player every word that its page is about to stop.
const noGoodbye = `for (const type of ['pagehide', 'freeze']) addEventListener(type, (event) => event.stopImmediatePropagation(), true)`

func TestAPageThatHasStoppedIsNotFedAndOneThatComesBackIs(t *testing.T) {
	freeze := func(b tab) (back func()) {
		b.setLifecycle(page.SetWebLifecycleStateStateFrozen)
		return func() { b.setLifecycle(page.SetWebLifecycleStateStateActive) }
	}
	leave := func(b tab) (back func()) {
		b.run(`globalThis.cached = true`)
		must(b.t, b.Do(chromedp.Navigate(eval[string](b, `players()[0].state.relay`)+"/readyz"))) // the page's own may have exited
		return func() {
			b.run(`history.back()`)
			eventually(b.t, "the page is back", func() bool {
				path, _ := browser.Eval[string](b.Page, `location.pathname`)
				return path == "/"
			})
			if !eval[bool](b, `'cached' in globalThis`) {
				b.t.Fatal("the page was loaded afresh, so this says nothing of the back/forward cache:",
					eval[string](b, `JSON.stringify(performance.getEntriesByType('navigation')[0].notRestoredReasons)`))
			}
			b.await(`liveHeight()`)
		}
	}
	for _, tc := range []struct {
		name, script string
		upgrade      bool
		stop         func(tab) (back func())
	}{
		{"frozen", "", false, freeze},
		{"frozen unawares", noGoodbye, false, freeze},
		// Chromium caches no page with an open connection, until the player has changed relay.
		{"left after an upgrade", "", true, leave},
		{"left unawares after an upgrade", noGoodbye, true, leave},
	} {
		t.Run(tc.name, func(t *testing.T) {
			t.Parallel()
			onWire(t, func(w *wire) {
				b, relay := w.browse(tc.script)
				if tc.upgrade {
					b.awaitLateParts()
					w.signal(relay, syscall.SIGTERM)
					b.await(fmt.Sprintf(`liveHeight() && players()[0].state.relay === %q`, w.urls()[1-relay]))
				}
				back := tc.stop(b)
				fed := w.fedFor()
				if t.Logf("fed for %v more", fed); fed > longestLease {
					t.Error("that is longer than any lease")
				}
				back()
				b.awaitDecoding()
			})
		})
	}
}

func TestAHiddenPageKeepsItsLease(t *testing.T) {
	t.Parallel()
	onWire(t, func(w *wire) {
		b, _ := w.browse("", chromedp.Flag("disable-background-timer-throttling", false), chromedp.Flag("disable-renderer-backgrounding", false),
			chromedp.Flag("disable-backgrounding-occluded-windows", false))
		call(b, target.CreateTarget, target.CreateTargetParams{URL: "about:blank"})
		b.await(`document.hidden`)
		b.run(`globalThis.lapsed = false; globalThis.session = players()[0].state.session`)
		b.run(`import('/static/player/words.js').then(({ Why }) => {
			for (const type of ['frame', 'stopped']) players()[0].addEventListener(type, ({ target }) => (lapsed ||= target.state.why === Why.NO_LEASE));
		})`)
		b.await(`new Promise((resolve) => setTimeout((set) => resolve(performance.now() - set > 900), 10, performance.now()))`) // its timers are slowed
		if fed := w.fedFor(); fed < longestLease || eval[bool](b, `lapsed || players()[0].state.session !== session`) {
			t.Errorf("the page lost its lease or its session, and was fed for %v", fed)
		}
	})
}
