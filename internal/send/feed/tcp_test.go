package feed_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe"
	"github.com/steadycast/steadycast/internal/bwe/probe"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/internal/send/feed"
)

// stream is a shell whose session runs over TCP.
type stream struct {
	expires, due units.Instant
	unsent       bool
	backlog      time.Duration
	connection   session.Connection
	losing       bool
}

func (*stream) OverTCP(session.ID) bool                                     { return true }
func (s *stream) Unsent(session.ID) bool                                    { return s.unsent }
func (s *stream) Backlog(session.ID) time.Duration                          { return s.backlog }
func (s *stream) Expire(_ session.ID, at units.Instant, _, _ time.Duration) { s.expires = at }

func (s *stream) Perish(_ session.ID, _ media.Timestamp, due units.Instant) { s.due = due }

func (s *stream) Connection(session.ID) session.Connection {
	if s.losing {
		s.connection.Resent++
	}
	return s.connection
}

func TestOverTCPTheWayBackIsCreditedOnlyIfPacketsWentAsDatagramsWould(t *testing.T) {
	const oneWay = 150 * ms
	direct := session.Connection{RoundTrip: 2 * oneWay}
	for _, tc := range []struct {
		rule     string
		shell    stream
		credited bool
	}{
		{"each left at once", stream{connection: direct}, true},
		{"some waited for the window", stream{connection: session.Connection{RoundTrip: 2 * oneWay, Waiting: true}}, false},
		{"some were sent again", stream{connection: direct, losing: true}, false},
		{"the connection ends at a proxy", stream{connection: session.Connection{RoundTrip: oneWay}}, false},
		{"the system does not say", stream{}, false},
	} {
		r := distant(t, 8000*kbps, 0, oneWay, steered, asymmetry2, func(c *feed.Config) { c.TCP = &tc.shell })
		for range 80 {
			r.tell(control.Ping{Sent: control.StampAt(r.now), Epoch: 2, Echo: control.StampAt(r.now), Lease: lease}.Append(nil))
			r.run(250 * ms)
		}
		if credit := r.pongs[len(r.pongs)-1].WayBack; credit > 0 != tc.credited {
			t.Errorf("%s: credited %v", tc.rule, credit)
		}
	}
}

func TestOverTCPAFeedPledgesNothingAndTellsTheShellWhenItsLeaseEnds(t *testing.T) {
	var shell stream
	r := newRig(t, link(8000*kbps), steered, func(c *feed.Config) { c.TCP = &shell })
	r.Pledge(&feed.Surety{Bond: 77, Ask: func(units.Instant) {}})
	r.tell(control.Ping{Sent: 1, Epoch: 2, Echo: control.StampAt(r.now), Lease: lease, Pledge: 400 * ms}.Append(nil))
	r.run(2 * second)
	if left := shell.expires.Sub(r.now); r.pongs[0].Bond != 0 || left <= 0 || left > lease {
		t.Errorf("it gave bond %d, and the shell takes the lease to end in %v", r.pongs[0].Bond, left)
	}
}

func TestOverTCPAFeedIsHandedOverOnlyOnceItsLastPacketHasLeft(t *testing.T) {
	shell := stream{unsent: true}
	r := newRig(t, link(8000*kbps), func(c *feed.Config) { c.TCP = &shell })
	r.run(second)
	r.StopBeforeKeyframe(true)
	for _, shell.unsent = range []bool{true, false} {
		r.run(second)
		if _, _, stopped := r.StoppedBefore(); stopped == shell.unsent {
			t.Errorf("with unsent = %v, it says stopped = %v", shell.unsent, stopped)
		}
	}
}

func TestOverTCPNothingIsWrittenBehindABacklogAndWhatGrowsLateIsDropped(t *testing.T) {
	var shell stream
	r := newRig(t, link(8000*kbps), func(c *feed.Config) { c.TCP = &shell })
	for _, tc := range []struct {
		backlog     time.Duration
		sends, late bool
	}{{40 * ms, true, false}, {80 * ms, false, true}, {0, true, true}} {
		before := r.sent
		shell.backlog = tc.backlog
		r.run(second) // which fails if a late frame is sent
		if sends, late := r.sent-before > 5000, r.Counts.LateFrames > 0; sends != tc.sends || late != tc.late {
			t.Errorf("behind %v: sends = %v, and has dropped frames = %v", tc.backlog, sends, late)
		}
	}
}

func TestOverTCPAViewersGuessAtALossIsNotRepaired(t *testing.T) {
	for _, shell := range []feed.TCP{nil, new(stream)} {
		r := newRig(t, link(8000*kbps), withoutTransportCC, func(c *feed.Config) { c.TCP = shell })
		r.run(300 * ms)
		r.tell(wire.AppendNACK(nil, videoSSRC, []uint16{0, 1, 2}))
		r.run(10 * ms)
		if repaired := r.Counts.Repair > 0; repaired != (shell == nil) {
			t.Errorf("over TCP = %v, repaired = %v", shell != nil, repaired)
		}
	}
}

// probing is a policy that never stops probing, and notes whether it was told of a wait for the window.
type probing struct {
	obedient
	clocked, told bool
}

func (p *probing) Decide(now units.Instant, v *bwe.View) bwe.Decision {
	p.told = v.Gauge.Windowed()
	train := probe.Cluster{ID: 1, Rate: 2000 * kbps, Packet: 1000, Until: now.Add(second), Clocked: p.clocked}
	return bwe.Decision{Layer: middle, Pace: 2000 * kbps, Train: train, Next: now.Add(10 * ms)}
}

func TestOverTCPThePolicyIsToldOfAWaitForTheWindow(t *testing.T) {
	for _, tc := range []struct {
		rule          string
		backlog       time.Duration
		clocked, told bool
	}{
		{"not of one that any burst would have", 10 * ms, false, false},
		{"of a longer one", 40 * ms, false, true},
		{"and of any in a probe that the window clocks", ms, true, true},
	} {
		policy := probing{clocked: tc.clocked}
		r := newRig(t, link(8000*kbps), func(c *feed.Config) {
			c.TCP, c.Policy = &stream{backlog: tc.backlog}, func(*rand.Rand) feed.Policy { return &policy }
		})
		if r.run(second); policy.told != tc.told {
			t.Errorf("%s: told = %v", tc.rule, policy.told)
		}
	}
}

func TestOverTCPAClockedProbePadsOnlyWhileTheWindowHasRoom(t *testing.T) {
	for backlog, want := range map[time.Duration]bool{ms: true, 10 * ms: false, 40 * ms: false} {
		policy := probing{clocked: true}
		r := newRig(t, link(8000*kbps), func(c *feed.Config) {
			c.TCP, c.Policy = &stream{backlog: backlog}, func(*rand.Rand) feed.Policy { return &policy }
		})
		if r.run(second); r.Counts.Padding > 10_000 != want || r.Counts.Video < 100_000 {
			t.Errorf("behind %v: %+v", backlog, r.Counts)
		}
	}
}

func TestOverTCPAFeedThatSaysItHasStoppedTellsTheShellToo(t *testing.T) {
	for how, stop := range map[string]func(*rig){
		"gave its lease up": func(r *rig) { r.Surrender(r.now); r.Advance(r.now) },
		"handed over": func(r *rig) {
			r.StopBeforeKeyframe(true)
			for stopped := false; !stopped; _, _, stopped = r.StoppedBefore() {
				r.run(10 * ms)
			}
		},
	} {
		var shell stream
		r := newRig(t, link(8000*kbps), steered, func(c *feed.Config) { c.TCP = &shell })
		r.tell(control.Ping{Sent: 1, Epoch: 2, Echo: control.StampAt(r.now), Lease: lease}.Append(nil))
		r.run(2 * second)
		if stop(r); shell.expires > r.now {
			t.Errorf("it %s, and its kernel may send for %v more", how, shell.expires.Sub(r.now))
		}
	}
}

func TestOverTCPAPlainPlayersFramesAreGivenADeadlineToo(t *testing.T) {
	var shell stream
	r := newRig(t, link(8000*kbps), func(c *feed.Config) { c.TCP = &shell })
	if r.run(second); r.Counts.Video > 0 && shell.due == 0 {
		t.Error("the kernel may send a frame however old it has grown")
	}
}
