package feed_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/control"
	"github.com/steadycast/steadycast/internal/feed"
	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/units"
)

// stream is a shell whose session runs over TCP.
type stream struct {
	expires units.Instant
	unsent  bool
}

func (*stream) OverTCP(session.ID) bool                                  { return true }
func (s *stream) Unsent(session.ID) bool                                 { return s.unsent }
func (s *stream) Expire(_ session.ID, at units.Instant, _ time.Duration) { s.expires = at }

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
