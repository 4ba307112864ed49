package web_test

import (
	"archive/zip"
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"image/jpeg"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/cameratest"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server/findings"
	"github.com/steadycast/steadycast/lab/testcard"
)

// flyRecorded has a pilot stream a numbered film by RTMP as drone, which is recorded into the store and has a position.
func (w *workplace) flyRecorded() {
	posts := "http://" + cameratest.FreeAddress()
	w.relays[0].startAgent(w.relays[2].url, numberedFilm(w.t, "1280x720"), "--name=drone", "--codec=h264", "--record="+w.flight.dir, "--telemetry="+posts)
	go func() {
		for ctx := w.t.Context(); ctx.Err() == nil; time.Sleep(300 * time.Millisecond) {
			if response, err := http.Post(posts, "application/json", strings.NewReader(`{"lat": 55.5, "blade": "<b>B"}`)); err == nil {
				response.Body.Close()
			}
		}
	}()
}

// markFinding presses the key, and saves a finding with its ring a quarter across.
func (b tab) markFinding(note string, before func()) {
	b.t.Helper()
	b.press("m")
	b.await(`$('#marker')`)
	b.run(`clickAt($('#marker canvas'), 0.25, 0.75); $('#marker-text').value = %q`, note)
	before()
	b.press(kb.Enter)
}

// unpackReport downloads the newest flight's, and checks it as its reader would.
func (b tab) unpackReport() (dir string, report findings.Report) {
	b.t.Helper()
	b.run(`$('#flights .report').click()`)
	b.await(`saved.length`)
	file := testkit.Must(base64.StdEncoding.DecodeString(eval[string](b, `new Promise((resolve) => Object.assign(new FileReader(), { onload() { resolve(this.result.split(',')[1]); } }).readAsDataURL(saved.pop()))`)))
	files := testkit.Must(zip.NewReader(bytes.NewReader(file), int64(len(file))))
	dir = b.t.TempDir()
	must(b.t, os.CopyFS(dir, files))
	check := exec.Command("sha256sum", "--strict", "-c", "SHA256SUMS")
	check.Dir = dir
	if out, err := check.CombinedOutput(); err != nil || bytes.Count(out, []byte(": OK")) != len(files.File)-1 {
		b.t.Fatalf("%v: %s", err, out)
	}
	must(b.t, json.Unmarshal(testkit.Must(fs.ReadFile(files, "findings.json")), &report))
	return dir, report
}

func TestFindingsAreOfTheFrameThatWasMarkedAndAreSavedOnlyOnceTheStoreHasThemAndMakeAReport(t *testing.T) {
	t.Setenv("STEADYCAST_PLAIN_HTTP", "true")
	w := startWorkplace(t, time.Hour)
	w.flyRecorded()
	b := openAfter(t, seeInspection, w.url+"/#camera=drone&max-layer=0")
	b.signInAs("<i>ada+engineers", func() {})
	b.await(`movingHeight() && $('#findings') && players()[0].state.telemetry`)
	b.awaitFrames(30)
	b.run(`document.dispatchEvent(new Event('visibilitychange'))`)
	held := numberOf(t, eval[heldFrame](b, `players()[0].step(-7).then(seen)`).PNG)

	// The store takes no finding, and then the relay that is asked first hangs.
	const markup = `<img src=x onerror=alert(1)> & a crack`
	blocker := filepath.Join(w.flight.dir, archive.SharedFolder)
	must(t, os.WriteFile(blocker, nil, 0o600))
	b.markFinding(markup, func() { b.look("mark") })
	b.await(`$('#findings-saving').textContent.includes('Not saved yet, and still trying: the store')`)
	must(t, w.relays[0].process.Signal(syscall.SIGSTOP))
	must(t, os.Remove(blocker))
	b.await(`$('#findings-saving').textContent.includes('Saved, at 1280×720.') && !$('#findings img')`)
	must(t, w.relays[0].process.Signal(syscall.SIGCONT))
	b.await(`$('#recorded')?.textContent === 'Being recorded' || !document.dispatchEvent(new Event('visibilitychange'))`)
	b.look("finding-saved")

	b.leave(`location = recordings.href.replace(/.*recordings#/, 'recordings#')`)
	b.reach(`settled() && $('#flights .finding') && $('#flights .on') && $('#guessed').hidden`)
	if shown := numberOf(t, eval[heldFrame](b, `watched()`).PNG); shown != held {
		t.Errorf("frame %d was held, and the recording opens at %d", held, shown)
	}
	b.run(`globalThis.last = $('#when').textContent`)
	b.press(kb.ArrowRight)
	b.await(`settled() && $('#when').textContent !== last`)
	stepped := numberOf(t, eval[heldFrame](b, `watched()`).PNG)
	w.kill(w.relays[0].url)
	for i, note := range []string{"The next frame", "A mistake"} {
		b.markFinding(note, func() {})
		b.await(fmt.Sprintf(`$('#saving li')?.textContent.includes('Saved, at') && $('#flights').querySelectorAll('.finding').length === %d`, i+2))
	}
	b.run(`[...document.querySelectorAll('.finding')].find((row) => row.textContent.includes('mistake')).click()`)
	b.await(`$('#marker img').naturalWidth === 1280`)
	b.look("finding")
	b.run(`globalThis.confirm = () => true; $('#withdraw').click()`)
	b.await(`!$('#marker') && $('#flights').querySelectorAll('.finding').length === 2 && !$('#flights :is(img, i)')`)

	dir, report := b.unpackReport()
	b.look("flights")
	if len(report.Findings) != 2 {
		t.Fatalf("the report has %+v", report)
	}
	for i, want := range []struct {
		note, of string
		frame    int
	}{{markup, "source", held}, {"The next frame", "recording", stepped}} {
		got := report.Findings[i]
		frame := testcard.Number(testkit.Must(jpeg.Decode(bytes.NewReader(testkit.Must(os.ReadFile(filepath.Join(dir, got.File)))))))
		right := frame == want.frame && got.Note == want.note && got.Of == want.of && got.Author == "<i>ada@example.com" && got.Estimated && !got.FilmedBy.IsZero()
		placed := got.Position != nil && string(got.Position.Values["lat"]) == "55.5" && got.Ring.X > 0.24 && got.Ring.X < 0.26
		if !right || !placed || len(got.Clips) == 0 || got.Clips[0].Start.After(got.Time.Time) || !got.Clips[len(got.Clips)-1].End.After(got.Time.Time) {
			t.Errorf("frame %d was marked, and the report has frame %d: %+v", want.frame, frame, got)
		}
	}

	link := b.share("Client", `$('#share-from').valueAsNumber -= 600_000; $('#share-recordings').click(); $('#share-findings').click()`)
	must(t, b.Do(chromedp.Navigate(strings.Replace(link, "/#", "/recordings#", 1))))
	b.reach(`$('#flights')?.querySelectorAll('.finding').length === 2 && $('#mark').hidden`)

	must(t, b.Do(chromedp.Navigate("file://"+filepath.Join(dir, "report.html"))))
	b.await(fmt.Sprintf(`$('h2').textContent === %q && document.images.length === 2 && $('img').naturalWidth === 1280 && document.body.innerText.includes('which is an estimate')`, "1. "+markup))
	b.look("report")
}

func TestAFindingWithNoSharpStillSaysSoAndOneThatIsRefusedCanBeDownloaded(t *testing.T) {
	store := t.TempDir()
	r, _ := startRelayWith(t, token.NewSigner(), "--store="+store, "--share")
	r.publish("mast")
	page := func(span token.Span) string {
		return r.url + "/#camera=mast&max-layer=0&token=" + r.token(token.Grant{Watch: []string{"mast"}, Recordings: &span, Inspection: token.WholeInspection}, time.Hour)
	}
	b := openAfter(t, seeInspection, page(token.Span{From: time.Now().Add(time.Hour)}))
	b.reach(`movingHeight() && $('#findings')`)
	b.markFinding("Too early", func() {})
	b.await(`$('#findings-saving').textContent.includes('Not saved: that is not allowed') && $('.steadycast-unsaved')`)
	b.look("finding-refused")
	b.await(`(notice.append(document.createElement('form')), $('#findings .actions').checkVisibility() && !$('#cameras').checkVisibility())`) // as when a token ends
	b.run(`$('#findings .actions').lastChild.click()`)
	b.await(`saved.length === 2 && !$('#findings .actions button')`)

	b.leave(fmt.Sprintf(`location = %q`, page(token.Span{})))
	b.reach(`movingHeight() && $('#findings') && $('#recorded')?.textContent === 'No recent recording'`)
	b.run(`WebSocket = class { constructor() { setTimeout(() => this.onclose()); } close() {} }; undefined`) // as behind a proxy that passes none
	b.awaitFrames(5)
	for n := 1; n <= 2; n++ { // the relay has a sharper copy of a keyframe, and two frames in a row are not both one
		b.run(`players()[0].step(-1)`)
		b.markFinding("As shown", func() {})
		b.await(fmt.Sprintf(`$('#findings-saving').textContent.split('Saved, at').length > %d`, n))
	}
	b.await(`$('#findings-saving').textContent.includes('Saved, at 320×180, as it was shown')`)
	stored := testkit.Must(filepath.Glob(filepath.Join(store, archive.SharedFolder, "findings/v1/mast/*/*")))
	isAsShown := func(name string) bool {
		return bytes.Contains(testkit.Must(os.ReadFile(name)), []byte(`"dated_by":"viewer","of":"screen"`))
	}
	if len(stored) != 2 || !slices.ContainsFunc(stored, isAsShown) {
		t.Errorf("the store has %q", stored)
	}
}
