package server

import (
	"context"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
)

// canvassEvery bounds what listing cameras can cost the other relays.
const canvassEvery = 2 * time.Second

// canvass is which cameras publish to each peer, by its own word. While NATS is away,
// from here or from there, nothing else tells of those that come and go, and it is asked only then.
type canvass struct {
	mu   sync.Mutex
	at   time.Time
	wide bool // every peer was asked for its idle cameras
	canvassing
}

// canvassing is one round of it, which is replaced and never changed.
type canvassing struct {
	began time.Time
	said  map[session.Address][]string
	whole map[session.Address]relay.Testimony
	mute  []session.Address // those that did not answer
	// about is those cameras, this relay's own, and those that any expected. One that has moved since is among them.
	about relay.Catalogue
	// before is what was about in the round before, if some peer is mute. A camera may be fleeing that one, with no standby yet.
	before relay.Catalogue
}

// withoutBus corrects an outlook that NATS is not keeping true. Its Unreached gain the peers that could not be asked.
func (s *Server) withoutBus(o relay.Outlook) relay.Outlook {
	if !o.Isolated && len(o.Astray)+len(o.Doubted)+len(o.Heirs) == 0 {
		return o
	}
	c := s.canvassed(o.Isolated, len(o.Astray) > 0, union(nil, slices.Concat(o.Astray, o.Doubted, o.Heirs)), o.Unreached)
	o.Unreached, o.Census = union(slices.Clone(o.Unreached), c.mute), o.Census.Answered(slices.Collect(maps.Keys(c.said)), time.Since(c.began))
	if o.Isolated {
		// What is believed of one that is mute as well is as old as the loss of the Bus. The list names it as unreached.
		o.Catalogue = o.Without(o.Unwatched).Corrected(s.addrs.URL, c.said).With(c.about).With(c.before).Described(c.whole)
		return o
	}
	// The Bus may have newer word of the others than the canvass, which therefore only adds to it.
	astray := maps.Clone(c.said)
	maps.DeleteFunc(astray, func(peer session.Address, _ []string) bool { return !slices.Contains(o.Astray, peer) })
	o.Catalogue = o.Corrected(s.addrs.URL, astray).With(c.about).Described(c.whole)
	return o
}

// canvassed returns the canvass, which it repeats if it is old or has left out a peer that is astray. One of them may be deaf to the Bus.
func (s *Server) canvassed(isolated, deaf bool, astray, unreached []session.Address) canvassing {
	c := &s.canvass
	c.mu.Lock()
	defer c.mu.Unlock()
	unasked := func(peer session.Address) bool {
		_, answered := c.said[peer]
		return !answered && !slices.Contains(c.mute, peer)
	}
	if time.Since(c.at) >= canvassEvery || !isolated && (deaf && !c.wide || slices.ContainsFunc(astray, unasked)) {
		peers, rest := astray, []session.Address(nil)
		if isolated {
			peers, _ = s.roll.take(s)
		} else if deaf { // it expects every camera that stands by on it, and only that camera's relay can say that it is idle
			rest, _ = s.roll.take(s)
			// Every round would wait for one that is taken for dead.
			rest = slices.DeleteFunc(slices.Clone(rest), func(peer session.Address) bool { return slices.Contains(unreached, peer) })
		}
		recent, next := time.Since(c.at) < 2*canvassEvery, s.canvassOf(peers, rest)
		if recent && len(next.mute) > 0 {
			next.before = c.about
		}
		c.canvassing, c.at, c.wide = next, time.Now(), deaf
		s.dropDenied(c.said)
	}
	return c.canvassing
}

// canvassOf asks peers for their cameras, and the rest only for those that are idle.
func (s *Server) canvassOf(peers, rest []session.Address) canvassing {
	own, _ := s.testimony.take(s)
	c := canvassing{began: time.Now(), said: map[session.Address][]string{}}
	all := s.askForCameras(s.life, union(slices.Clone(peers), rest))
	for peer, said := range all {
		if slices.Contains(peers, peer) {
			c.said[peer] = said.Here
		} else {
			all[peer] = relay.Testimony{Idle: said.Idle}
		}
	}
	all[s.addrs.URL], c.whole = own, all
	expected := relay.Expected(all)
	expected[s.addrs.URL] = append(expected[s.addrs.URL], own.Here...)
	c.mute = slices.DeleteFunc(slices.Clone(peers), func(peer session.Address) bool { _, answered := c.said[peer]; return answered })
	c.about = relay.Catalogue{}.Corrected(s.addrs.URL, c.said).With(relay.Catalogue{}.Corrected(s.addrs.URL, expected))
	return c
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

func (s *Server) askForCameras(ctx context.Context, peers []session.Address) map[session.Address]relay.Testimony {
	said := map[session.Address]relay.Testimony{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, peer := range peers {
		asking.Go(func() {
			var t relay.Testimony
			if s.askPeer(ctx, peer, "/peer/cameras", url.Values{"expected": {"1"}}, &t) != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			said[peer] = t
		})
	}
	asking.Wait()
	return said
}

func (s *Server) ownCameras(context.Context, url.Values) (any, *problem) {
	own, err := s.testimony.take(s)
	if err != nil {
		return nil, refuse(http.StatusServiceUnavailable, "the relay is stuck, or has stopped")
	}
	return own, nil
}

// wholeTestimony makes one of those of the loops.
func wholeTestimony(loops []relay.Testimony) relay.Testimony {
	w := relay.Testimony{Here: []string{}, Videos: map[string]media.Description{}}
	for _, l := range loops {
		maps.Copy(w.Videos, l.Videos)
		w.Here, w.Expected, w.Idle = append(w.Here, l.Here...), append(w.Expected, l.Expected...), append(w.Idle, l.Idle...)
	}
	return w
}
