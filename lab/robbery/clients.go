//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/playout"
	"github.com/steadycast/steadycast/internal/clients/publisher"
	steered "github.com/steadycast/steadycast/internal/clients/viewer"
	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/internal/transport/whip"
	"github.com/steadycast/steadycast/lab/cluster"
	"github.com/steadycast/steadycast/lab/crowd"
	"github.com/steadycast/steadycast/lab/netem"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/synthetic"
)

// The clients are the product's own, in crowds as in lab/peak, with the links and the thin mix of lab/drill/world.yaml.
const mix = `
duration: %[1]v
links:
  up: {capacity: [8Mbps, 30Mbps], delay: [10ms, 30ms]}` + crowd.FieldLinks + `cameras:
  - {name: three, count: %[3]d, path: [up]}
  - {name: two, count: %[4]d, path: [up], layers: [300kbps, 1.2Mbps]}
viewers:
  - {name: top, count: %[5]d, path: [for-top], watch: {cameras: three}, %[2]s}
  - {name: middle, count: %[6]d, path: [for-middle], watch: {cameras: three}, %[2]s}
  - {name: best-of-two, count: %[7]d, path: [for-top], watch: {cameras: two}, %[2]s}
  - {name: base, count: %[8]d, path: [for-base], watch: {cameras: two}, %[2]s}`

const camerasOver, joinsBegin = 3 * time.Second, 5 * time.Second

type clients struct {
	reals   []session.Address
	start   units.Instant
	crowds  []crowd.Crowd
	dialers map[string]*whip.Dialer
	viewers []*viewer
	watches []stallWatch

	offers atomic.Int64 // to real relays
}

type viewer struct {
	joins  units.Instant
	shown  atomic.Int64 // the Instant of its last fresh frame
	frames atomic.Int64
}

func startClients(ctx context.Context, o options, reals []session.Address, fleet placement.Fleet, credentials *cluster.Credentials) (*clients, error) {
	cameras, n := o.cameras*len(reals), o.viewers*len(reals)
	join := fmt.Sprintf("join: {at: %v, over: %v}", joinsBegin, o.joinOver)
	text := fmt.Sprintf(mix, o.duration+5*time.Second, join, cameras/5, cameras-cameras/5, max(n*2/100, 1), max(n*4/100, 1), max(n*3/100, 1), n-n*9/100)
	s, err := scenario.Parse("collapse", []byte(text), scenario.Options{Seed: &o.seed})
	if err != nil {
		return nil, err
	}
	c := &clients{reals: reals, start: transport.Now(), crowds: make([]crowd.Crowd, o.crowds), watches: make([]stallWatch, o.crowds), dialers: map[string]*whip.Dialer{}}
	add := func(client *scenario.Client, at time.Duration, sends bool, begin func(session.Shell) session.Machine) {
		from, token := &net.Dialer{LocalAddr: &net.TCPAddr{IP: crowd.NewAddress(net.IPv4(127, 0, 0, 1))}}, credentials.Token(session.Request{})
		connections := &http.Transport{DialContext: from.DialContext, IdleConnTimeout: whip.IdleFor, TLSClientConfig: credentials.Client.Clone()}
		c.dialers[client.Name] = whip.NewDialer(connections, func(session.Request) string { return token })
		c.crowds[len(c.dialers)%o.crowds].Add(c.start.Add(at), func(m *crowd.Member) session.Machine {
			spec := s.Links[client.Path[0]]
			link := netem.New(spec.Spec, c.start, spec.Seed)
			toward, away := link.Forward, link.Reverse
			if sends {
				toward, away = away, toward
			}
			return crowd.Behind(crowd.Named{Shell: m, Name: client.Name}, toward, away, begin)
		})
	}
	names := make([]string, len(s.Cameras))
	for i := range s.Cameras {
		spec := &s.Cameras[i]
		for try := 0; names[i] == "" || placement.Best(names[i], fleet, []string{"eu"}, 1)[0].Address != reals[i%len(reals)]; try++ { // so that the real relays have even shares
			names[i] = fmt.Sprint(spec.Name, "-", try)
		}
		add(&spec.Client, time.Duration(i)*camerasOver/time.Duration(len(s.Cameras)), true, func(shell session.Shell) session.Machine {
			cam := &camera{start: c.start, encoder: synthetic.New(spec)}
			cam.encoder.Advance(transport.Now().Sub(c.start), func(synthetic.Frame) {})
			cam.Publisher = publisher.New(publisher.Config{
				Camera: names[i], Codec: media.VP8, Layers: len(spec.Layers), Rates: spec.Layers, Relays: reals,
				RequestKeyframe: cam.encoder.RequestKeyframe, MayRest: spec.MayRest(), Pause: cam.encoder.Pause, Rand: rand.New(rand.NewPCG(spec.Seed, 0)),
			}, shell)
			return cam
		})
	}
	for i := range s.Viewers {
		spec := &s.Viewers[i]
		v := &viewer{joins: c.start.Add(spec.Watches[0].At)}
		c.viewers = append(c.viewers, v)
		add(&spec.Client, spec.Watches[0].At, false, func(shell session.Shell) session.Machine {
			return steered.New(steered.Config{
				Camera: names[spec.Watches[0].Camera], Relays: reals, Rand: rand.New(rand.NewPCG(spec.Seed, 0)),
				Deliver: func(now units.Instant, f media.Frame, _ steered.Source) bool {
					fresh := playout.Fresh(transport.Now(), f.Captured, f.Grace)
					if fresh {
						v.shown.Store(int64(now))
						v.frames.Add(1)
					}
					return fresh
				},
			}, shell)
		})
	}
	way := transport.Config{Signal: c.signal, Crowded: true}.WithSockets(func() (net.PacketConn, error) {
		return net.ListenUDP("udp4", &net.UDPAddr{IP: crowd.NewAddress(net.IPv4(127, 0, 0, 1))})
	})
	for i := range c.crowds {
		c.crowds[i].Add(c.start, func(*crowd.Member) session.Machine { return &c.watches[i] })
		go c.crowds[i].Run(ctx, way)
	}
	return c, nil
}

func (c *clients) signal(ctx context.Context, relay session.Address, request session.Request, offer string) (transport.Answer, *session.Refusal) {
	if !slices.Contains(c.reals, relay) {
		return transport.Answer{}, &session.Refusal{Reason: session.Busy, Detail: "this relay is full"}
	}
	c.offers.Add(1)
	return c.dialers[request.Viewing].Signal(ctx, relay, request, offer)
}

// look returns how many viewers joined over 3 s ago, how many of those have had no frame for a second, and the crowds' longest stall since the last look.
func (c *clients) look() (watching, dark int, frames int64, stall time.Duration) {
	now := transport.Now()
	for _, v := range c.viewers {
		if shown := v.frames.Swap(0); now.Sub(v.joins) > 3*time.Second {
			if watching, frames = watching+1, frames+shown; now.Sub(units.Instant(v.shown.Load())) > time.Second {
				dark++
			}
		}
	}
	for i := range c.watches {
		stall = max(stall, time.Duration(c.watches[i].longest.Swap(0)))
	}
	return watching, dark, frames, stall
}

type camera struct {
	*publisher.Publisher
	start   units.Instant
	encoder *synthetic.Camera
}

func (c *camera) Advance(now units.Instant) units.Instant {
	next := c.encoder.Advance(now.Sub(c.start), func(f synthetic.Frame) {
		f.Captured = c.start.Add(f.At)
		c.WriteFrame(now, f.Frame)
	})
	return min(c.start.Add(next), c.Publisher.Advance(now))
}

// stallWatch notes how late a crowd's loop is, which would look like a relay's fault.
type stallWatch struct {
	session.Machine
	last    units.Instant
	longest atomic.Int64
}

func (w *stallWatch) Advance(now units.Instant) units.Instant {
	if gap := int64(now.Sub(w.last)); w.last != 0 && gap > w.longest.Load() {
		w.longest.Store(gap)
	}
	w.last = now
	return now.Add(time.Millisecond)
}
