package player

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

// onANarrowPath returns a page that has just found holes in its video, with a second session on UDP.
func onANarrowPath(t *testing.T) *rig {
	r := newRig(nil)
	r.run(time.Second)
	active := r.carriers.calls[0]
	active.attempts[0].holes = holes{count: manyHoles, since: r.now.Add(-holesFor)}
	r.carriers.Dial("another", session.Request{Purpose: session.Standby})
	r.Receive(r.now, r.now, active.id, append(wire.Header{PayloadType: 96, Seq: 5}.Append(nil, session.Extensions{}), make([]byte, 600)...))
	if r.open[active.id] {
		t.Fatal("it has not left")
	}
	return r
}

func TestAPageThatFindsHolesKeepsNoStandbyOnUDP(t *testing.T) {
	r := onANarrowPath(t)
	r.run(time.Second)
	for id := range r.open {
		if r.dials[id-1] != WebSocket {
			t.Errorf("it has a session by %v", r.dials[id-1])
		}
	}
}

// A standby is sent no video, so it would seem to work until it was needed.
func TestOnlyAJoinTriesANarrowPathAgain(t *testing.T) {
	first := func(r *rig, now units.Instant) (all []Carrier) {
		for _, purpose := range []session.Purpose{session.Join, session.Standby, session.Failover} {
			all = append(all, r.network.first(now, session.Request{Purpose: purpose}))
		}
		return all
	}
	holed, unfed := onANarrowPath(t), newRig(map[Carrier]fault{Audio: {largest: 300}, Channel: {largest: 300}})
	for _, r := range []*rig{holed, unfed} {
		r.run(2 * retryAfter)
		if got := first(r, r.now); !slices.Equal(got, []Carrier{Audio, WebSocket, WebSocket}) {
			t.Errorf("its dials would begin by %v", got)
		}
		r.faults = nil
		r.restart()
		if r.run(time.Second); r.network != (Network{works: Audio, failedAt: r.network.failedAt, left: r.network.left, leftAt: r.network.leftAt}) {
			t.Errorf("on a wide path it goes by %+v", r.network)
		}
	}
}
