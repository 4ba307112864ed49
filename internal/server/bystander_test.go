package server_test

import (
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/testkit"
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

// besideABystander runs an attack for a time, while somebody watches the camera "mast", which
// the attack has no token for.
func besideABystander(f *firm, r relay, carrier client.Carrier, attack func(until time.Time)) {
	f.publish(r, "mast", footage.Pipeline())
	v := f.watch(r, "mast", client.WatchConfig{Carrier: carrier})
	v.awaitVideo()
	attack(time.Now().Add(8 * time.Second))
	v.awaitSameSession()
}

func TestABystanderIsLeftAloneByAnAttackThatDoesNothing(t *testing.T) {
	f := quietly(t)
	r := f.lone()
	besideABystander(f, r, client.UDP, func(time.Time) {})
	eventually(t, "its video is counted", func() bool { return r.metric(`feed_bytes_total{kind="video"}`) > 0 })
}
