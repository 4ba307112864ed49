package source

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/camera/ingest"
)

// behind is a Recorder that keeps how late each connection's last unit is known to be.
type behind struct {
	unitTally
	last map[int]time.Duration
}

func (b *behind) Unit(id ID, u ingest.Unit) {
	b.last[id.Connection] = u.Behind
	b.unitTally.Unit(id, u)
}

func TestABacklogThatIsUpstreamOutlivesAChangeover(t *testing.T) {
	const backlog = 90 // frames
	for _, tc := range []struct {
		rule               string
		reports, carriesOn bool
		late               int // the second connection
		want               time.Duration
	}{
		{"by its reports", true, false, backlog, backlog * frameTime},
		{"by timestamps that carry on", false, true, backlog, backlog * frameTime},
		{"not if it is on time", true, true, 0, 0},
		{"not by timestamps that begin again", false, false, 0, 0},
	} {
		kept, start := &behind{last: map[int]time.Duration{}}, time.Now()
		h := changeover{Observer: kept}
		bring := func(connection, n, at int) {
			u := ingest.Unit{Key: n%30 == 0, Data: []byte{byte(connection)}, DTS: time.Duration(n) * frameTime, Arrived: start.Add(time.Duration(at) * frameTime)}
			if tc.reports {
				u.Reported = time.Unix(0, 0).Add(u.DTS)
			}
			if connection > 1 && !tc.carriesOn {
				u.DTS -= time.Duration(390-tc.late) * frameTime
			}
			h.Unit(ID{connection, int64(n)}, u)
		}
		for at := range 500 {
			if at == 390 {
				h.begin()
				h.commit(func() {})
			}
			if at >= 390 {
				bring(2, at-tc.late, at)
			}
			if at < 100 {
				bring(1, at, at)
			} else if at >= 100+backlog {
				bring(1, at-backlog, at)
			}
		}
		if units, _ := kept.got(); (kept.last[2]-tc.want).Abs() > frameTime || len(units) > 501-tc.late || len(units) < 500-tc.late {
			t.Errorf("%s: it is %v behind, and %d units are recorded", tc.rule, kept.last[2], len(units))
		}
	}
}

func TestAConnectionThatItsReportsShowToBeOnTimeLeavesNoBacklog(t *testing.T) {
	var old, next Filming
	start := time.Now()
	unit := func(stamp, at int) ingest.Unit {
		arrived := start.Add(time.Duration(at) * frameTime)
		return ingest.Unit{DTS: time.Duration(stamp) * frameTime, Arrived: arrived, Reported: arrived.Add(-time.Hour)}
	}
	for n := range 300 {
		old.Of(unit(n, n+90*min(n/100, 1))) // it counts its frames, and films none for 3 s
	}
	next.Of(unit(0, 390))
	if next.inherit(old); next.owed != 0 {
		t.Errorf("it owes %v", next.owed)
	}
}

func TestAReplacedConnectionBringsTheBFramesThatLeadItsSuccessorsKeyframe(t *testing.T) {
	kept, start := new(unitTally), time.Now()
	h := changeover{Observer: kept}
	shown := []int{0, 3, 1, 2, 6, 4, 5, 9, 7, 8}
	bring := func(connection, n int) {
		h.Unit(ID{connection, int64(shown[n])}, ingest.Unit{Codec: ingest.MPEG2, Key: shown[n]%6 == 0, Data: []byte{byte(n)},
			PTS: time.Duration(shown[n]) * frameTime, DTS: time.Duration(n-1) * frameTime, Arrived: start.Add(time.Duration(n) * frameTime)})
	}
	bring(1, 0)
	h.begin()
	h.commit(func() {})
	bring(2, 4)
	for n := 1; n < len(shown); n++ {
		bring(1, n)
	}
	if units := kept.byConnection(); len(units) != 8 || units[6] != (ID{1, 5}) {
		t.Errorf("it records %v", units)
	}
}
