package soak

import (
	"context"
	"crypto/rand"
	mathrand "math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/lab/link"
	"github.com/steadycast/steadycast/lab/netem"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/synthetic"
)

const (
	// Leaks come by the session and not by the packet, so stays are short and video is thin.
	viewerStay, cameraStay = 10 * time.Second, time.Minute
	// Of ten clients, so many vanish without a goodbye, give up in the middle of
	// their handshake, and outstay their token. So many viewers hop.
	vanishing, hasty, expiring, hopping = 3, 1, 1, 3
	handshake                           = 150 * time.Millisecond
	// A viewer who stays for longStay should have had a picture.
	longStay = 5 * time.Second
)

var (
	thinLayers = []units.Bitrate{100 * units.Kbps, 300 * units.Kbps, 900 * units.Kbps}
	// The loss keeps repairs and parity at work.
	everyLink = netem.Spec{Delay: 10 * time.Millisecond, Lane: netem.Lane{Loss: netem.Loss{Rate: 0.002}}}
)

func inTen(n int) bool { return mathrand.IntN(10) < n }

// Visits counts who came.
type Visits struct {
	Cameras  int `json:"cameras"`
	Viewers  int `json:"viewers"`
	Vanished int `json:"vanished"` // of both kinds
	// LongStays are of viewers. Served is how many of those had a picture.
	LongStays int `json:"long_stays"`
	Served    int `json:"served"`
}

// stage is what the clients share.
type stage struct {
	mu      sync.Mutex
	cameras []string // those that are live
	visits  Visits
}

func (s *stage) change(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *stage) tally() (v Visits) {
	s.change(func() { v = s.visits })
	return v
}

// pick favours the first cameras, so that they spill to other relays.
func (s *stage) pick() (camera string) {
	s.change(func() { camera = s.cameras[mathrand.IntN(1+mathrand.IntN(len(s.cameras)))] })
	return camera
}

// visit is one client's time on the cluster. Its name and token are new, so that
// whatever a relay keeps by name and never forgets will show.
type visit struct {
	*soak
	name, token string
	relay       []string
	stay        time.Duration
	gateway     *link.Gateway
	gone        atomic.Bool
}

func (s *soak) newVisit(mean time.Duration, publishes bool) *visit {
	v := &visit{soak: s, name: rand.Text(), stay: time.Duration(mathrand.ExpFloat64() * float64(mean))}
	if inTen(hasty) {
		v.stay = mathrand.N(handshake)
	}
	expires := time.Now().Add(v.stay + time.Minute)
	if inTen(expiring) {
		expires = time.Now().Add(v.stay/2 + time.Second)
	}
	var err error
	v.token, err = s.signer.Sign(v.name, token.Everything, expires)
	s.must(err)
	v.relay = []string{string(s.relays[mathrand.IntN(s.Relays)].URL)}
	v.gateway = &link.Gateway{
		Path: s.network.NewPath(link.NewLink(everyLink, time.Now(), mathrand.Uint64())), Publishes: publishes,
		Cut: func(string, link.Heading) bool { return v.gone.Load() },
	}
	return v
}

func (v *visit) leave(c interface{ Close() }) {
	if inTen(vanishing) {
		v.gone.Store(true)
		v.stage.change(func() { v.stage.visits.Vanished++ })
	}
	c.Close()
}

// watch is one viewer's visit.
func (s *soak) watch(ctx context.Context) {
	camera := s.stage.pick()
	if camera == "" {
		sleep(ctx, handshake)
		return
	}
	v, began, served := s.newVisit(viewerStay, false), time.Now(), false
	viewer, err := client.Watch(client.WatchConfig{
		Relays: v.relay, Camera: camera, Token: v.token, Network: client.Network{HTTP: v.gateway},
		OnFrame: func(client.Frame) { served = true },
	})
	if s.must(err); err != nil {
		return
	}
	if sleep(ctx, v.stay/2) && inTen(hopping) {
		if camera = s.stage.pick(); camera != "" {
			_ = viewer.Hop(camera) // its token may have expired
		}
	}
	sleep(ctx, v.stay/2)
	v.leave(viewer)
	s.stage.change(func() {
		visits := &s.stage.visits
		if visits.Viewers++; time.Since(began) >= longStay {
			if visits.LongStays++; served {
				visits.Served++
			}
		}
	})
}

// publish is one camera's visit.
func (s *soak) publish(ctx context.Context, slot int) {
	v := s.newVisit(cameraStay, true)
	var requested [media.MaxLayers]atomic.Bool
	publisher, err := client.Publish(client.PublishConfig{
		Relays: v.relay, Camera: v.name, Token: v.token, Codec: client.VP8, Layers: len(thinLayers), Network: client.Network{HTTP: v.gateway},
		OnKeyframeRequest: func(layer int) { requested[layer].Store(true) },
	})
	if s.must(err); err != nil {
		return
	}
	defer v.leave(publisher)
	s.stage.change(func() { s.stage.cameras[slot], s.stage.visits.Cameras = v.name, s.stage.visits.Cameras+1 })
	defer s.stage.change(func() { s.stage.cameras[slot] = "" })

	began, encoder := time.Now(), synthetic.New(&scenario.Camera{
		Client: scenario.Client{Seed: mathrand.Uint64()}, Layers: thinLayers, FPS: 30,
		KeyframeRatio: 4, KeyframeEvery: 10 * time.Second, KeyframesOnRequest: true,
	})
	for next := time.Duration(0); next < v.stay && err == nil && sleep(ctx, next-time.Since(began)); {
		for layer := range requested {
			if requested[layer].Swap(false) {
				encoder.RequestKeyframe(media.Layer(layer))
			}
		}
		next = encoder.Advance(next, func(f synthetic.Frame) {
			// It fails once the token has expired, which ends the visit.
			err = publisher.Write(client.Frame{Layer: int(f.Layer), Keyframe: f.Keyframe, Captured: began.Add(f.At), Data: f.Data})
		})
	}
}
