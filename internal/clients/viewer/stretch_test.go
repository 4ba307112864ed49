package viewer

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/clients/failover"
	"github.com/steadycast/steadycast/internal/clients/playout"
	"github.com/steadycast/steadycast/internal/protocol/control"
)

func TestALeaseFollowsAQueueOnTheWayBack(t *testing.T) {
	const usual = 900 * ms
	type spell struct {
		wait   time.Duration
		queued bool
		lasts  time.Duration
	}
	for _, tc := range []struct {
		rule   string
		spells []spell
		want   time.Duration
	}{
		{"not a slow relay", []spell{{800 * ms, false, time.Second}}, usual},
		{"nor a queue that it outlasts anyway", []spell{{400 * ms, true, time.Second}}, usual},
		{"it grows at once", []spell{{1000 * ms, true, ms}}, 1600 * ms},
		{"to no more than a relay takes", []spell{{5000 * ms, true, ms}}, longestStretch},
		{"and goes on when the queue has come to seem usual", []spell{{1000 * ms, true, ms}, {1500 * ms, false, ms}}, 2100 * ms},
		{"it outlasts a lull", []spell{{1000 * ms, true, ms}, {50 * ms, false, time.Second}}, 1600 * ms},
		{"is cut back to a lesser queue", []spell{{2000 * ms, true, ms}, {700 * ms, true, 3 * stretchFor}}, 1300 * ms},
		{"and ends with it", []spell{{2000 * ms, true, 3 * time.Second}, {50 * ms, false, 3 * stretchFor}}, usual},
	} {
		var s stretch
		now, granted := start, usual
		for _, sp := range tc.spells {
			for end := now.Add(sp.lasts); now < end; now = now.Add(50 * ms) {
				granted = s.fit(now, granted, sp.wait, sp.queued)
			}
		}
		if granted != tc.want {
			t.Errorf("%s: the lease is %v, want %v", tc.rule, granted, tc.want)
		}
	}
}

func TestAShorterLeaseCountsOnlyOnceTheRelayHasIt(t *testing.T) {
	const usual, stretched = 900 * ms, 2000 * ms
	v := New(Config{Rand: rand.New(rand.NewPCG(1, 1))}, nil)
	l := &failover.Line{Grant: control.Ping{Epoch: 2, Lease: stretched}, Pong: control.Pong{Epoch: 2}, Trip: 30 * ms}
	v.lines.Active, v.epoch, v.lease = l, 2, lease{length: stretched, stretch: stretch{usual: usual}}
	v.stretchLease(start, l, true)
	v.stretchLease(start, l, true)
	if v.lease.extend(start); l.Grant.Lease != usual || l.Grant.Epoch != 3 || v.lease.over(start.Add(stretched)) {
		t.Fatalf("it grants %+v, and counts on %v", l.Grant, v.lease.length)
	}
	l.Pong.Epoch = 3
	if v.stretchLease(start, l, true); v.lease.length != usual {
		t.Errorf("the relay has the short lease, but the viewer counts on %v", v.lease.length)
	}
}

func TestAStretchedLeaseLeavesTimeToFailOver(t *testing.T) {
	var s stretch
	if granted := s.fit(start, 900*ms, 5*time.Second, true); granted > 2500*ms {
		t.Errorf("it grants %v, of a failover's 3 s", granted)
	}
}

func TestALeaseThatLapsedThoughItWasStretchedStaysLong(t *testing.T) {
	v := New(Config{Rand: rand.New(rand.NewPCG(1, 1))}, nil)
	l := &failover.Line{Grant: control.Ping{Epoch: 2, Lease: 2000 * ms}, Pong: control.Pong{Epoch: 2, Why: control.NoLease}, Trip: 30 * ms}
	v.lines.Active, v.epoch, v.lease = l, 2, lease{length: 2000 * ms, stretch: stretch{usual: 900 * ms}}
	v.playout = new(playout.Session)
	v.pong(start, l)
	for after := time.Duration(0); after < 5*stretchFor; after += 50 * ms {
		v.stretchLease(start.Add(after), l, true)
	}
	if l.Grant.Lease != longestLease {
		t.Errorf("it is cut back to %v", l.Grant.Lease)
	}
}

// The relay times only video, which may have begun after the queue did.
func TestTheTransitIsToldThoughAPingCrossedBeforeTheQueue(t *testing.T) {
	var tr transit
	l := &failover.Line{Trip: 30 * ms}
	tr.begin(l)
	tr.hear(l, 30*ms)
	l.Trip = time.Second
	if tr.hear(l, 30*ms); l.Grant.Transit != 30*ms {
		t.Errorf("it tells of %v", l.Grant.Transit)
	}
}
