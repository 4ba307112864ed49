package drill

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/playout"
	"github.com/steadycast/steadycast/internal/clients/publisher"
	steered "github.com/steadycast/steadycast/internal/clients/viewer"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/lab/crowd"
	"github.com/steadycast/steadycast/lab/link"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/synthetic"
)

// uptime is what a true clock reads at time zero: far enough above zero for any offset that a scenario may give.
const uptime = units.Instant(1000 * time.Hour)

// member is a machine of a crowd, on a clock of its own, and that machine's shell.
type member struct {
	session.Shell
	machine session.Machine
	door    *door
	clock   scenario.Clock
	zero    units.Instant
	whole   []byte // the datagram being sent
	// act does what the scenario has the client do by a time, and returns when there is next something to do.
	act func(at time.Duration) time.Duration
}

func (m *member) local(t units.Instant) units.Instant { return uptime.Add(m.clock.Read(t.Sub(m.zero))) }

// Opened implements session.Machine.
func (m *member) Opened(now units.Instant, id session.ID, terms session.Terms) {
	m.machine.Opened(m.local(now), id, terms)
}

// Closed implements session.Machine.
func (m *member) Closed(now units.Instant, id session.ID, why session.Refusal) {
	m.machine.Closed(m.local(now), id, why)
}

// Receive implements session.Machine.
func (m *member) Receive(now, arrived units.Instant, id session.ID, datagram []byte) {
	m.machine.Receive(m.local(now), m.local(arrived), id, datagram)
}

// Advance implements session.Machine.
func (m *member) Advance(now units.Instant) units.Instant {
	next := m.zero.Add(m.act(now.Sub(m.zero)))
	if m.machine == nil { // it has left
		return units.Never
	}
	if due := m.machine.Advance(m.local(now)); due != units.Never {
		next = min(next, m.zero.Add(m.clock.When(max(due, 0).Sub(uptime))))
	}
	return next
}

// Send implements session.Shell. A camera's packets are recorded as they set out.
func (m *member) Send(id session.ID, head, body []byte) {
	if c := m.door.calls[id]; c != nil && c.tap != nil && m.door.gateway.Publishes {
		m.whole = append(append(m.whole[:0], head...), body...)
		c.tap(transport.Now(), link.Up, m.whole)
	}
	m.Shell.Send(id, head, body)
}

// Keep implements session.Keeper.
func (m *member) Keep(relay session.Address) { go m.door.dialer.Keep(context.Background(), relay) }

func addresses(urls []string) (relays []session.Address) {
	for _, url := range urls {
		relays = append(relays, session.Address(url))
	}
	return relays
}

func (c *crowds) beginCamera(in *crowd.Member, cam *camera) session.Machine {
	spec, encoder := cam.spec, synthetic.New(cam.spec)
	relays := addresses(c.nearest(&spec.Client, 0))
	d := c.newDoor(in, &spec.Client, c.gateway(&spec.Client, scenario.Cameras, cam.index), relays)
	d.watch = func(relay int, _, answer string, tag units.Bytes) link.Tap { return cam.tapUplink(relay, answer, tag) }
	return d.admit(func(shell session.Shell) session.Machine {
		m := &member{Shell: shell, door: d, clock: spec.Clock, zero: c.zero}
		machine := publisher.New(publisher.Config{
			Camera: spec.Name, Codec: media.VP8, Layers: len(spec.Layers), Rates: spec.Declared(), Relays: relays,
			RequestKeyframe: encoder.RequestKeyframe, MayRest: spec.MayRest(), Pause: encoder.Pause, Rand: rand.New(rand.NewPCG(spec.Seed, 0)),
		}, m)
		m.machine, m.act = machine, func(at time.Duration) time.Duration {
			return encoder.Advance(at, func(f synthetic.Frame) {
				if c.running(f.At) {
					c.sink.Capture(f.Capture(cam.index))
					f.Captured = m.local(c.zero.Add(f.At))
					machine.WriteFrame(m.local(c.zero.Add(at)), f.Frame)
				}
			})
		}
		return m
	})
}

func (c *crowds) beginViewer(in *crowd.Member, v *viewer) session.Machine {
	spec, first := v.spec, v.spec.Watches[0]
	relays := addresses(c.nearest(&spec.Client, first.At))
	d := c.newDoor(in, &spec.Client, v.gatewayOfViewer(), relays)
	d.watch = func(relay int, camera, answer string, tag units.Bytes) link.Tap {
		return v.tapVideo(record.Send{Relay: relay, Session: v.sessions.Add(1), Camera: c.cameraNamed(camera)}, answer, tag)
	}
	v.ask(first.Camera)
	return d.admit(func(shell session.Shell) session.Machine {
		m := &member{Shell: shell, door: d, clock: spec.Clock, zero: c.zero}
		machine := steered.New(steered.Config{
			Camera: c.scenario.Cameras[first.Camera].Name, Relays: relays, Scatter: c.scenario.ByName(),
			ReportsPerSecond: spec.ReportsPerSecond, Delay: spec.Deadline, Rand: rand.New(rand.NewPCG(spec.Seed, 0)),
			Deliver: func(_ units.Instant, f media.Frame, from steered.Source) bool {
				fresh := playout.Fresh(m.local(transport.Now()), f.Captured, f.Grace) // the loop's turn began a while ago
				if fresh {
					v.show(string(from.Relay), uint64(from.Session), uint32(f.Timestamp), f.Data)
				}
				return fresh
			},
		}, m)
		hops := spec.Watches[1:]
		m.machine, m.act = machine, func(at time.Duration) time.Duration {
			for ; len(hops) > 0 && hops[0].At <= at; hops = hops[1:] {
				machine.Hop(m.local(c.zero.Add(at)), c.scenario.Cameras[hops[0].Camera].Name)
				v.ask(hops[0].Camera)
			}
			if len(hops) > 0 {
				return hops[0].At
			}
			if at >= spec.Leave && m.machine != nil {
				v.ask(record.NoCamera)
				machine.Close()
				m.machine = nil
			}
			return spec.Leave
		}
		return m
	})
}
