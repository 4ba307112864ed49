package web_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	cdpage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"github.com/steadycast/steadycast/lab/browser"
)

// binaries holds steadycast and witness, built as a user would build them.
var binaries string

// builtIn is the environment variable that gives a test binaries that are built already.
const builtIn = "STEADYCAST_TEST_BINARIES"

func TestMain(m *testing.M) {
	if binaries = os.Getenv(builtIn); binaries != "" {
		m.Run()
		return
	}
	var err error
	if binaries, err = os.MkdirTemp("", "steadycast"); err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(binaries)
	if out, err := exec.Command("go", "build", "-o", binaries, "../cmd/steadycast", "../lab/browser/witness").CombinedOutput(); err != nil {
		log.Fatalf("%v: %s", err, out)
	}
	m.Run()
}

// patience is how long a test waits for what should take a few seconds.
const patience = 45 * time.Second

// demo is a running `steadycast demo`.
type demo struct {
	t   *testing.T
	url string
}

// startDemo runs the demo until the test ends, and then checks that an
// interrupt leaves nothing of it running.
func startDemo(t *testing.T) demo {
	process := exec.Command(filepath.Join(binaries, "steadycast"), "demo")
	process.Stderr = t.Output()
	out, err := process.StdoutPipe()
	must(t, err)
	must(t, process.Start())
	var relays []demoRelay
	t.Cleanup(func() {
		must(t, process.Process.Signal(os.Interrupt))
		must(t, process.Wait())
		for _, relay := range relays {
			if conn, err := net.Dial("tcp", strings.TrimPrefix(relay.URL, "http://")); err == nil {
				conn.Close()
				t.Errorf("the relay at %s outlived the demo", relay.URL)
			}
		}
	})
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if url := regexp.MustCompile(`http://\S+`).FindString(lines.Text()); url != "" {
			d := demo{t, url}
			relays = d.relays()
			return d
		}
	}
	t.Fatal("the demo printed no address")
	return demo{}
}

type demoRelay struct{ URL, Door, Condition string }

func (d demo) relays() []demoRelay {
	response, err := http.Get(d.url + "/state")
	must(d.t, err)
	defer response.Body.Close()
	var state struct{ Relays []demoRelay }
	must(d.t, json.NewDecoder(response.Body).Decode(&state))
	return state.Relays
}

// tab is a page in Chromium, on which any error fails the test.
type tab struct {
	t *testing.T
	*browser.Page
}

func open(t *testing.T, url string, options ...chromedp.ExecAllocatorOption) tab {
	return openAfter(t, "", url, options...)
}

// openAfter runs test/probe.js and a script ahead of each page's own.
func openAfter(t *testing.T, script, url string, options ...chromedp.ExecAllocatorOption) tab {
	page, err := browser.Open(t.Context(), browser.Blank, options...)
	must(t, err)
	t.Cleanup(func() {
		page.Close()
		for _, exception := range page.Exceptions() {
			t.Errorf("the page threw %s", exception)
		}
	})
	probe, err := os.ReadFile("test/probe.js")
	must(t, err)
	b := tab{t, page}
	call(b, cdpage.AddScriptToEvaluateOnNewDocument, cdpage.AddScriptToEvaluateOnNewDocumentParams{Source: string(probe) + script})
	must(t, b.Do(chromedp.Navigate(url)))
	return b
}

// call gives the browser a DevTools command.
func call[P, R any](b tab, command cdp.Command[P, R], params P) {
	must(b.t, b.Do(chromedp.Func(func(ctx context.Context, session *chromedp.Target) error {
		_, err := cdp.Call(ctx, session, command, params)
		return err
	})))
}

func eval[T any](b tab, expression string) T {
	b.t.Helper()
	value, err := browser.Eval[T](b.Page, expression)
	must(b.t, err)
	return value
}

func (b tab) run(format string, a ...any) {
	b.t.Helper()
	eval[chromedp.Void](b, fmt.Sprintf(format, a...))
}

// await returns once a JavaScript condition holds.
func (b tab) await(condition string) {
	b.t.Helper()
	if !eval[bool](b, fmt.Sprintf("until(() => %s, %d)", condition, patience.Milliseconds())) {
		b.t.Fatalf("never true: %s\nplayers: %s", condition, eval[string](b, "JSON.stringify(players().map((p) => p.state))"))
	}
}

func (b tab) press(key string) {
	b.t.Helper()
	must(b.t, b.Do(chromedp.KeyEvent(key)))
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
