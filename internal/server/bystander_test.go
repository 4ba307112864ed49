package server_test

import (
	"context"
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/footage"
)

// metric reads one series, which is up to a second old.
func (r relay) metric(series string) float64 {
	metrics := call("GET", "http://"+r.Addrs().Admin+"/metrics", "", "").body
	return testkit.Must(strconv.ParseFloat(regexp.MustCompile(`(?m)^steadycast_` + regexp.QuoteMeta(series) + ` (.*)`).FindStringSubmatch(metrics)[1], 64))
}

// quietly is newFirm without the relay's log after a failure, which an attack fills.
func quietly(t *testing.T) *firm { return newFirm(t).quiet() }

func (f *firm) quiet() *firm {
	f.Cleanup(func() {
		f.log.Lock()
		defer f.log.Unlock()
		f.log.text = nil
	})
	return f
}

// inEarnest is set by make test-floods, which needs a few idle cores. The attacker and the bystander are in
// the relay's process, so on a busy machine, or under the race detector, the attacker alone would cost the
// bystander frames. There a flood is short, and is judged only by what the relay counts.
// Turn it on after a change to what a session may send. The gain, that frames are judged too, has no figure. See
// journal/bugs/access/bug-09-dear-reports.md.
var inEarnest = os.Getenv("STEADYCAST_FLOODS") != ""

// besideABystander runs an attack for a time, while somebody watches the camera "mast", which the attack
// has no token for. That viewer must have video afterwards, and in earnest 98% of it throughout.
func besideABystander(f *firm, r relay, carrier client.Carrier, attack func(until time.Time)) {
	f.publish(r, "mast", footage.Pipeline())
	v := f.watch(r, "mast", client.WatchConfig{Carrier: carrier})
	v.awaitVideo()
	lasts := 500 * time.Millisecond
	if inEarnest {
		lasts = 8 * time.Second
	}
	const busy = `loop_busy_seconds_total{loop="1"}`
	before, worked := v.got(), r.metric(busy)
	attack(time.Now().Add(lasts))
	v.awaitVideo()

	frames := v.got()[len(before)-1:]
	got, made := len(frames)-1, int(frames[len(frames)-1].Captured.Sub(frames[0].Captured).Round(footage.FrameInterval)/footage.FrameInterval)
	f.Logf("the bystander got %d frames of %d, and the loop worked for %.1f s", got, made, r.metric(busy)-worked)
	if inEarnest && made-got > int(lasts/footage.FrameInterval)*2/100 {
		f.Errorf("a viewer of another camera missed %d frames in an attack of %v", made-got, lasts)
	}
}

// awaitCounted waits for a series to rise above zero.
func (r relay) awaitCounted(t *testing.T, series string) {
	eventually(t, series+" is counted", func() bool { return r.metric(series) > 0 })
}

// untilCounted returns a context that ends at a time, or on a slow machine once the attack has shown in a series.
func (r relay) untilCounted(t *testing.T, until time.Time, series string) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer cancel()
		for ctx.Err() == nil && (time.Now().Before(until) || r.metric(series) == 0) {
			time.Sleep(100 * time.Millisecond)
		}
	}()
	return ctx, func() { cancel(); <-done }
}
