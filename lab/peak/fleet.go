//go:build linux

package main

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/internal/transport/whip"
	"github.com/steadycast/steadycast/lab/cluster"
	"github.com/steadycast/steadycast/lab/crowd"
	"github.com/steadycast/steadycast/lab/netem"
	"github.com/steadycast/steadycast/lab/scenario"
)

const (
	crowds               = 3
	joinsBegin, joinsEnd = 2 * time.Second, 10 * time.Second
)

// The fleet's mix, as in lab/drill/zone-lost.yaml, with six viewers to a camera.
const mix = `
duration: %[1]v
links:
  up: {capacity: [8Mbps, 30Mbps], delay: [10ms, 30ms]}` + crowd.FieldLinks + `cameras:
  - {name: three, count: %[3]d, path: [up]}
  - {name: two, count: %[4]d, path: [up], layers: [300kbps, 1.2Mbps]}
viewers:
  - {name: top, count: %[5]d, path: [for-top], watch: {cameras: three}, %[2]s}
  - {name: middle, count: %[4]d, path: [for-middle], watch: {cameras: three}, %[2]s}
  - {name: best-of-two, count: %[6]d, path: [for-top], watch: {cameras: two}, %[2]s}
  - {name: base, count: %[7]d, path: [for-base], watch: {cameras: two}, %[2]s}`

var targets = map[string]media.Layer{"top": 2, "middle": 1, "best-of-two": 1, "base": 0}

// fleet is all the cameras and viewers. Each has its own link, addresses, token and TLS connections.
type fleet struct {
	scenario *scenario.Scenario
	relays   []session.Address
	start    units.Instant
	crowds   [crowds]crowd.Crowd
	dialers  map[string]*whip.Dialer // by the client's name
	cameras  []*camera
	viewers  []*viewer
	watches  [crowds]stallWatch
	offers   [(before+greyAfter)/time.Second + 1]atomic.Int64 // in each second
}

func newFleet(o options, relays []session.Address, credentials *cluster.Credentials, start units.Instant) (*fleet, error) {
	n := o.viewers / 10
	join := fmt.Sprintf("join: {at: %v, over: %v}", joinsBegin, joinsEnd-joinsBegin)
	text := fmt.Sprintf(mix, before+greyAfter+time.Second, join, n, 4*n, 2*n, 3*n, 21*n)
	s, err := scenario.Parse("peak", []byte(text), scenario.Options{Seed: &o.seed})
	if err != nil {
		return nil, err
	}
	f := &fleet{scenario: s, relays: relays, start: start, dialers: map[string]*whip.Dialer{}}
	for i := range s.Cameras {
		c := newCamera(f, &s.Cameras[i])
		f.cameras = append(f.cameras, c)
		f.add(&c.spec.Client, time.Duration(i)*joinsBegin/time.Duration(2*len(s.Cameras)), true, credentials, c.begin)
	}
	for i := range s.Viewers {
		spec := &s.Viewers[i]
		v := &viewer{fleet: f, spec: spec, camera: f.cameras[spec.Watches[0].Camera], story: story{target: targets[spec.Group], camera: spec.Watches[0].Camera}}
		f.viewers = append(f.viewers, v)
		f.add(&spec.Client, spec.Watches[0].At, false, credentials, v.begin)
	}
	for i := range f.crowds {
		f.crowds[i].Add(start.Add(before), func(*crowd.Member) session.Machine { return &f.watches[i] })
	}
	return f, nil
}

// add puts a client in one of the crowds, behind its link.
func (f *fleet) add(c *scenario.Client, at time.Duration, sends bool, credentials *cluster.Credentials, begin func(session.Shell) session.Machine) {
	from, token := &net.Dialer{LocalAddr: &net.TCPAddr{IP: crowd.NewAddress(relayIP(0))}}, credentials.Token(session.Request{})
	connections := &http.Transport{DialContext: from.DialContext, IdleConnTimeout: whip.IdleFor, TLSClientConfig: credentials.Client.Clone()}
	f.dialers[c.Name] = whip.NewDialer(connections, func(session.Request) string { return token })
	f.crowds[len(f.dialers)%crowds].Add(f.start.Add(at), func(m *crowd.Member) session.Machine {
		spec := f.scenario.Links[c.Path[0]]
		link := netem.New(spec.Spec, f.start, spec.Seed)
		toward, away := link.Forward, link.Reverse
		if sends {
			toward, away = away, toward
		}
		return crowd.Behind(crowd.Named{Shell: m, Name: c.Name}, toward, away, begin)
	})
}

func (f *fleet) signal(ctx context.Context, relay session.Address, request session.Request, offer string) (transport.Answer, *session.Refusal) {
	f.offers[min(int(transport.Now().Sub(f.start)/time.Second), len(f.offers)-1)].Add(1)
	return f.dialers[request.Viewing].Signal(ctx, relay, request, offer)
}

// run starts the crowds, which play until ctx ends.
func (f *fleet) run(ctx context.Context, running *sync.WaitGroup, fail context.CancelCauseFunc) {
	transport.Reserve(crowds + relays) // and a thread slows each relay's core
	way := transport.Config{Signal: f.signal, Crowded: true}.WithSockets(func() (net.PacketConn, error) {
		return net.ListenUDP("udp4", &net.UDPAddr{IP: crowd.NewAddress(relayIP(0))})
	})
	for i := range f.crowds {
		running.Go(func() {
			if err := f.crowds[i].Run(ctx, way); err != nil {
				fail(err)
			}
		})
	}
}

// since returns the time from the fault.
func (f *fleet) since(now units.Instant) time.Duration { return now.Sub(f.start) - before }

// measurements returns what happened, once the crowds have stopped.
func (f *fleet) measurements(seconds []second) measurements {
	r := measurements{seconds: seconds}
	for i := range seconds {
		seconds[i].offers = f.offers[i].Load()
	}
	for _, c := range f.cameras {
		r.cameras = append(r.cameras, c.story)
	}
	for _, v := range f.viewers {
		r.viewers = append(r.viewers, v.story)
	}
	for _, w := range f.watches {
		r.ownStall = max(r.ownStall, w.longest)
	}
	return r
}

// stallWatch is a member of a crowd that only notes how late its loop is, which would look like a relay's fault.
type stallWatch struct {
	session.Machine // it has no session, so only Advance is called
	last            units.Instant
	longest         time.Duration
}

func (w *stallWatch) Advance(now units.Instant) units.Instant {
	if w.last != 0 {
		w.longest = max(w.longest, now.Sub(w.last))
	}
	w.last = now
	return now.Add(time.Millisecond)
}
