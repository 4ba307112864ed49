package relay

import (
	"fmt"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// survivor is a relay with a hundred viewers, on which sixty of a peer's stand by, each for another camera.
type survivor struct {
	*bench
	watching, standing []session.ID
}

func newSurvivor(load float64) *survivor {
	s := &survivor{bench: newBench(1000)}
	for range 100 {
		id, _ := s.offer(insister)
		s.watching = append(s.watching, id)
	}
	for i := range 60 {
		request := insister
		request.Camera, request.Purpose = fmt.Sprint("cam-", i), session.Standby
		id, _ := s.offer(request)
		s.Receive(s.now, s.now, id, control.AppendJSON(nil, control.KindStanding, control.Standing{Partner: next}))
		s.standing = append(s.standing, id)
	}
	s.work(5*time.Second, 0, load)
	return s
}

func (s *survivor) failOver(viewers int) {
	s.watching, s.standing = append(s.watching, s.standing[:viewers]...), s.standing[viewers:]
	s.pingAll()
}

func (s *survivor) pingAll() {
	for _, id := range s.watching {
		s.ping(id, 1, s.now)
	}
	for _, id := range s.standing {
		s.ping(id, control.Standby, s.now)
	}
}

func (s *survivor) work(d, late time.Duration, share float64) {
	for range d / (100 * ms) {
		s.pingAll()
		s.robbed(100*ms, late, share, 0)
	}
}

func TestOnlyAnInfluxThatMaySaturateALoopStartsInTurnsAndCostsLayersAtOnce(t *testing.T) {
	for _, tc := range []struct {
		rule           string
		load           float64
		come           int
		late           time.Duration
		inTurns, lower bool
	}{
		{"a loop that will have room starts them all, and lowers nobody for a moment's lateness", 0.45, 60, 60 * ms, false, false},
		{"a few failovers are no influx", 0.65, 5, 60 * ms, false, false},
		{"one that may be too much costs no layer while the loop keeps up", 0.65, 60, 0, true, false},
		{"but all of them in its first late period", 0.65, 60, 60 * ms, true, true},
	} {
		s := newSurvivor(tc.load)
		if s.failOver(tc.come); s.feeds < 100+tc.come/2 != tc.inTurns {
			t.Errorf("%s: %d of %d started at once", tc.rule, s.feeds-100, tc.come)
		}
		if s.work(100*ms, tc.late, 1); s.lowered() == deepest != tc.lower || s.lowered() > 0 != tc.lower {
			t.Errorf("%s: it takes %v layers", tc.rule, s.lowered())
		}
		if s.work(800*ms, 0, 0.7); s.feeds != 100+tc.come {
			t.Errorf("%s: only %d of %d have started within a second", tc.rule, s.feeds-100, tc.come)
		}
	}
}

func TestAfterAnInfluxLayersWaitForTheStandbysUnlessThereIsRoomForBoth(t *testing.T) {
	for share, backAfter := range map[float64]time.Duration{0.7: standbySpread + waryAfter, 0.4: 0} {
		s := newSurvivor(0.65)
		s.failOver(60)
		s.work(100*ms, 60*ms, 1)
		if s.work(backAfter-time.Second, 0, share); s.lowered() != deepest {
			t.Errorf("at %v it takes only %v layers while standbys are being dialled", share, s.lowered())
		}
		if s.work(10*time.Second, 0, share); s.lowered() > 0 {
			t.Errorf("at %v it still takes %v layers", share, s.lowered())
		}
	}
}
