package transport

import (
	"context"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/link"
)

// pictureWithin is how long a viewer may be without a picture.
const pictureWithin = 2 * time.Second

// onALane returns a viewer with one session, on a path that takes no time and loses datagrams over a size.
// Its step lets a moment pass, and has the relay answer any check that a trial calls for.
func onALane(largest int) (viewer *Endpoint, far *peer, step func()) {
	return onALaneWhile(open, largest)
}

func onALaneWhile(state state, largest int) (viewer *Endpoint, far *peer, step func()) {
	viewer, relay := offline(units.Instant(time.Hour), new(closings)), offline(0, nil)
	viewer.config.Upgrade = func(context.Context, session.Address, session.Request) (WebSocket, *session.Refusal) {
		panic("dialled")
	}
	c := &caller{request: session.Request{Role: session.Watch}, lag: session.Lag{Best: new(time.Duration)}, answered: viewer.now}
	p := &peer{caller: c, state: state, cancel: func() {}}
	p.path = &path{peer: p}
	far = &peer{}
	far.path = &path{peer: far, proved: true, Route: link.Route{Link: &narrowLane{room: 1 << 30, largest: largest, to: func(d []byte) {
		if viewer.noteSize(p.path, len(d)); stun.Decode(d, &viewer.message) == nil && viewer.message.Type.Class == stun.ClassIndication {
			viewer.takeIndication(p.path, &viewer.message)
		}
	}}}}
	return viewer, far, func() {
		viewer.now = viewer.now.Add(10 * time.Millisecond)
		if relay.now = viewer.now; viewer.now < viewer.trialDue(p) {
			return
		}
		c.checked, p.heard = viewer.now, viewer.now
		check := stun.MustBuild(viewer.askInFull(p, []stun.Setter{stun.BindingRequest})...)
		if small := stun.MustBuild(relay.answerInFull(far.path, check, []stun.Setter{stun.BindingSuccess})...); small.Contains(attrFull) {
			viewer.takeSmall(p, sizeIn(small))
		}
	}
}

// On real sockets the host's stalls must be allowed for, so it is here that the time is held.
func TestAViewerLeavesANarrowPathNoLaterThanItDid(t *testing.T) {
	viewer, far, step := onALane(1000)
	began := viewer.now
	for far.largestSent = 1200; viewer.fallback.blocked == 0; step() {
		if viewer.now.Sub(began) > 4*time.Second {
			t.Fatal("it is still on UDP")
		}
	}
}

// journal/bugs/clients/small-mtu.md says why this is open.
func TestAViewerLeavesANarrowPathInTime(t *testing.T) {
	for name, tc := range map[string]struct {
		largest, video int
		cameraAfter    time.Duration
	}{
		"the camera is there":     {1000, 1200, 0},
		"the camera begins later": {1252, 1400, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			if testkit.KnownBug(t, `it left UDP after \d`) {
				return
			}
			viewer, far, step := onALane(tc.largest)
			began := viewer.now.Add(tc.cameraAfter)
			for viewer.now < began {
				step()
			}
			for far.largestSent = tc.video; viewer.fallback.blocked == 0; step() {
				if viewer.now.Sub(began) > time.Minute {
					t.Fatal("it stays on UDP")
				}
			}
			if took := viewer.now.Sub(began); took > pictureWithin {
				t.Errorf("it left UDP after %v", took)
			}
		})
	}
}

// Its checks are answered at once, and no flight of DTLS arrives.
func TestAViewerLeavesAPathThatLosesItsHandshakeInTime(t *testing.T) {
	if testkit.KnownBug(t, `it left UDP after \d`) {
		return
	}
	const began = units.Instant(time.Hour)
	c := &caller{request: session.Request{Role: session.Watch}, answered: began, lag: session.Lag{Best: new(time.Duration)}}
	p := &peer{id: 1, caller: c, state: connecting, began: began, ctx: t.Context(), cancel: func() {}}
	p.local.Ufrag = "a-viewer"
	p.path = &path{peer: p, Route: link.Route{Link: &narrowLane{}}}
	e := offline(began, new(closings))
	e.peers[1], e.dialled[1] = p, p
	e.config.Upgrade = func(context.Context, session.Address, session.Request) (WebSocket, *session.Refusal) {
		return WebSocket{}, &session.Refusal{}
	}
	for e.fallback.blocked == 0 && !c.triedWebSocket {
		if e.now = e.now.Add(10 * time.Millisecond); e.now.Sub(began) > time.Minute {
			t.Fatal("it stays on UDP")
		}
		p.heard = e.now
		e.tend(e.now)
	}
	if took := e.now.Sub(began); took > pictureWithin {
		t.Errorf("it left UDP after %v", took)
	}
}

// A relay that is only slow with its DTLS still answers a trial.
func TestAHandshakeThatStandsIsGivenUpOnlyIfATrialFindsItsPathNarrow(t *testing.T) {
	for largest, want := range map[int]bool{400: true, 1472: false} {
		viewer, _, step := onALaneWhile(connecting, largest)
		for end := viewer.now.Add(3 * time.Second); viewer.now < end; {
			step()
		}
		if left := viewer.fallback.blocked != 0; left != want {
			t.Errorf("on a path that passes %d bytes, it has left UDP: %v", largest, left)
		}
	}
}
