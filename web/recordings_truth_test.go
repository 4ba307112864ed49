package web_test

import (
	"fmt"
	"io"
	"io/fs"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

func stamp(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }

// marked returns the address of a frame, with a clip's two marks.
func (f flight) marked(r relay, frame, from, to int) string {
	return f.link(r, frame) + "&from=" + stamp(f.at(from)) + "&to=" + stamp(f.at(to))
}

// front stands before a relay. Its handler may answer in the relay's place, or leave that to next.
func (r relay) front(handle func(w http.ResponseWriter, request *http.Request, next http.Handler)) relay {
	next := httputil.NewSingleHostReverseProxy(testkit.Must(url.Parse(r.url)))
	next.ErrorLog = log.New(io.Discard, "", 0)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) { handle(w, request, next) }))
	r.t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	r.url = server.URL
	return r
}

func TestADamagedPieceCostsOnlyItsOwnTime(t *testing.T) {
	f := recordFlight(t)
	var pieces []string
	must(t, filepath.WalkDir(filepath.Join(f.dir, "mast"), func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && testkit.Must(entry.Info()).Size() > 10_000 {
			pieces = append(pieces, name)
		}
		return err
	}))
	if len(pieces) != 3 {
		t.Fatalf("the pieces are %q", pieces)
	}
	data := testkit.Must(os.ReadFile(pieces[2]))
	copy(data[len(data)/2:], "sixteen bytes...")
	t.Setenv("STEADYCAST_STORE", f.dir)
	r := startRelay(t)

	// The last piece is damaged, and playing goes right up to it.
	whole := testkit.Must(os.ReadFile(pieces[2]))
	must(t, os.WriteFile(pieces[2], data, 0o600))
	b := openAfter(t, seeRecording, f.link(r, 690))
	f.want(b, "opening the link", 690)
	b.press(" ")
	b.await(`$('#play').textContent === 'Play' && $('#periods').textContent.includes('Damaged')`)
	b.await(fmt.Sprintf(`Date.parse(new URLSearchParams(location.hash.slice(1)).get('time')) >= %d`, f.at(748).UnixMilli())) // the address lags a little

	// The middle one is, and a clip has the video on both sides of it.
	must(t, os.WriteFile(pieces[2], whole, 0o600))
	data = testkit.Must(os.ReadFile(pieces[1]))
	copy(data[len(data)/2:], "sixteen bytes...")
	must(t, os.WriteFile(pieces[1], data, 0o600))
	b = openAfter(t, seeRecording, f.marked(startRelay(t), 200, 200, 850))
	f.want(b, "opening the link", 200)
	b.press("d")
	b.await(`saved.length === 2 && /It has 2 holes.*Damaged/s.test($('#receipts').innerText) && !$('#receipts').innerText.includes('Nothing')`)
	b.look("damaged")
}

func TestASpanOpensAtItsFirstPictureAndItsListSaysWhatIsWithheld(t *testing.T) {
	const group = 5 * h264Period
	f := recordFlightWith(t, time.Now().Add(-time.Hour).Truncate(time.Second).Add(-100*time.Millisecond), group)
	r, _ := startRelayWith(t, token.NewSigner(), "--store="+f.dir, "--share")
	page := func(from, to time.Time) string {
		grant := token.Grant{Watch: []string{"mast"}, Recordings: &token.Span{From: from, To: to}, Inspection: token.WholeInspection}
		return r.url + "/recordings?camera=mast&time=" + stamp(from) + "&token=" + r.token(grant, time.Hour)
	}
	from := f.at(3) // just after a keyframe
	b := openAfter(t, seeInspection, page(from, from.Add(5*time.Second)))
	f.want(b, "opening the link", group)
	b.await(`$('#flights').textContent.includes('5 s, and more of it may be withheld') && $('#listed').textContent.includes('Withheld')`)
	b.markFinding("A crack", func() {})
	b.await(`$('#flights .report')`)
	if _, report := b.unpackReport(); report.Limited != "" {
		t.Errorf("a report of just the span says: %s", report.Limited)
	}
	b.look("withheld")
	b.leave(fmt.Sprintf(`location = %q`, page(from.Add(time.Minute), time.Time{})))
	b.reach(`$('#listed')?.textContent.startsWith('None that you may open')`)
}

func TestAReportHasTheFindingsThatWereSavedSinceItsFlightWasListed(t *testing.T) {
	f := recordFlight(t)
	r, _ := startRelayWith(t, token.NewSigner(), "--store="+f.dir, "--share")
	bearer := r.token(token.Grant{Watch: []string{"mast"}, Recordings: &token.Span{}, Inspection: token.WholeInspection}, time.Hour)
	b := openAfter(t, seeInspection, r.url+"/recordings#camera=mast&token="+bearer)
	b.await(`settled() && !$('#mark').hidden`)
	b.markFinding("The first", func() {})
	b.await(`$('#flights .report')`)
	b.run(`(async () => {
		const body = new FormData();
		body.append('finding', JSON.stringify({ time: %q, basis: 'capture', dated_by: 'viewer', of: 'screen', note: 'The second', ring: { x: 0.5, y: 0.5 }, nonce: 'a'.repeat(32) }));
		body.append('picture', await new Promise((resolve) => $('.shown').toBlob(resolve, 'image/jpeg')));
		const answer = await fetch('/api/findings/mast', { method: 'POST', body, headers: { Authorization: 'Bearer %s' } });
		if (!answer.ok) throw new Error(await answer.text());
	})()`, stamp(f.at(900).Add(15*time.Second)), bearer)
	if _, report := b.unpackReport(); len(report.Findings) != 2 {
		t.Errorf("the report has %d findings", len(report.Findings))
	}
}

// cutShort passes on the first half of an answer, and breaks the connection once it is told to.
func cutShort(w http.ResponseWriter, request *http.Request, next http.Handler, now <-chan struct{}) {
	whole := httptest.NewRecorder()
	next.ServeHTTP(whole, request)
	for name, values := range whole.Header() {
		w.Header()[name] = values
	}
	_, _ = w.Write(whole.Body.Bytes()[:whole.Body.Len()/2])
	_ = http.NewResponseController(w).Flush()
	select {
	case <-now:
	case <-request.Context().Done():
	}
	panic(http.ErrAbortHandler)
}

func TestADownloadOutlastsAnOutageAndAStoresFaultIsNotBlamedOnTheRelays(t *testing.T) {
	f := recordFlight(t)
	t.Setenv("STEADYCAST_STORE", f.dir)
	var fault atomic.Value
	var refused, resumed atomic.Int32
	cut := make(chan struct{})
	fault.Store("the store hangs")
	r := startRelay(t).front(func(w http.ResponseWriter, request *http.Request, next http.Handler) {
		isClip := strings.HasSuffix(request.URL.Path, "/clip")
		switch now := fault.Load(); {
		case now == "the store hangs" && strings.HasPrefix(request.URL.Path, "/api/recordings/"):
			for fault.Load() == now && request.Context().Err() == nil {
				time.Sleep(20 * time.Millisecond)
			}
		case now == "the store fails" && isClip:
			panic(http.ErrAbortHandler)
		case now == "the relay goes" && isClip:
			fault.Store("the relay is gone")
			cutShort(w, request, next, cut)
		case now == "the relay is gone":
			refused.Add(1)
			panic(http.ErrAbortHandler)
		case request.Header.Get("Range") != "":
			resumed.Add(1)
		}
		next.ServeHTTP(w, request)
	})
	b := openAfter(t, seeRecording+`; globalThis.fetch = ((real) => async (url, how) => (String(url).endsWith('/api/relays') && (await real(url, how)).ok ? Response.json({ relays: [] }) : real(url, how)))(fetch);`,
		r.page("/recordings")+"&camera=mast&from="+stamp(f.at(0))+"&to="+stamp(f.at(280)))
	b.await(`$('#cause').textContent.includes('Asking the store')`)
	fault.Store("")
	b.await(`settled()`)
	fault.Store("the store fails")
	b.press("d")
	b.await(`$('#receipts').innerText.includes('The relays answer, but the store')`)

	fault.Store("the relay goes")
	b.press("d")
	b.await(`$('#fetched').value > 0`)
	close(cut)
	testkit.Poll{Every: 50 * time.Millisecond, Patience: patience}.Until(t, "the page goes on trying", func() bool { return refused.Load() >= 8 })
	fault.Store("")
	b.await(`saved.length === 1 && $('#receipts').innerText.includes('It has no hole')`)
	if resumed.Load() == 0 {
		t.Error("the download began again from its first byte")
	}
}

func TestTheRecordingsControlsDoWhatTheySayAndAPhoneKeepsThePictureInSight(t *testing.T) {
	f := recordFlight(t)
	t.Setenv("STEADYCAST_STORE", f.dir)
	inTokyo := f.at(100).Add(5 * time.Millisecond).In(time.FixedZone("", 9*3600)).Format(time.RFC3339Nano)
	b := openAfter(t, seeRecording, startRelay(t).page("/recordings")+"&camera=mast&time="+inTokyo)
	f.want(b, "a time with a bare plus", 100)
	b.press("i")
	b.run(`$('#length').dispatchEvent(new PointerEvent('pointerdown')); $('#length').focus(); $('#length').value = 1; $('#length').dispatchEvent(new Event('change'))`)
	b.await(`settled()`)
	b.press(kb.ArrowLeft)
	f.want(b, "choosing a length, and an arrow", 99)
	b.press("o")
	b.await(`!$('#download').disabled && $('#from').textContent < $('#to').textContent`)

	for _, width := range []int64{390, 320} {
		must(t, b.Do(chromedp.EmulateViewport(width, 640, chromedp.EmulateMobile, chromedp.EmulateTouch)))
		b.await(`(scrollTo(0, 1e5), scrollY > 300) && ((picture, labels) => picture.top >= 0 && labels.bottom <= picture.top)($('#frame').getBoundingClientRect(), $('#top').getBoundingClientRect())`)
		b.point(`$('#download')`, 0.5)
		b.shoot(fmt.Sprint("recordings-scrolled-", width))
	}
	b.leave(`$('#camera').value = 'other'; $('#go').click()`)
	b.await(`$('#notice').textContent.includes('no recording of other')`) // it looked for the newest
}
