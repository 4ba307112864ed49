package server_test

import (
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/lab/link"
	"github.com/steadycast/steadycast/lab/netem"
)

// senders is which relays have sent a viewer RTP, in order, with each run of packets named once.
type senders struct {
	mu    sync.Mutex
	turns []string
}

func (s *senders) tap(request *http.Request, _ string) link.Tap {
	relay := request.URL.Scheme + "://" + request.URL.Host
	return func(_ units.Instant, heading link.Heading, datagram []byte) {
		const rtpVersion = 2 // see RFC 7983
		if heading == link.Down && datagram[0]>>6 == rtpVersion && !wire.IsRTCP(datagram) {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.turns = slices.Compact(append(s.turns, relay))
		}
	}
}

func TestAViewerReturnsToItsEdgeBetweenTwoFramesAndWithOneFeed(t *testing.T) {
	f, shore, ship := moored(t)
	network, edge, sent := testkit.Must(link.NewNetwork()), ship.relays[0], new(senders)
	t.Cleanup(network.Close)
	path := network.NewPath(link.NewLink(netem.Spec{Lane: netem.Lane{Capacity: 20 * units.Mbps}, Delay: 15 * time.Millisecond}, time.Now(), 1))
	aboard := ship.watch(edge, "mast", client.WatchConfig{
		Token: ship.crew(), Fallback: client.Fallback{Relays: []string{shore.url}, Token: f.token(watching("*"))},
		Network: client.Network{HTTP: &link.Gateway{Path: path, Watch: sent.tap}},
	})
	aboard.await("video from the edge", sentBy(edge))
	edge.Close()
	aboard.await("video from the cluster", sentBy(shore))
	host, began := f.witness(nil), time.Now()
	back := ship.start(server.Config{Listen: edge.Addrs().HTTP, Upstream: []string{shore.url}, EdgeToken: ship.credential, StateDir: t.TempDir()})
	eventually(t, "it has left the cluster", func() bool { return !aboard.Stats().FellBack })
	aboard.await("video from the edge again", sentBy(back))
	aboard.Close()

	sent.mu.Lock()
	defer sent.mu.Unlock()
	if want := []string{edge.url, shore.url, back.url}; !slices.Equal(sent.turns, want) {
		t.Errorf("video came from %v in turn, want %v", sent.turns, want)
	}
	frames := aboard.got()
	last := len(frames) - 1
	for frames[last].Relay != shore.url {
		last--
	}
	const freeze = 200 * time.Millisecond
	gap := frames[last+1].Reached.Sub(frames[last].Reached)
	t.Logf("the edge's first frame is %v after the cluster's last", gap)
	if gap-host.lost(began) > freeze {
		t.Errorf("the edge's first frame is %v after the cluster's last", gap)
	}
}
