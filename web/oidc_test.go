package web_test

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/cameratest"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/lab/browser"
	"github.com/steadycast/steadycast/lab/footage"
)

const groupsFile = `
inspectors: {watch: [mast], recordings: 24h, share: true}
operators: {operate: true}
pilots: {pilot: [mast*]}
surveyors: {watch: [mast], recordings: 24h, findings: true, share: true}
engineers: {watch: [drone], recordings: 24h, findings: true, share: true}
`

// workplace is three relays behind one address, a camera with a recording, and a real provider.
type workplace struct {
	t           *testing.T
	url, issuer string
	relays      []relay
	flight      flight
	flags       [][]string // of each relay

	mu    sync.Mutex
	front int // the relay that the address leads to
}

// startWorkplace takes the life of an ID token, and more flags for the relays.
func startWorkplace(t *testing.T, life time.Duration, flags ...string) *workplace {
	w := &workplace{t: t, flight: recordFlight(t)}
	balancer := httptest.NewUnstartedServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		w.mu.Lock()
		defer w.mu.Unlock()
		r.SetURL(testkit.Must(url.Parse(w.relays[w.front].url)))
	}, ErrorLog: log.New(t.Output(), "", 0)})
	t.Cleanup(balancer.Close)
	w.url = "http://" + balancer.Listener.Addr().String()
	origins := []string{w.url}
	for range 3 {
		origins = append(origins, "http://"+cameratest.FreeAddress())
	}
	w.issuer = startProvider(t, life, origins)
	groups, signer := filepath.Join(t.TempDir(), "groups.yaml"), token.NewSigner()
	must(t, os.WriteFile(groups, []byte(groupsFile), 0o600))
	t.Setenv("STEADYCAST_SECRET", string(token.NewSecret()))
	for _, origin := range origins[1:] {
		w.flags = append(w.flags, append([]string{"--listen=" + strings.TrimPrefix(origin, "http://"), "--peers=" + strings.Join(origins[1:], ","),
			"--state-dir=" + t.TempDir(), "--store=" + w.flight.dir, "--share", "--oidc-issuer=" + w.issuer, "--oidc-client-id=pages", "--oidc-groups=" + groups}, flags...))
		r, _ := startRelayWith(t, signer, w.flags[len(w.relays)]...)
		w.relays = append(w.relays, r)
	}
	balancer.Start()
	for _, r := range w.relays {
		testkit.Poll{Every: 50 * time.Millisecond, Patience: patience}.Until(t, "a relay is ready", func() bool { return status(t, "GET", r.url+"/readyz", "", "") == http.StatusOK })
	}
	publisher, err := footage.Pipeline().Camera(0).Publish(client.PublishConfig{Relays: origins[1:], Camera: "mast", Token: w.relays[0].token(token.Everything, time.Hour)})
	must(t, err)
	t.Cleanup(func() { publisher.Close() })
	return w
}

func startProvider(t *testing.T, life time.Duration, origins []string) (issuer string) {
	process := exec.CommandContext(t.Context(), "node", append([]string{"test/provider.js", fmt.Sprint(life.Seconds())}, origins...)...)
	process.Stderr = t.Output()
	out, err := process.StdoutPipe()
	must(t, err)
	must(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() }) // it is killed when the test's context ends
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if issuer, ok := strings.CutPrefix(lines.Text(), "issuer "); ok {
			return issuer
		}
	}
	t.Fatal("the provider printed no address; run: make node_modules")
	return ""
}

func status(t *testing.T, method, address, bearer, body string) int {
	request := testkit.Must(http.NewRequestWithContext(t.Context(), method, address, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+bearer)
	response, err := http.DefaultClient.Do(request)
	must(t, err)
	response.Body.Close()
	return response.StatusCode
}

// kill ends a relay, and has the address lead to the next if it led to that one.
func (w *workplace) kill(address string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, r := range w.relays {
		if r.url == address {
			must(w.t, r.process.Kill())
			w.relays[i].process = nil
		}
	}
	for w.relays[w.front].process == nil {
		w.front++
	}
}

// restart brings a relay that was killed back, on its own disk.
func (w *workplace) restart(i int) {
	r, _ := startRelayWith(w.t, w.relays[i].signer, w.flags[i]...)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.relays[i] = r
}

// reach is await for a condition that may hold only on a later page.
func (b tab) reach(condition string) {
	b.t.Helper()
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if holds, _ := browser.Eval[bool](b.Page, "Boolean("+condition+")"); holds { // a script fails if the page changes under it
			return
		}
	}
	b.t.Fatalf("never true: %s\n%s", condition, eval[string](b, "location.href + '\\n' + document.body.innerText"))
}

// signInAs presses Sign in, and answers the provider. It calls atProvider before it gives the password.
func (b tab) signInAs(name string, atProvider func()) {
	b.t.Helper()
	b.reach(`$('#sign-in')`)
	b.leave(`$('#sign-in').dispatchEvent(new MouseEvent('click'))`)
	b.reach(`$('[name=login]')`)
	atProvider()
	b.leave(fmt.Sprintf(`$('[name=login]').value = %q; $('[name=password]').value = 'x'; $('form').submit()`, name))
	b.consent()
}

// consent agrees to whatever the provider asks, until one of our pages is back.
func (b tab) consent() {
	b.t.Helper()
	const asks = `$('[name=prompt][value=consent]')`
	for b.reach(asks + ` || $('#notice')`); eval[bool](b, `Boolean(`+asks+`)`); b.reach(asks + ` || $('#notice')`) {
		b.leave(`$('form').submit()`)
	}
}

// look checks that the page fits a desktop and a phone. It leaves pictures of both in STEADYCAST_SCREENSHOTS, if that is set.
func (b tab) look(name string) {
	b.t.Helper()
	for _, size := range [][2]int64{{390, 844}, {1440, 900}} {
		call(b, emulation.SetDeviceMetricsOverride, emulation.SetDeviceMetricsOverrideParams{Width: size[0], Height: size[1], DeviceScaleFactor: 1})
		b.await(fmt.Sprintf(`innerWidth === %d && document.documentElement.scrollWidth <= innerWidth`, size[0]))
		b.shoot(fmt.Sprintf("%s-%d", name, size[0]))
	}
}

// shoot leaves a picture of the page in STEADYCAST_SCREENSHOTS, if that is set.
func (b tab) shoot(name string) {
	if dir := os.Getenv("STEADYCAST_SCREENSHOTS"); dir != "" {
		must(b.t, b.Do(chromedp.Func(func(ctx context.Context, _ *chromedp.Target) error {
			picture, err := chromedp.Run(ctx, chromedp.CaptureScreenshot())
			return cmp.Or(err, os.WriteFile(filepath.Join(dir, name+".png"), picture, 0o600))
		})))
	}
}

const storedToken = `JSON.parse(localStorage['steadycast-signin']).token`

// holdRenewals keeps each of the provider's answers from the page while `holding` is set, and lets no request reach it while `offline` is.
const holdRenewals = seeRecording + `;
	globalThis.fetch = ((real) => async (url, how) => {
		if (String(url).endsWith('/token') && globalThis.offline) throw new TypeError('Failed to fetch');
		const response = await real(url, how);
		if (String(url).endsWith('/token') && globalThis.holding) await new Promise((resolve) => { globalThis.release = resolve; });
		return response;
	})(fetch);`

func TestASignInAndItsRenewalsOutliveRelaysAndNeverStopThePicture(t *testing.T) {
	const life = 12 * time.Second
	w := startWorkplace(t, life)
	b := openAfter(t, holdRenewals, w.url+"/#camera=mast&max-layer=0")
	b.reach(`$('#sign-in')`)
	b.look("signed-out")
	b.signInAs("<b>ada+inspectors", func() { w.kill(w.relays[0].url) })
	b.await(`movingHeight() && $('#account')?.textContent === '<b>ada@example.com' && location.hash === '#camera=mast&max-layer=0'`)
	b.look("signed-in")

	b.run(`globalThis.denials = 0; setInterval(() => { denials += Boolean(players()[0].state.denied || $('#notice form')); }, 10)`)
	first := eval[string](b, storedToken)
	testkit.Poll{Every: 200 * time.Millisecond, Patience: patience}.Until(t, "the first token expires", func() bool {
		return status(t, "GET", w.url+"/api/me", first, "") == http.StatusUnauthorized
	})
	b.await(`movingHeight() && (globalThis.serving = players()[0].state.relay)`)

	b.run(`globalThis.holding = true`)
	b.await(`globalThis.release`)
	serving, second := eval[string](b, `serving`), eval[string](b, storedToken)
	w.kill(cmp.Or(map[string]string{w.url: w.relays[1].url}[serving], serving))
	b.run(`holding = false; release()`)
	testkit.Poll{Every: 200 * time.Millisecond, Patience: patience}.Until(t, "the second token expires", func() bool {
		return status(t, "GET", w.url+"/api/me", second, "") == http.StatusUnauthorized
	})
	b.await(`liveFor(30, 1000, movingHeight)`)
	if denials := eval[int](b, `denials`); denials > 0 {
		t.Errorf("the picture was refused at %d looks", denials)
	}

	// A provider that is out of reach for longer than a token lasts costs the picture only for that time.
	b.run(`globalThis.offline = true; setInterval(() => { globalThis.warned ||= !ending.hidden && ending.textContent.includes('does not answer'); }, 10)`)
	b.await(`notice.textContent.includes('Your sign-in has ended') && globalThis.warned`)
	b.run(`offline = false`)
	b.await(`notice.hidden && wall.checkVisibility() && movingHeight()`)

	// The provider ends a sign-in if two tabs use one refresh token.
	b.run(`globalThis.other = open(location.href); undefined`)
	b.run(`globalThis.tokens = new Set(); setInterval(() => tokens.add(other.document.querySelector('steadycast-player')?.token), 50); undefined`)
	b.await(`[...tokens].filter(Boolean).length >= 3 && JSON.parse(localStorage['steadycast-signin']).refresh`)
	b.run(`other.close()`)
	b.await(`movingHeight()`)
}

func TestASignInOpensEachPageByItsGroupsUntilItIsRevokedOrSignedOut(t *testing.T) {
	w := startWorkplace(t, time.Hour)
	b := openAfter(t, seeRecording, w.url+"/cluster")
	b.signInAs("bo+visitors", func() {})
	b.reach(`notice.textContent.includes('bo@example.com is in no group')`)
	b.look("no-group")
	b.signInAs("cy+inspectors", func() {})
	b.reach(`notice.textContent.includes('None of your groups may open this page')`)
	b.signInAs("ada+inspectors+operators", func() {})
	b.await(`$('#relays table') && $('#account')?.textContent === 'ada@example.com'`)
	b.look("cluster")

	// The recording is older than the sign-in. The page of another relay gets a sign-in of its own, with no password.
	must(t, b.Do(chromedp.Navigate(w.url+"/#camera=mast&max-layer=0")))
	b.await(`movingHeight() && !recordings.hidden && !recordings.href.includes('eyJ')`)
	b.leave(fmt.Sprintf(`location = recordings.href.replace(location.origin, %q)`, w.relays[2].url))
	b.reach(`location.pathname !== '/recordings' || settled()`)
	b.consent()
	b.reach(`settled() && $('#account')?.textContent`)
	b.look("recordings")

	// What has expired while the page was closed is renewed before it is shown to a relay.
	must(t, b.Do(chromedp.Navigate(w.url+"/healthz")))
	const expire = `localStorage['steadycast-signin'] = JSON.stringify({ ...JSON.parse(localStorage['steadycast-signin']), renewAt: 0, endsAt: 0 })`
	b.run(expire)
	must(t, b.Do(chromedp.Navigate(w.url+"/#camera=mast&max-layer=0")))
	b.await(`movingHeight() && JSON.parse(localStorage['steadycast-signin']).endsAt > Date.now()`)

	revoked := time.Now()
	if got := status(t, "POST", w.url+"/api/revocations", w.relays[0].token(token.Everything, time.Hour), `{"kind": "name", "id": "ada@example.com"}`); got != http.StatusOK {
		t.Fatalf("revoking gets %d", got)
	}
	b.await(`notice.textContent.includes('revoked') && !movingHeight()`)
	b.await(fmt.Sprintf(`Date.now() > %d`, revoked.Add(2*time.Second).UnixMilli())) // tokens are dated to the second
	old := eval[string](b, storedToken)
	b.run(expire)
	b.await(fmt.Sprintf(`%s !== %q`, storedToken, old))
	if got := status(t, "GET", w.url+"/api/cameras", eval[string](b, storedToken), ""); got != http.StatusUnauthorized {
		t.Errorf("a renewal after the revocation gets %d", got)
	}
	b.leave(`location.reload()`)
	b.signInAs("ada+inspectors+operators", func() {})
	b.await(`movingHeight() && $('#sign-out')`)

	status(t, "PUT", w.issuer+"/closed/ada+inspectors+operators", "", "")
	b.run(`localStorage['steadycast-signin'] = JSON.stringify({ ...JSON.parse(localStorage['steadycast-signin']), renewAt: 0, endsAt: Date.now() + 300_000 })`)
	b.await(`!ending.hidden && ending.textContent.includes('will not renew') && movingHeight()`)
	b.look("ending")
	b.leave(`$('#sign-out').click()`)
	b.reach(`$('#sign-in') && !localStorage['steadycast-signin']`)

	for address, said := range map[string]string{"/signin?state=x&code=y": "not begun in this tab", "/signin?state=x&error=<b>": "not begun in this tab"} {
		must(t, b.Do(chromedp.Navigate(w.url+address)))
		b.await(fmt.Sprintf(`$('#status').textContent.includes(%q) && !retry.hidden`, said))
	}
	b.look("refused")
}
