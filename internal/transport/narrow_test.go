package transport

import (
	"context"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/link"
)

type closings struct {
	session.Machine
	n int
}

func (c *closings) Closed(units.Instant, session.ID, session.Refusal) { c.n++ }

func TestOnlyLargeAnswersThatAreAllMissingCountAgainstUDP(t *testing.T) {
	const ms = time.Millisecond
	for rule, tc := range map[string]struct {
		trip     time.Duration
		meantime func(e *Endpoint, p *peer, n int)
		narrow   bool
	}{
		"all are missing": {30 * ms, func(*Endpoint, *peer, int) {}, true},
		"behind a queue":  {500 * ms, func(*Endpoint, *peer, int) {}, false},
		"now and then a large packet comes": {30 * ms, func(e *Endpoint, p *peer, n int) {
			if n%(narrowAfter-1) == 0 {
				e.noteSize(p.path, fullSize)
			}
		}, false},
		"a slow camera is shown": {30 * ms, func(e *Endpoint, _ *peer, n int) {
			if n%4 == 0 {
				e.Pictured()
			}
		}, false},
	} {
		c := &caller{request: session.Request{Role: session.Watch}, lag: session.Lag{Best: new(time.Duration)}}
		c.lag.Add(tc.trip)
		c.lag.Add(tc.trip)
		p, machine := &peer{caller: c, state: open, cancel: func() {}}, new(closings)
		p.path = &path{peer: p}
		e := offline(units.Instant(time.Hour), machine)
		e.config.Upgrade = func(context.Context, session.Address, session.Request) (WebSocket, *session.Refusal) {
			panic("dialled")
		}
		for n := range 500 {
			e.now = e.now.Add(trialEvery)
			tc.meantime(e, p, n)
			e.missFull(p)
		}
		if blocked := e.fallback.skipsUDP(e.now, c.request); blocked != tc.narrow || (machine.n == 1) != tc.narrow {
			t.Errorf("%s: UDP counts as blocked: %v, and %d sessions ended", rule, blocked, machine.n)
		}
	}
}

// narrowLane is a way from a relay to a viewer, which has room for so many bytes at a time, in packets of up to some size.
type narrowLane struct {
	link.Link
	to            func(datagram []byte)
	room, largest int
}

func (l *narrowLane) Write(trains []link.Train, _ units.Instant) {
	for _, d := range trains[0].Datagrams {
		if len(d) <= min(l.room, l.largest) {
			l.room -= len(d)
			l.to(d)
		}
	}
}

func TestATrialTellsANarrowPathFromAFullOne(t *testing.T) {
	const plenty = 1 << 20
	for rule, tc := range map[string]struct {
		room, largest, video, lostSize int
		narrow                         bool
	}{
		"a small MTU":                        {plenty, 1000, 1200, 0, true},
		"a full queue":                       {300, 1472, 1200, 0, false},
		"one with a little more room":        {1200, 1472, 1200, 0, false},
		"video that is larger than the path": {plenty, 1252, 1400, 0, true},
		"video that just fits":               {plenty, 1252, 1250, 0, false},
		"a standby that tries it again":      {plenty, 1252, 0, 1400, true},
		"and finds that it has widened":      {plenty, 1472, 0, 1400, false},
	} {
		machine := new(closings)
		viewer, relay := offline(units.Instant(time.Hour), machine), offline(0, nil)
		viewer.lostSize = tc.lostSize
		viewer.config.Upgrade = func(context.Context, session.Address, session.Request) (WebSocket, *session.Refusal) {
			panic("dialled")
		}
		p := &peer{caller: &caller{request: session.Request{Role: session.Watch}, lag: session.Lag{Best: new(time.Duration)}}, state: open, cancel: func() {}}
		near := &path{peer: p}
		p.path = near
		lane := &narrowLane{largest: tc.largest, to: func(d []byte) {
			if viewer.noteSize(near, len(d)); stun.Decode(d, &viewer.message) == nil && viewer.message.Type.Class == stun.ClassIndication {
				viewer.takeIndication(near, &viewer.message)
			}
		}}
		far := &path{peer: &peer{}, Route: link.Route{Link: lane}, proved: true}
		far.peer.path = far
		for n := 0; n < 300 && machine.n == 0; n++ {
			viewer.now = viewer.now.Add(trialEvery)
			relay.now, lane.room = viewer.now, tc.room
			if n > 20 && tc.video > 0 { // the camera begins late, and the ends of its keyframes are smaller
				far.peer.largestSent = tc.video
				viewer.noteSize(near, min(tc.room, tc.largest, tc.video)-8)
			}
			check := stun.MustBuild(viewer.askInFull(p, []stun.Setter{stun.BindingRequest})...)
			if small := stun.MustBuild(relay.answerInFull(far, check, []stun.Setter{stun.BindingSuccess})...); small.Contains(attrFull) {
				viewer.takeSmall(p, sizeIn(small))
			}
		}
		if left := machine.n > 0; left != tc.narrow {
			t.Errorf("%s: it left UDP: %v", rule, left)
		}
	}
}

func TestALargeAnswerRestsTheTrial(t *testing.T) {
	p := &peer{caller: &caller{request: session.Request{Role: session.Watch}, lag: session.Lag{Best: new(time.Duration)}}, state: open}
	p.path = &path{peer: p, proved: true, check: stun.NewTransactionID()}
	e := offline(units.Instant(time.Hour), nil)
	e.checks[p.path.check] = p.path
	e.config.Upgrade = func(context.Context, session.Address, session.Request) (WebSocket, *session.Refusal) {
		panic("dialled")
	}
	large := stun.MustBuild(stun.NewTransactionIDSetter(p.path.check), stun.BindingSuccess,
		stun.RawAttribute{Type: attrFiller, Value: filler[:fullSize]}, stun.NewShortTermIntegrity(""))
	e.noteSize(p.path, len(large.Raw))
	if !e.takeAnswer(link.Route{}, large, e.now) || e.doubtsPath(p) < e.now.Add(wideFor) {
		t.Error("the next check asks for a large answer again")
	}
}
