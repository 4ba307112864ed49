package relay

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// swamped is a loop with a hundred viewers, whose peers are full.
type swamped struct {
	*bench
	room int // at a peer
}

func newSwamped() *swamped {
	s := &swamped{bench: newBench(1000)}
	for range 100 {
		id, _ := s.offer(insister)
		s.ping(id, 1, s.now)
	}
	s.work(3*time.Second, 200*ms)
	return s
}

// work has the loop be full, and so late.
func (s *swamped) work(d, late time.Duration) {
	for range d / (100 * ms) {
		s.hear(next, s.room)
		s.hear(third, 0)
		for _, w := range s.cameras["cam"].watchers {
			s.ping(w.id, 1, s.now)
		}
		if s.run(100 * ms); late > 0 {
			s.Delayed(s.now.Add(-late), s.now)
		}
		s.Worked(s.now, session.Work{Loop: 1})
	}
}

func TestASuspendedViewerIsToldWhyAndResumedThoughTheLoopStaysFull(t *testing.T) {
	s := newSwamped()
	watchers := s.cameras["cam"].watchers
	if len(watchers) != 100 || s.suspended() < 20 {
		t.Fatalf("%d sessions are open, and %d suspended", len(watchers), s.suspended())
	}
	if why := s.ping(watchers[0].id, 1, s.now).Why; why != control.Suspended {
		t.Errorf("the first to be suspended is told %q", why)
	}
	if s.work(5*time.Second, 0); s.suspended() > 0 {
		t.Errorf("%d are still suspended after it has kept up for 5 s", s.suspended())
	}
}

func TestSuspendedViewersAreSentOnOnceAPeerHasRoom(t *testing.T) {
	s := newSwamped()
	s.room = 100
	if s.work(2*time.Second, 0); s.suspended() > 0 || len(s.cameras["cam"].watchers) > 90 {
		t.Errorf("%d stay, and %d are suspended", len(s.cameras["cam"].watchers), s.suspended())
	}
}

func TestAViewerThatHasLostItsRelayWaitsOnAFullOneOnlyIfAllAreFull(t *testing.T) {
	s, lost := newSwamped(), insister
	lost.Purpose = session.Failover
	if id, _ := s.offer(insister); id != 0 {
		t.Error("a newcomer is admitted while viewers are suspended")
	}
	before := s.suspended()
	id, why := s.offer(lost)
	if s.ping(id, 1, s.now); id == 0 || s.suspended() != before+1 {
		t.Errorf("it does not wait with the others: %+v", why)
	}
	s.hear(next, 100)
	if id, _ := s.offer(lost); id != 0 {
		t.Error("it is admitted, though a peer has room")
	}
}

func TestLayersAreTakenInProportionToTheViewersWhoWait(t *testing.T) {
	for newcomers, want := range map[int][2]float64{1: {0, 0.5}, 50: {deepest, deepest}} {
		s := &swamped{bench: newBench(1000)}
		var ids []session.ID
		for range 100 + newcomers {
			id, _ := s.offer(insister)
			ids = append(ids, id)
		}
		start := func(ids []session.ID) {
			for _, id := range ids {
				s.ping(id, 1, s.now)
			}
		}
		start(ids[:100])
		s.work(3*time.Second, 45*ms)
		if start(ids[100:]); s.suspended() != newcomers {
			t.Fatalf("%d of %d newcomers wait", s.suspended(), newcomers)
		}
		if s.work(300*ms, 45*ms); s.lowered() < want[0] || s.lowered() > want[1] {
			t.Errorf("%d newcomers took %v layers from each of 100 viewers", newcomers, s.lowered())
		}
	}
}
