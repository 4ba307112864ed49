package crowd

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/lab/netem"
)

const ms = time.Millisecond

// ends is both the client and the shell, and notes what reaches either.
type ends struct {
	session.Shell
	session.Machine
	dialled session.ID
	now     units.Instant
	log     []string
}

func (e *ends) Dial(session.Address, session.Request) session.ID { e.dialled++; return e.dialled }
func (e *ends) Close(session.ID)                                 {}
func (e *ends) Advance(units.Instant) units.Instant              { return units.Never }

func (e *ends) Send(_ session.ID, head, _ []byte) {
	e.log = append(e.log, fmt.Sprintf("sent %s at %v", head, time.Duration(e.now)))
}

func (e *ends) Receive(_, arrived units.Instant, _ session.ID, datagram []byte) {
	e.log = append(e.log, fmt.Sprintf("got %s at %v", datagram, time.Duration(arrived)))
}

func TestPacketsCrossTheWayToTheirOwnRelay(t *testing.T) {
	own := netem.New(netem.Spec{Delay: 10 * ms, Outages: []netem.Outage{{At: 100 * ms, For: 100 * ms}}}, 0, 1)
	ocean := netem.New(netem.Spec{Delay: 40 * ms}, 0, 2)
	ways := map[session.Address]Way{
		"near": {[]*netem.Pipe{own.Forward}, []*netem.Pipe{own.Reverse}},
		"far":  {[]*netem.Pipe{ocean.Reverse, own.Forward}, []*netem.Pipe{own.Reverse, ocean.Forward}},
	}
	e := new(ends)
	var shell session.Shell
	machine := Links{
		WayTo: func(relay session.Address) Way { return ways[relay] },
		Dropped: func(at units.Instant, toward bool, _ netem.Verdict) {
			e.log = append(e.log, fmt.Sprintf("dropped at %v, toward %v", time.Duration(at), toward))
		},
	}.Behind(e, func(s session.Shell) session.Machine { shell = s; return e })
	near, far, gone := shell.Dial("near", session.Request{}), shell.Dial("far", session.Request{}), shell.Dial("near", session.Request{})

	machine.Receive(0, 0, far, []byte("first"))
	machine.Receive(0, units.Instant(5*ms), near, []byte("second"))
	machine.Receive(0, units.Instant(6*ms), gone, []byte("unwanted"))
	machine.Receive(0, units.Instant(70*ms), far, []byte("unlucky"))
	shell.Send(far, []byte("report"), nil)
	shell.Close(gone)
	for e.now != units.Never {
		e.now = machine.Advance(e.now)
	}
	want := []string{"got second at 15ms", "got first at 50ms", "sent report at 50ms", "dropped at 110ms, toward true"}
	if !slices.Equal(e.log, want) || ways["far"].RoundTrip() != 100*ms {
		t.Errorf("got %q, and a round trip of %v", e.log, ways["far"].RoundTrip())
	}
}
