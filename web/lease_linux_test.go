package web_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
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
	b = open(w.t, w.urls()[0]+"/healthz", options...)
	probe, err := os.ReadFile("test/probe.js")
	must(w.t, err)
	call(b, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: string(probe) + script})
	must(w.t, b.Do(chromedp.Navigate(w.urls()[0]+"/#camera=mast&max-layer=0")))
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

// call gives the browser a DevTools command.
func call[P, R any](b tab, command cdp.Command[P, R], params P) {
	must(b.t, b.Do(chromedp.Func(func(ctx context.Context, session *chromedp.Target) error {
		_, err := cdp.Call(ctx, session, command, params)
		return err
	})))
}

func (b tab) setLifecycle(state page.SetWebLifecycleStateState) {
	call(b, page.SetWebLifecycleState, page.SetWebLifecycleStateParams{State: state})
}

// awaitDecoding waits for new frames, which a hidden page decodes but does not show.
func (b tab) awaitDecoding() {
	b.t.Helper()
	b.run(`globalThis.counts = new Set()`)
	b.await(`Promise.resolve(players()[0].getStats() && inbound()).then((stats) => counts.add(stats?.framesDecoded).size > 20)`)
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
		must(b.t, b.Do(chromedp.Navigate(eval[string](b, `location.origin`)+"/readyz")))
		return func() {
			b.run(`history.back()`)
			eventually(b.t, "the page is back", func() bool {
				path, _ := browser.Eval[string](b.Page, `location.pathname`)
				return path == "/"
			})
			if !eval[bool](b, `'cached' in globalThis`) {
				b.t.Fatal("the page was loaded afresh, so this says nothing of the back/forward cache")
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
		b.run(`import('/static/player/control.js').then(({ Why }) => {
			const { send } = RTCDataChannel.prototype;
			RTCDataChannel.prototype.send = function (message) {
				lapsed ||= players()[0].state.why === Why.NO_LEASE;
				send.call(this, message);
			};
		})`)
		b.await(`new Promise((resolve) => setTimeout((set) => resolve(performance.now() - set > 900), 10, performance.now()))`) // its timers are slowed
		if fed := w.fedFor(); fed < longestLease || eval[bool](b, `lapsed || players()[0].state.session !== session`) {
			t.Errorf("the page lost its lease or its session, and was fed for %v", fed)
		}
	})
}
