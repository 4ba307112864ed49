package server

import (
	"context"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/units"
)

// canvassEvery bounds what listing cameras can cost the other relays.
const canvassEvery = 2 * time.Second

// canvass is which cameras publish to each peer, by its own word. While NATS is away,
// from here or from there, nothing else tells of those that come and go, and it is asked only then.
type canvass struct {
	mu   sync.Mutex
	at   time.Time
	said map[session.Address][]string // replaced, never changed
	mute []session.Address            // those that did not answer
}

// withoutBus corrects a catalogue that NATS is not keeping true, and returns the peers that could not be asked.
func (s *Server) withoutBus(o relay.Outlook) (relay.Catalogue, []session.Address) {
	if !o.Isolated && len(o.Astray)+len(o.Doubted) == 0 {
		return o.Catalogue, nil
	}
	said, mute := s.canvassed(o.Isolated, union(slices.Clone(o.Astray), o.Doubted))
	if o.Isolated {
		// What is believed of one that is mute as well is as old as the loss of the Bus. The list names it as unreached.
		return o.Without(o.Unwatched).Corrected(s.addrs.URL, said), mute
	}
	// The Bus may have newer word of the others than the canvass, which therefore only adds to it.
	astray := maps.Clone(said)
	maps.DeleteFunc(astray, func(peer session.Address, _ []string) bool { return !slices.Contains(o.Astray, peer) })
	return o.Corrected(s.addrs.URL, astray).With(relay.Catalogue{}.Corrected(s.addrs.URL, said)), mute
}

// canvassed returns the canvass, which it repeats if it is old or has left out a peer that is astray.
func (s *Server) canvassed(isolated bool, astray []session.Address) (map[session.Address][]string, []session.Address) {
	c := &s.canvass
	c.mu.Lock()
	defer c.mu.Unlock()
	unasked := func(peer session.Address) bool {
		_, answered := c.said[peer]
		return !answered && !slices.Contains(c.mute, peer)
	}
	if time.Since(c.at) >= canvassEvery || !isolated && slices.ContainsFunc(astray, unasked) {
		peers := astray
		if isolated {
			peers, _ = s.roll.take(s)
		}
		c.said, c.at = s.askForCameras(s.life, peers), time.Now()
		c.mute = slices.DeleteFunc(slices.Clone(peers), func(peer session.Address) bool { _, answered := c.said[peer]; return answered })
		s.dropDenied(c.said)
	}
	return c.said, c.mute
}

// dropDenied has the loops forget the claims that peers have denied, or those would count again whenever a peer could not be asked.
func (s *Server) dropDenied(said map[session.Address][]string) {
	ctx, cancel := context.WithTimeout(s.life, loopPatience)
	defer cancel()
	ask(ctx, s, func(r *relay.Relay, now units.Instant) bool {
		for peer, names := range said {
			r.NoteCameras(now, peer, names)
		}
		return true
	})
}

func (s *Server) askForCameras(ctx context.Context, peers []session.Address) map[session.Address][]string {
	said := map[session.Address][]string{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, peer := range peers {
		asking.Go(func() {
			var names []string
			if s.askPeer(ctx, peer, "/peer/cameras", nil, &names) == nil {
				mu.Lock()
				defer mu.Unlock()
				said[peer] = names
			}
		})
	}
	asking.Wait()
	return said
}

func (s *Server) ownCameras(context.Context, url.Values) (any, *problem) {
	outlook, err := s.outlook.take(s)
	if err != nil {
		return nil, refuse(http.StatusServiceUnavailable, "the relay is stuck, or has stopped")
	}
	return outlook.At(s.addrs.URL), nil
}
