package web_test

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/steadycast/steadycast/internal/protocol/token"
)

func TestTheTokenLeavesTheAddressBarAndAReloadStillWorks(t *testing.T) {
	r := startRelay(t)
	r.publish("mast")
	bearer := r.token(token.Everything, time.Hour)
	b := open(t, r.url+"/healthz")
	for _, path := range []string{"/#camera=mast&token=", "/cluster?camera=mast&token=", "/recordings#camera=mast&token="} {
		signedIn := `import(new URL(document.querySelector('script[type=module]').src.replace('recordings/', '').replace(/[^/]*$/, 'page.js')))
			.then((page) => page.token === '` + bearer + `' && page.settings.get('camera') === 'mast' && !/token|eyJ/.test(location.href))`
		b.run(`sessionStorage.clear()`)
		must(t, b.Do(chromedp.Navigate(r.url+path+bearer)))
		b.await(signedIn)
		must(t, b.Do(chromedp.Reload()))
		b.await(signedIn)
	}
	must(t, b.Do(chromedp.Navigate(r.url+"/#camera=mast"))) // as typed, in the same tab
	b.await(`liveHeight() && !/token|eyJ/.test(location.href)`)
	open(t, eval[string](b, `location.href`)).await(`notice.querySelector('input') && players().every((player) => player.state.denied)`)
}

func TestAPageWhoseTokenIsRevokedStopsAndSaysSo(t *testing.T) {
	r, _ := startRelayWith(t, token.NewSigner(), "--state-dir", t.TempDir())
	r.publish("mast")
	bearer := r.token(token.Everything, time.Hour)
	b := open(t, r.url+"/#camera=mast&token="+bearer)
	b.await(`liveHeight()`)
	must(t, exec.Command(filepath.Join(binaries, "steadycast"), "token", "revoke", bearer, "--relay", r.url, "--token", bearer).Run())
	b.await(`notice.textContent.includes('revoked') && notice.querySelector('input') && players().every((player) => player.state.denied)`)
}
