package server_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/lab/link"
)

// noUpgrades is a network whose proxy takes no WebSockets.
type noUpgrades struct{ http.RoundTripper }

func (n noUpgrades) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Header.Get("Upgrade") != "" {
		return nil, errors.New("the proxy takes no WebSockets")
	}
	return n.RoundTripper.RoundTrip(request)
}

func (f *firm) idlePublisher(url string, way http.RoundTripper) *client.Publisher {
	publisher := testkit.Must(client.Publish(client.PublishConfig{
		Relays: []string{url}, Camera: "drone", Token: f.token(token.Everything), Layers: 1, Network: client.Network{HTTP: way},
	}))
	f.Cleanup(publisher.Close)
	return publisher
}

func TestAPublisherThatReachesNoRelaySaysWhyWithinFiveSeconds(t *testing.T) {
	f := newFirm(t)
	r, w := f.lone(), f.witness(nil)
	paused := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { paused.Close() })
	dropping := &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}}
	var cut atomic.Bool
	failing := f.network(false)
	failing.Cut = func(string, link.Heading) bool { return cut.Load() }
	publishers := map[string]*client.Publisher{"has stopped answering": f.idlePublisher(r.url, failing)}
	eventually(t, "one has a relay", func() bool { return publishers["has stopped answering"].Stats().Relay != "" })

	cut.Store(true)
	publishers["block UDP"] = f.idlePublisher(r.url, noUpgrades{f.network(true)})
	publishers["takes no WebSockets"] = publishers["block UDP"]
	publishers["DTLS"] = f.idlePublisher(r.url, noUpgrades{f.smallMTU(400)})
	publishers["paused"] = f.idlePublisher("http://"+paused.Addr().String(), nil)
	publishers["no connection"] = f.idlePublisher(r.url, dropping)
	said := map[string]client.PublisherStats{}
	for range 10 {
		w.sleep(time.Second / 2)
		for cause, p := range publishers {
			if !strings.Contains(said[cause].Problem, cause) {
				said[cause] = p.Stats()
			}
		}
	}
	for cause, stats := range said {
		if stats.Relay != "" || !strings.Contains(stats.Problem, cause) {
			t.Errorf("want no relay and %q, got %+v", cause, stats)
		}
	}
	cut.Store(false)
	eventually(t, "the one that was cut off has a relay again", func() bool { return publishers["has stopped answering"].Stats().Relay != "" })
}
