package web_test

import (
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/lab/browser"
)

// count returns the value of one of the relay's metrics.
func (r relay) count(metric string) float64 {
	response := testkit.Must(http.Get("http://" + r.admin + "/metrics"))
	defer response.Body.Close()
	found := regexp.MustCompile(`(?m)^steadycast_` + metric + ` (\S+)$`).FindSubmatch(testkit.Must(io.ReadAll(response.Body)))
	if found == nil {
		r.t.Fatalf("%s has no %s", response.Status, metric)
	}
	return testkit.Must(strconv.ParseFloat(string(found[1]), 64))
}

func TestAPageReportsLessToABusyRelayAndStaysLive(t *testing.T) {
	for _, brand := range []string{"chromium", "firefox"} {
		t.Run(brand, func(t *testing.T) {
			if err := browser.Installed(brand); err != nil {
				t.Skip(err)
			}
			r, _ := startRelayWith(t, token.NewSigner(), "--always-thrifty", "--admin=127.0.0.1:0")
			r.publish("mast")
			b := testkit.Must(browser.Launch(t.Context(), browser.Options{Brand: brand}))
			defer b.Close()
			must(t, b.Go(r.page("/")+"&camera=mast"))
			const span, fewest, most = 2 * time.Second, 6, 16 // of the usual 40
			testkit.Poll{Every: time.Millisecond, Patience: patience}.Until(t, "the page is live, and quiet", func() bool {
				before := r.count("viewer_reports_total")
				time.Sleep(span)
				reports := r.count("viewer_reports_total") - before
				badge, _ := b.Eval(t.Context(), `document.querySelector('steadycast-player').shadowRoot.getElementById('badge').textContent`)
				t.Logf("%v reports in %v, and %v", reports, span, badge)
				return badge == "LIVE" && fewest <= reports && reports <= most
			})
		})
	}
}
