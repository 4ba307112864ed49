package web_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/lab/browser"
)

// startEdge starts a cluster of one relay with the camera "mast", and an edge of one relay. It returns a link to the edge's page too.
func startEdge(t *testing.T) (cluster, edge relay, link string) {
	cluster, _ = startRelayWith(t, token.NewSigner(), "--state-dir", t.TempDir())
	cluster.publish("mast")
	credential := filepath.Join(t.TempDir(), "edge.token")
	must(t, os.WriteFile(credential, []byte(cluster.token(token.Grant{Edge: "ship", Watch: []string{"mast"}}, time.Hour)), 0o600))
	edge, _ = startRelayWith(t, cluster.signer, "--state-dir", t.TempDir(), "--upstream", cluster.url, "--edge-token", credential)
	return cluster, edge, edge.url + "/#camera=mast&token=" + edge.token(token.Grant{At: "ship", Watch: []string{"*"}}, time.Hour)
}

// awaitPageOf returns once the tab has loaded a page of a relay.
func (b tab) awaitPageOf(r relay) {
	b.t.Helper()
	loaded := fmt.Sprintf("location.origin === %q && document.readyState === 'complete'", r.url)
	for end := time.Now().Add(patience); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		if there, _ := browser.Eval[bool](b.Page, loaded); there { // it fails while the page is being replaced
			return
		}
	}
	b.t.Fatalf("the tab never came to %s", r.url)
}

func TestAnEdgesPageGoesToTheClustersWhenTheEdgeFails(t *testing.T) {
	cluster, edge, link := startEdge(t)
	b := open(t, cluster.page("/"))
	b.await(`movingHeight()`)
	must(t, b.Do(chromedp.Navigate(link)))
	b.await(`movingHeight() && performance.getEntriesByType('resource').some(({ name }) => name.endsWith('/edge.js'))`)

	must(t, edge.process.Kill())
	killed := time.Now()
	b.awaitPageOf(cluster)
	b.await(fmt.Sprintf(`movingHeight() && players()[0].camera === 'mast' && players()[0].state.relay === %q`, cluster.url))
	t.Logf("the picture was back after %v", time.Since(killed))
	b.await(`document.getElementById('from-edge')?.textContent.includes('own cameras cannot be seen')`)
}

func TestAnEdgesPageTakesNoTokenToTheClusterAndWaitsWhileAFrameIsHeld(t *testing.T) {
	cluster, edge, link := startEdge(t)
	b := open(t, link)
	b.await(`movingHeight() && performance.getEntriesByType('resource').some(({ name }) => name.endsWith('/edge.js'))`)
	b.run(`players()[0].hold()`)
	b.await(`players()[0].state.held`)

	must(t, edge.process.Kill())
	b.await(`notice.textContent.includes('No answer') && players()[0].state.beneath.age > 3000`)
	b.run(`players()[0].resume()`)
	b.awaitPageOf(cluster)
	b.await(`document.querySelector('#notice form') && document.getElementById('from-edge')?.checkVisibility() && !movingHeight()`)
	if asked := eval[string](b, `performance.getEntriesByType('navigation')[0].name + JSON.stringify([history.state, sessionStorage])`); strings.Contains(asked, "eyJ") {
		t.Errorf("the cluster's page has a token: %s", asked)
	}
}
