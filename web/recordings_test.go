package web_test

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera"
	"github.com/steadycast/steadycast/internal/camera/archiver"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// flight is 30 s of cards, of an hour ago, that lack the frames from 300 until 450.
type flight struct {
	dir   string
	start time.Time
}

func (f flight) at(frame int) time.Time { return f.start.Add(time.Duration(frame) * time.Second / 30) }

func recordFlight(t *testing.T) flight { return recordFlightFrom(t, time.Now().Add(-time.Hour)) }

func recordFlightFrom(t *testing.T, start time.Time) flight {
	return recordFlightWith(t, start, h264Period)
}

// recordFlightWith takes how many frames apart the keyframes are, which is a multiple of h264Period.
func recordFlightWith(t *testing.T, start time.Time, group int) flight {
	f := flight{t.TempDir(), start}
	frames := h264Cards(t, 0)[:900]
	recorder, err := archiver.Start(archiver.Config{Dir: f.dir, Camera: "mast", Basis: client.Capture, Codec: client.H264, Log: slog.New(slog.DiscardHandler)})
	must(t, err)
	for n, data := range frames {
		if n < 300 || n >= 450 {
			now := time.Now()
			recorder.Frame(camera.Reencoded{Unit: ingest.Unit{Codec: ingest.H264, Data: data, Key: n%group == 0, PTS: f.at(n).Sub(f.start), NoDTS: true, Arrived: now, Held: now.Sub(f.at(n))}})
		}
	}
	must(t, recorder.Close())
	return f
}

const seeRecording = keepSaved + `;
	globalThis.$ = (selector) => document.querySelector(selector);
	globalThis.settled = () => $('.shown') && !$('#headline').textContent && $('#play').textContent === 'Play';
	globalThis.watched = async () => ({ when: $('#when').textContent, png: small(await createImageBitmap($('.shown'))) });`

// shown returns the number of the frame on the page once its caption has changed from the last, and holds that against it.
func (f flight) shown(b tab) int {
	b.t.Helper()
	b.await(`settled() && $('#when').textContent !== globalThis.last`)
	return f.captioned(b.t, eval[heldFrame](b, `globalThis.last = $('#when').textContent; watched()`))
}

// captioned returns the number of a frame, which must have its own time.
func (f flight) captioned(t *testing.T, seen heldFrame) int {
	t.Helper()
	n := int(readCard(t, seen.PNG).Stamp)
	said, err := time.Parse("Captured 2006-01-02 15:04:05.000 UTC", seen.When)
	if err != nil || said.Sub(f.at(n)).Abs() > 3*time.Millisecond {
		t.Fatalf("frame %d, of %v, is captioned %q", n, f.at(n).UTC(), seen.When)
	}
	return n
}

func (b tab) tap(element string, across float64) {
	x, y := b.point(element, across)
	call(b, input.DispatchTouchEvent, input.DispatchTouchEventParams{Type: "touchStart", TouchPoints: []*input.TouchPoint{{X: x, Y: y}}})
	call(b, input.DispatchTouchEvent, input.DispatchTouchEventParams{Type: "touchEnd", TouchPoints: []*input.TouchPoint{}})
}

func TestARecordingIsPlayedAndClippedThoughItsCameraIsOffAndARelayDies(t *testing.T) {
	f := recordFlight(t)
	t.Setenv("STEADYCAST_PLAIN_HTTP", "true")
	t.Setenv("STEADYCAST_STORE", f.dir)
	first, second := startPair(t)
	b := openAfter(t, seeRecording, first.url+"/healthz")
	b.await(fmt.Sprintf(`fetch('/api/relays?token=%s').then((r) => r.text()).then((all) => all.includes(%q))`, first.token(token.Everything, time.Hour), second.url))
	must(t, b.Do(chromedp.Navigate(first.page("/recordings")+"&camera=mast&time="+f.at(19).Add(5*time.Millisecond).UTC().Format(time.RFC3339Nano))))
	want := func(after string, frame int) {
		t.Helper()
		if got := f.shown(b); got != frame {
			t.Fatalf("after %s, frame %d is shown, want %d", after, got, frame)
		}
	}
	want("opening the link", 19)
	must(t, first.process.Kill())
	for n := 20; n <= 42; n++ { // past the end of what was fetched
		b.press(kb.ArrowRight)
		want("a step on", n)
	}
	for n := 41; n >= 8; n-- {
		b.press(kb.ArrowLeft)
		want("a step back", n)
	}
	b.press("l")
	want("5 s on", 158)
	b.press("i")
	b.press(" ")
	b.await(`$('#headline').textContent === 'Not recorded' && getComputedStyle($('#cover')).opacity === '1' && $('#marks .hole').offsetWidth && !$('#when').textContent.includes('Captured')`)
	b.click(`[...$('#periods').children].findLast((item) => item.textContent.includes('Not known')).firstChild`)
	b.await(`$('#headline').textContent === 'Not known' && !$('.shown')`)
	b.press("j")
	last := f.shown(b)
	b.press("o")
	b.press("d")
	b.await(`saved.length && $('#receipts code')`)
	file := eval[[][]byte](b, `saved[0].bytes().then((bytes) => [bytes.toBase64()])`)[0]
	receipt := eval[string](b, `$('#receipts').textContent`)
	for _, words := range []string{fmt.Sprintf("%x", sha256.Sum256(file)), "It has 1 hole."} {
		if !strings.Contains(receipt, words) {
			t.Errorf("%q lacks %q", receipt, words)
		}
	}
	ends := eval[[]int64](b, `$('#receipts').textContent.match(/[\d-]{10} [\d:.]{12}/g).map((time) => Date.parse(time + 'Z'))`)
	for i, frame := range []int{150, last + 1} { // from the keyframe before
		if time.UnixMilli(ends[i]).Sub(f.at(frame)).Abs() > 3*time.Millisecond {
			t.Errorf("%q does not have the time %v", receipt, f.at(frame).UTC())
		}
	}
}

func TestAPhoneFindsTheNewestRecordingAndScrubsByTouch(t *testing.T) {
	f := recordFlight(t)
	t.Setenv("STEADYCAST_STORE", f.dir)
	r := startRelay(t)
	b := openAfter(t, seeRecording, r.page("/")+"&camera=mast")
	must(t, b.Do(chromedp.EmulateViewport(390, 800, chromedp.EmulateMobile, chromedp.EmulateTouch)))
	b.await(`$('#recordings').offsetWidth`)
	if eval[bool](b, `performance.getEntries().some(({ name }) => name.includes('/recordings'))`) {
		t.Error("the live page loads what only recordings need")
	}
	must(t, b.Do(chromedp.Navigate(eval[string](b, `$('#recordings').href`))))
	if n := f.shown(b); n < 599 || n > 600 {
		t.Errorf("it opens on frame %d, and not 10 s before the end", n)
	}
	b.tap(`$('#scrub')`, 0.475) // 15 s of ten minutes
	n := f.shown(b)
	if n < 60 || n > 240 {
		t.Errorf("a tap at frame 150 shows %d", n)
	}
	b.tap(`$('[data-key=arrowright]')`, 0.5)
	if next := f.shown(b); next != n+1 {
		t.Errorf("frame %d follows %d", next, n)
	}
	picked := f.at(280).UTC().Truncate(time.Second)
	b.run(`$('#time').focus(); $('#time').value = %q`, picked.Format("2006-01-02T15:04:05"))
	b.tap(`$('#go')`, 0.5)
	if early := picked.Sub(f.at(f.shown(b))); early < -3*time.Millisecond || early > 37*time.Millisecond {
		t.Errorf("the frame for %v is of %v before", picked, early)
	}
	b.tap(`$('[data-key=end]')`, 0.5)
	f.shown(b)
	b.run(`globalThis.times = []; new MutationObserver(() => times.push($('#when').textContent)).observe($('#when'), { childList: true })`)
	b.tap(`$('#play')`, 0.5)
	b.await(`$('#headline').textContent === 'Not known'`)
	if !eval[bool](b, `times = times.filter((text) => text.startsWith('Captured')), times.length > 30 && times.join() === times.toSorted().join()`) {
		t.Errorf("playing to the end showed %v", eval[[]string](b, `times`))
	}
	if eval[bool](b, `document.documentElement.scrollWidth > 390 || $('#badge').textContent !== 'RECORDED · NOT LIVE' || !$('#badge').offsetWidth`) {
		t.Error("the page is too wide, or lacks its badge")
	}

	must(t, b.Do(chromedp.Navigate(r.url+"/recordings?#camera=mast&token="+r.token(token.Grant{Watch: []string{"other"}}, time.Hour))))
	b.await(`$('#notice').textContent.includes('may not watch mast') && !$('video')`)
}

func TestThePageSaysWhyATokenOpensNoEarlierTime(t *testing.T) {
	f := recordFlight(t)
	t.Setenv("STEADYCAST_STORE", f.dir)
	r := startRelay(t)
	page := r.url + "/recordings#camera=mast&token=" + r.token(token.Grant{Watch: []string{"mast"}}, time.Hour)
	openAfter(t, seeRecording, page).await(`$('#notice').textContent.includes('this token opens recordings only from') && !$('video')`)
	openAfter(t, seeRecording, page+"&time="+f.at(30).UTC().Format(time.RFC3339)).
		await(`$('#headline').textContent === 'Not open to this token' && /opens recordings only from \d.* Ask whoever sent you the link/.test($('#cause').textContent) && !$('video')`)
}
